package custody.drill.run;

import custody.client.CustodyClient;
import custody.drill.Await;
import custody.drill.DrillException;
import custody.drill.record.Begun;
import custody.drill.record.Ended;
import custody.drill.record.Event;
import custody.drill.record.RecordFiles;
import custody.drill.scenario.Line;
import custody.drill.scenario.Op;
import custody.drill.scenario.Scenario;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** Plays a scenario on a stage, from its set-up to a complete raw record. It judges nothing. */
final class Runner implements AutoCloseable {
  /** Longer than a zone lets a move wait unsealed, so that the zone is the one to give up. */
  private static final Duration PATIENCE = Duration.ofSeconds(150);

  /** Outlasts any fault worth drilling. */
  private static final Duration CALL_TIMEOUT = Duration.ofMinutes(15);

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

  Runner(Scenario scenario, Stage stage, RecordFiles files, Consumer<String> narrator) {
    this.scenario = scenario;
    this.stage = stage;
    this.files = files;
    this.narrator = narrator;
    var clients = new Clients(stage, scenario);
    operator = clients.operator(CALL_TIMEOUT);
    observer = clients.operator(CustodyClient.DEFAULT_TIMEOUT);
    recorder = new Recorder(files);
    var calls = new Calls(operator, recorder, Long.toString(Clock.nowUs() / 1000, 36));
    probes = new Probes(calls, clients.workers(), scenario.shards());
    lookout = new Lookout(observer, recorder, scenario);
    underway = new Underway(recorder);
    traffic = new Traffic(scenario, stage, calls, probes, underway::onProgress);
  }

  void run() {
    long setUpBeganUs = Clock.nowUs();
    narrator.accept("Setting up");
    setUp();
    narrator.accept("Issuing the timed lines");
    play(setUpBeganUs);
    narrator.accept("Waiting for every move to settle");
    settle();
    narrator.accept("Fetching the ledger and the lineages");
    List<String> missing = new Evidence(observer, files, scenario.jobs()).collect();
    stage.mishaps().forEach(recorder::problem);
    var ended = Ended.newBuilder().setTimeUs(Clock.nowUs()).setSharedClock(stage.sharesClock());
    recorder.add(Event.newBuilder().setEnded(ended.addAllMissing(missing)));
  }

  private void setUp() {
    awaitQuiet();
    long payments = lookout.countPayments();
    var creating = new ArrayList<CompletableFuture<?>>();
    for (Line line : scenario.setUp()) {
      // Neighbouring create lines run together: their jobs differ, so their order cannot show.
      if (line.op() instanceof Op.Create create) {
        creating.add(traffic.issue(Cue.now(line.number()), create));
        payments += create.count();
      } else {
        creating.forEach(this::finish);
        finish(traffic.issue(Cue.now(line.number()), line.op()));
      }
    }
    creating.forEach(this::finish);
    awaitPayments(payments);
    stage.endSetUp();
    awaitQuiet();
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

  private void awaitQuiet() {
    Await.until(
        PATIENCE,
        POLL_INTERVAL,
        () -> {
          failOnMishap();
          return lookout.unfinishedWork();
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
    long begunUs = Clock.nowUs();
    var begun = Begun.newBuilder().setTimeUs(begunUs).setSetUpBeganUs(setUpBeganUs);
    recorder.add(Event.newBuilder().setBegun(begun));
    long lastHealUs = begunUs;
    boolean warmingUp = warmupUs > 0;
    for (Line line : scenario.timed()) {
      var cue = new Cue(line.number(), begunUs + line.atUs());
      if (warmingUp && line.atUs() >= warmupUs) {
        warmingUp = false;
        Clock.sleepUntil(begunUs + warmupUs);
        underway.add(CompletableFuture.runAsync(stage::startMeter, Thread::startVirtualThread));
      }
      Clock.sleepUntil(cue.dueUs());
      underway.add(traffic.issue(cue, line.op()));
      if (line.op() instanceof Op.Fault fault) {
        lastHealUs = Math.max(lastHealUs, cue.dueUs() + fault.forMs() * 1000);
      }
    }
    Clock.sleepUntil(lastHealUs);
  }

  /** Whatever is left unfinished shows in the record, where the checker finds it. */
  private void settle() {
    long left = underway.await(PATIENCE);
    if (left > 0) {
      recorder.problem(left + " lines had not ended when the drill stopped waiting.");
      operator.close();
      var _ = underway.await(PATIENCE);
    }
    Await.poll(PATIENCE, POLL_INTERVAL, lookout::unfinishedWork, Optional::isEmpty)
        .ifPresent(work -> recorder.problem("When the drill stopped waiting, " + work + "."));
    stage.readMeter().ifPresent(usage -> recorder.add(Event.newBuilder().setUsage(usage)));
    lookout.close();
    var _ = lookout.countPayments();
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
