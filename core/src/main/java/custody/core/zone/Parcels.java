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
}
