package custody.core.workers;

import com.google.protobuf.ByteString;
import custody.api.JobReport;
import custody.api.Order;
import custody.api.RecordType;
import custody.api.Start;
import custody.api.Stop;
import custody.core.Store;
import custody.core.log.Command;
import custody.core.log.Quarantine;
import custody.core.log.SaltJob;
import custody.core.rows.JobRow;
import custody.core.rows.Stay;
import custody.core.zone.Confirmations;
import custody.core.zone.JobNotes;
import custody.core.zone.ZoneJob;
import custody.core.zone.ZoneState;
import custody.lineage.Hashes;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** Keeps each held job running on the one worker that the log names, and nowhere else (R4, R7). */
final class Scheduler {
  private static final int STOP_TIMEOUT_MS = 100;

  /** A suspected worker gets so many failed jobs to try at once. */
  private static final int FIRST_TRIES = 16;

  /** Each try costs a record, so the rest go slowly, to all such workers together. */
  private static final int TRIES_PER_LOOK = 4;

  private static final int LOOK_FOR_ROOM_MS = 500;
  private static final int LOOK_FOR_ROOM_JOBS = 1024;

  /** Of the orders to all workers together, since each Start holds its state in this heap. */
  private static final long UNOBEYED_BYTES = 96 << 20;

  /** So much may go to any worker, however far behind the others are. */
  private static final int LEAST_UNOBEYED_BYTES = 32 << 10;

  /** Reading so much of stored states keeps the loop for about 10 ms. */
  private static final int STATE_BYTES_PER_TURN = 4 << 20;

  final Placements placements;
  final Stops stops;
  final Trials trials;

  private final long term;
  private final WorkerPool pool;
  private final ZoneState state;
  final SinkView sink;
  private final IntFunction<ByteString> randomBytes;

  /**
   * Jobs are first reviewed when a worker reports or is dropped: until then nothing can be done.
   */
  private final Queue<ZoneJob> toReview = new ArrayDeque<>();

  /** Jobs to leave alone until a command about them has been applied. */
  private final Set<String> setAside = new HashSet<>();

  /** Failed jobs on suspected workers, which no other worker could have, longest waiting first. */
  private final Set<String> toTryElsewhere = new LinkedHashSet<>();

  private final Sweep sweep;
  private final Assignments assignments;
  private final StartBacklog backlog;
  private boolean isStartingBacklog;

  /** The jobs in {@link #assignments}. */
  private final List<String> assigned = new ArrayList<>();

  private int triesLeft;
  private long runs;
  private long stateBytesThisTurn;
  private long unobeyedBytes;

  /** The part of that which waits in the streams of workers that have been dropped. */
  private long abandonedBytes;

  private long lookForRoomMs = Long.MIN_VALUE;
  private int withoutRoomAtLastLook;
  private long signedForShards;

  Scheduler(
      long term,
      WorkerPool pool,
      JobNotes notes,
      SinkView sink,
      IntFunction<ByteString> randomBytes) {
    this.term = term;
    this.pool = pool;
    this.state = pool.state;
    this.sink = sink;
    this.signedForShards = sink.shardsItMaySignFor();
    this.randomBytes = randomBytes;
    this.placements = new Placements(notes);
    this.trials = new Trials(state.jobs());
    this.sweep = new Sweep(pool);
    this.assignments = new Assignments(state);
    this.backlog = new StartBacklog(pool, this::startFromBacklog);
    this.stops = new Stops(notes);
    state.workers().quarantined().keySet().forEach(this::review);
    state
        .transfers()
        .all()
        .forEach(transfer -> keepRoomIfSealed(state.jobs().find(transfer.job())));
  }

  void review(ZoneJob job) {
    toReview.add(job);
  }

  void review(String id) {
    review(state.jobs().find(id));
  }

  void reviewAll() {
    sweep.restart();
  }

  /** Why no worker may be given the job, if that is so. */
  @Nullable String quarantineOf(String job) {
    return state.workers().quarantined().get(job);
  }

  int countQuarantined() {
    return state.workers().quarantined().size();
  }

  boolean isReviewing() {
    return !sweep.isDone();
  }

  int countWithoutWorker() {
    return pool.unplaced.count();
  }

  static boolean isRightful(ZoneJob job, WorkerLink worker, long epoch) {
    return job.holds(epoch) && job.worker().equals(worker.id);
  }

  /** Whether the job may get another worker: by Z2, and by R10 and what the sink has confirmed. */
  boolean mayReassign(ZoneJob job) {
    return sink.maySign(job)
        ? job.hasRoom() || Confirmations.hasRoom(sink.row(job))
        : sink.keepsEpoch(job);
  }

  boolean isBusy(ZoneJob job) {
    return stops.has(job) || setAside.contains(job.id());
  }

  StoppedRun stop(
      List<ZoneJob> jobs, IntFunction<Stop.Builder> options, Consumer<StoppedRun> onStopped) {
    ByteString token = ByteString.copyFromUtf8(term + "." + ++runs);
    var run = new StoppedRun(jobs, token, pool.host.monotonicMs() + STOP_TIMEOUT_MS, onStopped);
    for (ZoneJob job : run.jobs()) {
      if (!job.hasSalt()) {
        run.unsalted++;
        pool.proposals.submit(salting(job), _ -> stops.onSalted(run));
      }
      boolean asked = takeAway(job, token, options.apply(run.slots.size()));
      stops.add(run, job, asked, sink.hasAllOf(job));
    }
    stops.await(run);
    return run;
  }

  /**
   * The worker has kept a job that it was asked to stop. It may keep it only if that is in time.
   */
  void onDeclined(WorkerLink worker, @Nullable ZoneJob job, JobReport report) {
    if (job != null
        && isRightful(job, worker, report.getEpoch())
        && worker.isReady()
        && stops.decline(job, report)) {
      pool.footprints().hear(job, report.getFootprintBytes());
      placements.start(placements.add(job, worker, pool.footprints().of(job)));
    } else if (job == null || placements.startedAt(job, worker, report.getEpoch()) == null) {
      worker.stop(report.getJob(), report.getEpoch(), report.getToken());
    }
  }

  void release(StoppedRun run) {
    stops.remove(run);
    for (ZoneJob job : run.jobs()) {
      if (job.standing() == JobRow.Standing.HELD) {
        review(job);
      }
    }
  }

  /** Returns whether a worker was told. One that is not ready is told when its inventory comes. */
  boolean takeAway(ZoneJob job, ByteString token) {
    return takeAway(job, token, Stop.newBuilder());
  }

  private boolean takeAway(ZoneJob job, ByteString token, Stop.Builder options) {
    Placement placement = placements.remove(job);
    boolean told = placement != null && placement.isStarted() && placement.worker.takesStops();
    if (placement != null && told) {
      placement.worker.stop(job.id(), placement.epoch, token, options);
      trials.callOff(job.id(), placement.worker);
    }
    return told;
  }

  /** Opens a new epoch on the best worker, if any can have the job. */
  void reassign(ZoneJob job, String why) {
    long bytes = pool.footprints().toStart(job);
    String chosen = pool.choose(job, bytes);
    if (chosen.isEmpty()) {
      pool.unplaced.add(job.id(), job.kind(), bytes, pool.has(job.kind()));
    } else if (mayReassign(job)) {
      assign(job, chosen, why);
    }
  }

  /** Gives a failed job to another worker that ranks no worse. False if there is none. */
  boolean tryElsewhere(ZoneJob job, Placement failed) {
    long shard = pool.shardBitOf(job.id());
    WorkerLink other =
        pool.best(
            job.kind(),
            shard,
            failed.bytes,
            it ->
                !it.equals(failed.worker)
                    && it.isReady()
                    && mayTry(it, job)
                    && it.rank(job.kind(), shard) <= failed.worker.rank(job.kind(), shard));
    if (other == null || !mayReassign(job)) {
      return false;
    }
    triesLeft -= other.record.tried(job.kind()).size() < FIRST_TRIES ? 0 : 1;
    failed.worker.record.noteTried(job.kind(), job.id());
    other.record.noteTried(job.kind(), job.id());
    other.load.promise(failed.bytes);
    assign(job, other.id, "failed its step");
    return true;
  }

  /** A suspected worker gets each once, since it may only have met bad jobs. */
  private boolean mayTry(WorkerLink worker, ZoneJob job) {
    Set<String> tried = worker.record.tried(job.kind());
    return (tried.size() < FIRST_TRIES || triesLeft > 0) && !tried.contains(job.id());
  }

  /** Call this when a worker's rank may have changed. */
  void reviewFailed() {
    toTryElsewhere.forEach(this::review);
  }

  private void assign(ZoneJob job, String chosen, String why) {
    if (trySetAside(job)) {
      assignments.add(job.id(), job.epoch(), job.worker(), chosen, why);
      assigned.add(job.id());
    }
  }

  private void logAssignments() {
    if (assigned.isEmpty()) {
      return;
    }
    List<String> jobs = List.copyOf(assigned);
    assigned.clear();
    List<Command.Builder> commands = assignments.take();
    Command.Builder last = commands.removeLast();
    commands.forEach(pool.proposals::submit);
    pool.proposals.submit(last, _ -> jobs.forEach(this::onDecided));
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

  private boolean trySetAside(ZoneJob job) {
    return !stops.has(job) && setAside.add(job.id());
  }

  void decide(ZoneJob job, Command.Builder command) {
    if (trySetAside(job)) {
      pool.proposals.submit(command, _ -> onDecided(job.id()));
    }
  }

  void tick() {
    long nowMs = pool.host.monotonicMs();
    stops.expire(nowMs);
    if (signedForShards != sink.shardsItMaySignFor()) {
      signedForShards = sink.shardsItMaySignFor();
      reviewAll();
    }
    Set<String> withoutRoom = pool.unplaced.withoutRoom;
    // Once some have found room the rest may too, and must not be reported as lacking it.
    if (nowMs >= lookForRoomMs || withoutRoom.size() < withoutRoomAtLastLook) {
      withoutRoomAtLastLook = withoutRoom.size();
      lookForRoomMs = nowMs + LOOK_FOR_ROOM_MS;
      withoutRoom.stream().limit(LOOK_FOR_ROOM_JOBS).forEach(this::review);
      triesLeft = TRIES_PER_LOOK;
      toTryElsewhere.stream().limit(LOOK_FOR_ROOM_JOBS).forEach(this::review);
    }
  }

  void flush() {
    countUnobeyed();
    for (WorkerLink worker : pool.all()) {
      startDeferred(worker.deferredMoves);
    }
    while (!toReview.isEmpty()) {
      bringInLine(toReview.remove());
    }
    backlog.flush(STATE_BYTES_PER_TURN - stateBytesThisTurn);
    int starting = setAside.size();
    for (WorkerLink worker : pool.all()) {
      for (String job = trials.next(worker); job != null; job = trials.next(worker)) {
        bringInLine(state.jobs().find(job));
      }
      starting += worker.isReady() && pool.isLive(worker) ? worker.placed - worker.jobs : 0;
    }
    if (!sweep.isDone()) {
      sweep.takeTurn(starting, this::reassignsOnReview);
    }
    if (sweep.isDone()) {
      pool.onPlaced();
    }
    logAssignments();
    stateBytesThisTurn = 0;
  }

  private void countUnobeyed() {
    unobeyedBytes = 0;
    abandonedBytes = 0;
    for (WorkerLink worker : pool.all()) {
      unobeyedBytes += worker.unobeyedBytes();
      abandonedBytes += pool.isLive(worker) ? 0 : worker.unobeyedBytes();
    }
  }

  /** Tries a slice of them in each turn, for as long as any starts. */
  private void startDeferred(DeferredStarts deferred) {
    int before = deferred.mayStart ? deferred.jobs.size() : 0;
    for (int left = Math.min(before, Sweep.GROUP_JOBS); left > 0 && !isTurnFull(); left--) {
      bringInLine(state.jobs().find(deferred.jobs.removeFirst()));
    }
    deferred.mayStart = deferred.jobs.size() < before || (before > 0 && isTurnFull());
    if (deferred.mayStart) {
      pool.host.askForTurn();
    }
  }

  private void startFromBacklog(List<String> jobs) {
    countUnobeyed();
    isStartingBacklog = true;
    jobs.forEach(id -> bringInLine(state.jobs().find(id)));
    isStartingBacklog = false;
  }

  private boolean isTurnFull() {
    return stateBytesThisTurn >= STATE_BYTES_PER_TURN;
  }

  private boolean reassignsOnReview(ZoneJob job) {
    int before = assigned.size();
    bringInLine(job);
    return assigned.size() > before;
  }

  /**
   * R5: either the sink has fenced every earlier epoch, or it has fenced all but the sender's,
   * whose worker has stopped.
   */
  private boolean mayStart(ZoneJob job) {
    return sink.hasAllOf(job)
        || (job.type() == RecordType.ADMIT && job.stoppedEpoch() == job.epoch() - 1);
  }

  private void onDecided(String job) {
    setAside.remove(job);
    review(job);
  }

  private void keepRoomIfSealed(ZoneJob job) {
    if (job.standing() == JobRow.Standing.SEALED) {
      pool.sealed.add(
          job.id(), job.kind(), pool.footprints().toStart(job), /* lacksOnlyRoom= */ false);
    } else {
      pool.sealed.remove(job.id());
    }
  }

  private void bringInLine(ZoneJob job) {
    String id = job.id();
    boolean quarantined = quarantineOf(id) != null;
    Placement placement = placements.get(job);
    pool.unplaced.remove(id);
    toTryElsewhere.remove(id);
    keepRoomIfSealed(job);
    if (placement != null && (quarantined || !isRightful(job, placement.worker, placement.epoch))) {
      takeAway(job, ByteString.EMPTY);
    }
    if (job.standing() != JobRow.Standing.HELD) {
      trials.acquit(id);
      if (!Footprints.isKept(job)) {
        pool.footprints().forget(job);
      }
      if (quarantined && !setAside.contains(id)) {
        quarantine(id, "", () -> {});
      }
    } else if (!quarantined && !isBusy(job) && !sink.onlyAwaitsRetire(job)) {
      place(job);
    }
  }

  /** Drops a placement that its worker's list lacked, or whose worker has been forgotten. */
  private @Nullable Placement validPlacement(ZoneJob job, @Nullable WorkerLink worker) {
    Placement placement = placements.get(job);
    if (placement != null
        && (!placement.worker.equals(worker)
            || (placement.worker.isReady() && placement.isOutdated()))) {
      placements.remove(job);
      return null;
    }
    return placement;
  }

  private void restartIfCodeChanged(ZoneJob job) {
    Placement placement = placements.get(job);
    if (placement != null && placement.hasFailed() && placement.codeChanges != pool.codeChanges()) {
      takeAway(job, ByteString.EMPTY);
    }
  }

  private void place(ZoneJob job) {
    WorkerLink worker = pool.get(job.worker());
    restartIfCodeChanged(job);
    Placement placement = validPlacement(job, worker);
    if (placement != null && placement.isStarted() && pool.isLive(placement.worker)) {
      if (placement.hasFailed()
          && placement.worker.record.isSuspected(job.kind())
          && !tryElsewhere(job, placement)) {
        toTryElsewhere.add(job.id());
      }
      return;
    }
    if (worker == null || !pool.isLive(worker)) {
      boolean died = !job.worker().isEmpty() && (worker == null || !worker.leaving);
      if (died) {
        trials.suspect(job.id());
      }
      reassign(job, died ? "went silent" : "left");
    } else if (worker.leaving) {
      placements.remove(job);
      reassign(job, "left");
    } else if (placement != null) {
      start(job, placement);
    } else if (worker.load.canPlace(pool.footprints().toStart(job))) {
      if (endsMove(job)
          && worker.reportsPayments
          && sink.waitMs(job.id(), job.stay().getDueMs()) == 0) {
        pool.overdueArrivals().add(job.id());
      }
      start(job, placements.add(job, worker, pool.footprints().toStart(job)));
    } else {
      reassign(job, "had no room");
    }
  }

  private static boolean endsMove(ZoneJob job) {
    return job.type() == RecordType.ADMIT || job.type() == RecordType.RETURN;
  }

  private void start(ZoneJob job, Placement placement) {
    WorkerLink worker = placement.worker;
    if (!worker.isReady() || !mayStart(job)) {
      return;
    }
    String id = job.id();
    Stay stay = job.stay();
    boolean trial = trials.isSuspect(id) && worker.answersTrials();
    DeferredStarts deferred = endsMove(job) ? worker.deferredMoves : worker.deferredOthers;
    if (stay.getSalt().isEmpty()) {
      decide(job, salting(job));
    } else if (isBehind(worker, job)) {
      deferred.jobs.add(id);
    } else if (!isStartingBacklog && mustWaitForTurn(job, worker)) {
      deferred.jobs.add(id);
      deferred.mayStart = true;
      pool.host.askForTurn();
    } else if (!trial || trials.begin(id, worker)) {
      long dueInMs = sink.waitMs(id, stay.getDueMs());
      worker.record.onStart(job.kind());
      long waitMs = dueInMs > 0 && worker.record.takeEarlyStart(job.kind()) ? 0 : dueInMs;
      placements.start(placement);
      placement.codeChanges = pool.codeChanges();
      stateBytesThisTurn += job.stateBytes();
      unobeyedBytes -= worker.unobeyedBytes();
      worker.order(
          Order.newBuilder()
              .setStart(
                  Start.newBuilder()
                      .setJob(id)
                      .setKind(job.kind())
                      .setEpoch(job.epoch())
                      .setOpening(job.hash())
                      .setState(state.jobs().state(job))
                      .setStep(stay.getStep())
                      .setLastStep(sink.lastStep(job))
                      .setSalt(stay.getSalt())
                      .setWaitMs(waitMs)
                      .setDueMs(stay.getDueMs())
                      .setFootprintBytes(placement.bytes)
                      .addAllUnacceptedVersions(
                          state.workers().unacceptedVersions(worker.id, job.kind()))
                      .setReportPayment(pool.overdueArrivals().has(id))
                      .setTrial(trial)));
      unobeyedBytes += worker.unobeyedBytes();
    }
  }

  private boolean mustWaitForTurn(ZoneJob job, WorkerLink worker) {
    return (isTurnFull() && job.stateBytes() >= Store.LEAST_LARGE_BYTES)
        || job.type() == RecordType.TAKEOVER
        || (!endsMove(job) && !StartBacklog.hasRoom(worker));
  }

  /**
   * A worker may have as much on its way as is still free, so a slow one leaves some for all. If
   * dropped workers hold it all, Starts go one at a time.
   */
  private boolean isBehind(WorkerLink worker, ZoneJob job) {
    return unobeyedBytes > abandonedBytes
        && worker.unobeyedBytes() >= UNOBEYED_BYTES - unobeyedBytes
        && worker.unobeyedBytes() + job.stateBytes() > LEAST_UNOBEYED_BYTES;
  }

  /** A job from 0.2.0 has no salt. It gets one before another hash of its state leaves the zone. */
  private Command.Builder salting(ZoneJob job) {
    return Command.newBuilder()
        .setSalt(
            SaltJob.newBuilder()
                .setJob(job.id())
                .setEpoch(job.epoch())
                .setSalt(randomBytes.apply(Hashes.SALT_BYTES)));
  }
}
