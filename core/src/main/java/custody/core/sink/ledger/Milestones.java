package custody.core.sink.ledger;

import com.google.protobuf.UInt64Value;
import custody.core.Key;
import custody.core.Store;

/**
 * Indexes every 64th of a job's items in a list where each links to the job's one before, which
 * bounds a walk along the links. A job's items count from 1.
 */
record Milestones(Store store, char table) {
  private static final int EVERY = 64;

  /** The item at which a walk back to this one begins. */
  static long startFor(long item, long last) {
    return Math.min(Math.ceilDiv(item, EVERY) * EVERY, last);
  }

  void add(String job, long item, long link) {
    if (item % EVERY == 0) {
      store.put(Key.of(table, job, item), UInt64Value.of(link));
    }
  }

  /** Returns 0 if the item is not in the list. */
  long link(String job, long item) {
    UInt64Value link = store.get(Key.of(table, job, item), UInt64Value.parser());
    return link == null ? 0 : link.getValue();
  }
}
