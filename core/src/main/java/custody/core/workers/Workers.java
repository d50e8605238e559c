package custody.core.workers;

import static java.util.function.Predicate.not;

import com.google.protobuf.ByteString;
import custody.api.Head;
import custody.api.HeldJob;
import custody.api.Inventory;
import custody.api.JobInfo;
import custody.api.JobReport;
import custody.api.Order;
import custody.api.RecordType;
import custody.api.Start;
import custody.api.Stop;
import custody.api.WorkerInfo;
import custody.api.WorkerOrders;
import custody.api.WorkerReport;
import custody.api.ZoneInfo;
import custody.core.log.AssignJob;
import custody.core.log.Checkpoint;
import custody.core.log.Command;
import custody.core.log.RetireJob;
import custody.core.log.SaltJob;
import custody.core.log.StoreCheckpoint;
import custody.core.rows.JobRow;
import custody.core.rows.Stay;
import custody.core.zone.Confirmations;
import custody.core.zone.ZoneState;
import custody.lineage.Hashes;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.IntFunction;

/** Keeps each held job running on the one worker that the log names, and nowhere else (R4, R7). */
public final class Workers {
  private static final int STOP_TIMEOUT_MS = 100;
  private static final String NOT_FINISHED =
      "its worker calls it finished, but the ledger has no final step";

  private final long term;
  private final WorkerPool pool;
  private final ZoneState state;
  private final SinkView sink;
  private final IntFunction<ByteString> randomBytes;
  private final Finishes finishes;
  private final HeldStarts notDue;
  private final Stops stops = new Stops();
  private final Map<String, Placement> placed = new HashMap<>();

  /**
   * Jobs are first reviewed when a worker reports or is dropped: until then nothing can be done.
   */
  private final Queue<String> toReview = new ArrayDeque<>();

  /** Jobs to leave alone until a command about them has been applied. */
  private final Set<String> setAside = new HashSet<>();

  private final Set<String> withoutWorker = new HashSet<>();
  private long sequence;
  private long runs;

  public Workers(long term, WorkerPool pool, SinkView sink, IntFunction<ByteString> randomBytes) {
    this.term = term;
    this.pool = pool;
    this.state = pool.state;
    this.sink = sink;
    this.randomBytes = randomBytes;
    this.finishes = new Finishes(sink, this::onFinished);
    this.notDue = new HeldStarts(sink);
  }

  /** Call this when the job's row changes, and when the sink confirms a record of it. */
  public void review(String job) {
    toReview.add(job);
  }

  /**
   * Keeps these held jobs from running until {@link #release}, and asks their workers for their
   * states. {@code onStopped} is called once, from a later {@link #flush}, when they may be sealed.
   */
  public StoppedRun stop(List<String> jobs, Consumer<StoppedRun> onStopped) {
    long deadlineMs = pool.host.monotonicMs() + STOP_TIMEOUT_MS;
    ByteString token = ByteString.copyFromUtf8(term + "." + ++runs);
    var run = new StoppedRun(jobs, token, deadlineMs, onStopped);
    for (int i = 0; i < jobs.size(); i++) {
      String job = jobs.get(i);
      JobRow row = row(job);
      if (row.getStay().getSalt().isEmpty()) {
        run.unsalted++;
        pool.proposals.submit(salting(job, row), _ -> stops.onSalted(run));
      }
      Placement placement = placed.get(job);
      stops.add(run, i, row, placement != null && takeAway(job, placement, run.token));
    }
    stops.await(run);
    return run;
  }

  /** Lets those of the jobs that are still held run again. It may be called at any time. */
  public void release(StoppedRun run) {
    stops.remove(run);
    toReview.addAll(run.jobs());
  }

  /** Pass the same {@code stream} with every report that came on it. It must be reliable. */
  public void onReport(Consumer<WorkerOrders> stream, WorkerReport report) {
    if (report.hasInventory()) {
      onInventory(stream, report.getInventory());
    }
    WorkerLink worker = pool.on(stream);
    if (worker != null) {
      worker.silentMs = 0;
      report.getJobsList().forEach(job -> onReport(worker, job));
    }
  }

  public void onDetached(Consumer<WorkerOrders> stream) {
    WorkerLink worker = pool.on(stream);
    if (worker != null) {
      worker.attach(null);
    }
  }

  public void tick() {
    pool.tick();
    stops.expire(pool.host.monotonicMs());
    notDue.takeDue(this::review);
  }

  /** Call this after whatever stops or releases runs, and before proposals are flushed. */
  public void flush() {
    stops.tellThoseOver();
    finishes.flush();
    if (pool.takeChanged()) {
      state.jobs().activeIds().forEach(toReview::add);
    }
    while (!toReview.isEmpty()) {
      bringInLine(toReview.remove());
    }
    for (WorkerLink worker : pool.all()) {
      worker.flush(term, () -> ++sequence);
    }
  }

  /** Adds the status of a held job. R16: other sites are told less of why it failed. */
  public JobInfo.Builder describe(JobRow row, JobInfo.Builder info, boolean ownSite) {
    Placement placement = placed.get(info.getJob());
    if (placement != null && state.workers().isLive(row.getWorker())) {
      return info.setStatus(
              placement.problem().isEmpty() ? JobInfo.Status.RUNNING : JobInfo.Status.FAILED)
          .setProblem(placement.problemFor(ownSite));
    }
    String awaited =
        state.workers().having(info.getKind()).isEmpty()
            ? "no worker has the kind " + info.getKind()
            : mayStart(row) ? "waiting for its worker" : "waiting for the sink";
    return info.setStatus(JobInfo.Status.WAITING).setProblem(awaited);
  }

  /** Adds the workers, and the counts of jobs that run, have failed or have no worker. */
  public void describe(ZoneInfo.Builder zone) {
    for (WorkerInfo logged : state.workers().all()) {
      WorkerLink worker = pool.get(logged.getId());
      int failed = worker == null ? 0 : worker.failed;
      int running = worker == null ? 0 : worker.jobs - failed;
      zone.addWorkers(logged.toBuilder().setRunning(running))
          .setRunning(zone.getRunning() + running)
          .setFailed(zone.getFailed() + failed);
    }
    // With no worker at all, a new leader has reviewed no job.
    zone.setWithoutWorker(
        state.workers().all().isEmpty() ? state.jobs().countHeld() : withoutWorker.size());
  }

  private void onInventory(Consumer<WorkerOrders> stream, Inventory inventory) {
    WorkerLink worker = pool.onInventory(inventory);
    if (worker == null) {
      return;
    }
    if (inventory.getComplete()) {
      worker.attach(stream);
      placed.values().removeIf(placement -> placement.worker().id.equals(worker.id));
      worker.jobs = 0;
      worker.failed = 0;
      inventory.getJobsList().forEach(held -> adopt(worker, held));
      state.jobs().activeIds().filter(not(placed::containsKey)).forEach(toReview::add);
    } else {
      worker.onCount(stream, inventory, term);
    }
    toReview.addAll(worker.deferred);
    worker.deferred.clear();
  }

  private void adopt(WorkerLink worker, HeldJob held) {
    String job = held.getJob();
    if (isRightful(row(job), worker, held.getEpoch()) && !stops.has(job)) {
      place(
          job, new Placement(worker, held.getEpoch(), held.getProblem(), held.getPublicProblem()));
    } else {
      worker.order(stopOrder(job, held.getEpoch(), ByteString.EMPTY));
    }
  }

  private void onReport(WorkerLink worker, JobReport report) {
    if (report.getEvent() == JobReport.Event.STOPPED) {
      stops.onAnswer(worker, report);
      return;
    }
    String job = report.getJob();
    long epoch = report.getEpoch();
    if (report.getEvent() == JobReport.Event.FENCED && isPlaced(job, worker, epoch)) {
      unplace(job);
    }
    JobRow row = state.jobs().getActive(job);
    if (!isRightful(row, worker, epoch)) {
      return;
    }
    switch (report.getEvent()) {
      case CHECKPOINT -> store(report, row);
      case FENCED -> assign(job, row, true);
      case FAILED -> {
        String problem = report.getProblem().isEmpty() ? "failed" : report.getProblem();
        fail(job, new Placement(worker, epoch, problem, report.getPublicProblem()));
      }
      case FINISHED -> finishes.ask(job, new Placement(worker, epoch));
      case STOPPED, EVENT_UNSPECIFIED, UNRECOGNIZED -> {}
    }
  }

  private void store(JobReport report, JobRow row) {
    if (pool.proposals.isBulkBacklogged()) {
      return;
    }
    Checkpoint.Builder proved = Stops.proved(report, row.getStay().getSalt());
    if (proved.getStep() > 0) {
      var checkpoint =
          StoreCheckpoint.newBuilder()
              .setJob(report.getJob())
              .setEpoch(report.getEpoch())
              .setState(proved.getState())
              .setStateHash(proved.getStateHash())
              .setStep(proved.getStep())
              .setDueMs(proved.getDueMs());
      pool.proposals.submitBulk(Command.newBuilder().setCheckpoint(checkpoint), _ -> {});
    }
  }

  private void onFinished(String job, Placement claimed, boolean finished) {
    if (!finished) {
      fail(job, new Placement(claimed.worker(), claimed.epoch(), NOT_FINISHED, NOT_FINISHED));
    } else if (isRightful(row(job), claimed.worker(), claimed.epoch())) {
      var retire =
          RetireJob.newBuilder()
              .setJob(job)
              .setRequestedBy(state.name() + "/worker/" + claimed.worker().id)
              .setReason("finished");
      decide(job, Command.newBuilder().setRetire(retire));
    }
  }

  private void fail(String job, Placement failed) {
    if (isPlaced(job, failed.worker(), failed.epoch())) {
      place(job, failed);
    }
  }

  private void bringInLine(String job) {
    Placement placement = placed.get(job);
    JobRow row = row(job);
    withoutWorker.remove(job);
    if (placement != null && !isRightful(row, placement.worker(), placement.epoch())) {
      takeAway(job, placement, ByteString.EMPTY);
      placement = null;
    }
    if (row.getStanding() != JobRow.Standing.HELD || stops.has(job) || setAside.contains(job)) {
      return;
    }
    if (!state.workers().isLive(row.getWorker())) {
      if (state.workers().having(row.getHead().getKind()).isEmpty()) {
        withoutWorker.add(job);
      } else if (Confirmations.hasRoom(row)) {
        assign(job, row, false);
      }
    } else if (placement == null && mayStart(row)) {
      start(job, row);
    }
  }

  /**
   * R5: either the sink has fenced every earlier epoch, or it has fenced all but the sender's,
   * whose worker has stopped. A worker that knows no due times would take "not yet" for "stale".
   */
  private boolean mayStart(JobRow row) {
    if (Confirmations.mayRun(row)) {
      return true;
    }
    WorkerLink worker = pool.get(row.getWorker());
    return row.getHead().getType() == RecordType.ADMIT
        && row.getStay().getStoppedEpoch() == row.getHead().getEpoch() - 1
        && worker != null
        && worker.knowsDueTimes;
  }

  private JobRow row(String job) {
    JobRow logged = state.jobs().getActive(job);
    return logged.getStanding() == JobRow.Standing.HELD ? sink.confirmed(job, logged) : logged;
  }

  private void start(String job, JobRow row) {
    WorkerLink worker = pool.get(row.getWorker());
    if (worker == null || !worker.isReady()) {
      return;
    }
    Stay stay = row.getStay();
    long waitMs = sink.waitMs(job, stay.getDueMs());
    if (stay.getSalt().isEmpty()) {
      decide(job, salting(job, row));
    } else if (waitMs > 0 && !worker.knowsDueTimes) {
      notDue.add(job, stay.getDueMs());
    } else if (!worker.hasRoom()) {
      worker.deferred.add(job);
    } else {
      Head head = row.getHead();
      place(job, new Placement(worker, head.getEpoch()));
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
                      .setWaitMs(waitMs)));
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

  private void assign(String job, JobRow row, boolean fenced) {
    var assign =
        AssignJob.newBuilder()
            .setJob(job)
            .setEpoch(row.getHead().getEpoch())
            .setFenced(fenced)
            .setWorker(pool.choose(row.getHead(), row.getStay().getStateBytes()))
            .setReason("worker " + row.getWorker() + (fenced ? " was fenced" : " went silent"));
    decide(job, Command.newBuilder().setAssign(assign));
  }

  private void decide(String job, Command.Builder command) {
    if (!stops.has(job) && setAside.add(job)) {
      pool.proposals.submit(
          command,
          _ -> {
            setAside.remove(job);
            review(job);
          });
    }
  }

  private static boolean isRightful(JobRow row, WorkerLink worker, long epoch) {
    return row.getStanding() == JobRow.Standing.HELD
        && row.getHead().getEpoch() == epoch
        && row.getWorker().equals(worker.id);
  }

  private boolean isPlaced(String job, WorkerLink worker, long epoch) {
    Placement placement = placed.get(job);
    return placement != null && placement.isAt(worker, epoch);
  }

  /** Returns false if the worker is not ready. It is then told when its inventory comes. */
  private boolean takeAway(String job, Placement placement, ByteString token) {
    unplace(job);
    if (placement.worker().isReady()) {
      placement.worker().order(stopOrder(job, placement.epoch(), token));
    }
    return placement.worker().isReady();
  }

  private void place(String job, Placement placement) {
    Placement earlier = placed.put(job, placement);
    if (earlier != null) {
      earlier.count(-1);
    }
    placement.count(1);
  }

  private void unplace(String job) {
    Placement placement = placed.remove(job);
    if (placement != null) {
      placement.count(-1);
    }
  }

  private static Order.Builder stopOrder(String job, long epoch, ByteString token) {
    return Order.newBuilder()
        .setStop(Stop.newBuilder().setJob(job).setEpoch(epoch).setToken(token));
  }
}
