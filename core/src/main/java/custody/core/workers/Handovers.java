package custody.core.workers;

import static custody.core.workers.WorkerLink.ALL_SHARDS;
import static custody.core.workers.WorkerLink.CANNOT_PAY;

import custody.api.DrainInfo;
import custody.api.Footprint;
import custody.api.Head;
import custody.api.Stop;
import custody.core.Sidework;
import custody.core.log.Checkpoint;
import custody.core.log.Command;
import custody.core.rows.JobRow;
import custody.core.zone.JobCursor;
import custody.core.zone.ZoneJob;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Takes jobs, with their states, from a worker that is leaving, cannot pay or has too many. */
final class Handovers {
  /** Workers lose and find a sink that restarts at slightly different times. */
  static final int CUT_OFF_FOR_MS = 3000;

  /** Jobs are evened out only after this long without a change. Each mishap doubles it. */
  static final int CALM_MS = 5000;

  private static final int MOST_DOUBLINGS = 7;
  private static final int FORGET_MISHAPS_MS = 30 * 60_000;

  /** Each job that changes hands costs a signed record, so a small difference is left alone. */
  private static final double UNEVEN = 1.25;

  private static final long UNEVEN_BYTES = 16 * Footprint.JOB_BYTES;

  private static final int RUN_JOBS = 256;
  private static final int RUN_BYTES = 2 << 20;

  /** Of all workers' runs together, whose states wait in this heap for the log. */
  private static final int STOPPED_BYTES = 32 << 20;

  private enum Cause {
    LEAVING("left", 8, 0),
    CUT_OFF("could not reach the sink", 8, 0),
    STALLED("had no room or no thread", 1, 0),
    OVERFULL("had no room", 1, 250),
    UNEVEN("had more than its share", 1, 250);

    final String reason;
    final int runsAtOnce;
    final int pauseMs;

    Cause(String reason, int runsAtOnce, int pauseMs) {
      this.reason = reason;
      this.runsAtOnce = runsAtOnce;
      this.pauseMs = pauseMs;
    }
  }

  /** One pass over a worker's jobs: those that it has named, or else all. */
  private final class Pass {
    final Cause cause;
    final Queue<String> named = new ArrayDeque<>();
    final JobCursor all = new JobCursor(pool.state.jobs());
    int runs;
    long nextRunMs = Long.MIN_VALUE;

    Pass(Cause cause) {
      this.cause = cause;
    }

    boolean isDone() {
      return named.isEmpty() && all.isDone();
    }

    @Nullable ZoneJob next() {
      return named.isEmpty() ? all.next() : pool.state.jobs().findActive(named.remove());
    }

    void stop() {
      named.clear();
      all.stop();
    }
  }

  private final WorkerPool pool;
  private final Scheduler scheduler;
  private final Sidework sidework;
  private final Map<WorkerLink, Pass> passes = new LinkedHashMap<>();
  private long stoppedBytes;
  private long changedMs;
  private long relievedMs;
  private long mishapMs;
  private int mishaps;

  Handovers(WorkerPool pool, Scheduler scheduler) {
    this.pool = pool;
    this.scheduler = scheduler;
    this.sidework = new Sidework(pool.host);
    this.changedMs = nowMs();
    this.relievedMs = changedMs;
  }

  /** A mishap is a change that nobody asked for. */
  void onChange(boolean mishap) {
    changedMs = nowMs();
    if (mishap) {
      mishaps = Math.min(mishaps + 1, MOST_DOUBLINGS);
      mishapMs = changedMs;
    }
  }

  void tick() {
    long nowMs = nowMs();
    mishaps = nowMs - mishapMs > FORGET_MISHAPS_MS ? 0 : mishaps;
    List<WorkerLink> ready =
        pool.all().stream().filter(it -> it.isReady() && pool.isLive(it) && !it.leaving).toList();
    for (WorkerLink worker : ready) {
      if (worker.handicap() == 0
          || ready.stream()
              .noneMatch(other ->
                  other.load.statesRoom()
                      && other.reachesMoreThan(worker)
                      && shareAKind(worker, other))) {
        worker.fitMs = nowMs;
      } else if (nowMs - worker.fitMs >= CUT_OFF_FOR_MS
          && worker.jobs > 0
          && !passes.containsKey(worker)) {
        worker.fitMs = nowMs;
        begin(worker, Cause.CUT_OFF);
      }
    }
    if (passes.isEmpty() && nowMs - changedMs >= (long) CALM_MS << mishaps) {
      changedMs = nowMs;
      evenOut(ready);
    }
    // Jobs that lack room or a thread are not paying, so they wait for no calm.
    if (nowMs - relievedMs >= CALM_MS) {
      relievedMs = nowMs;
      for (WorkerLink from : ready) {
        if (from.load.freeBytes(100) < 0
            && !passes.containsKey(from)
            && ready.stream().anyMatch(to -> mayRelieve(from, to))) {
          begin(from, Cause.OVERFULL);
        }
      }
    }
    for (WorkerLink from : ready) {
      if (!from.stalledJobs.isEmpty() && !passes.containsKey(from)) {
        var pass = new Pass(Cause.STALLED);
        from.stalledJobs.stream().distinct().forEach(pass.named::add);
        from.stalledJobs = List.of();
        passes.put(from, pass);
      }
    }
  }

  void flush() {
    for (WorkerLink worker : pool.all()) {
      if (worker.leaving && worker.isReady() && !worker.changing && !passes.containsKey(worker)) {
        seeOff(worker);
      }
    }
    passes.entrySet().removeIf(each -> isOver(each.getKey(), each.getValue()));
  }

  private void seeOff(WorkerLink worker) {
    if (!pool.isLive(worker)) {
      worker.dismiss();
    } else if (worker.jobs == 0) {
      pool.drop(worker);
    } else {
      begin(worker, Cause.LEAVING);
    }
  }

  /** While a zone is being emptied, only jobs that have outgrown their worker change hands. */
  private void evenOut(List<WorkerLink> ready) {
    boolean isEmptying =
        pool.state.isClosed()
            && pool.state
                .drains()
                .unfinished()
                .anyMatch(it -> it.getState() == DrainInfo.State.RUNNING);
    for (WorkerLink worker : ready) {
      if ((!isEmptying || worker.load.freeBytes(100) < 0)
          && ready.stream()
              .anyMatch(other -> isUneven(worker, other) && shareAKind(worker, other))) {
        begin(worker, Cause.UNEVEN);
      }
    }
  }

  private boolean mayRelieve(WorkerLink from, WorkerLink to) {
    return mayEvenOut(from, to) && to.load.freeBytes(100) > 0 && to.isSteady();
  }

  private static boolean isUneven(WorkerLink from, WorkerLink to) {
    boolean canRelieve = from.load.freeBytes(100) < 0 && to.load.freeBytes(100) > 0;
    return mayEvenOut(from, to)
        && (canRelieve || from.load.shareWith(-UNEVEN_BYTES) > UNEVEN * to.load.shareWith(0));
  }

  /** A worker that states no room may be one whose states the zone cannot store. */
  private static boolean mayEvenOut(WorkerLink from, WorkerLink to) {
    return from.load.statesRoom()
        && to.load.statesRoom()
        && to.handicap() <= from.handicap()
        && !from.reachesMoreThan(to)
        && to.unreachableBits() != ALL_SHARDS;
  }

  private static boolean shareAKind(WorkerLink one, WorkerLink other) {
    return one.kinds.stream().anyMatch(other.kinds::contains);
  }

  private void begin(WorkerLink worker, Cause cause) {
    var pass = new Pass(cause);
    pass.all.restart();
    passes.put(worker, pass);
  }

  private boolean isOver(WorkerLink from, Pass pass) {
    if (!pool.isLive(from) || (from.leaving && pass.cause != Cause.LEAVING)) {
      pass.stop();
    }
    int places = pass.cause.runsAtOnce - pass.runs;
    for (; places > 0 && mayStartRun(pass); places--) {
      startRun(from, pass);
    }
    return pass.isDone() && pass.runs == 0;
  }

  private boolean mayStartRun(Pass pass) {
    return !pass.isDone() && nowMs() >= pass.nextRunMs && stoppedBytes < STOPPED_BYTES;
  }

  private void startRun(WorkerLink from, Pass pass) {
    var jobs = new ArrayList<ZoneJob>();
    var rows = new ArrayList<JobRow>();
    var heirs = new ArrayList<String>();
    long bytes = 0;
    int seen = 0;
    for (int slots = Sweep.SLICE_JOBS; slots > 0 && seen < RUN_JOBS && bytes < RUN_BYTES; slots--) {
      ZoneJob job = pass.isDone() ? null : pass.next();
      Placement placement = scheduler.placements.get(job);
      if (job == null || placement == null || !placement.worker.equals(from)) {
        continue;
      }
      seen++;
      // It pays where it is, and would pay nowhere until the sink had its Reassign.
      if ((pass.cause == Cause.UNEVEN && !scheduler.sink.canConfirm(job))
          || scheduler.isBusy(job)) {
        continue;
      }
      JobRow row = job.row();
      WorkerLink heir = scheduler.mayReassign(job) ? heir(row, placement, pass.cause, bytes) : null;
      // With no heir, a leaving worker's state is still stored, which spares the next a replay.
      if (heir != null || pass.cause == Cause.LEAVING) {
        jobs.add(job);
        rows.add(row);
        heirs.add(heir == null ? "" : heir.id);
        bytes += placement.bytes;
      }
      if (heir != null) {
        heir.load.promise(placement.bytes);
      }
    }
    pass.nextRunMs = nowMs() + (seen > 0 ? pass.cause.pauseMs : 0);
    if (seen == 0 && !pass.isDone()) {
      pool.host.askForTurn();
    }
    if (!jobs.isEmpty()) {
      pass.runs++;
      long runBytes = bytes;
      stoppedBytes += runBytes;
      scheduler.stop(
          jobs,
          _ -> Stop.newBuilder(),
          run ->
              sidework.run(
                  rows.size(),
                  run::takeCheckpoints,
                  checkpoints ->
                      log(
                          run,
                          checkpoints,
                          rows,
                          heirs,
                          pass.cause,
                          () -> end(pass, run, runBytes))));
    }
  }

  private @Nullable WorkerLink heir(JobRow row, Placement placement, Cause cause, long shedBytes) {
    WorkerLink from = placement.worker;
    String kind = row.getHead().getKind();
    long shard = pool.shardBitOf(row.getHead().getJob());
    // A worker that states no room does not say what it reaches either.
    Predicate<WorkerLink> mayPay =
        to -> !to.equals(from) && to.load.statesRoom() && to.rank(kind, shard) < CANNOT_PAY;
    return switch (cause) {
      case LEAVING -> pool.best(kind, shard, placement.bytes, _ -> true);
      case CUT_OFF -> from.reaches(shard) ? null : pool.best(kind, shard, placement.bytes, mayPay);
      case STALLED ->
          pool.best(
              kind,
              shard,
              placement.bytes,
              mayPay.and(to -> !to.mayCrash && !to.record.tried(kind).contains(placement.job)));
      case OVERFULL ->
          from.load.freeBytes(100) + shedBytes >= 0
              ? null
              : pool.best(
                  kind,
                  shard,
                  placement.bytes,
                  to -> mayRelieve(from, to) && to.rank(kind, shard) <= from.rank(kind, shard));
      case UNEVEN -> {
        WorkerLink to =
            pool.best(kind, shard, placement.bytes, it -> !it.equals(from) && mayEvenOut(from, it));
        boolean gains =
            to != null
                && to.isSoundFor(kind)
                && !placement.hasFailed()
                && to.load.shareWith(placement.bytes)
                    <= from.load.shareWith(-shedBytes - placement.bytes);
        yield gains ? to : null;
      }
    };
  }

  private void log(
      StoppedRun run,
      List<Checkpoint> checkpoints,
      List<JobRow> rows,
      List<String> heirs,
      Cause cause,
      Runnable onLogged) {
    var commands = new ArrayList<Command.Builder>();
    var assignments = new Assignments(pool.state);
    for (int i = 0; i < rows.size(); i++) {
      Head head = rows.get(i).getHead();
      Checkpoint checkpoint = checkpoints.get(i);
      if (checkpoint.getStep() > 0
          && pool.state.room().mayReplace(checkpoint.getSerializedSize())) {
        commands.add(Stops.storing(head.getJob(), head.getEpoch(), checkpoint));
      }
      // A move may have asked for the job meanwhile, and it names this epoch.
      if (!heirs.get(i).isEmpty() && scheduler.stops.isIn(run.jobs().get(i), run)) {
        assignments.add(
            head.getJob(), head.getEpoch(), rows.get(i).getWorker(), heirs.get(i), cause.reason);
      }
    }
    commands.addAll(assignments.take());
    if (commands.isEmpty()) {
      onLogged.run();
      return;
    }
    Command.Builder last = commands.removeLast();
    commands.forEach(command -> pool.proposals.submitBulk(command, _ -> {}));
    pool.proposals.submitBulk(last, _ -> onLogged.run());
  }

  private void end(Pass pass, StoppedRun run, long runBytes) {
    stoppedBytes -= runBytes;
    scheduler.release(run);
    if (--pass.runs == 0 && pass.isDone() && pass.cause == Cause.CUT_OFF) {
      onChange(true);
    }
  }

  private long nowMs() {
    return pool.host.monotonicMs();
  }
}
