package custody.drill.run;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.partitioningBy;

import com.google.common.collect.Lists;
import custody.api.Limits;
import custody.client.CustodyClient;
import custody.drill.Await;
import custody.drill.DrillException;
import custody.drill.record.Begun;
import custody.drill.record.Ended;
import custody.drill.record.Event;
import custody.drill.record.RecordFiles;
import custody.drill.record.Relayed;
import custody.drill.scenario.Line;
import custody.drill.scenario.Op;
import custody.drill.scenario.Scenario;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** Plays a scenario on a stage, from its set-up to a complete raw record. It judges nothing. */
final class Runner implements AutoCloseable {
  /** Longer than a zone lets a move wait unsealed, so that the zone is the one to give up. */
  private static final Duration PATIENCE = Duration.ofSeconds(150);

  /** Outlasts any fault worth drilling. */
  private static final Duration CALL_TIMEOUT = Duration.ofMinutes(15);

  private static final Duration WARMING = Duration.ofSeconds(45);
  private static final Duration AFTER_DUE_TIME = Duration.ofSeconds(10);

  private static final Duration POLL_INTERVAL = Duration.ofMillis(200);

  private final Scenario scenario;
  private final Stage stage;
  private final RecordFiles files;
  private final Consumer<String> narrator;
  private final Recorder recorder;
  private final CustodyClient operator;
  private final CustodyClient observer;
  private final Probes probes;
  private final Lookout lookout;
  private final Underway underway;
  private final Traffic traffic;
  private final RunStart start = new RunStart();
  private boolean hasAwaitedWarm;

  Runner(Scenario scenario, Stage stage, RecordFiles files, Consumer<String> narrator) {
    this.scenario = scenario;
    this.stage = stage;
    this.files = files;
    this.narrator = narrator;
    var clients = new Clients(stage, scenario);
    operator = clients.operator(CALL_TIMEOUT);
    observer = clients.operator(CustodyClient.DEFAULT_TIMEOUT);
    recorder = new Recorder(files);
    var calls =
        new Calls(operator, recorder, Long.toString(Clock.nowUs() / 1000, 36), new LostZones());
    probes = new Probes(calls, clients.workers(), scenario.shards());
    lookout = new Lookout(observer, recorder, scenario);
    underway = new Underway(recorder, narrator);
    traffic = new Traffic(scenario, stage, calls, probes, start, underway::onProgress);
  }

  void run() {
    long setUpBeganUs = Clock.nowUs();
    narrator.accept("Setting up");
    setUp();
    narrator.accept("Issuing the timed lines");
    play(setUpBeganUs);
    narrator.accept("Waiting for every move to settle");
    settle();
    awaitEmptyInboxes();
    narrator.accept("Fetching the ledger and the lineages");
    List<String> missing =
        new Evidence(observer, files, scenario.jobs()).collect(scenario.mayHaveTakeovers());
    stage.mishaps().forEach(recorder::problem);
    var ended = Ended.newBuilder().setTimeUs(Clock.nowUs()).setSharedClock(stage.sharesClock());
    recorder.add(Event.newBuilder().setEnded(ended.addAllMissing(missing)));
  }

  /** If that takes too long, the checker reports the instructions that are left as lost. */
  private void awaitEmptyInboxes() {
    List<String> jobs = scenario.ops(Op.Send.class).map(Op.Send::job).distinct().toList();
    Supplier<Boolean> areEmpty =
        () ->
            Lists.partition(jobs, Limits.PAGE_ITEMS).stream()
                .flatMap(page -> CustodyClient.await(observer.sink().heads(page)).stream())
                .allMatch(job -> job.getLive().getConsumed() == job.getLive().getAccepted());
    var _ = Await.poll(PATIENCE, POLL_INTERVAL, areEmpty, empty -> empty);
  }

  private void setUp() {
    awaitQuiet();
    long payments = lookout.countPayments();
    List<Line> lines = scenario.setUp();
    for (int next = 0; next < lines.size(); ) {
      List<Line> rest = lines.subList(next, lines.size());
      // Neighbouring create lines run together: their jobs differ, so their order cannot show.
      List<Line> creates = rest.stream().takeWhile(it -> it.op() instanceof Op.Create).toList();
      if (creates.isEmpty()) {
        finish(traffic.issue(Cue.now(rest.getFirst().number()), rest.getFirst().op()));
      } else {
        payments = createAll(creates, rest.subList(creates.size(), rest.size()), payments);
      }
      next += Math.max(1, creates.size());
    }
    awaitPayments(payments);
    scenario.setUp().stream()
        .map(Line::op)
        .filter(Op.Standby.class::isInstance)
        .forEach(op -> new StandbyNotes(stage, observer).awaitCopies(((Op.Standby) op).zone()));
    awaitWarmOnce();
    stage.endSetUp();
    awaitQuiet();
  }

  /** Returns what the sink's count of {@code payments} will be once these jobs too have paid. */
  private long createAll(List<Line> lines, List<Line> later, long payments) {
    Map<Boolean, List<Line>> hasDueTime =
        lines.stream().collect(partitioningBy(it -> ((Op.Create) it.op()).dueAtMs().isPresent()));
    List<Line> plain = requireNonNull(hasDueTime.get(false));
    long beganUs = Clock.nowUs();
    long expected = payments + create(plain, 0);
    List<Line> due = requireNonNull(hasDueTime.get(true));
    if (!due.isEmpty()) {
      awaitPayments(expected);
      awaitQuiet();
      long tookUs = Clock.nowUs() - beganUs;
      awaitWarmOnce();
      start.fixAfter(Stream.concat(creates(due), creates(later)), creates(plain), tookUs);
      expected += create(due, start.pacedUs(creates(due)));
    }
    return expected;
  }

  /** Returns how many jobs it has created. */
  private long create(List<Line> lines, long overUs) {
    lines.stream()
        .map(line -> traffic.create(Cue.now(line.number()), (Op.Create) line.op(), overUs))
        .toList()
        .forEach(this::finish);
    return creates(lines).mapToLong(Op.Create::count).sum();
  }

  private static Stream<Op.Create> creates(List<Line> lines) {
    return lines.stream()
        .map(Line::op)
        .filter(Op.Create.class::isInstance)
        .map(Op.Create.class::cast);
  }

  /** Waits for a line of the set-up, which a crash could otherwise hold up for long. */
  private void finish(CompletableFuture<?> line) {
    while (!Await.poll(POLL_INTERVAL, Duration.ofMillis(1), line::isDone, done -> done)) {
      failOnMishap();
    }
    CustodyClient.await(line);
  }

  /** The burst of new jobs' first payments belongs to the set-up. */
  private void awaitPayments(long count) {
    Await.until(
        PATIENCE,
        POLL_INTERVAL,
        () ->
            lookout.countPayments() < count
                ? Optional.of("the new jobs have not all paid. Check the zones' workers.")
                : Optional.empty());
  }

  /** Call it before the start of the run is fixed. */
  private void awaitWarmOnce() {
    if (!hasAwaitedWarm) {
      hasAwaitedWarm = true;
      narrator.accept("Waiting for the replicas to warm up");
      long cold = stage.awaitWarm(WARMING);
      if (cold > 0) {
        narrator.accept("Going on, though " + cold + " replicas are still warming up");
      }
    }
  }

  private void awaitQuiet() {
    Await.until(
        PATIENCE,
        POLL_INTERVAL,
        () -> {
          failOnMishap();
          return lookout.unfinishedWork(Set.of());
        });
  }

  private void failOnMishap() {
    List<String> mishaps = stage.mishaps();
    if (!mishaps.isEmpty()) {
      throw new DrillException(mishaps.getFirst());
    }
  }

  private void play(long setUpBeganUs) {
    long warmupUs = scenario.cluster().warmupMs() * 1000;
    stage.startMeter();
    lookout.start();
    Duration overrun = start.await();
    if (overrun.isPositive()) {
      recorder.problem(
          "Set-up ended %,d ms after the start that \"due_at_ms\" counts from. Create those jobs last, before any link, or use more cores."
              .formatted(overrun.toMillis()));
    }
    long begunUs = start.timeUs();
    var begun = Begun.newBuilder().setTimeUs(begunUs).setSetUpBeganUs(setUpBeganUs);
    stage.otherVersion().ifPresent(begun::setOtherVersion);
    recorder.add(Event.newBuilder().setBegun(begun));
    long lastHealUs = begunUs;
    boolean warmingUp = warmupUs > 0;
    for (Line line : scenario.timed()) {
      var cue = new Cue(line.number(), begunUs + line.atUs());
      if (warmingUp && line.atUs() >= warmupUs) {
        warmingUp = false;
        Clock.sleepUntil(begunUs + warmupUs);
        underway.add(
            "meter", CompletableFuture.runAsync(stage::startMeter, Thread::startVirtualThread));
      }
      Clock.sleepUntil(cue.dueUs());
      underway.add(line.op().getClass().getSimpleName(), traffic.issue(cue, line.op()));
      if (line.op() instanceof Op.Fault fault) {
        lastHealUs = Math.max(lastHealUs, cue.dueUs() + fault.forMs() * 1000);
      }
    }
    Clock.sleepUntil(lastHealUs);
    awaitDueTimes();
  }

  /** The run lasts until jobs that fall due together have had time to pay, if that is soon. */
  private void awaitDueTimes() {
    long soonMs = (Clock.nowUs() - start.timeUs()) / 1000 + Op.Create.SOON.toMillis();
    scenario.jobs().creators().stream()
        .flatMapToInt(create -> create.dueAtMs().stream())
        .filter(atMs -> atMs <= soonMs)
        .max()
        .ifPresent(
            atMs -> Clock.sleepUntil(start.timeUs() + (atMs + AFTER_DUE_TIME.toMillis()) * 1000));
  }

  /** Whatever is left unfinished shows in the record, where the checker finds it. */
  private void settle() {
    long left = underway.await(PATIENCE);
    if (left > 0) {
      recorder.problem(left + " lines had not ended when the drill stopped waiting.");
      operator.close();
      var _ = underway.await(PATIENCE);
    }
    Await.poll(
            PATIENCE,
            POLL_INTERVAL,
            () -> lookout.unfinishedWork(scenario.lostZones()),
            Optional::isEmpty)
        .ifPresent(work -> recorder.problem("When the drill stopped waiting, " + work + "."));
    stage.readMeter().ifPresent(usage -> recorder.add(Event.newBuilder().setUsage(usage)));
    stage.relayed().ifPresent(this::recordProxies);
    lookout.close();
    var _ = lookout.countPayments();
  }

  private void recordProxies(Relayed relayed) {
    recorder.add(Event.newBuilder().setRelayed(relayed));
    if (relayed.getLost() > 0) {
      recorder.problem(
          "The drill fell behind, and lost %,d UDP packets that the scenario spares. Use more cores."
              .formatted(relayed.getLost()));
    }
  }

  @Override
  public void close() {
    probes.close();
    operator.close();
    observer.close();
    lookout.close();
    recorder.close();
  }
}
