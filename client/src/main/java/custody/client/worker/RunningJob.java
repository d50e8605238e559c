package custody.client.worker;

import com.google.protobuf.ByteString;
import custody.api.Footprint;
import custody.api.JobReport;
import custody.api.JobVersions;
import custody.api.Start;
import custody.api.Versions;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One job on this worker, from a Start until it is dropped. Answers find their run by identity, not
 * by name, so one that was meant for an earlier run, even of the same epoch, cannot touch this one.
 */
final class RunningJob {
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
  final KindVersions code;
  final List<Integer> unacceptedVersions;
  final int shard;
  final long epoch;

  /** Its opening record's hash, and then its salt. The Start's own may keep a big state alive. */
  private final byte[] keys;

  private final int saltAt;

  Phase phase = Phase.COMPUTING;

  /**
   * The state after {@link #step} steps, all confirmed by the sink. It never passes a job's final
   * step, so whoever is handed it replays that step and learns that the job is over.
   */
  final KeptBytes state = new KeptBytes();

  long step;

  /** The sink's receipt for that state, if it gave this run one. */
  final KeptBytes receipt = new KeptBytes();

  /** S10: that step is safe once the sink's off-site log has reached a mark of this position. */
  long position;

  /** When the step after {@link #step} falls due, by the sink's calendar. The receipt covers it. */
  long dueMs;

  /** The due time in its Start, until it first wakes. Otherwise 0. */
  long firstDueMs;

  /** The delay after {@link #step}, if this run computed it, and otherwise negative. */
  long delayMs = -1;

  /** Null unless its kind is live. */
  @Nullable LiveInputs inputs;

  /** Which version computes each step. Null until the sink has said. */
  @Nullable JobVersions versions;

  /** Of the last state that it has offered the zone. */
  long checkpointedStep;

  long checkpointedBytes;

  /** The last step whose state the zone has said that it stores. */
  long storedStep;

  /** The footprint that the zone has heard of. */
  long reportedBytes;

  /** The sink has at least this many steps. */
  long lastStep;

  /** Whether a replay shows the sink every step, and not only the last. */
  boolean comparesEachStep;

  /** Whether it was due or nearly so at its Start, or had steps to replay, and has yet to pay. */
  boolean arriving = true;

  boolean hasPaid;

  /** Whether it is live, and has computed a step before its time to prove its kind. */
  boolean hasSteppedEarly;

  /** The most time that one of its steps has been seen to take here. */
  long longestStepMs;

  /** A step to write again, and how long to wait next time, while the sink lacks its epoch. */
  Computed.@Nullable Stepped unsent;

  long notYetWaitMs;

  /** Whether the zone waits to hear that its next step does not end the process. */
  boolean onTrial;

  /** Whether the zone waits to hear that it has paid a new step, or has none due. */
  boolean owesPaymentReport;

  /** When its step fell due, if {@link Lateness} counts it. */
  long dueSinceMs;

  boolean isDue;

  /** The window of its kind and shard, and the one in which its step now counts for so much. */
  @Nullable StepWindow window;

  @Nullable StepWindow chargedTo;
  long chargedBytes;
  boolean chargedAsComputing;

  /**
   * What it has of its worker's room, and whether it may claim no more. Guarded by {@link Room}.
   */
  long roomBytes;

  boolean hasLeftRoom;

  /** The room that its next step was found to need, if that did not fit. */
  long neededBytes;

  /** Whether it has caught up with the ledger since its Start. */
  boolean ready;

  /** The slot that {@link Alarms} has it in, if any, and its place there. */
  Alarms.@Nullable Slot alarm;

  int alarmIndex;

  String problem = "";
  String publicProblem = "";

  RunningJob(Start start, String kind, int shard) {
    this(start, kind, new KindVersions(), shard);
  }

  RunningJob(Start start, String kind, KindVersions code, int shard) {
    this.code = code;
    this.versions = code.hasOnlyTheFirst() ? JobVersions.getDefaultInstance() : null;
    this.unacceptedVersions = List.copyOf(start.getUnacceptedVersionsList());
    this.shard = shard;
    this.job = start.getJob();
    this.kind = kind;
    this.epoch = start.getEpoch();
    this.saltAt = start.getOpening().size();
    this.keys = new byte[saltAt + start.getSalt().size()];
    start.getOpening().copyTo(keys, 0);
    start.getSalt().copyTo(keys, saltAt);
    this.state.setToCopyOf(start.getState());
    this.step = start.getStep();
    this.dueMs = start.getDueMs();
    this.checkpointedStep = step;
    this.storedStep = step;
    this.checkpointedBytes = Footprint.of(state.size());
    this.reportedBytes = Math.max(checkpointedBytes, start.getFootprintBytes());
    this.lastStep = start.getLastStep();
    this.onTrial = start.getTrial();
    this.owesPaymentReport = start.getReportPayment();
    this.firstDueMs = start.getDueMs();
  }

  /** Until the sink has said, any version will do, since none is called. */
  int versionAt(long number) {
    return versions == null ? code.any() : Versions.at(versions, number);
  }

  ByteString opening() {
    return ByteString.copyFrom(keys, 0, saltAt);
  }

  ByteString salt() {
    return ByteString.copyFrom(keys, saltAt, keys.length - saltAt);
  }

  void leaveWindow() {
    if (chargedTo != null) {
      chargedTo.release(this);
    }
  }

  JobReport.Builder report(JobReport.Event event) {
    return JobReport.newBuilder().setJob(job).setEpoch(epoch).setEvent(event);
  }

  /** With no receipt there is no state to offer: the zone keeps to the one that it stored. */
  JobReport.Builder reportWithState(JobReport.Event event) {
    return receipt.size() == 0
        ? report(event)
        : report(event)
            .setState(state.get())
            .setStep(step)
            .setDueMs(dueMs)
            .setPosition(position)
            .setReceipt(receipt.get());
  }
}
