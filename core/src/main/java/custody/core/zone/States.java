package custody.core.zone;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import com.google.protobuf.BytesValue;
import custody.core.Key;
import custody.core.Store;
import custody.core.log.Checkpoint;
import custody.core.rows.Stay;
import custody.lineage.Hashes;
import java.util.HashMap;
import java.util.Map;

/** The stored state of each stay. */
final class States {
  private static final int MAX_HELD_BACK_BYTES = 8 << 20;

  private final Store store;
  private final Map<Long, ByteString> heldBack = new HashMap<>();
  private int heldBackBytes;

  States(Store store) {
    this.store = store;
    store.holdBack(this::writeHeldBack);
  }

  /** The stay with a later state, which has yet to be put. */
  static Stay.Builder stayAt(Stay stay, Checkpoint next) {
    return stay.toBuilder()
        .setStep(next.getStep())
        .setDueMs(next.getDueMs())
        .setStateHash(
            next.getStateHash().isEmpty()
                ? Hashes.state(stay.getSalt(), next.getState())
                : next.getStateHash());
  }

  ByteString get(Stay stay) {
    ByteString state = heldBack.get(stay.getArrival());
    return state != null
        ? state
        : requireNonNull(store.get(key(stay.getArrival()), BytesValue.parser())).getValue();
  }

  /** Returns the stay, which must already have the state's hash and step. */
  Stay put(Stay.Builder stay, ByteString state) {
    forget(stay.getArrival());
    write(stay.getArrival(), state);
    return stay.setStateBytes(state.size()).build();
  }

  /** As {@link #put}, for a job that is leaving: the state will probably be erased unwritten. */
  Stay putLeaving(Stay.Builder stay, ByteString state) {
    if (heldBackBytes + state.size() > MAX_HELD_BACK_BYTES) {
      return put(stay, state);
    }
    forget(stay.getArrival());
    heldBack.put(stay.getArrival(), state);
    heldBackBytes += state.size();
    return stay.setStateBytes(state.size()).build();
  }

  /** Residency rules apply to a job's state, so it goes when the job does. */
  void erase(Stay stay) {
    forget(stay.getArrival());
    store.delete(key(stay.getArrival()));
  }

  private void forget(long arrival) {
    ByteString state = heldBack.remove(arrival);
    heldBackBytes -= state == null ? 0 : state.size();
  }

  private void writeHeldBack() {
    heldBack.forEach(this::write);
    heldBack.clear();
    heldBackBytes = 0;
  }

  private void write(long arrival, ByteString state) {
    store.put(key(arrival), BytesValue.of(state));
  }

  private static ByteString key(long arrival) {
    return Key.of(Keys.STATES, arrival);
  }
}
