package custody.core.moves;

import static java.util.Objects.requireNonNull;

import custody.api.CustodyRecord;
import custody.api.MoveReply;
import custody.api.MoveReply.Outcome;
import custody.api.RecordType;
import custody.core.rows.Episode;
import custody.core.rows.JobRow;
import custody.core.rows.Place;
import custody.core.term.Term;
import custody.core.zone.Drains;
import custody.core.zone.Transfer;
import custody.core.zone.Unconfirmed;
import custody.core.zone.ZoneJob;
import custody.lineage.Succession;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Says how a sealed move ended, but not before the sink has judged its Seal and any Return (R6).
 */
public record Outcomes(Term term) {
  /** The outcome of this zone's Seal of that epoch, or null if it has none yet. */
  @Nullable MoveReply of(ZoneJob job, long epoch, String to, boolean admitHeard) {
    if (job.standing() == JobRow.Standing.STRANDED && job.epoch() == epoch) {
      return stranded();
    }
    if (job.standing() == JobRow.Standing.DEPARTED
        && job.refusedLeaves().isEmpty()
        && !isFenced(job, epoch)) {
      // The usual wait of a move to a zone that is nearer than the sink needs no row.
      return null;
    }
    Transfer transfer = job.transfer(epoch);
    Episode ending =
        transfer == null
            ? requireNonNull(term.state().history().ending(job, epoch))
            : Episode.newBuilder().addRecords(Place.newBuilder().setIndex(transfer.leaf())).build();
    List<Long> own =
        ending.getRecordsList().stream()
            .filter(place -> place.getCopy() == 0)
            .map(Place::getIndex)
            .toList();
    if (own.stream().anyMatch(job::wasRefusedAt)) {
      if (job.endedEpoch() + 1 >= Succession.nextTakeoverEpoch(epoch)) {
        return takenOver();
      }
      return job.standing() == JobRow.Standing.STRANDED ? stranded() : disputed();
    } else if (own.stream().anyMatch(leaf -> term.jobs().awaits(job, leaf))) {
      return null;
    }
    boolean ended = isFenced(job, epoch);
    if (job.standing() == JobRow.Standing.DISPUTED && (!ended || job.epoch() == epoch)) {
      return disputed();
    } else if (!ended) {
      return null;
    } else if (transfer != null) {
      return admitHeard ? done(to, epoch) : null;
    }
    return switch (ending.getOutcome()) {
      case ADMIT -> done(to, epoch);
      case RETURN ->
          MoveReply.newBuilder()
              .setOutcome(Outcome.RETURNED)
              .setZone(term.state().name())
              .setEpoch(epoch + 1)
              .setDetail(term.state().archive().record(ending.getRecords(1)).getReason())
              .build();
      case TAKEOVER -> takenOver();
      case SEAL -> stranded();
      default -> disputed();
    };
  }

  boolean isFenced(ZoneJob job, long epoch) {
    return term.jobs().endedEpoch(job) >= epoch;
  }

  /** Whether the sink has yet to confirm that the job came here, so its last zone may still pay. */
  public boolean isArriving(ZoneJob job) {
    return job.standing() == JobRow.Standing.HELD
        && term.jobs().unconfirmed(job).stream()
            .filter(Unconfirmed::isOwn)
            .anyMatch(
                own -> term.state().archive().record(own.index()).getType() == RecordType.ADMIT);
  }

  /** The record by which this zone ended an epoch that it held, if it has. */
  @Nullable CustodyRecord endOf(String job, long epoch) {
    Transfer transfer = term.state().transfers().get(job, epoch);
    if (transfer != null) {
      return term.state().archive().record(transfer.leaf());
    }
    Episode ending = term.state().ending(job, epoch);
    return ending == null ? null : term.state().archive().record(ending.getRecords(0));
  }

  static MoveReply done(String to, long epoch) {
    return MoveReply.newBuilder().setOutcome(Outcome.DONE).setZone(to).setEpoch(epoch + 1).build();
  }

  public static MoveReply takenOver() {
    return MoveReply.newBuilder()
        .setOutcome(Outcome.TAKEN_OVER)
        .setDetail("it was taken over while a zone was absent")
        .build();
  }

  public static MoveReply stranded() {
    return MoveReply.newBuilder().setOutcome(Outcome.STRANDED).setDetail(Drains.STRANDED).build();
  }

  public static MoveReply disputed() {
    return MoveReply.newBuilder().setOutcome(Outcome.DISPUTED).setDetail(Drains.DISPUTED).build();
  }
}
