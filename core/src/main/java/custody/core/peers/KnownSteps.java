package custody.core.peers;

import custody.api.CustodyRecord;
import custody.api.KnownStep;
import custody.api.ReportStepsRequest;
import custody.api.Request;
import custody.core.rows.Stay;
import custody.core.zone.JobCursor;
import custody.core.zone.ZoneJob;
import custody.core.zone.ZoneState;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.function.Predicate;

/**
 * Sends a recovered shard the last confirmed step of each job that the zone has, and of each that
 * it has written a record for since a leaf.
 */
final class KnownSteps {
  /** A few milliseconds of the loop. A leaf's job is often read from the disk. */
  private static final int JOBS_IN_CALL = 5000;

  private static final int LEAVES_IN_CALL = 1000;
  private static final int CALLS_IN_FLIGHT = 16;

  private final ZoneState zone;
  private final SinkLink sink;
  private final int recovery;
  private final Predicate<String> isOfShard;
  private final Queue<Request> unsent = new ArrayDeque<>();
  private final long endLeaf;
  private long leaf;
  private final JobCursor active;
  private int inFlight;

  KnownSteps(
      ZoneState zone, SinkLink sink, int recovery, Predicate<String> isOfShard, long fromLeaf) {
    this.zone = zone;
    this.sink = sink;
    this.recovery = recovery;
    this.isOfShard = isOfShard;
    this.leaf = fromLeaf;
    this.active = new JobCursor(zone.jobs());
    active.restart();
    this.endLeaf = zone.archive().tree().size();
  }

  /** Sends the next call, if there is room. Returns whether the shard has them all. */
  boolean send() {
    if (inFlight < CALLS_IN_FLIGHT) {
      Request call = unsent.isEmpty() ? gather() : unsent.remove();
      if (call.getReportSteps().getStepsCount() > 0) {
        inFlight++;
        sink.ask(
            call,
            reply -> onEnded(call, reply.hasReportSteps() && !reply.getReportSteps().getMore()),
            () -> onEnded(call, false));
      }
    }
    return inFlight == 0 && unsent.isEmpty() && active.isDone() && leaf >= endLeaf;
  }

  private void onEnded(Request call, boolean wasTaken) {
    inFlight--;
    if (!wasTaken) {
      unsent.add(call);
    }
  }

  private Request gather() {
    var report = ReportStepsRequest.newBuilder().setRecovery(recovery);
    if (leaf < endLeaf) {
      for (long end = Math.min(endLeaf, leaf + LEAVES_IN_CALL); leaf < end; leaf++) {
        if (zone.archive().leaf(leaf) != null) {
          CustodyRecord record = zone.archive().record(leaf);
          add(zone.jobs().find(record.getJob()), record.getStep(), report);
        }
      }
    } else {
      for (int i = 0; i < JOBS_IN_CALL && !active.isDone(); i++) {
        ZoneJob job = active.next();
        if (job != null) {
          add(job, 0, report);
        }
      }
    }
    return Request.newBuilder().setReportSteps(report).build();
  }

  private void add(ZoneJob job, long sealedStep, ReportStepsRequest.Builder report) {
    if (!job.hasHead() || !isOfShard.test(job.id())) {
      return;
    }
    Stay stored =
        job.transfers().isEmpty() || job.hasStay() ? job.stay() : job.transfers().getLast().stay();
    long step = Math.max(Math.max(job.lastStep(), sealedStep), stored.getStep());
    if (step > 0) {
      long dueMs = step == stored.getStep() ? stored.getDueMs() : 0;
      report.addSteps(KnownStep.newBuilder().setJob(job.id()).setStep(step).setDueMs(dueMs));
    }
  }
}
