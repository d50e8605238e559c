package custody.core.zone;

import com.google.protobuf.ByteString;
import custody.api.Parcel;
import custody.core.log.ReceiveJobs;
import custody.lineage.HashedRecord;
import custody.lineage.OpenBundle;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;

/**
 * A run of a peer's Seals, made ready off the loop. An Admit depends on nothing but its Seal and
 * the entry, so it is written and hashed here. Whether it is given is for {@link Receiver} to say.
 */
public final class PreparedSeals {
  final ReceiveJobs run;
  final List<Arrival> arrivals = new ArrayList<>();

  /** By offset, the states sent ahead that have been checked already. */
  final Map<Integer, AheadStates.Opened> opened = new HashMap<>(0);

  private final long timeMs;
  private final HopRecords records = new HopRecords();

  /** The Seals need not be certified, nor be meant for this zone. */
  public PreparedSeals(
      ReceiveJobs run, OpenBundle seals, long timeMs, Function<Parcel, ByteString> hashOf) {
    this.run = run;
    this.timeMs = timeMs;
    int count = seals.records().size();
    for (int offset = 0;
        offset < count && count == run.getEnvelopes().getParcelsCount();
        offset++) {
      add(offset, seals.records().get(offset), hashOf);
    }
  }

  Parcel parcel(Arrival arrival) {
    return run.getEnvelopes().getParcels(arrival.offset());
  }

  private void add(int offset, HashedRecord seal, Function<Parcel, ByteString> hashOf) {
    if (!Arrival.isSeal(seal.record())) {
      return;
    }
    ZoneJob job =
        Arrival.sealedBy(seal, arrivals.isEmpty() ? new ZoneJob("") : arrivals.getLast().sealed());
    Parcel parcel = run.getEnvelopes().getParcels(offset);
    Arrival.Admit admit = null;
    if (run.getRefusals(offset).isEmpty()
        && (Parcels.leavesStateOut(parcel)
            ? Parcels.isBare(parcel, seal.record())
            : Parcels.matches(parcel, seal.record(), hashOf))) {
      Arrival.unpack(parcel, seal.record(), job);
      admit = Arrival.Admit.of(records.admit(job, timeMs, run.getPolicyVersion()), parcel);
    }
    arrivals.add(new Arrival(offset, seal, job, admit));
  }
}
