package custody.core.takeover;

import custody.api.Absence;
import custody.core.log.CheckedAbsence;
import custody.core.log.Command;
import custody.core.log.TakeoverStep;
import custody.core.peers.SinkLink;
import custody.core.term.Term;
import custody.core.zone.JobCursor;
import custody.core.zone.ZoneJob;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;

/**
 * Once an absence of the zone's own has ended, looks up all its jobs to learn which were taken
 * over.
 */
final class Comeback {
  private final Term term;
  private final SinkLink shard;
  private final Reviews reviews;
  private final Predicate<String> isOfShard;
  private final JobCursor cursor;
  private long begun;
  private long finished;

  Comeback(Term term, SinkLink shard, Reviews reviews, Predicate<String> isOfShard) {
    this.term = term;
    this.shard = shard;
    this.reviews = reviews;
    this.isOfShard = isOfShard;
    this.cursor = new JobCursor(term.state().jobs());
    this.finished = term.state().takeovers().checkedAbsence(shard.shard());
    this.begun = finished;
  }

  /** Whether the shard has told of an absence after which the zone has yet to look. */
  boolean isOwed() {
    long checked = term.state().takeovers().checkedAbsence(shard.shard());
    return shard.absences().stream()
        .anyMatch(it -> it.getZone().equals(term.state().name()) && it.getNumber() > checked);
  }

  void tick() {
    for (Absence absence : shard.absences()) {
      if (absence.getZone().equals(term.state().name())
          && absence.getEnded()
          && absence.getNumber() > begun) {
        begun = absence.getNumber();
        cursor.restart();
      }
    }
    if (!cursor.isDone()) {
      if (reviews.hasRoom()) {
        reviews.lookUp(nextJobs(), _ -> {});
      }
    } else if (finished < begun && reviews.isIdle()) {
      finished = begun;
      var checked = CheckedAbsence.newBuilder().setShard(shard.shard()).setAbsence(finished);
      term.proposals()
          .submit(Command.newBuilder().setTakeover(TakeoverStep.newBuilder().setChecked(checked)));
    }
  }

  private List<String> nextJobs() {
    var jobs = new ArrayList<String>();
    for (int i = 0; i < Reviews.BATCH_JOBS && !cursor.isDone(); i++) {
      ZoneJob job = cursor.next();
      if (job != null && isOfShard.test(job.id())) {
        jobs.add(job.id());
      }
    }
    return jobs;
  }
}
