package custody.core.standby;

import java.util.BitSet;

/** Jobs that await a turn, as one bit for each slot. It goes round, so that none is starved. */
final class SlotQueue {
  private final BitSet slots = new BitSet();
  private int next;

  void add(int slot) {
    slots.set(slot);
  }

  void addAllBelow(int limit) {
    slots.set(0, limit);
  }

  void moveAllTo(SlotQueue other) {
    other.slots.or(slots);
    slots.clear();
  }

  int size() {
    return slots.cardinality();
  }

  boolean isEmpty() {
    return slots.isEmpty();
  }

  /** It must not be empty. */
  int remove() {
    int slot = slots.nextSetBit(next);
    slot = slot < 0 ? slots.nextSetBit(0) : slot;
    slots.clear(slot);
    next = slot + 1;
    return slot;
  }
}
