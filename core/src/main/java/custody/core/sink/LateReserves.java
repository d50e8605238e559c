package custody.core.sink;

import custody.api.ReserveRequest;
import custody.core.Refused;
import java.util.HashMap;
import java.util.Map;

/**
 * R8: an id's row has only its last zone's serial, so it cannot show that another zone's request is
 * older than that zone's release. The leader can, and a stream's late copies reach no other leader.
 */
final class LateReserves {
  private final Ledger ledger;
  private final Map<String, Long> lastReleases = new HashMap<>();

  LateReserves(Ledger ledger) {
    this.ledger = ledger;
  }

  /** Throws {@link Refused} for what may be such a copy. A zone that still means it asks again. */
  void check(String zone, ReserveRequest request) {
    if (request.getSerial() < lastReleases.getOrDefault(zone, 0L)
        && request.getJobsList().stream().anyMatch(id -> isAnothers(ledger.find(id), zone))) {
      throw Refused.notNow("a later release has overtaken this reservation");
    }
    if (request.getReleasedCount() > 0) {
      lastReleases.merge(zone, request.getSerial(), Math::max);
    }
  }

  private static boolean isAnothers(Job job, String zone) {
    return job.isKnown() && !job.hasHead() && !job.reservedBy().equals(zone);
  }
}
