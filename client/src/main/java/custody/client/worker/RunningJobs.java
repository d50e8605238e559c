package custody.client.worker;

import static custody.api.JobReport.Event.DECLINED;
import static custody.api.JobReport.Event.FAILED;
import static custody.api.JobReport.Event.FENCED;
import static custody.api.JobReport.Event.FINISHED;
import static custody.api.JobReport.Event.PAID;
import static custody.api.JobReport.Event.PEEKED;
import static custody.api.JobReport.Event.RESIZED;
import static custody.api.JobReport.Event.STOPPED;
import static custody.api.JobReport.Event.TRIED;
import static java.util.Objects.requireNonNull;

import com.google.common.base.Ascii;
import com.google.protobuf.ByteString;
import custody.api.Footprint;
import custody.api.Inventory;
import custody.api.JobReport;
import custody.api.Limits;
import custody.api.Mark;
import custody.api.Marks;
import custody.api.Peek;
import custody.api.Shards;
import custody.api.Start;
import custody.api.Stop;
import custody.api.Stored;
import custody.api.Wake;
import custody.api.Write;
import custody.api.Written;
import custody.client.worker.RunningJob.Phase;
import custody.client.worker.WorkerCore.Ready;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The jobs that a worker has. It takes each from one {@link Phase} to the next. */
final class RunningJobs {
  static final long REPEAT_FINISHED_MS = 2000;

  /** A Start's wait is by the zone's clock. If that is wrong, the sink says so after this long. */
  static final long LONGEST_FIRST_WAIT_MS = 600_000;

  private final Map<String, RunningJob> runs = new HashMap<>();
  private final Alarms alarms = new Alarms();
  private final Stalls stalls = new Stalls();
  private final Lateness lateness = new Lateness();
  private final FailingKinds failingKinds = new FailingKinds();
  private final Set<String> listedToProve = new LinkedHashSet<>();
  private final StateOffers checkpoints = new StateOffers();
  private final Map<String, KindVersions> versionsByKind = new HashMap<>();
  private final Shards shards;
  private final FirstWaits firstWaits;
  private final StepWindows windows;
  private final List<String> kinds;
  private final Room room;
  private final ZoneReports zone;
  private final List<SinkWrites> sinks;
  private final List<StepReport> stepReports;

  /** Long replays that have further to go. They wait for no window. */
  private final List<Task> admitted = new ArrayList<>();

  private List<Ready> ready = new ArrayList<>();
  private long paidSteps;
  private int failedJobs;

  RunningJobs(
      List<String> kinds,
      Shards shards,
      Room room,
      ZoneReports zone,
      List<SinkWrites> sinks,
      List<StepReport> stepReports) {
    this.kinds = kinds;
    this.shards = shards;
    this.room = room;
    this.zone = zone;
    this.sinks = sinks;
    this.stepReports = stepReports;
    this.firstWaits = new FirstWaits(shards.count(), alarms);
    this.windows = new StepWindows(room.limitBytes / 8, kinds.size(), shards.count());
  }

  KindVersions versionsOf(String kind) {
    return versionsByKind.computeIfAbsent(kind, _ -> new KindVersions());
  }

  @Nullable RunningJob get(String job) {
    return runs.get(job);
  }

  Collection<RunningJob> all() {
    return runs.values();
  }

  /** Adds what the zone ranks this worker by. */
  Inventory.Builder describeKinds(Inventory.Builder inventory, long nowMs) {
    listedToProve.clear();
    kinds.stream().filter(failingKinds::isUnproven).forEach(listedToProve::add);
    return inventory
        .addAllFailingKinds(failingKinds.list(nowMs, runs.values()))
        .addAllKindsToProve(listedToProve)
        .addAllThreadlessKinds(stalls.threadlessKinds(nowMs))
        .addAllStalledJobs(stalls.nextJobs());
  }

  /** A drain may be waiting for this news. */
  private void onSucceeded(String kind) {
    failingKinds.onConfirmed(kind);
    if (listedToProve.remove(kind)) {
      zone.sendInventory();
    }
  }

  void onWallClock(long wallMs, long nowMs) {
    alarms.onWallClock(wallMs, nowMs);
  }

  WorkerStatus status(long nowMs, int unreachableShards, boolean leaving, boolean isCodeRefused) {
    return new WorkerStatus(
        runs.size(),
        failedJobs,
        room.usedBytes() + stalls.lackedBytes(),
        room.limitBytes,
        paidSteps,
        lateness.worstMs(nowMs),
        zone.isConnected(),
        unreachableShards,
        leaving,
        isCodeRefused);
  }

  void wakeThoseDue(long nowMs) {
    alarms.ring(nowMs, run -> wake(run, nowMs));
  }

  /** Returns the steps that may be computed now. */
  List<Task> poll(long nowMs) {
    var tasks = new ArrayList<>(admitted);
    admitted.clear();
    windows.admit(sinks, run -> tasks.add(new Task(run, room)));
    checkpoints.offer(zone, nowMs);
    return tasks;
  }

  long nextPollMs() {
    return alarms.nextMs();
  }

  /** The jobs that have caught up with the ledger since the last call. */
  List<Ready> takeReady() {
    List<Ready> taken = ready;
    ready = new ArrayList<>();
    return taken;
  }

  void start(Start start, long heldUpMs, long nowMs) {
    zone.onStart(start.getState().size());
    RunningJob earlier = runs.get(start.getJob());
    if (earlier != null) {
      if (earlier.epoch >= start.getEpoch()) {
        return;
      }
      drop(earlier);
    }
    int known = kinds.indexOf(start.getKind());
    var run =
        new RunningJob(
            start,
            known < 0 ? start.getKind() : kinds.get(known),
            versionsOf(start.getKind()),
            shards.indexOf(start.getJob()));
    if (!room.claim(run, Footprint.of(run.state.size()))) {
      return; // States have grown since the zone last heard. The next inventory tells it.
    }
    runs.put(run.job, run);
    if (known < 0) {
      fail(
          run, "this worker has no job of kind \"" + run.kind + "\": start it with that job's jar");
    } else if (run.code.hasLive() || run.versions == null) {
      // Only the sink knows its version, and whether an instruction has woken it.
      run.inputs = run.code.hasLive() ? new LiveInputs() : null;
      compute(run, nowMs);
    } else {
      long waitMs = firstWaitMs(start.getWaitMs() - heldUpMs);
      goOn(run, waitMs, nowMs);
      firstWaits.onStart(run, nowMs + waitMs);
    }
  }

  /** A kind that has yet to be proved does not wait. The sink pays nothing early. */
  void onVersionsKnown(RunningJob run, long dueInMs, long nowMs) {
    goOn(run, failingKinds.isUnproven(run.kind) ? 0 : firstWaitMs(dueInMs), nowMs);
  }

  /**
   * Nor does a live job wait for its first input to fall due. That step is a guess, so it can prove
   * the kind, and cannot fail the job.
   */
  void onOtherInput(RunningJob run, boolean hasStepped, long waitMs, long nowMs) {
    if (hasStepped) {
      onSucceeded(run.kind); // A paused job's step gets no better answer.
    }
    boolean stepsEarly = waitMs > 0 && !run.hasSteppedEarly && failingKinds.isUnproven(run.kind);
    run.hasSteppedEarly |= stepsEarly;
    goOn(run, stepsEarly ? 0 : waitMs, nowMs);
  }

  private static long firstWaitMs(long dueInMs) {
    return Math.clamp(dueInMs, 0, LONGEST_FIRST_WAIT_MS);
  }

  /** Waits for nothing: a payment in flight either lands before the epoch ends, or never (R5). */
  void stop(Stop stop, long nowMs) {
    RunningJob run = runs.get(stop.getJob());
    if (run != null
        && run.epoch == stop.getEpoch()
        && isAboutToPay(run, stop.getUnlessDueWithinMs(), nowMs)) {
      zone.add(
          run.report(DECLINED)
              .setToken(stop.getToken())
              .setFootprintBytes(run.reportedBytes)
              .build());
      return;
    }
    JobReport.Builder answer =
        run != null
                && run.epoch == stop.getEpoch()
                && !stop.getWithoutState()
                && run.step != stop.getKnownStep()
            ? run.reportWithState(STOPPED)
            : JobReport.newBuilder().setJob(stop.getJob()).setEpoch(stop.getEpoch());
    zone.add(answer.setEvent(STOPPED).setToken(stop.getToken()).build());
    if (run != null && run.epoch <= stop.getEpoch()) {
      drop(run);
    }
  }

  void peek(Peek peek, long nowMs) {
    RunningJob run = runs.get(peek.getJob());
    JobReport.Builder answer =
        JobReport.newBuilder().setJob(peek.getJob()).setEpoch(peek.getEpoch()).setEvent(PEEKED);
    if (run == null
        || run.epoch != peek.getEpoch()
        || run.phase != Phase.SLEEPING
        || Alarms.ringsBy(run, nowMs + peek.getWithinMs())) {
      answer.setMayChange(true);
    } else if (run.step != peek.getKnownStep()) {
      answer = run.reportWithState(PEEKED);
    }
    zone.add(answer.build());
  }

  /** A job that pays often is never far from due, so only the end of its period counts. */
  private static boolean isAboutToPay(RunningJob run, long withinMs, long nowMs) {
    long soonMs = nowMs + (run.delayMs < 0 ? withinMs : Math.min(withinMs, run.delayMs / 4));
    return withinMs > 0
        && !run.onTrial
        && switch (run.phase) {
          case COMPUTING, PAYING -> true;
          case SLEEPING -> Alarms.ringsBy(run, soonMs);
          case FAILED, FINISHED, DROPPED -> false;
        };
  }

  void onStored(Stored stored) {
    RunningJob run = runs.get(stored.getJob());
    if (run != null) {
      checkpoints.onStored(run, stored.getStep());
    }
  }

  /** S10: the shard has named every job that lost a step in this recovery, so no other did. */
  void onReported(int shard, int recovery) {
    for (RunningJob run : runs.values()) {
      if (run.shard == shard) {
        run.position = Math.max(run.position, shippedIn(recovery));
      }
    }
  }

  /** A position that the log had when that recovery began. */
  private static long shippedIn(int recovery) {
    return Marks.position(recovery, 1);
  }

  void onWake(Wake wake, long nowMs) {
    RunningJob run = runs.get(wake.getJob());
    if (run != null && run.inputs != null) {
      run.inputs.onWake(wake.getInput());
      if (run.phase == Phase.SLEEPING && run.unsent == null && run.inputs.takeWake(run.step)) {
        alarms.cancel(run);
        wake(run, nowMs);
      }
    }
  }

  void onDate(int shard, long dateMs, long nowMs) {
    firstWaits.onDate(shard, dateMs, nowMs, runs.values());
  }

  void onComputed(Computed computed, long nowMs) {
    RunningJob run = computed.task().run;
    if (run.phase != Phase.COMPUTING) {
      return;
    }
    switch (computed) {
      case Computed.Stepped stepped -> {
        if (stepped.task().endsTrial()) {
          endTrial(run);
        }
        stalls.onStepped(run);
        requireNonNull(run.window).onStepped(run, stepped);
        lateness.onDue(run, nowMs);
        pay(run, stepped);
      }
      case Computed.Interrupted(_, Task rest) -> admitted.add(rest);
      case Computed.Stalled(_, long neededBytes) -> stall(run, neededBytes, nowMs);
      case Computed.PutBack _ -> requireNonNull(run.window).putBack(run);
      case Computed.Answered _ -> throw new IllegalStateException("only a query is answered");
      case Computed.Slow _ -> windows.onSlow(run);
      case Computed.Failed(Task task, String problem, String publicProblem) -> {
        if (task.takesOfferedInput() && requireNonNull(run.inputs).dropGuess()) {
          askAgain(run, nowMs);
        } else {
          fail(run, problem, publicProblem, false);
        }
      }
      case Computed.Overflowed(_, String problem) -> {
        LiveInputs inputs = requireNonNull(run.inputs);
        if (inputs.dropGuess() || inputs.halve(run.step + 1)) {
          askAgain(run, nowMs);
        } else {
          fail(run, problem);
        }
      }
      case Computed.Fatal(_, String problem) -> fail(run, problem, problem, true);
    }
  }

  /** J2: a job fails only for an input that its step must take. */
  private void askAgain(RunningJob run, long nowMs) {
    run.leaveWindow();
    compute(run, nowMs);
  }

  void pay(RunningJob run, Computed.Stepped stepped) {
    run.phase = Phase.PAYING;
    run.unsent = null;
    sinks.get(run.shard).add(run, stepped);
  }

  /** R13: the one place where a run's state changes, once the ledger has agreed with it. */
  void onConfirmed(
      RunningJob run, Write write, ByteString state, Written written, Mark mark, long nowMs) {
    if (written.getResult() == Written.Result.PAID && written.getWaitMs() == 0) {
      lateness.onBehind(run, write.getDelayMs(), nowMs);
    } else {
      lateness.clear(run);
    }
    onSucceeded(run.kind);
    if (!written.getReceipt().isEmpty()) {
      stepReports.get(run.shard).onConfirmed(write);
    }
    if (written.getResult() == Written.Result.PAID) {
      paidSteps++;
      run.hasPaid = true;
      run.arriving = false;
      reportPayment(run);
    }
    if (!write.getFinishes()) {
      room.resize(run, Footprint.of(state.size()));
      run.state.set(state);
      run.step = write.getStep();
      run.receipt.set(written.getReceipt());
      // S9: a live job's step is confirmed only once it is shipped.
      run.position = write.hasInput() ? shippedIn(Marks.recovery(mark)) : mark.getPosition();
      run.dueMs = written.getDueMs();
      run.delayMs = write.getDelayMs();
      checkpoints.onConfirmed(run);
      if (run.step >= run.lastStep
          && Footprint.differs(run.reportedBytes, Footprint.of(state.size()))) {
        reportSize(run, Footprint.of(state.size()));
      }
    }
  }

  /** The sink calls a step early only if it has no other objection, so its kind runs here. */
  void onEarly(Computed.Stepped stepped, long waitMs, long nowMs) {
    RunningJob run = stepped.task().run;
    if (!stepped.task().onlyAsks()) {
      onSucceeded(run.kind);
    }
    sleepUntilDue(run, Math.max(1, waitMs), nowMs);
  }

  /** S8: the zone starts the job again from its stored state, and the replay shows lost effects. */
  void giveUpForReplay(String job) {
    RunningJob run = runs.get(job);
    if (run != null) {
      onFenced(run);
    }
  }

  void onFenced(RunningJob run) {
    zone.add(run.report(FENCED).build());
    drop(run);
  }

  /** R12: the sink counts each delay from a due time, so no lateness here adds up. */
  void goOn(RunningJob run, long waitMs, long nowMs) {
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

  /** This clock may run slow, so a long sleep ends a hundredth early, and asks the sink again. */
  private void sleepUntilDue(RunningJob run, long waitMs, long nowMs) {
    lateness.clear(run);
    if (run.inputs != null) {
      if (run.inputs.takeWake(run.step)) {
        compute(run, nowMs);
        return;
      }
      run.inputs.onSleep(/* endsEarly= */ waitMs > LONGEST_FIRST_WAIT_MS);
    }
    reportPayment(run);
    sleep(run, waitMs > LONGEST_FIRST_WAIT_MS ? waitMs - waitMs / 100 : waitMs, nowMs);
  }

  void sleep(RunningJob run, long waitMs, long nowMs) {
    run.phase = Phase.SLEEPING;
    alarms.set(run, nowMs, waitMs);
  }

  void compute(RunningJob run, long nowMs) {
    run.firstDueMs = 0;
    run.phase = Phase.COMPUTING;
    if (run.step >= run.lastStep) {
      lateness.onDue(run, nowMs);
    }
    windows.add(run);
  }

  /** No inventory says that a job has finished, so the report repeats until the zone stops it. */
  void finish(RunningJob run, long nowMs) {
    announce(run);
    endTrial(run);
    run.phase = Phase.FINISHED;
    lateness.clear(run);
    zone.add(run.report(FINISHED).build());
    alarms.set(run, nowMs, REPEAT_FINISHED_MS);
  }

  void fail(RunningJob run, String publicProblem) {
    fail(run, publicProblem, publicProblem, false);
  }

  void fail(RunningJob run, String problem, String publicProblem, boolean fatal) {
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

  private void wake(RunningJob run, long nowMs) {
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
  private void stall(RunningJob run, long neededBytes, long nowMs) {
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

  private void reportSize(RunningJob run, long bytes) {
    run.reportedBytes = bytes;
    zone.add(run.report(RESIZED).setFootprintBytes(bytes).build());
  }

  private void announce(RunningJob run) {
    if (!run.ready) {
      run.ready = true;
      ready.add(new Ready(run.job, run.epoch));
    }
  }

  private void endTrial(RunningJob run) {
    if (run.onTrial) {
      run.onTrial = false;
      zone.add(run.report(TRIED).build());
    }
  }

  private void reportPayment(RunningJob run) {
    if (run.owesPaymentReport) {
      run.owesPaymentReport = false;
      zone.add(run.report(PAID).build());
    }
  }

  private void drop(RunningJob run) {
    runs.remove(run.job);
    alarms.cancel(run);
    sinks.get(run.shard).cancel(run);
    stepReports.get(run.shard).onDropped(run);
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
}
