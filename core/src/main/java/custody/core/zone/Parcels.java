package custody.core.zone;

import com.google.protobuf.ByteString;
import custody.api.CustodyRecord;
import custody.api.Limits;
import custody.api.Parcel;
import custody.lineage.Hashes;
import custody.lineage.StateCipher;
import java.util.function.Function;

/** What travels beside a Seal. */
public final class Parcels {
  private Parcels() {}

  /** Whether the parcel holds the very state that was sealed. */
  public static boolean matches(
      Parcel parcel, CustodyRecord seal, Function<Parcel, ByteString> hashOf) {
    return parcel.hasState()
        && parcel.getState().size() <= Limits.STATE_BYTES
        && (parcel.getSalt().isEmpty() || parcel.getSalt().size() == Hashes.SALT_BYTES)
        && hashOf.apply(parcel).equals(seal.getStateHash());
  }

  public static ByteString hashOf(Parcel parcel) {
    return Hashes.state(parcel.getSalt(), parcel.getState());
  }

  /** Whether it asks for an Abort. */
  public static boolean isReclaim(Parcel parcel) {
    return !parcel.hasState() && !leavesStateOut(parcel);
  }

  /** Whether it counts on the receiver's having the state: as a standby's copy, or sent ahead. */
  public static boolean leavesStateOut(Parcel parcel) {
    return parcel.getFromCopy() || parcel.hasAhead();
  }

  /** Whether a parcel that leaves its state out is well formed. */
  static boolean isBare(Parcel parcel, CustodyRecord seal) {
    boolean hasWhatItNeeds =
        parcel.hasAhead()
            ? !parcel.getFromCopy()
                && parcel.getSalt().size() == Hashes.SALT_BYTES
                && parcel.getAhead().getKey().size() == StateCipher.KEY_BYTES
            : parcel.getSalt().isEmpty();
    return !parcel.hasState() && hasWhatItNeeds && seal.getStateHash().size() == Hashes.BYTES;
  }
}
