package custody.core.moves;

import com.google.protobuf.ByteString;
import custody.api.AheadKey;
import custody.api.Parcel;
import custody.core.log.Checkpoint;
import custody.core.zone.Transfer;
import org.jspecify.annotations.Nullable;

/**
 * A state that has gone ahead of its job's Seal. Only this leader's memory has its key.
 *
 * @param named all of its checkpoint but the state, as a Seal would log it
 * @param unstored null if it is the state that the zone has stored
 */
record SentAhead(
    AheadKey key, int bytes, Checkpoint named, UnstoredStates.@Nullable State unstored) {
  long step() {
    return named.getStep();
  }

  /** What to seal with, given what the worker handed back. */
  Checkpoint toSeal(Checkpoint handed) {
    if (handed.getStep() > step()) {
      return handed;
    }
    Checkpoint.Builder sealed = unstored == null ? Checkpoint.newBuilder() : named.toBuilder();
    return sealed.setStopped(handed.getStopped()).build();
  }

  /** What travels beside a Seal that names this state. */
  Parcel parcel(Transfer seal) {
    Parcel empty = seal.isUnstored() ? seal.parcel(named) : seal.parcel(ByteString.EMPTY);
    return empty.toBuilder().clearState().setAhead(key).build();
  }

  void release() {
    if (unstored != null) {
      unstored.release();
    }
  }
}
