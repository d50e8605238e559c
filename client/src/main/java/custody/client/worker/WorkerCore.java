package custody.client.worker;

import custody.api.Code;
import custody.api.Footprint;
import custody.api.Inventory;
<<<<<<< HEAD
import custody.api.JobReport;
import custody.api.Limits;
import custody.api.Mark;
=======
import custody.api.Mark;
import custody.api.Marks;
>>>>>>> d0b71365 (Keep the unreleased work on takeovers, recovery and speed)
import custody.api.Order;
import custody.api.Query;
import custody.api.Replies;
import custody.api.Reply;
import custody.api.Requests;
import custody.api.Shards;
import custody.api.WorkerOrders;
import custody.api.WorkerReport;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Every decision that a worker makes, with no threads, sockets, clocks or randomness.
 *
 * <p>One thread gives it any number of inputs, then calls {@link #poll} and carries out the result.
 * It polls again after more inputs, or at {@link #nextPollMs}. Times are from any clock that does
 * not go back.
 */
public final class WorkerCore {

  private static final int PROTOCOL = 3;

  /**
   * What to do now.
   *
   * @param toZone to be sent in order, with none lost unless the stream ends
   * @param toSink may be lost, repeated or reordered
   * @param tasks each to be computed once, in any order, and answered by {@link #onComputed}
   * @param ready jobs that have started and caught up with the ledger, and so step once due
   */
  public record Output(
      List<WorkerReport> toZone, List<ToShard> toSink, List<Task> tasks, List<Ready> ready) {}

  public record Ready(String job, long epoch) {}

  /** Requests for the shard of the sink that has this index. */
  public record ToShard(int shard, Requests requests) {}

  private final String worker;
  private final List<String> kinds;
<<<<<<< HEAD
  private final Map<String, Run> runs = new HashMap<>();
  private final Alarms alarms = new Alarms();
  private final FirstWaits firstWaits;
  private final Stalls stalls = new Stalls();
  private final Lateness lateness = new Lateness();
  private final FailingKinds failingKinds = new FailingKinds();
  private final Rehearsals rehearsals;
=======
  private final List<Code> code = new ArrayList<>();
>>>>>>> d0b71365 (Keep the unreleased work on takeovers, recovery and speed)
  private final ZoneReports zone = new ZoneReports();

  private final Queries queries;
  private final List<SinkWrites> sinks;
  private final List<StepReport> stepReports;
  private final Runs runs;
  private final SinkAnswers answers;
  private long term;
  private long sequence;
  private boolean leaving;
  private boolean dismissed;
  private boolean isCodeRefused;

  /**
   * {@code worker} must be an id that no other process has ever had. The zone gives it jobs up to
   * {@code roomBytes}, by their {@link Footprint}, and their steps take an eighth of that again.
   */
  public WorkerCore(String worker, Collection<String> kinds, Shards shards, long roomBytes) {
<<<<<<< HEAD
    this.room = new Room(roomBytes);
    this.rehearsals = new Rehearsals(room, failingKinds);
    this.slowSteps = new StepWindow(roomBytes / 8);
    this.worker = worker;
    this.kinds = List.copyOf(kinds);
    this.shards = shards;
    this.firstWaits = new FirstWaits(shards.count(), alarms);
=======
    var room = new Room(roomBytes);
    this.queries = new Queries(zone, room);
    this.worker = worker;
    this.kinds = List.copyOf(kinds);
>>>>>>> d0b71365 (Keep the unreleased work on takeovers, recovery and speed)
    this.sinks = Stream.generate(() -> new SinkWrites(worker)).limit(shards.count()).toList();
    this.stepReports = IntStream.range(0, shards.count()).mapToObj(StepReport::new).toList();
    this.runs = new Runs(this.kinds, shards, room, zone, sinks, stepReports);
    this.answers = new SinkAnswers(runs);
  }

  /**
   * Describes one version of a kind. Call it before any order. A kind that is not described has
   * only version 1, and is not live.
   */
  public void addCode(Job job, String fingerprint) {
    runs.versionsOf(job.kind()).add(job);
    code.add(
        Code.newBuilder()
            .setKind(job.kind())
            .setVersion(job.version())
            .setFingerprint(fingerprint)
            .build());
  }

  public void onZoneConnected() {
    zone.onConnected();
  }

  /** Jobs go on paying. If the zone gives them to another worker, the sink fences this one. */
  public void onZoneDisconnected() {
    zone.onDisconnected();
  }

  public void onSinkConnected(int shard) {
    onSinkConnected(shard, /* isLossless= */ false);
  }

  /** A lossless stream delivers each message for as long as it lasts, though in any order. */
  public void onSinkConnected(int shard, boolean isLossless) {
    sinks.get(shard).onConnected(isLossless);
  }

  public void onSinkDisconnected(int shard) {
    sinks.get(shard).onDisconnected();
  }

  public void onOrders(WorkerOrders orders, long nowMs) {
    if (orders.getTerm() < term || (orders.getTerm() == term && orders.getSequence() <= sequence)) {
      return;
    }
    term = orders.getTerm();
    sequence = orders.getSequence();
    for (int shard = 0; shard < Math.min(orders.getMarksCount(), sinks.size()); shard++) {
      onMark(shard, orders.getMarks(shard));
    }
    long heldUpMs = orders.hasClockMs() ? nowMs - orders.getClockMs() : 0;
    for (Order order : orders.getOrdersList()) {
      switch (order.getOrderCase()) {
<<<<<<< HEAD
        case START -> start(order.getStart(), heldUpMs < Alarms.SLOT_MS ? 0 : heldUpMs, nowMs);
        case STOP -> stop(order.getStop());
        case REHEARSE -> tasks.add(rehearsals.begin(order.getRehearse()));
=======
        case START -> runs.start(order.getStart(), heldUpMs < Alarms.SLOT_MS ? 0 : heldUpMs, nowMs);
        case STOP -> runs.stop(order.getStop(), nowMs);
        case WAKE -> runs.onWake(order.getWake(), nowMs);
        case QUERY -> queries.add(order.getQuery(), runs.get(order.getQuery().getJob()));
>>>>>>> d0b71365 (Keep the unreleased work on takeovers, recovery and speed)
        case ORDER_NOT_SET -> {}
      }
    }
    if (orders.getSendInventory()) {
      zone.sendCompleteInventory(orders.getSendPages());
    }
    isCodeRefused = orders.getRefusedKindsCount() > 0;
    dismissed |= orders.getDismissed();
  }

  /** Asks the zone to take its jobs, which run on until it does. */
  public void leave() {
    leaving = true;
    zone.sendInventory();
  }

  /** Whether the zone has let it go, after {@link #leave}. */
  public boolean isDismissed() {
    return dismissed;
  }

  public void onComputed(Computed computed, long nowMs) {
<<<<<<< HEAD
    Run run = computed.task().run;
    if (rehearsals.has(run)) {
      rehearsals.onComputed(computed);
      zone.sendInventory();
      return;
    }
    if (run.phase != Phase.COMPUTING) {
      return;
    }
    switch (computed) {
      case Computed.Stepped stepped -> {
        endTrial(run);
        stalls.onStepped(run);
        requireNonNull(run.window).onStepped(run, stepped);
        lateness.onDue(run, nowMs);
        pay(run, stepped);
      }
      case Computed.Interrupted(_, Task rest) -> tasks.add(rest);
      case Computed.Stalled(_, long neededBytes) -> stall(run, neededBytes, nowMs);
      case Computed.PutBack _ -> requireNonNull(run.window).putBack(run);
      case Computed.Slow _ -> onSlow(run);
      case Computed.Failed(_, String problem, String publicProblem) ->
          fail(run, problem, publicProblem, false);
      case Computed.Fatal(_, String problem) -> fail(run, problem, problem, true);
    }
  }

  private void onSlow(Run run) {
    if (run.state.size() <= room.limitBytes / 8 / StepRunner.MAX_THREADS) {
      run.leaveWindow();
=======
    Query query = computed.task().query;
    if (query != null) {
      queries.onComputed(query, computed);
>>>>>>> d0b71365 (Keep the unreleased work on takeovers, recovery and speed)
    } else {
      runs.onComputed(computed, nowMs);
    }
  }

  public void onReplies(int shard, Replies replies, long nowMs) {
    for (Reply reply : replies.getRepliesList()) {
      if (!Marks.isSuperseded(reply, sinks.get(shard).mark())) {
        onReply(shard, reply, nowMs);
      }
    }
  }

  private void onReply(int shard, Reply reply, long nowMs) {
    onMark(shard, reply.getMark());
    if (!stepReports.get(shard).onReply(reply, nowMs, runs::giveUpForReplay)) {
      sinks
          .get(shard)
<<<<<<< HEAD
          .onReply(reply, nowMs, (stepped, results) -> onWritten(stepped, results, nowMs));
      firstWaits.onDate(shard, reply.getWrite().getTimeMs(), nowMs, runs.values());
    }
  }

  /** Call it before each poll, so that no job oversleeps a suspension. */
  void onWallClock(long wallMs, long nowMs) {
    alarms.onWallClock(wallMs, nowMs);
=======
          .onReply(reply, nowMs, (stepped, results) -> answers.onWritten(stepped, results, nowMs));
      runs.onDate(shard, reply.getWrite().getTimeMs(), nowMs);
    }
  }

  private void onMark(int shard, Mark heard) {
    sinks.get(shard).hear(heard);
    stepReports.get(shard).onMark(heard, runs.all());
>>>>>>> d0b71365 (Keep the unreleased work on takeovers, recovery and speed)
  }

  /** Lets time pass, and takes all that has become due since the last call. */
  public Output poll(long nowMs) {
    runs.wakeThoseDue(nowMs);
    var toSink = new ArrayList<ToShard>();
    for (int shard = 0; shard < sinks.size(); shard++) {
      stepReports.get(shard).poll(sinks.get(shard).mark(), nowMs, toSink);
      for (Requests requests : sinks.get(shard).poll(nowMs)) {
        toSink.add(new ToShard(shard, requests));
      }
    }
<<<<<<< HEAD
    var output =
        new Output(
            zone.poll(nowMs, () -> inventory(nowMs), this::marks, runs.values()),
            toSink,
            tasks,
            ready);
    tasks = new ArrayList<>();
    ready = new ArrayList<>();
    return output;
=======
    List<Task> tasks = runs.poll(nowMs);
    queries.poll(tasks::add);
    List<WorkerReport> toZone = zone.poll(nowMs, () -> inventory(nowMs), runs.all());
    return new Output(toZone, toSink, tasks, runs.takeReady());
>>>>>>> d0b71365 (Keep the unreleased work on takeovers, recovery and speed)
  }

  /** When to poll again if no input comes first, or {@code Long.MAX_VALUE}. */
  public long nextPollMs() {
    return sinks.stream()
        .mapToLong(SinkWrites::nextResendMs)
        .reduce(Math.min(runs.nextPollMs(), zone.nextInventoryMs()), Math::min);
  }

  /** How many jobs it has, failed and finished ones included. */
  public int jobCount() {
    return runs.all().size();
  }

  public WorkerStatus status(long nowMs) {
    return runs.status(nowMs, Long.bitCount(unreachableShardBits(nowMs)), leaving, isCodeRefused);
  }

  private long unreachableShardBits(long nowMs) {
    long bits = 0;
    for (int shard = 0; shard < sinks.size(); shard++) {
      bits |= sinks.get(shard).isReachable(nowMs) ? 0 : 1L << shard;
    }
    return bits;
  }

  /** The epoch at which it has the job, or 0. */
  public long epochOf(String job) {
    Run run = runs.get(job);
    return run == null ? 0 : run.epoch;
  }

<<<<<<< HEAD
  private void start(Start start, long heldUpMs, long nowMs) {
    Run earlier = runs.get(start.getJob());
    if (earlier != null) {
      if (earlier.epoch >= start.getEpoch()) {
        return;
      }
      drop(earlier);
    }
    int known = kinds.indexOf(start.getKind());
    var run =
        new Run(
            start, known < 0 ? start.getKind() : kinds.get(known), shards.indexOf(start.getJob()));
    if (!room.claim(run, Footprint.of(run.state.size()))) {
      return; // States have grown since the zone last heard. The next inventory tells it.
    }
    runs.put(run.job, run);
    if (known < 0) {
      fail(
          run, "this worker has no job of kind \"" + run.kind + "\": start it with that job's jar");
    } else if (failingKinds.has(run.kind)) {
      // A drain may be waiting to learn whether the kind runs here. The sink pays nothing early.
      goOn(run, 0, nowMs);
    } else {
      long waitMs = Math.clamp(start.getWaitMs() - heldUpMs, 0, LONGEST_FIRST_WAIT_MS);
      goOn(run, waitMs, nowMs);
      firstWaits.onStart(run, nowMs + waitMs);
    }
  }

  /** Waits for nothing: a payment in flight either lands before the epoch ends, or never (R5). */
  private void stop(Stop stop) {
    Run run = runs.get(stop.getJob());
    JobReport.Builder answer =
        run != null && run.epoch == stop.getEpoch()
            ? run.reportWithState(STOPPED)
            : JobReport.newBuilder().setJob(stop.getJob()).setEpoch(stop.getEpoch());
    zone.add(answer.setEvent(STOPPED).setToken(stop.getToken()).build());
    if (run != null && run.epoch <= stop.getEpoch()) {
      drop(run);
    }
  }

  /** The first write that the sink did not take decides, or else the last. */
  private void onWritten(Computed.Stepped stepped, List<Written> results, long nowMs) {
    int deciding = 0;
    while (deciding < results.size() - 1 && TAKEN.contains(results.get(deciding).getResult())) {
      deciding++;
    }
    Run run = stepped.task().run;
    Write write = stepped.writes().get(deciding);
    Written written = results.get(deciding);
    if (written.getResult() != Written.Result.NOT_YET) {
      run.leaveWindow();
      run.notYetWaitMs = 0;
    }
    boolean skipped = stepped.writes().getFirst().getStep() > run.step + 1;
    switch (written.getResult()) {
      case PAID, REPEATED -> {
        run.lastStep = Math.max(run.lastStep, written.getLastStep());
        if (skipped && written.getReceipt().isEmpty()) {
          // No state's hash was compared, so this step says nothing of those before it.
          compareEachStep(run, nowMs);
        } else {
          confirm(run, write, stepped.state(), written, nowMs);
        }
      }
      case CONFLICT -> {
        if (skipped) {
          compareEachStep(run, nowMs);
        } else {
          fail(
              run,
              "step %d differs from the ledger's, which %s: %s"
                  .formatted(write.getStep(), written.getProblem(), USE_THE_OLD_CODE));
        }
      }
      case EARLY -> {
        failingKinds.onConfirmed(run.kind);
        sleepUntilDue(run, Math.max(1, written.getWaitMs()), nowMs);
      }
      case NOT_YET -> awaitEpoch(run, stepped, nowMs);
      case OUT_OF_ORDER ->
          fail(
              run,
              "step "
                  + write.getStep()
                  + " cannot follow the sink's last step, "
                  + written.getLastStep());
      case STALE -> {
        zone.add(run.report(FENCED).build());
        drop(run);
      }
      case INVALID -> {
        String refused = "step " + write.getStep() + " was refused by the sink";
        fail(run, refused + ": it " + written.getProblem(), refused, false);
      }
      case RESULT_UNSPECIFIED, UNRECOGNIZED ->
          fail(
              run,
              "step "
                  + write.getStep()
                  + " got an unknown answer from the sink: upgrade this worker");
    }
  }

  /** R5: the sink has held the write for a while already, so the first repeat goes at once. */
  private void awaitEpoch(Run run, Computed.Stepped stepped, long nowMs) {
    if (run.notYetWaitMs == 0) {
      pay(run, stepped);
    } else if (requireNonNull(run.window).hasWaiting()) {
      run.leaveWindow(); // The step is computed again, in its turn.
      sleep(run, run.notYetWaitMs, nowMs);
    } else {
      run.unsent = stepped;
      sleep(run, run.notYetWaitMs, nowMs);
    }
    run.notYetWaitMs = Math.clamp(2 * run.notYetWaitMs, Alarms.SLOT_MS, LONGEST_NOT_YET_WAIT_MS);
  }

  private void pay(Run run, Computed.Stepped stepped) {
    run.phase = Phase.PAYING;
    run.unsent = null;
    sinkOf(run).add(run, stepped);
  }

  private void compareEachStep(Run run, long nowMs) {
    run.comparesEachStep = true;
    compute(run, nowMs);
  }

  /** R13: the one place where a run's state changes, once the ledger has agreed with it. */
  private void confirm(Run run, Write write, ByteString state, Written written, long nowMs) {
    if (written.getResult() == Written.Result.PAID && written.getWaitMs() == 0) {
      lateness.onBehind(run, write.getDelayMs(), nowMs);
    } else {
      lateness.clear(run);
    }
    failingKinds.onConfirmed(run.kind);
    if (written.getResult() == Written.Result.PAID) {
      paidSteps++;
      run.hasPaid = true;
      run.arriving = false;
    }
    if (!write.getFinishes()) {
      room.resize(run, Footprint.of(state.size()));
      run.state.set(state);
      run.step = write.getStep();
      run.receipt.set(written.getReceipt());
      run.dueMs = written.getDueMs();
      run.delayMs = write.getDelayMs();
      checkpoints.onConfirmed(run);
      if (run.step >= run.lastStep
          && Footprint.differs(run.reportedBytes, Footprint.of(state.size()))) {
        reportSize(run, Footprint.of(state.size()));
      }
      goOn(run, written.getWaitMs(), nowMs);
    } else if (write.getStep() < run.lastStep) {
      fail(
          run,
          "step %d ends the job, but later steps were paid: %s"
              .formatted(write.getStep(), USE_THE_OLD_CODE));
    } else {
      announce(run);
      finish(run, nowMs);
    }
  }

  /** R12: the sink counts each delay from a due time, so no lateness here adds up. */
  private void goOn(Run run, long waitMs, long nowMs) {
    if (run.step < run.lastStep) {
      compute(run, nowMs);
      return;
    }
    announce(run);
    if (waitMs > 0) {
      run.arriving &= waitMs < Alarms.SLOT_MS;
      endTrial(run);
      sleepUntilDue(run, waitMs, nowMs);
    } else {
      compute(run, nowMs);
    }
  }

  private void reportSize(Run run, long bytes) {
    run.reportedBytes = bytes;
    zone.add(run.report(RESIZED).setFootprintBytes(bytes).build());
  }

  private void announce(Run run) {
    if (!run.ready) {
      run.ready = true;
      ready.add(new Ready(run.job, run.epoch));
    }
  }

  /** This clock may run slow, so a long sleep ends a hundredth early, and asks the sink again. */
  private void sleepUntilDue(Run run, long waitMs, long nowMs) {
    lateness.clear(run);
    sleep(run, waitMs > LONGEST_FIRST_WAIT_MS ? waitMs - waitMs / 100 : waitMs, nowMs);
  }

  private void sleep(Run run, long waitMs, long nowMs) {
    run.phase = Phase.SLEEPING;
    alarms.set(run, nowMs, waitMs);
  }

  private void wake(Run run, long nowMs) {
    if (run.phase == Phase.FINISHED) {
      finish(run, nowMs);
    } else if (run.unsent != null) {
      pay(run, run.unsent);
    } else if (run.neededBytes > 0 && !room.claim(run, run.neededBytes)) {
      sleep(run, Stalls.RETRY_MS, nowMs);
    } else {
      run.neededBytes = 0;
      compute(run, nowMs);
    }
  }

  /**
   * The step is neither paid nor kept. The zone hears of it as overdue, and as room that is used.
   */
  private void stall(Run run, long neededBytes, long nowMs) {
    endTrial(run);
    run.leaveWindow();
    run.neededBytes = neededBytes;
    lateness.onDue(run, nowMs);
    if (neededBytes > run.reportedBytes) {
      // Exactly, or the zone could pass the job between workers that both lack a little.
      reportSize(run, neededBytes);
    }
    stalls.add(run, Math.max(0, neededBytes - Footprint.of(run.state.size())), nowMs);
    sleep(run, Stalls.RETRY_MS, nowMs);
  }

  private void compute(Run run, long nowMs) {
    run.firstDueMs = 0;
    run.phase = Phase.COMPUTING;
    if (run.step >= run.lastStep) {
      lateness.onDue(run, nowMs);
    }
    Line line = run.notYetWaitMs > 0 ? Line.AWAITING : run.arriving ? Line.ARRIVALS : Line.PERIODIC;
    windows.computeIfAbsent(new WindowKey(run.kind, run.shard, line), _ -> newWindow()).add(run);
  }

  private StepWindow newWindow() {
    long shareBytes = room.limitBytes / 8 / (2L * kinds.size() * shards.count());
    return new StepWindow(Math.clamp(shareBytes, LEAST_WINDOW_BYTES, MOST_WINDOW_BYTES));
  }

  private void endTrial(Run run) {
    if (run.onTrial) {
      run.onTrial = false;
      zone.add(run.report(TRIED).build());
    }
  }

  /** No inventory says that a job has finished, so the report repeats until the zone stops it. */
  private void finish(Run run, long nowMs) {
    run.phase = Phase.FINISHED;
    lateness.clear(run);
    zone.add(run.report(FINISHED).build());
    alarms.set(run, nowMs, REPEAT_FINISHED_MS);
  }

  private void fail(Run run, String publicProblem) {
    fail(run, publicProblem, publicProblem, false);
  }

  private void fail(Run run, String problem, String publicProblem, boolean fatal) {
    endTrial(run);
    run.leaveWindow();
    stalls.remove(run);
    room.resize(run, Footprint.of(run.state.size()));
    lateness.clear(run);
    failedJobs++;
    if (failingKinds.onFailed(run.kind)) {
      zone.sendInventory();
    }
    run.phase = Phase.FAILED;
    run.problem = Ascii.truncate(problem, Limits.REASON_CHARS, "");
    run.publicProblem = Ascii.truncate(publicProblem, Limits.REASON_CHARS, "");
    zone.add(
        run.report(FAILED)
            .setProblem(run.problem)
            .setPublicProblem(run.publicProblem)
            .setFatal(fatal)
            .build());
  }

  private void drop(Run run) {
    runs.remove(run.job);
    alarms.cancel(run);
    sinkOf(run).cancel(run);
    checkpoints.cancel(run);
    run.leaveWindow();
    stalls.remove(run);
    lateness.clear(run);
    room.leave(run);
    failedJobs -= run.phase == Phase.FAILED ? 1 : 0;
    run.phase = Phase.DROPPED;
    // A window or a batch may refer to it for a while yet.
    run.state.set(ByteString.EMPTY);
  }

  private SinkWrites sinkOf(Run run) {
    return sinks.get(run.shard);
  }

  private List<Mark> marks() {
    return sinks.stream().map(SinkWrites::mark).toList();
  }

=======
>>>>>>> d0b71365 (Keep the unreleased work on takeovers, recovery and speed)
  private Inventory.Builder inventory(long nowMs) {
    WorkerStatus status = status(nowMs);
    return Inventory.newBuilder()
        .setRoomBytes(status.roomBytes())
        .setUsedBytes(status.usedBytes())
        .setOverdueMs(status.overdueMs())
        .setUnreachableShards(status.unreachableShards())
        .setUnreachableShardBits(unreachableShardBits(nowMs))
        .setClockMs(nowMs)
        .setLeaving(leaving)
        .setWorker(worker)
        .setProtocol(PROTOCOL)
        .setAnswersQueries(true)
        .addAllKinds(kinds)
<<<<<<< HEAD
        .addAllFailingKinds(failingKinds.list(nowMs, runs.values()))
        .putAllUnprovenKinds(failingKinds.unproven(kinds))
        .addAllThreadlessKinds(stalls.threadlessKinds(nowMs))
        .addAllStalledJobs(stalls.nextJobs())
        .addAllMarks(marks())
=======
        .addAllCode(code)
        .addAllFailingKinds(runs.failingKinds(nowMs))
        .addAllMarks(sinks.stream().map(SinkWrites::mark).toList())
        .addAllReportedRecoveries(stepReports.stream().map(StepReport::reported).toList())
>>>>>>> d0b71365 (Keep the unreleased work on takeovers, recovery and speed)
        .setTerm(term)
        .setSequence(sequence);
  }
}
