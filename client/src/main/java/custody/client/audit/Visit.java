package custody.client.audit;

import static custody.api.RecordType.ABORT;
import static custody.api.RecordType.ADMIT;
import static custody.api.RecordType.CREATE;
import static custody.api.RecordType.RETIRE;
import static custody.api.RecordType.SEAL;

import custody.api.CustodyRecord;
import custody.lineage.CertifiedRecord;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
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

  /** How a visit ended. From OFFERED to STANDBY it paid nothing, but its state may have arrived. */
  public enum Outcome {
    STILL_THERE,
    MOVED,
    RETIRED,
    /** It was sent to the zone, which has given no verdict. */
    OFFERED,
    /** It was sent to the zone, which refused it. */
    REFUSED,
    /**
     * The zone had or was sent a copy on an {@link OverruledBranch}. No record dates its erasure.
     */
    OVERRULED,
    /** The zone was a standby of the holder in {@code cameFrom}, so it may have had a copy. */
    STANDBY,
    TAKEN_OVER
  }

  /** Whether any of it may lie between {@code start} and just before {@code end}, by any clock. */
  public boolean overlaps(Instant start, Instant end) {
    return dates.overlap(start, end) || (start.isBefore(end) && start.equals(dates.latest()));
  }

  /** The visits of one chain, in the order in which they began. */
  static List<Visit> along(List<CustodyRecord> chain, Lifetime life) {
    var visits = new ArrayList<Visit>();
    for (int i = 0; i < chain.size(); i++) {
      CustodyRecord record = chain.get(i);
      CustodyRecord next = i + 1 < chain.size() ? chain.get(i + 1) : null;
      if (beginsStay(record)) {
        visits.add(stay(chain, i, life));
      } else if (record.getType() == SEAL && (next == null || next.getType() != ADMIT)) {
        visits.add(offer(record, next));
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

  private static boolean beginsStay(CustodyRecord record) {
    return switch (record.getType()) {
      case CREATE, ADMIT -> true;
      // A sender that takes its own job back has had it all along.
      case TAKEOVER -> !record.getZone().equals(record.getPeer());
      case SEAL, ABORT, RETURN, REASSIGN, RETIRE -> false;
      case RECORD_TYPE_UNSPECIFIED, UNRECOGNIZED ->
          throw new AssertionError("parsing refuses these");
    };
  }

  private Visit overruled() {
    return new Visit(job, zone, from, until, Outcome.OVERRULED, cameFrom, wentTo, dates);
  }

  private static Visit stay(List<CustodyRecord> chain, int first, Lifetime life) {
    int last = first + 1;
    while (last < chain.size()
        && !beginsStay(chain.get(last))
        && chain.get(last).getType() != RETIRE) {
      last++;
    }
    CustodyRecord begin = chain.get(first);
    CustodyRecord end = last < chain.size() ? chain.get(last) : null;
    return new Visit(
        begin.getJob(),
        begin.getZone(),
        dateOf(begin),
        end == null ? null : dateOf(end),
        end == null ? Outcome.STILL_THERE : endedBy(end),
        begin.getPeer(),
        end != null && beginsStay(end) ? end.getZone() : "",
        datesOf(
            chain.subList(Math.max(0, first - 1), Math.min(chain.size(), last + 1)),
            end == null,
            life));
  }

  private static Outcome endedBy(CustodyRecord end) {
    if (end.getType() == RETIRE) {
      return Outcome.RETIRED;
    }
    return end.getType() == ADMIT ? Outcome.MOVED : Outcome.TAKEN_OVER;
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

  /** {@code end} is an Abort, or a Takeover that came in place of any verdict. */
  private static Visit offer(CustodyRecord seal, @Nullable CustodyRecord end) {
    return new Visit(
        seal.getJob(),
        seal.getPeer(),
        dateOf(seal),
        end == null ? null : dateOf(end),
        end != null && end.getType() == ABORT ? Outcome.REFUSED : Outcome.OFFERED,
        seal.getZone(),
        "",
        Dates.of(end == null ? List.of(seal) : List.of(seal, end), end == null));
  }

  private static Instant dateOf(CustodyRecord record) {
    return Instant.ofEpochMilli(record.getTimeMs());
  }
}
