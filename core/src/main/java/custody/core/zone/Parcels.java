package custody.core.zone;

import com.google.protobuf.ByteString;
import custody.api.CustodyRecord;
import custody.api.Limits;
import custody.api.Parcel;
import custody.lineage.Hashes;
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
    return !parcel.hasState() && !parcel.getFromCopy();
  }

  /** Whether a parcel that leaves its state to the receiver's copy is well formed. */
  static boolean isBare(Parcel parcel, CustodyRecord seal) {
    return !parcel.hasState()
        && parcel.getSalt().isEmpty()
        && seal.getStateHash().size() == Hashes.BYTES;
  }
}
