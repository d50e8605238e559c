package custody.core.zone;

import custody.api.CustodyRecord;
import custody.api.Limits;
import custody.api.Parcel;
import custody.lineage.Hashes;

/** What travels beside a Seal. */
public final class Parcels {
  private Parcels() {}

  /** Whether the parcel holds the very state that was sealed. */
  public static boolean matches(Parcel parcel, CustodyRecord seal) {
    return parcel.hasState()
        && parcel.getState().size() <= Limits.STATE_BYTES
        && (parcel.getSalt().isEmpty() || parcel.getSalt().size() == Hashes.SALT_BYTES)
        && Hashes.state(parcel.getSalt(), parcel.getState()).equals(seal.getStateHash());
  }
}
