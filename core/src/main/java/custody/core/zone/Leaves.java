package custody.core.zone;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import custody.core.Key;
import custody.core.Lru;
import custody.core.Store;
import custody.core.rows.LeafPage;

/** The bytes of the zone's own records, by leaf. They are stored in pages, since rows are dear. */
final class Leaves {
  private static final int PAGE = 16;
  private static final int CACHED_BYTES = 512 << 10;

  private final Store store;
  private final Lru<Long, LeafPage> recent = new Lru<>(CACHED_BYTES, LeafPage::getSerializedSize);
  private final LeafPage.Builder last;
  private long lastNumber;
  private boolean changed;

  Leaves(Store store, long size) {
    this.store = store;
    this.lastNumber = size / PAGE;
    this.last = size % PAGE == 0 ? LeafPage.newBuilder() : read(lastNumber).toBuilder();
  }

  void append(ByteString leaf) {
    changed = true;
    if (last.addLeaves(leaf).getLeavesCount() == PAGE) {
      LeafPage full = last.build();
      store.put(Key.of(Keys.LEAVES, lastNumber), full);
      recent.put(lastNumber++, full);
      last.clear();
      changed = false;
    }
  }

  void flush() {
    if (changed) {
      store.put(Key.of(Keys.LEAVES, lastNumber), last.build());
      changed = false;
    }
  }

  ByteString get(long leaf) {
    long number = leaf / PAGE;
    return (number == lastNumber ? last : recent.get(number, this::read))
        .getLeaves((int) (leaf % PAGE));
  }

  private LeafPage read(long number) {
    return requireNonNull(store.get(Key.of(Keys.LEAVES, number), LeafPage.parser()));
  }
}
