package custody.core;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import custody.core.rows.Page;

/**
 * A list that only grows, numbered from 0. It is stored in pages, since a row costs about the same
 * whatever its size. The owner stores its length.
 */
public final class Pages {
  private static final int CACHED_BYTES = 512 << 10;

  private final Store store;
  private final char table;
  private final int itemsInPage;
  private final Lru<Long, Page> recent = new Lru<>(CACHED_BYTES, Page::getSerializedSize);
  private final Page.Builder last = Page.newBuilder();
  private long lastNumber;
  private boolean changed;

  /** Opens a list of this length. The size of its pages is part of the stored format. */
  public Pages(Store store, char table, int itemsInPage, long length) {
    this.store = store;
    this.table = table;
    this.itemsInPage = itemsInPage;
    this.lastNumber = length / itemsInPage;
    // The page may have been stored ahead of the length.
    int items = (int) (length % itemsInPage);
    if (items > 0) {
      last.addAllItems(read(lastNumber).getItemsList().subList(0, items));
    }
    store.holdBack(this::writeLast);
  }

  public void append(ByteString item) {
    changed = true;
    if (last.addItems(item).getItemsCount() == itemsInPage) {
      recent.put(lastNumber, last.build());
      writeLast();
      lastNumber++;
      last.clear();
    }
  }

  public ByteString get(long index) {
    long number = index / itemsInPage;
    return (number == lastNumber ? last : recent.get(number, this::read))
        .getItems((int) (index % itemsInPage));
  }

  /** Deletes the pages whose items are all below {@code to}, given those below {@code from} are. */
  public void deleteBelow(long from, long to) {
    for (long number = from / itemsInPage; number < to / itemsInPage; number++) {
      store.delete(Key.of(table, number));
      recent.remove(number);
    }
  }

  private void writeLast() {
    if (changed) {
      store.put(Key.of(table, lastNumber), last.build());
      changed = false;
    }
  }

  private Page read(long number) {
    return requireNonNull(store.get(Key.of(table, number), Page.parser()));
  }
}
