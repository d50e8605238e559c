package custody.core;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.UnsafeByteOperations;
import custody.core.rows.Page;
import java.util.ArrayList;
import java.util.List;

/**
 * A list that only grows, numbered from 0. It is stored in pages, since a row costs about the same
 * whatever its size. The owner stores its length.
 */
public final class Pages {
  /** A leader proves a leaf twice, and in a drain the later time is thousands of leaves on. */
  private static final int CACHED_BYTES = 2 << 20;

  /** An encoded {@link Page}, and where each item begins and ends. It is two objects, not 34. */
  @SuppressWarnings("ArrayRecordComponent") // None is changed or compared.
  private record Encoded(byte[] bytes, int[] bounds) {
    ByteString item(int offset) {
      int start = bounds[2 * offset];
      return UnsafeByteOperations.unsafeWrap(bytes, start, bounds[2 * offset + 1] - start);
    }
  }

  private final Store store;
  private final char table;
  private final int itemsInPage;
  private final Lru<Long, Encoded> recent = new Lru<>(CACHED_BYTES, page -> page.bytes().length);
  private final List<ByteString> last = new ArrayList<>();
  private long lastNumber;
  private boolean changed;
  private long bytesRead;

  /** Opens a list of this length. The size of its pages is part of the stored format. */
  public Pages(Store store, char table, int itemsInPage, long length) {
    this.store = store;
    this.table = table;
    this.itemsInPage = itemsInPage;
    this.lastNumber = length / itemsInPage;
    // The page may have been stored ahead of the length.
    int items = (int) (length % itemsInPage);
    if (items > 0) {
      last.addAll(read(lastNumber).subList(0, items));
    }
    store.holdBack(this::writeLast);
  }

  public void append(ByteString item) {
    last.add(item);
    changed = last.size() < itemsInPage;
    if (!changed) {
      Encoded full = encode(last);
      store.put(Key.of(table, lastNumber), full.bytes());
      recent.put(lastNumber++, full);
      last.clear();
    }
  }

  public ByteString get(long index) {
    long number = index / itemsInPage;
    int offset = (int) (index % itemsInPage);
    return number == lastNumber ? last.get(offset) : page(number).item(offset);
  }

  /** How much {@link #get} has fetched from the store so far. */
  public long bytesRead() {
    return bytesRead;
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
      store.put(Key.of(table, lastNumber), encode(last).bytes());
      changed = false;
    }
  }

  private Encoded page(long number) {
    Encoded page = recent.get(number);
    if (page == null) {
      page = encode(read(number));
      bytesRead += page.bytes().length;
      recent.put(number, page);
    }
    return page;
  }

  private List<ByteString> read(long number) {
    return requireNonNull(store.get(Key.of(table, number), Page.parser())).getItemsList();
  }

  private static Encoded encode(List<ByteString> items) {
    int size = 0;
    var bounds = new int[2 * items.size()];
    for (int i = 0; i < items.size(); i++) {
      size += CodedOutputStream.computeBytesSize(Page.ITEMS_FIELD_NUMBER, items.get(i));
      bounds[2 * i] = size - items.get(i).size();
      bounds[2 * i + 1] = size;
    }
    return new Encoded(Page.newBuilder().addAllItems(items).build().toByteArray(), bounds);
  }
}
