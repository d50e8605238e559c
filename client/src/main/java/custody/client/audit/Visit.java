package custody.client.audit;

import static custody.api.RecordType.ABORT;
import static custody.api.RecordType.ADMIT;
import static custody.api.RecordType.CREATE;
import static custody.api.RecordType.RETIRE;
import static custody.api.RecordType.SEAL;

import custody.api.CustodyRecord;
import custody.api.RecordType;
import custody.lineage.CertifiedRecord;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A time during which a job was in one zone, by its signed records. The sender of a job counts as
 * having it until the receiver admits it.
 *
 * @param cameFrom the zone that sent it, or empty if it was created here
 * @param wentTo the zone that admitted it next, if one has
 * @param from the date of the record that began it, by its writer's clock
 * @param until the same for the one that ended it, or null if it has not ended
 * @param dates those of all its records, from the Seal that sent the job here. The sink dates a
 *     Create or a Retire too, so a second clock has a say at each end
 */
public record Visit(
    String job,
    String zone,
    Instant from,
    @Nullable Instant until,
    Outcome outcome,
    String cameFrom,
    String wentTo,
    Dates dates) {

<<<<<<< HEAD
  /** How a visit ended. In the last three it paid nothing there, but its state may have arrived. */
=======
  /**
   * How a visit ended. In the last three the job never ran there, but its state may have arrived.
   */
>>>>>>> d0b71365 (Keep the unreleased work on takeovers, recovery and speed)
  public enum Outcome {
    STILL_THERE,
    MOVED,
    TAKEN_OVER,
    RETIRED,
    /** It was sent to the zone, which has given no verdict. */
    OFFERED,
    /** It was sent to the zone, which refused it. */
    REFUSED,
<<<<<<< HEAD
    /**
     * The zone had or was sent a copy on an {@link OverruledBranch}. No record dates its erasure.
     */
    OVERRULED
=======
    /** The zone was a standby of the holder in {@code cameFrom}, so it may have had a copy. */
    STANDBY
>>>>>>> d0b71365 (Keep the unreleased work on takeovers, recovery and speed)
  }

  /** Whether any of it may lie between {@code start} and just before {@code end}, by any clock. */
  public boolean overlaps(Instant start, Instant end) {
    return dates.overlap(start, end) || (start.isBefore(end) && start.equals(dates.latest()));
  }

  /** The visits of one chain, in the order in which they began. */
  static List<Visit> along(List<CustodyRecord> chain, Lifetime life) {
    var visits = new ArrayList<Visit>();
<<<<<<< HEAD
    for (int i = 0; i < chain.size(); i++) {
      RecordType type = chain.get(i).getType();
      CustodyRecord next = i + 1 < chain.size() ? chain.get(i + 1) : null;
      if (type == CREATE || type == ADMIT) {
        visits.add(stay(chain, i, life));
      } else if (type == SEAL && (next == null || next.getType() == ABORT)) {
        visits.add(offer(chain.get(i), next));
=======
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
        case TAKEOVER -> {
          if (offered != null) {
            visits.add(offered.ended(time, Outcome.OFFERED, ""));
            offered = null;
          }
          if (!record.getZone().equals(record.getPeer())) {
            visits.add(requireNonNull(held).ended(time, Outcome.TAKEN_OVER, record.getZone()));
            held = begun(record, record.getZone(), time, Outcome.STILL_THERE, record.getPeer());
          }
        }
        case RETURN, REASSIGN -> {}
        case RECORD_TYPE_UNSPECIFIED, UNRECOGNIZED ->
            throw new AssertionError("parsing refuses these");
>>>>>>> d0b71365 (Keep the unreleased work on takeovers, recovery and speed)
      }
    }
    return visits;
  }

  /** The same for an overruled branch. One that begins with an Abort has the sender's copy. */
  static List<Visit> along(OverruledBranch branch) {
    List<CustodyRecord> chain = branch.records().stream().map(CertifiedRecord::record).toList();
    List<Visit> visits = along(chain, Lifetime.UNDATED);
    if (chain.size() > 1 && chain.getFirst().getType() == ABORT) {
      visits.addFirst(stay(chain, 1, Lifetime.UNDATED));
    }
    return visits.stream().map(Visit::overruled).toList();
  }

  private Visit overruled() {
    return new Visit(job, zone, from, until, Outcome.OVERRULED, cameFrom, wentTo, dates);
  }

  private static Visit stay(List<CustodyRecord> chain, int first, Lifetime life) {
    int last = first + 1;
    while (last < chain.size() && !Set.of(ADMIT, RETIRE).contains(chain.get(last).getType())) {
      last++;
    }
    CustodyRecord begin = chain.get(first);
    CustodyRecord end = last < chain.size() ? chain.get(last) : null;
    String wentTo = end != null && end.getType() == ADMIT ? end.getZone() : "";
    Outcome ended = wentTo.isEmpty() ? Outcome.RETIRED : Outcome.MOVED;
    return new Visit(
        begin.getJob(),
        begin.getZone(),
        dateOf(begin),
        end == null ? null : dateOf(end),
        end == null ? Outcome.STILL_THERE : ended,
        begin.getPeer(),
        wentTo,
        datesOf(
            chain.subList(Math.max(0, first - 1), Math.min(chain.size(), last + 1)),
            end == null,
            life));
  }

  /** A Create or a Retire may be off by as much as the other dates run back, or the sink says. */
  private static Dates datesOf(List<CustodyRecord> stay, boolean goesOn, Lifetime life) {
    long backMs = 0;
    for (int i = 1; i < stay.size(); i++) {
      backMs = Math.max(backMs, stay.get(i - 1).getTimeMs() - stay.get(i).getTimeMs());
    }
    var dated = new ArrayList<>(stay);
    for (CustodyRecord record : stay) {
      if (record.getType() == CREATE || record.getType() == RETIRE) {
        long errorMs = record.getType() == CREATE ? -backMs : backMs;
        dated.add(record.toBuilder().setTimeMs(record.getTimeMs() + errorMs).build());
        dated.add(life.widen(record, 0));
      }
    }
    return Dates.of(dated, goesOn);
  }

  private static Visit offer(CustodyRecord seal, @Nullable CustodyRecord abort) {
    return new Visit(
        seal.getJob(),
        seal.getPeer(),
        dateOf(seal),
        abort == null ? null : dateOf(abort),
        abort == null ? Outcome.OFFERED : Outcome.REFUSED,
        seal.getZone(),
        "",
        Dates.of(abort == null ? List.of(seal) : List.of(seal, abort), abort == null));
  }

  private static Instant dateOf(CustodyRecord record) {
    return Instant.ofEpochMilli(record.getTimeMs());
  }
}
