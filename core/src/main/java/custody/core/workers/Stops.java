package custody.core.workers;

import com.google.protobuf.ByteString;
import custody.api.JobReport;
import custody.api.Limits;
import custody.core.log.Checkpoint;
import custody.core.log.Command;
import custody.core.log.StoreCheckpoint;
import custody.core.zone.JobNotes;
import custody.core.zone.ZoneJob;
import custody.lineage.Hashes;
import custody.lineage.Receipts;
import java.util.ArrayDeque;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/** The runs that have been told to stop: it takes their workers' answers, and ends their waits. */
public final class Stops {
  /** A job's answer, and what that is judged by. */
  static final class Slot {
    private final StoppedRun run;
    private String worker = "";
    private long epoch;
    private long storedStep;
    private ByteString salt = ByteString.EMPTY;
    private boolean opened;
    private @Nullable JobReport answer;
    boolean declined;

    private Slot(StoppedRun run) {
      this.run = run;
    }

    Checkpoint checkpoint() {
      if (answer == null) {
        return Checkpoint.getDefaultInstance();
      }
      // A state that the zone has stored already is neither hashed nor logged again.
      Checkpoint.Builder handed =
          answer.getStep() > storedStep ? proved(answer, salt) : Checkpoint.newBuilder();
      return handed.setStopped(opened && answer.getToken().equals(run.token)).build();
    }
  }

  private final JobNotes.Column<Slot> slots;
  private final Queue<StoppedRun> byDeadline = new ArrayDeque<>();
  private final Queue<StoppedRun> over = new ArrayDeque<>();

  Stops(JobNotes notes) {
    slots = notes.newColumn();
  }

  boolean has(ZoneJob job) {
    return slots.get(job) != null;
  }

  boolean isIn(ZoneJob job, StoppedRun run) {
    Slot slot = slots.get(job);
    return slot != null && slot.run.equals(run);
  }

  /**
   * Adds a job of the run. If its worker was asked to stop it, the run waits for the answer.
   *
   * @param opened whether the sink has its opening record
   */
  void add(StoppedRun run, ZoneJob job, boolean asked, boolean opened) {
    var slot = new Slot(run);
    run.slots.add(slot);
    slots.set(job, slot);
    if (asked) {
      run.unanswered++;
      slot.worker = job.worker();
      slot.epoch = job.epoch();
      slot.storedStep = job.step();
      slot.salt = job.salt();
      slot.opened = opened;
    }
  }

  void await(StoppedRun run) {
    (run.unanswered == 0 ? over : byDeadline).add(run);
  }

  void onAnswer(WorkerLink from, ZoneJob job, JobReport report) {
    Slot slot = slots.get(job);
    if (slot == null
        || slot.run.told
        || !slot.worker.equals(from.id)
        || slot.epoch != report.getEpoch()) {
      return;
    }
    if (report.getToken().equals(slot.run.token) || report.getToken().isEmpty()) {
      slot.answer = report;
      onAnswered(slot);
    }
  }

  /** Takes the job out of its run. Returns false if the run no longer waits for this answer. */
  boolean decline(ZoneJob job, JobReport report) {
    Slot slot = slots.get(job);
    if (slot == null
        || slot.run.told
        || slot.worker.isEmpty()
        || !report.getToken().equals(slot.run.token)) {
      return false;
    }
    slot.declined = true;
    onAnswered(slot);
    return true;
  }

  private void onAnswered(Slot slot) {
    slot.worker = "";
    if (--slot.run.unanswered <= 0) {
      over.add(slot.run);
    }
  }

  /** R13: the report's state if the sink's receipt covers it, its step and its time, or none. */
  static Checkpoint.Builder proved(JobReport report, ByteString salt) {
    var checkpoint = Checkpoint.newBuilder();
    if (!report.hasState() || report.getState().size() > Limits.STATE_BYTES || salt.isEmpty()) {
      return checkpoint;
    }
    ByteString hash = Hashes.state(salt, report.getState());
    if (Receipts.of(report.getJob(), report.getStep(), hash, report.getDueMs(), false)
        .equals(report.getReceipt())) {
      checkpoint
          .setState(report.getState())
          .setStateHash(hash)
          .setStep(report.getStep())
          .setDueMs(report.getDueMs());
    }
    return checkpoint;
  }

  public static Command.Builder storing(String job, long epoch, Checkpoint proved) {
    return Command.newBuilder()
        .setCheckpoint(
            StoreCheckpoint.newBuilder()
                .setJob(job)
                .setEpoch(epoch)
                .setState(proved.getState())
                .setStateHash(proved.getStateHash())
                .setStep(proved.getStep())
                .setDueMs(proved.getDueMs()));
  }

  void onSalted(StoppedRun run) {
    if (--run.unsalted == 0 && run.unanswered <= 0) {
      over.add(run);
    }
  }

  /** R7: a worker that is late is not waited for, since the sink fences it. */
  void expire(long nowMs) {
    while (!byDeadline.isEmpty() && byDeadline.element().deadlineMs <= nowMs) {
      StoppedRun run = byDeadline.remove();
      run.unanswered = 0;
      over.add(run);
    }
  }

  void tellThoseOver() {
    while (!over.isEmpty()) {
      StoppedRun run = over.remove();
      if (!run.told && run.unsalted == 0) {
        run.told = true;
        run.onStopped.accept(run);
      }
    }
  }

  void remove(StoppedRun run) {
    run.told = true;
    for (ZoneJob job : run.jobs()) {
      if (isIn(job, run)) {
        slots.set(job, null);
      }
    }
  }
}
