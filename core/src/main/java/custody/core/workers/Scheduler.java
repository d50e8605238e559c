package custody.core.workers;

import com.google.protobuf.ByteString;
import custody.api.Footprint;
import custody.api.Head;
import custody.api.Order;
import custody.api.RecordType;
import custody.api.Start;
import custody.core.log.AssignJob;
import custody.core.log.Command;
import custody.core.log.Quarantine;
import custody.core.log.SaltJob;
import custody.core.rows.JobRow;
import custody.core.rows.Stay;
import custody.core.zone.Confirmations;
import custody.core.zone.ZoneState;
import custody.lineage.Hashes;
import java.util.ArrayDeque;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.IntFunction;

/** Keeps each held job running on the one worker that the log names, and nowhere else (R4, R7). */
final class Scheduler {
  private static final int STOP_TIMEOUT_MS = 100;
  private static final int LOOK_FOR_ROOM_MS = 500;
  private static final int LOOK_FOR_ROOM_JOBS = 1024;

  final Placements placements = new Placements();
  final Stops stops = new Stops();
  final Trials trials = new Trials();

  private final long term;
  private final WorkerPool pool;
  private final ZoneState state;
  private final SinkView sink;
  private final IntFunction<ByteString> randomBytes;
  private final HeldStarts notDue;

  /**
   * Jobs are first reviewed when a worker reports or is dropped: until then nothing can be done.
   */
  private final Queue<String> toReview = new ArrayDeque<>();

  /** Jobs to leave alone until a command about them has been applied. */
  private final Set<String> setAside = new HashSet<>();

  private final Set<String> withoutKind = new HashSet<>();
  private final Set<String> withoutRoom = new LinkedHashSet<>();
  private long runs;
  private long lookForRoomMs;

  Scheduler(long term, WorkerPool pool, SinkView sink, IntFunction<ByteString> randomBytes) {
    this.term = term;
    this.pool = pool;
    this.state = pool.state;
    this.sink = sink;
    this.randomBytes = randomBytes;
    this.notDue = new HeldStarts(sink);
    toReview.addAll(state.workers().quarantined().keySet());
  }

  void review(String job) {
    toReview.add(job);
  }

  int countWithoutWorker() {
    return withoutKind.size() + withoutRoom.size();
  }

  /** The job's row, with what the sink has confirmed since it was logged. */
  JobRow row(String job) {
    JobRow logged = state.jobs().getActive(job);
    return logged.getStanding() == JobRow.Standing.HELD ? sink.confirmed(job, logged) : logged;
  }

  static boolean isRightful(JobRow row, WorkerLink worker, long epoch) {
    return row.getStanding() == JobRow.Standing.HELD
        && row.getHead().getEpoch() == epoch
        && row.getWorker().equals(worker.id);
  }

  boolean isBusy(String job) {
    return stops.has(job) || setAside.contains(job);
  }

  StoppedRun stop(List<String> jobs, Consumer<StoppedRun> onStopped) {
    ByteString token = ByteString.copyFromUtf8(term + "." + ++runs);
    var run = new StoppedRun(jobs, token, pool.host.monotonicMs() + STOP_TIMEOUT_MS, onStopped);
    for (int i = 0; i < jobs.size(); i++) {
      String job = jobs.get(i);
      JobRow row = row(job);
      if (row.getStay().getSalt().isEmpty()) {
        run.unsalted++;
        pool.proposals.submit(salting(job, row), _ -> stops.onSalted(run));
      }
      stops.add(run, i, row, takeAway(job, token));
    }
    stops.await(run);
    return run;
  }

  void release(StoppedRun run) {
    stops.remove(run);
    toReview.addAll(run.jobs());
  }

  /** Returns whether a worker was told. One that is not ready is told when its inventory comes. */
  boolean takeAway(String job, ByteString token) {
    Placement placement = placements.remove(job);
    boolean told = placement != null && placement.started && placement.worker.isReady();
    if (placement != null && told) {
      placement.worker.stop(job, placement.epoch, token);
    }
    return told;
  }

  /** Opens a new epoch on the best worker, if any can have the job. */
  void reassign(String job, JobRow row, String why) {
    String chosen = pool.choose(row.getHead(), row.getStay().getStateBytes());
    if (chosen.isEmpty()) {
      (pool.has(row.getHead().getKind()) ? withoutRoom : withoutKind).add(job);
    } else if (Confirmations.hasRoom(row)) {
      decide(job, assignment(row, chosen, why));
    }
  }

  Command.Builder assignment(JobRow row, String chosen, String why) {
    return Command.newBuilder()
        .setAssign(
            AssignJob.newBuilder()
                .setJob(row.getHead().getJob())
                .setEpoch(row.getHead().getEpoch())
                .setFenced(state.workers().isLive(row.getWorker()))
                .setWorker(chosen)
                .setReason("worker " + row.getWorker() + " " + why));
  }

  /** Has the log keep the job from every worker or, with no problem, let it run again. */
  void quarantine(String job, String problem, Runnable onLogged) {
    setAside.add(job);
    trials.acquit(job);
    pool.proposals.submit(
        Command.newBuilder().setQuarantine(Quarantine.newBuilder().setJob(job).setProblem(problem)),
        _ -> {
          onDecided(job);
          onLogged.run();
        });
  }

  void decide(String job, Command.Builder command) {
    if (!stops.has(job) && setAside.add(job)) {
      pool.proposals.submit(command, _ -> onDecided(job));
    }
  }

  void tick() {
    long nowMs = pool.host.monotonicMs();
    stops.expire(nowMs);
    notDue.takeDue(this::review);
    if (nowMs >= lookForRoomMs) {
      lookForRoomMs = nowMs + LOOK_FOR_ROOM_MS;
      withoutRoom.stream().limit(LOOK_FOR_ROOM_JOBS).forEach(toReview::add);
    }
  }

  void flush() {
    while (!toReview.isEmpty()) {
      bringInLine(toReview.remove());
    }
    for (WorkerLink worker : pool.all()) {
      for (String job = trials.next(worker); job != null; job = trials.next(worker)) {
        bringInLine(job);
      }
    }
  }

  /**
   * R5: either the sink has fenced every earlier epoch, or it has fenced all but the sender's,
   * whose worker has stopped. A worker that knows no due times would take "not yet" for "stale".
   */
  private static boolean mayStart(JobRow row, WorkerLink worker) {
    return Confirmations.mayRun(row)
        || (row.getHead().getType() == RecordType.ADMIT
            && row.getStay().getStoppedEpoch() == row.getHead().getEpoch() - 1
            && worker.knowsDueTimes());
  }

  private void onDecided(String job) {
    setAside.remove(job);
    review(job);
  }

  private void bringInLine(String job) {
    JobRow row = row(job);
    boolean quarantined = state.workers().quarantined().containsKey(job);
    Placement placement = placements.get(job);
    withoutKind.remove(job);
    withoutRoom.remove(job);
    if (placement != null && (quarantined || !isRightful(row, placement.worker, placement.epoch))) {
      takeAway(job, ByteString.EMPTY);
    }
    if (row.getStanding() != JobRow.Standing.HELD) {
      trials.acquit(job);
      if (quarantined && !setAside.contains(job)) {
        quarantine(job, "", () -> {});
      }
    } else if (!quarantined && !isBusy(job)) {
      place(job, row);
    }
  }

  private void place(String job, JobRow row) {
    WorkerLink worker = pool.get(row.getWorker());
    Placement placement = placements.get(job);
    if (placement != null && placement.started && pool.isLive(placement.worker)) {
      return;
    }
    if (worker == null || !pool.isLive(worker)) {
      boolean died = !row.getWorker().isEmpty() && (worker == null || !worker.leaving);
      if (died) {
        trials.suspect(job);
      }
      reassign(job, row, died ? "went silent" : "left");
    } else if (worker.leaving) {
      placements.remove(job);
      reassign(job, row, "left");
    } else if (placement != null) {
      start(job, row, placement);
    } else if (worker.load.canPlace(Footprint.of(row.getStay().getStateBytes()))) {
      start(job, row, placements.add(job, row, worker));
    } else {
      reassign(job, row, "had no room");
    }
  }

  private void start(String job, JobRow row, Placement placement) {
    WorkerLink worker = placement.worker;
    if (!worker.isReady() || !mayStart(row, worker)) {
      return;
    }
    Stay stay = row.getStay();
    long waitMs = sink.waitMs(job, stay.getDueMs());
    boolean trial = trials.isSuspect(job) && worker.answersTrials();
    if (stay.getSalt().isEmpty()) {
      decide(job, salting(job, row));
    } else if (waitMs > 0 && !worker.knowsDueTimes()) {
      notDue.add(job, stay.getDueMs());
    } else if (worker.isBehind()) {
      worker.deferred.add(job);
    } else if (!trial || trials.begin(job, worker)) {
      Head head = row.getHead();
      placements.start(placement);
      worker.order(
          Order.newBuilder()
              .setStart(
                  Start.newBuilder()
                      .setJob(job)
                      .setKind(head.getKind())
                      .setEpoch(head.getEpoch())
                      .setOpening(head.getHash())
                      .setState(state.jobs().state(stay))
                      .setStep(stay.getStep())
                      .setLastStep(row.getLastStep())
                      .setSalt(stay.getSalt())
                      .setWaitMs(waitMs)
                      .setTrial(trial)));
    }
  }

  /** A job from 0.2.0 has no salt. It gets one before another hash of its state leaves the zone. */
  private Command.Builder salting(String job, JobRow row) {
    return Command.newBuilder()
        .setSalt(
            SaltJob.newBuilder()
                .setJob(job)
                .setEpoch(row.getHead().getEpoch())
                .setSalt(randomBytes.apply(Hashes.SALT_BYTES)));
  }
}
