package custody.core.workers;

import com.google.protobuf.ByteString;
import custody.api.HeadsReply;
import custody.api.Inventory;
import custody.api.JobInfo;
import custody.api.JobReport;
import custody.api.Mark;
import custody.api.Marks;
import custody.api.Order;
import custody.api.Query;
import custody.api.Reply;
import custody.api.RetryJobReply;
import custody.api.RetryJobRequest;
import custody.api.Shards;
import custody.api.Stop;
import custody.api.Wake;
import custody.api.WorkerInfo;
import custody.api.WorkerOrders;
import custody.api.WorkerReport;
import custody.api.ZoneInfo;
import custody.core.Answer;
import custody.core.Barriers;
import custody.core.Inputs;
import custody.core.Refused;
import custody.core.log.Command;
import custody.core.log.RetireJob;
import custody.core.rows.JobRow;
import custody.core.zone.JobNotes;
import custody.core.zone.ZoneJob;
import custody.core.zone.ZoneState;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** What the rest of a zone's leader sees of its workers. It takes their reports. */
public final class Workers {
  /** Wakes and queries are dropped past this, since they are repeated. */
  private static final int MOST_UNOBEYED_BYTES = 64 << 20;

  private static final String NOT_FINISHED =
      "its worker calls it finished, but the ledger has no final step";
  private static final String QUARANTINED = ": fix its code, and run `custody job retry`";

  private final long term;
  private final Barriers barriers;
  private final WorkerPool pool;
  private final ZoneState state;
  private final SinkView sink;
  private final Scheduler scheduler;
  private final Placements placements;
  private final JobLists lists;
  private final Handovers handovers;
  private final Finishes finishes;
  private final OverdueJobs overdueJobs;
  private final Peeks peeks;
  private final Checkpoints checkpoints;
  private long sequence;

  public Workers(
      long term,
      Barriers barriers,
      WorkerPool pool,
      JobNotes notes,
      SinkView sink,
      IntFunction<ByteString> randomBytes) {
    this.term = term;
    this.barriers = barriers;
    this.pool = pool;
    this.state = pool.state;
    this.sink = sink;
    pool.setShards(new Shards(sink.marks().size()));
    this.scheduler = new Scheduler(term, pool, notes, sink, randomBytes);
    this.placements = scheduler.placements;
    this.lists = new JobLists(pool, scheduler);
    this.handovers = new Handovers(pool, scheduler);
    this.finishes = new Finishes(sink, this::onFinished);
    this.overdueJobs = new OverdueJobs(pool, sink, this::shouldPay);
    this.peeks = new Peeks(pool, this::runnerOf);
    this.checkpoints = new Checkpoints(pool, sink);
  }

  public Peeks peeks() {
    return peeks;
  }

  /** Call this when the job's row changes, and when the sink confirms a record of it. */
  public void review(ZoneJob job) {
    scheduler.review(job);
  }

  /** Z2: jobs that have lost their workers since a cold start may now get others. */
  public void onCompared() {
    scheduler.reviewAll();
  }

  /**
   * Keeps these held jobs from running until {@link #release}, and asks their workers for their
   * states. {@code onStopped} is called once, later, when they may be sealed.
   *
   * @param options by a job's index, a new Stop that has only its optional fields
   */
  public StoppedRun stop(
      List<ZoneJob> jobs, IntFunction<Stop.Builder> options, Consumer<StoppedRun> onStopped) {
    return scheduler.stop(jobs, options, onStopped);
  }

  /** Lets those of the jobs that are still held run again. It may be called at any time. */
  public void release(StoppedRun run) {
    scheduler.release(run);
  }

  /** Starts a failed job again from its stored state, on another worker if one can have it. */
  public void retry(RetryJobRequest request, Answer answer) {
    ZoneJob job = state.jobs().find(Inputs.name("the job's id", request.getJob()));
    if (request.getEpoch() != 0 && !job.holds(request.getEpoch())) {
      answer.send(Reply.newBuilder().setRetryJob(RetryJobReply.getDefaultInstance()));
      return;
    }
    Placement placement = placements.get(job);
    boolean quarantined = scheduler.quarantineOf(job.id()) != null;
    boolean failed = quarantined || (placement != null && placement.hasFailed());
    var reply = Reply.newBuilder().setRetryJob(RetryJobReply.newBuilder().setRetried(failed));
    if (quarantined) {
      scheduler.quarantine(job.id(), "", () -> answer.send(reply));
      return;
    }
    if (placement != null && failed && !scheduler.tryElsewhere(job, placement)) {
      scheduler.takeAway(job, ByteString.EMPTY);
      review(job);
    }
    answer.send(reply);
  }

  /** A job that has not started needs no waking, since it reads its inbox when it does. */
  public void wake(Wake.Builder wake) {
    WorkerLink worker = runnerOf(state.jobs().findActive(wake.getJob()));
    if (worker != null && worker.unobeyedBytes() < MOST_UNOBEYED_BYTES) {
      worker.order(Order.newBuilder().setWake(wake));
    }
  }

  /** Passes a query on to the job's worker, and returns its id. Null if none can take it now. */
  public @Nullable String ask(ZoneJob job, Query.Builder query) {
    WorkerLink worker = runnerOf(job);
    if (worker == null || worker.unobeyedBytes() >= MOST_UNOBEYED_BYTES) {
      return null;
    } else if (!worker.answersQueries) {
      throw Refused.notNow("the worker of " + job.id() + " answers no queries; upgrade it");
    }
    worker.order(Order.newBuilder().setQuery(query));
    return worker.id;
  }

  /** Passes a replay to a worker that has its kind. Returns false if none can take it now. */
  public boolean askAny(Query.Builder query) {
    List<WorkerLink> able =
        pool.all().stream()
            .filter(
                it -> it.isReady() && it.answersQueries && it.unobeyedBytes() < MOST_UNOBEYED_BYTES)
            .filter(it -> it.kinds.contains(query.getReplay().getKind()))
            .toList();
    if (able.isEmpty()) {
      return false;
    }
    // They take turns, so that a sample tries each of them.
    able.get(Math.floorMod(query.getId(), able.size())).order(Order.newBuilder().setQuery(query));
    return true;
  }

  private @Nullable WorkerLink runnerOf(@Nullable ZoneJob job) {
    Placement placement = placements.get(job);
    return placement != null && placement.isStarted() && placement.worker.isAttached()
        ? placement.worker
        : null;
  }

  /** Pass the same {@code stream} with every report that came on it. It must be reliable. */
  public void onReport(Consumer<WorkerOrders> stream, WorkerReport report) {
    if (report.hasInventory()) {
      onInventory(stream, report.getInventory());
    }
    WorkerLink worker = pool.on(stream);
    if (worker != null) {
      worker.silentMs = 0;
      if (report.getPageCount() > 0) {
        lists.onPage(worker, stream, report.getPageList());
      }
      sink.keep(worker.id, report.getMarksList());
      report
          .getJobsList()
          .forEach(job -> onReport(worker, withPosition(job, report.getMarksList())));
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
    scheduler.tick();
    handovers.tick();
    overdueJobs.tick();
    peeks.tick();
    checkpoints.tick();
  }

  public void onOverdue(HeadsReply late) {
    overdueJobs.onOverdue(late);
  }

  /** A job that has failed is reported as that. */
  private boolean shouldPay(ZoneJob job) {
    Placement placement = placements.get(job);
    return job.standing() == JobRow.Standing.HELD
        && scheduler.quarantineOf(job.id()) == null
        && (placement == null || !placement.hasFailed());
  }

  /** Call this after whatever stops or releases runs, and before proposals are flushed. */
  public void flush() {
    List<WorkerLink> changed = pool.takeChanged();
    changed.forEach(this::onJoinedOrDropped);
    if (!changed.isEmpty()) {
      scheduler.reviewAll();
    }
    handovers.flush();
    scheduler.stops.tellThoseOver();
    finishes.flush();
    scheduler.flush();
    pool.footprints().log(pool.proposals);
    for (WorkerLink worker : pool.all()) {
      worker.flush(term, () -> ++sequence, sink, pool.host.monotonicMs());
    }
  }

  /** Adds the status of a held job. R16: other sites are told less of why it failed. */
  public JobInfo.Builder describe(JobRow row, JobInfo.Builder info, boolean ownSite) {
    String quarantine = scheduler.quarantineOf(info.getJob());
    Placement placement = placements.get(state.jobs().findActive(info.getJob()));
    if (quarantine != null) {
      return info.setStatus(JobInfo.Status.FAILED).setProblem(quarantine);
    }
    boolean placed = placement != null && pool.isLive(placement.worker);
    if (placement != null && placed && placement.isStarted()) {
      return info.setStatus(placement.hasFailed() ? JobInfo.Status.FAILED : JobInfo.Status.RUNNING)
          .setProblem(placement.problemFor(ownSite));
    }
    String awaited = "waiting for its worker";
    ZoneJob job = state.jobs().find(info.getJob());
    if (state.restoration().isRestored() && !sink.keepsEpoch(job)) {
      awaited = state.restoration().objection();
    } else if (!pool.has(info.getKind())) {
      boolean isRefused =
          state.workers().all().stream()
              .anyMatch(it -> it.getRefusedKindsList().contains(info.getKind()));
      awaited =
          isRefused
              ? "no worker has the code that the zone accepts; see `custody code list`"
              : "no worker has the kind " + info.getKind();
    } else if (!placed && pool.isFull(job)) {
      awaited = "no worker has room for it";
    } else if (row.getUnconfirmedCount() > 0) {
      awaited = "waiting for the sink";
    }
    return info.setStatus(JobInfo.Status.WAITING).setProblem(awaited);
  }

  /** Adds the workers, and the counts of jobs that run, have failed or have no worker. */
  public void describe(ZoneInfo.Builder zone) {
    int quarantined = scheduler.countQuarantined();
    zone.setFailed(quarantined).addAllCode(state.workers().code().all());
    zone.addAllPastCode(state.workers().pastBuilds().all());
    for (WorkerInfo logged : state.workers().all()) {
      WorkerLink worker = pool.get(logged.getId());
      WorkerInfo info =
          worker == null
              ? logged
              : worker.describe(logged).addAllAvoidedKinds(pool.avoidedKinds(worker)).build();
      zone.addWorkers(info)
          .setRunning(zone.getRunning() + info.getRunning())
          .setFailed(zone.getFailed() + (worker == null ? 0 : worker.failed.size()));
    }
    overdueJobs.describe(zone);
    zone.setReassigning(scheduler.isReviewing());
    // With no worker at all, a new leader has reviewed no job.
    zone.setWithoutWorker(
        state.workers().all().isEmpty()
            ? Math.max(0, state.jobs().countHeld() - quarantined)
            : scheduler.countWithoutWorker());
  }

  private void onJoinedOrDropped(WorkerLink worker) {
    boolean died = !pool.isLive(worker) && !worker.leaving;
    handovers.onChange(died);
    String culprit = died ? scheduler.trials.onDropped(worker) : null;
    if (culprit != null) {
      String problem =
          "at least four workers died, the last two as they tried this job's next step alone";
      scheduler.quarantine(culprit, problem + QUARANTINED, () -> {});
    }
  }

  private void onInventory(Consumer<WorkerOrders> stream, Inventory inventory) {
    WorkerLink known = pool.get(inventory.getWorker());
    long unreachableBits = known == null ? 0 : known.unreachableBits();
    WorkerLink worker = pool.onInventory(inventory);
    if (worker == null) {
      return;
    }
    if (!worker.numbers.isConfirming && worker.numbers.areBehind(inventory, term, sequence)) {
      worker.numbers.isConfirming = true;
      // If the worker has obeyed a true successor, this leader passes no barrier.
      barriers.after(() -> worker.overtake(inventory, term));
    }
    if (inventory.getComplete()) {
      lists.onComplete(worker, stream, inventory);
    } else {
      worker.onCount(stream, inventory, term);
    }
    if (worker.hasAnswered(sink.inquiries())) {
      sink.onAnswered(worker.id);
    }
    scheduler.trials.onInventory(worker);
    worker.offer(state.trust().newerThan(inventory.getSiteVersionsMap()));
    if (worker.record.hearUnproven(inventory)) {
      pool.onRanksChanged();
    }
    boolean kindsChanged = worker.record.hearFailing(inventory);
    if (kindsChanged) {
      pool.onRanksChanged();
      worker.failed.values().stream().sorted().forEach(scheduler::review);
    }
    if (kindsChanged || unreachableBits != worker.unreachableBits() || inventory.getComplete()) {
      scheduler.reviewFailed();
    }
    worker.deferredMoves.mayStart = true;
    worker.deferredOthers.mayStart = true;
  }

  /**
   * S10: a worker's newest mark is no earlier than any step that it has had confirmed. But only a
   * checkpoint, which follows its step at once, is surely not from before the mark's recovery.
   */
  private JobReport withPosition(JobReport report, List<Mark> marks) {
    if (!report.hasState() || report.getPosition() != 0) {
      return report;
    }
    int shard = Long.numberOfTrailingZeros(pool.shardBitOf(report.getJob()));
    Mark newest = shard < marks.size() ? marks.get(shard) : Mark.getDefaultInstance();
    return Marks.recovery(newest) == 0 || report.getEvent() == JobReport.Event.CHECKPOINT
        ? report.toBuilder().setPosition(newest.getPosition()).build()
        : report;
  }

  /** S10: no move waits for the log. The job leaves with its stored state, and is replayed. */
  private boolean isAheadOfLog(JobReport report) {
    return report.hasState() && !sink.hasShipped(report.getJob(), report.getPosition());
  }

  private void onReport(WorkerLink worker, JobReport report) {
    ZoneJob job = state.jobs().findActive(report.getJob());
    if (report.getEvent() == JobReport.Event.TRIED) {
      scheduler.trials.onTried(report.getJob(), worker);
    } else if (report.getEvent() == JobReport.Event.DECLINED) {
      scheduler.onDeclined(worker, job, report);
    } else if (job != null && report.getEvent() == JobReport.Event.PEEKED) {
      peeks.onAnswer(job, report, isAheadOfLog(report));
    } else if (job != null && report.getEvent() == JobReport.Event.STOPPED) {
      scheduler.stops.onAnswer(
          worker, job, isAheadOfLog(report) ? report.toBuilder().clearState().build() : report);
    } else if (job != null && Scheduler.isRightful(job, worker, report.getEpoch())) {
      Placement placement = placements.startedAt(job, worker, report.getEpoch());
      if (placement != null) {
        onReport(placement, job, report);
      }
    }
  }

  private void onReport(Placement placement, ZoneJob job, JobReport report) {
    switch (report.getEvent()) {
      case CHECKPOINT -> checkpoints.offer(placement, job, report);
      case RESIZED -> {
        pool.footprints().hear(job, report.getFootprintBytes());
        placements.resize(placement, pool.footprints().of(job));
      }
      case FENCED -> {
        placements.remove(job);
        // Z2: only a new epoch would help, and a restored zone opens none.
        if (sink.maySign(job)) {
          scheduler.reassign(job, "was fenced");
        }
      }
      case PAID -> pool.overdueArrivals().release(job.id());
      case FAILED -> {
        boolean wasBroken = placement.worker.isBroken(job.kind());
        placements.fail(placement, report.getProblem(), report.getPublicProblem());
        if (placement.worker.isBroken(job.kind()) != wasBroken) {
          pool.onRanksChanged();
        }
        if (report.getFatal()) {
          scheduler.quarantine(
              job.id(), "its step ended its worker's process" + QUARANTINED, () -> {});
        }
        review(job);
        pool.overdueArrivals().release(job.id());
      }
      case FINISHED -> finishes.ask(job.id(), placement);
      case STOPPED, DECLINED, PEEKED, TRIED, EVENT_UNSPECIFIED, UNRECOGNIZED -> {}
    }
  }

  private void onFinished(String id, Placement claimed, boolean finished) {
    ZoneJob job = state.jobs().find(id);
    if (!finished && claimed.equals(placements.get(job))) {
      placements.fail(claimed, NOT_FINISHED, NOT_FINISHED);
    } else if (finished
        && sink.maySign(job)
        && Scheduler.isRightful(job, claimed.worker, claimed.epoch)) {
      var retire =
          RetireJob.newBuilder()
              .setJob(id)
              .setRequestedBy(state.name() + "/worker/" + claimed.worker.id)
              .setReason("finished");
      scheduler.decide(job, Command.newBuilder().setRetire(retire));
    }
  }

  public void checkInvariants() {
    pool.checkInvariants(placements);
  }
}
