package custody.client.worker;

import com.google.protobuf.ByteString;
import custody.api.JobReport;
import custody.api.Start;

/**
 * One job on this worker, from a Start until it is dropped. Answers find their run by identity, not
 * by name, so one that was meant for an earlier run, even of the same epoch, cannot touch this one.
 */
final class Run {
  /**
   * COMPUTING, PAYING and SLEEPING follow each other in a ring, and the first two lead back to
   * COMPUTING when there is more to replay. FAILED and FINISHED lead only to DROPPED.
   */
  enum Phase {
    COMPUTING,
    PAYING,
    SLEEPING,
    FAILED,
    FINISHED,
    DROPPED
  }

  final String job;
  final String kind;
  final long epoch;
  final ByteString opening;

  Phase phase = Phase.COMPUTING;

  /**
   * The state after {@link #step} steps, all confirmed by the sink. It never passes a job's final
   * step, so whoever is handed it replays that step and learns that the job is over.
   */
  ByteString state;

  long step;
  long checkpointedStep;

  /** Whether the sink has yet to confirm a step of this run. */
  boolean arriving = true;

  /** When the current step fell due or, if it is asleep or finished, when it next wakes. */
  long dueMs;

  /** The slot that {@link Alarms} last put it in. */
  long alarmMs;

  String problem = "";

  Run(Start start, String kind, long nowMs) {
    this.job = start.getJob();
    this.kind = kind;
    this.epoch = start.getEpoch();
    this.opening = start.getOpening();
    this.state = start.getState();
    this.step = start.getStep();
    this.checkpointedStep = step;
    this.dueMs = nowMs;
  }

  JobReport.Builder report(JobReport.Event event) {
    return JobReport.newBuilder().setJob(job).setEpoch(epoch).setEvent(event);
  }

  JobReport reportWithState(JobReport.Event event) {
    return report(event).setState(state).setStep(step).build();
  }
}
