package custody.simulator;

import static java.util.Objects.requireNonNull;

import custody.api.AcceptClocksRequest;
import custody.api.Caller;
import custody.api.RecoveringZone;
import custody.api.Request;
import custody.api.SinkJob;
import custody.promises.Promise;
import java.util.List;
import java.util.Objects;
import java.util.function.BooleanSupplier;

/** S6 to S9 in a seeded run: destroys a shard whose off-site log is behind, and recovers it. */
final class SinkLosses {
  private static final int POLL_MS = 100;
  private static final int RECOVERED_WITHIN_MS = 30_000;
  private static final int CLOCKS_ACCEPTED_AFTER_MS = 2000;

  private final World world;
  private final Dice dice;
  private final Faults faults;
  private final List<Runnable> restores;
  private final SimulatedSink sink;
  private final SimulatedOffsite log;
  private final SinkRecovery recovery;
  private boolean isClaimed;
  private boolean stopped;

  /** One of the restores, if there are any, usually begins while the log is behind. */
  SinkLosses(World world, Faults faults, List<Runnable> restores) {
    this.restores = restores;
    this.faults = faults;
    this.world = world;
    this.dice = world.dice;
    this.sink = dice.pick(world.sinks);
    this.log = requireNonNull(sink.offsite);
    this.recovery = new SinkRecovery(world, sink);
  }

  /**
   * The storage goes away first. Half of the time it waits for an absence, so that Takeovers are
   * lost.
   */
  void begin() {
    long latestMs = world.time.nowMs() + (dice.percent(50) ? 15_000 : 0);
    when(
        () ->
            world.dataLosses.areOver()
                && log.allowsRecovery()
                && hasShippedEveryRecord()
                && (world.time.nowMs() >= latestMs || sink.hasShippedAnAbsence()),
        () -> {
          world.dataLosses.beginRecovery();
          log.fail(100);
          later(dice.spread(100, 8000), this::claim);
          if (!restores.isEmpty() && dice.percent(70)) {
            later(dice.spread(1, 5000), dice.pick(restores));
          }
        });
  }

  private boolean hasShippedEveryRecord() {
    return rows().stream()
        .allMatch(it -> it.getHeadNumber() <= log.lastFile().getEnd().getRecords());
  }

  private void claim() {
    recovery.claim();
    isClaimed = true;
    log.fail(dice.percent(50) ? 0 : 100);
    later(dice.spread(1, 3000), this::replaceReplicas);
  }

  private void replaceReplicas() {
    isClaimed = false;
    recovery.replaceReplicas();
    ClockFaults.excuseUntoldTime(world, sink);
    faults.clocks().ifPresent(it -> it.onRecovered(sink));
    log.heal();
    world.trace.reach(Rarity.SINK_RECOVERED);
    if (dice.percent(70)) {
      later(dice.spread(1000, 5000), this::excuseSilentZones);
    }
    when(
        () -> zones().stream().allMatch(it -> it.getStage() == RecoveringZone.Stage.DONE),
        world.dataLosses::endRecovery);
  }

  /**
   * Only once the shard has all its records again, since an excuse gives up those that it lacks.
   */
  private void excuseSilentZones() {
    if (hasEveryRecord()) {
      zones().stream()
          .filter(it -> it.getStage() == RecoveringZone.Stage.SENDING_STEPS)
          .forEach(it -> excuse(it.getZone()));
    }
  }

  private void excuse(String zone) {
    sink.lostReservationsOf(zone).forEach(world.lineages::mayBeCreatedAgain);
    recovery
        .startExcusing(zone)
        .then(reply ->
            world.trace.reachIf(
                reply.getExcuseZones().getExcusedCount() > 0, Rarity.EXCUSED_FROM_RECOVERY));
  }

  private boolean hasEveryRecord() {
    return rows().stream()
        .allMatch(it ->
            Objects.equals(
                world.books.head(it.getJob()), world.lineages.withHash(it.getHead().getHash())));
  }

  private List<SinkJob> rows() {
    return world.books.jobs().stream()
        .filter(job -> world.shards.siteOf(job).equals(sink.name))
        .map(job ->
            Objects.requireNonNullElse(
                sink.ledger().job(job), SinkJob.newBuilder().setJob(job).build()))
        .toList();
  }

  private List<RecoveringZone> zones() {
    return sink.recoveringZones();
  }

  void stop() {
    if (isClaimed) {
      replaceReplicas();
    }
    stopped = true;
    if (faults.clocks().isEmpty()) {
      world.time.after(CLOCKS_ACCEPTED_AFTER_MS, this::acceptClocks);
    }
  }

  /** As the runbook says, if the zones' clocks have jumped and cannot confirm the new machines'. */
  private void acceptClocks() {
    var operator = new Caller(sink.name, Caller.Role.OPERATOR, "ada");
    var accept = AcceptClocksRequest.newBuilder().setOverdue(AcceptClocksRequest.OverdueSteps.PAY);
    new Call(world, sink, operator, Request.newBuilder().setAcceptClocks(accept).build())
        .then(reply -> {
          if (reply.hasRefusal()) {
            world.time.after(500, this::acceptClocks);
          }
        });
  }

  /** Call it once everything has settled. */
  void checkLostNothing() {
    Promise.DONE_IS_DURABLE.require(
        world.time.runUntil(this::hasEveryRecord, POLL_MS, RECOVERED_WITHIN_MS),
        "the recovered %s lacks records that it had taken",
        sink.name);
    recovery.checkAmountsAreKnown();
  }

  private void when(BooleanSupplier condition, Runnable action) {
    later(
        POLL_MS,
        () -> {
          if (condition.getAsBoolean()) {
            action.run();
          } else {
            when(condition, action);
          }
        });
  }

  private void later(int delayMs, Runnable action) {
    world.time.after(
        delayMs,
        () -> {
          if (!stopped) {
            action.run();
          }
        });
  }
}
