package custody.core.sink.ledger;

import com.google.common.hash.BloomFilter;
import com.google.common.hash.Funnels;
import custody.api.ReserveRequest;
import custody.core.Refused;
import java.util.HashMap;
import java.util.Map;

/**
 * R8: a release leaves no trace in the rows unless its zone has the id, and none once another zone
 * takes that. So they cannot show that a request is older than its zone's release. The leader can,
 * and a stream's late copies reach no other leader.
 */
public final class LateReserves {
  private static final int EXPECTED_RELEASES = 100_000;

  private final Map<String, Long> lastReleases = new HashMap<>();

  /** It forgets no id. One that it has by mistake is only asked for again. */
  private final BloomFilter<CharSequence> released =
      BloomFilter.create(Funnels.unencodedCharsFunnel(), EXPECTED_RELEASES);

  /** Throws {@link Refused} for what may be such a copy. A zone that still means it asks again. */
  public void check(String zone, ReserveRequest request) {
    if (request.getSerial() < lastReleases.getOrDefault(zone, 0L)
        && request.getJobsList().stream().anyMatch(released::mightContain)) {
      throw Refused.notNow("a later release has overtaken this reservation");
    }
    if (request.getReleasedCount() > 0) {
      lastReleases.merge(zone, request.getSerial(), Math::max);
      request.getReleasedList().forEach(released::put);
    }
  }
}
