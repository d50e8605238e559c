package custody.core.sink.ledger;

import com.google.common.collect.LinkedHashMultimap;
import com.google.common.collect.SetMultimap;
import custody.api.AdvanceReply;
import custody.api.Limits;
import custody.api.ReserveReply;
import custody.api.ReserveRequest;
import custody.core.sink.Ledger;
import java.util.HashMap;
import java.util.Map;

/** R8: what a shard's leader tells each zone about its reservations, in answer to its probes. */
public final class ReservationNews {
  private final Ledger ledger;
  private final Map<String, Long> highestSerials = new HashMap<>();

  /** By the zone that has reserved them. Their rivals keep asking, so one may be dropped. */
  private final SetMultimap<String, String> wantedIds = LinkedHashMultimap.create();

  public ReservationNews(Ledger ledger) {
    this.ledger = ledger;
  }

  public void onApplied(String zone, ReserveRequest request, ReserveReply reply) {
    highestSerials.merge(zone, request.getSerial(), Math::max);
    for (int i = 0; i < reply.getZonesCount(); i++) {
      String owner = reply.getZones(i);
      if (owner.isEmpty()) {
        // The zone has released the id under a higher serial.
        highestSerials.merge(zone, ledger.find(request.getJobs(i)).reserveSerial(), Math::max);
      } else if (!owner.equals(zone)
          && !reply.getCreated(i)
          && wantedIds.get(owner).size() < Limits.PAGE_ITEMS) {
        wantedIds.put(owner, request.getJobs(i));
      }
    }
  }

  public void tell(String zone, AdvanceReply.Builder reply) {
    reply
        .setReserveSerial(highestSerials.getOrDefault(zone, 0L))
        .addAllWantedIds(wantedIds.removeAll(zone));
  }
}
