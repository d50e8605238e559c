package custody.client.audit;

import static java.util.Objects.requireNonNull;

import custody.api.CustodyRecord;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A time during which a job was in one zone, by its signed records. The sender of a job counts as
 * having it until the receiver admits it.
 *
 * @param cameFrom the zone that sent it, or empty if it was created here
 * @param wentTo the zone that admitted it next, if one has
 * @param until null if the visit has not ended
 */
public record Visit(
    String job,
    String zone,
    Instant from,
    @Nullable Instant until,
    Outcome outcome,
    String cameFrom,
    String wentTo) {

  /** How a visit ended. In the last two the job never ran there, but its state may have arrived. */
  public enum Outcome {
    STILL_THERE,
    MOVED,
    RETIRED,
    /** It was sent to the zone, which has given no verdict. */
    OFFERED,
    /** It was sent to the zone, which refused it. */
    REFUSED
  }

  /** Whether any of it lies between {@code start} and just before {@code end}. */
  public boolean overlaps(Instant start, Instant end) {
    return from.isBefore(end) && (until == null || !until.isBefore(start));
  }

  /** The visits of one chain, by their starts. No record counts before those that it follows. */
  static List<Visit> along(List<CustodyRecord> chain) {
    var visits = new ArrayList<Visit>();
    Visit held = null;
    Visit offered = null;
    long latestMs = 0;
    for (CustodyRecord record : chain) {
      latestMs = Math.max(latestMs, record.getTimeMs());
      Instant time = Instant.ofEpochMilli(latestMs);
      switch (record.getType()) {
        case CREATE, ADMIT -> {
          if (held != null) {
            visits.add(held.ended(time, Outcome.MOVED, record.getZone()));
          }
          held = begun(record, record.getZone(), time, Outcome.STILL_THERE, record.getPeer());
          offered = null;
        }
        case SEAL ->
            offered = begun(record, record.getPeer(), time, Outcome.OFFERED, record.getZone());
        case ABORT -> {
          visits.add(requireNonNull(offered).ended(time, Outcome.REFUSED, ""));
          offered = null;
        }
        case RETIRE -> held = requireNonNull(held).ended(time, Outcome.RETIRED, "");
        case RETURN, REASSIGN -> {}
        case RECORD_TYPE_UNSPECIFIED, UNRECOGNIZED ->
            throw new AssertionError("parsing refuses these");
      }
    }
    Stream.of(held, offered).filter(Objects::nonNull).forEach(visits::add);
    visits.sort(Comparator.comparing(Visit::from));
    return visits;
  }

  private static Visit begun(
      CustodyRecord record, String zone, Instant time, Outcome outcome, String cameFrom) {
    return new Visit(record.getJob(), zone, time, null, outcome, cameFrom, "");
  }

  private Visit ended(Instant time, Outcome how, String next) {
    return new Visit(job, zone, from, time, how, cameFrom, next);
  }
}
