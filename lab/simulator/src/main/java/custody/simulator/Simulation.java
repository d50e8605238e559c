package custody.simulator;

import custody.api.Caller;
import custody.api.FinalizeRequest;
import custody.api.Request;
import custody.api.Shards;
import custody.core.Feature;
import custody.core.Format;
import custody.core.Leader;
import custody.core.Setting;
import custody.promises.Promise;
import custody.promises.Violation;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One seed's run: a random federation, some time of work and faults, a heal, and the checks. */
public final class Simulation {
  /**
   * How a run went.
   *
   * @param digest of all that happened, so equal for equal runs
   */
  public record Result(
      long seed,
      long digest,
      long records,
      long simulatedMs,
      Set<Rarity> reached,
      @Nullable Violation violation) {}

  static final Format LAST_RELEASE = new Format(7);
  private static final Format BEFORE_TAKEOVERS = new Format(6);

  /** How long a lie keeps a recovery from beginning. */
  private static final int LIE_MS = 11_000;

  /** Longer than any one fault lasts. */
  private static final int FINALIZED_WITHIN_MS = 120_000;

  private final World world;
  private final Dice dice;

  /** Whether a restored zone and the others race with two branches of one job. */
  private final boolean forks;

  private final boolean losesZones;
  private final boolean restoresZones;
  private final boolean restoresSink;
  private final boolean hasLiveJobs;
  private final boolean namesStandbys;

  /** Whether the run is sure to have standbys and a takeover, and likely to have more disasters. */
  private final boolean hasDisasters;

  private final boolean losesSink;

  /** Whether the sites work at an earlier format first, and are all finalized then. */
  private final boolean upgrades;

  private int bigDrains;
  private boolean isOver;

  private Simulation(long seed, Format format, @Nullable Consumer<String> printer) {
    var shape = new Dice(~seed);
    int zones = shape.between(2, 4);
    int tickMs = shape.between(Leader.TICK_MS, 100);
    hasDisasters = shape.percent(30) && format.has(Feature.TAKEOVERS);
    losesSink = hasDisasters && shape.percent(60);
    var shards =
        shape.percent(hasDisasters ? 50 : 30) ? new Shards(shape.between(2, 3)) : Shards.ONE;
    forks = shape.percent(hasDisasters ? 15 : 10);
    restoresZones = shape.percent(hasDisasters ? 35 : 20);
    restoresSink = shape.percent(30);
    world = new World(seed, zones, shards, tickMs, printer);
    if (shape.percent(30)) {
      world.sinks.forEach(SimulatedSink::addDatabase);
    }
    dice = world.dice;
    losesZones = shape.percent(20) && format.has(Feature.STAGED_WRITE_OFFS);
    world.settings.put(Setting.WRITE_OFF_SILENCE_MS, shape.spread(2000, 10_000));
    hasLiveJobs = shape.percent(hasDisasters ? 50 : 25) && format.has(Feature.LIVE_JOBS);
    namesStandbys = hasDisasters || (shape.percent(25) && format.has(Feature.STANDBYS));
    upgrades = hasDisasters && shape.percent(30);
    Format first = !upgrades ? format : shape.percent(50) ? LAST_RELEASE : BEFORE_TAKEOVERS;
    if (!first.equals(Format.NEWEST)) {
      world.sites().forEach(site -> world.startingFormats.put(site.name, first));
    }
    world.runsSpareWorkLate = shape.percent(20);
  }

  /** Runs a seed, and tells the printer each thing that happens, if there is one. */
  public static Result run(long seed, @Nullable Consumer<String> printer) {
    return run(seed, Format.NEWEST, printer, _ -> {});
  }

  /** Every site starts with this format. If it is an older one, some are finalized midway. */
  static Result run(
      long seed,
      Format format,
      @Nullable Consumer<String> printer,
      Consumer<SimulatedSite<?>> lastCheck) {
    return play(seed, new Simulation(seed, format, printer), lastCheck);
  }

  /** The same as a usual seed, with several drains of big jobs besides. */
  static Result runWithBigDrains(
      long seed, @Nullable Consumer<String> printer, Consumer<World> lastCheck) {
    var simulation = new Simulation(seed, Format.NEWEST, printer);
    simulation.bigDrains = 4;
    return play(seed, simulation, _ -> lastCheck.accept(simulation.world));
  }

  private static Result play(
      long seed, Simulation simulation, Consumer<SimulatedSite<?>> lastCheck) {
    Violation violation = null;
    try {
      simulation.run();
      simulation.world.sites().forEach(lastCheck);
    } catch (Violation broken) {
      violation = broken;
    } catch (RuntimeException | AssertionError crash) {
      violation = new Violation(Promise.NO_CRASH, crash.toString(), crash);
    }
    Trace trace = simulation.world.trace;
    return new Result(
        seed,
        trace.digest(),
        simulation.world.lineages.count(),
        simulation.world.time.nowMs(),
        trace.reached(),
        violation);
  }

  /** Half of the links tell their senders their rate and their queue, as QUIC does. */
  private void link(String from, String to, int roundTripMs) {
    world.network.setRoundTrip(from, to, roundTripMs);
    if (roundTripMs % 2 == 0) {
      world.network.setRate(from, to, 10_000_000);
    }
  }

  private void run() {
    for (SimulatedSite<?> one : world.sites()) {
      one.setQuorumDelay(dice.between(1, 20));
      world.zones().forEach(other -> link(one.name, other.name, dice.spread(2, 340)));
    }
    if (dice.percent(50)) {
      // Short timeouts race more often.
      world.settings.put(Setting.RECLAIM_AFTER_MS, dice.spread(20, 10_000));
      world.settings.put(Setting.WITNESS_EVERY_MS, dice.spread(1000, 20_000));
      world.settings.put(Setting.DRAIN_PATIENCE_MS, dice.spread(2000, 60_000));
      world.settings.put(Setting.MAX_UNSETTLED_PER_LINK, dice.spread(1, 50));
    }
    if (hasDisasters || dice.percent(restoresSink ? 40 : 80)) {
      world.sinks.forEach(SimulatedSink::setUpOffsiteLog);
    }
    world.start(dice.between(1, 2));
    List<LedgerReader> readers =
        world.sinks.stream().map(it -> new LedgerReader(world, it)).toList();
    var workload = new Workload(world);
    var faults = new Faults(world);
    int crowding = dice.percent(5) ? 6 : 1;
    for (int jobs = crowding * dice.spread(1, 12); jobs > 0; jobs--) {
      workload.create();
    }
    if (upgrades) {
      upgrade(workload, faults);
    }
    int durationMs = dice.spread(hasDisasters ? 25_000 : 3000, 70_000);
    scatterWorkAndFaults(crowding, durationMs, workload, faults);
    scatter(bigDrains, durationMs, List.of(() -> workload.drainBigJobs(faults.kinds())));
    if (hasLiveJobs) {
      for (int jobs = dice.between(1, 4); jobs > 0; jobs--) {
        workload.createLive();
      }
      scatter(dice.spread(10, 150), durationMs, workload.kindsForLiveJobs());
      if (dice.percent(60)) {
        scatter(dice.spread(20, 100), durationMs, workload.deployVersions());
      }
    }
    if (namesStandbys) {
      world.zones().forEach(zone -> world.copies.nameSome(zone, hasDisasters ? 95 : 70));
      scatter(dice.spread(1, 8) - 1, durationMs, List.of(world.copies::changeANote));
      scatter(dice.between(0, 3), durationMs, List.of(world.writeOffs::takeOverAZone));
    }
    if (hasDisasters) {
      world.time.after(dice.between(1000, durationMs / 3), world.writeOffs::takeOverAZone);
    }
    List<Runnable> restores = restoresZones ? faults.restoresOfZones() : List.of();
    Optional<SinkLosses> sinkLosses =
        losesSink ? Optional.of(new SinkLosses(world, faults, restores)) : Optional.empty();
    sinkLosses.ifPresent(it -> scatter(dice.between(1, 2), durationMs / 2, List.of(it::begin)));
    if (restoresZones) {
      scatter(dice.between(1, 2), durationMs, restores);
    }
    if (dice.percent(40)) {
      scatter(dice.spread(1, 12), durationMs, someOf(faults.ofManyClocks()));
    }
    if (forks) {
      world.time.after(
          dice.between(1000, durationMs / 2),
          () -> {
            faults.restoreWhileTheSinkIsSilent(workload.holderOfFirstJob());
            workload.tourEveryBranch(dice.spread(10, 60));
          });
    }
    if (dice.percent(6)) {
      scatter(dice.spread(1, 30), durationMs, List.of(apartFromRecoveries(new Liar(world)::lie)));
    }
    if (losesZones) {
      scatter(dice.percent(25) ? 2 : 1, durationMs, List.of(world.writeOffs::loseAZone));
    }
    var sinkRestores =
        new SinkRestores(world, /* zonesKeepTheirData= */ !restoresZones && !forks && !losesZones);
    if (restoresSink) {
      world.time.after(dice.between(0, durationMs / 3), sinkRestores::begin);
    }
    for (SimulatedSite<?> site : world.sites()) {
      if (world.startingFormats.containsKey(site.name) && dice.percent(50)) {
        world.time.after(dice.between(0, durationMs), () -> world.calls.add(askToFinalize(site)));
      }
    }
    world.time.runFor(durationMs);
    isOver = true;
    sinkRestores.stop();
    sinkLosses.ifPresent(SinkLosses::stop);
    workload.stop();
    faults.stop();
    world.settle();
    sinkLosses.ifPresent(SinkLosses::checkLostNothing);
    readers.forEach(LedgerReader::checkCatchesUp);
    if (dice.percent(25)) {
      world.sites().forEach(SimulatedSite::checkReplay);
    }
    if (namesStandbys) {
      new Rehearsal(world).play();
    }
  }

  private void scatterWorkAndFaults(
      int crowding, int durationMs, Workload workload, Faults faults) {
    scatter(crowding * dice.spread(5, 60), durationMs, List.of(workload::move));
    scatter(crowding * dice.spread(3, 40), durationMs, someOf(workload.kinds()));
    scatter(crowding * dice.spread(2, 30), durationMs, someOf(faults.kinds()));
  }

  /** Finalizes the sites in any order, amid work and faults that reach into the rest of the run. */
  private void upgrade(Workload workload, Faults faults) {
    int durationMs = dice.spread(2000, 20_000);
    scatterWorkAndFaults(1, durationMs, workload, faults);
    for (SimulatedSite<?> site : world.sites()) {
      world.time.after(dice.between(0, durationMs), () -> finalize(site));
    }
    world.time.runFor(durationMs);
    Promise.SETTLES.require(
        world.time.runUntil(world.startingFormats::isEmpty, 100, FINALIZED_WITHIN_MS),
        "%s cannot be finalized",
        world.startingFormats.keySet());
    world.trace.note("every site is finalized");
    world.books.onUpgraded();
  }

  private void finalize(SimulatedSite<?> site) {
    askToFinalize(site)
        .then(reply -> {
          if (reply.hasRefusal()) {
            world.time.after(500, () -> finalize(site));
          } else {
            world.startingFormats.remove(site.name);
          }
        });
  }

  private Call askToFinalize(SimulatedSite<?> site) {
    var operator = new Caller(site.name, Caller.Role.OPERATOR, "admin");
    var request = Request.newBuilder().setFinalize(FinalizeRequest.getDefaultInstance());
    return new Call(world, site, operator, request.build());
  }

  /** A zone's lie, which waits while a shard is being recovered. */
  private Runnable apartFromRecoveries(Runnable lie) {
    return () -> {
      if (isOver) {
        return;
      } else if (world.dataLosses.beginRestore()) {
        lie.run();
        world.time.after(LIE_MS, world.dataLosses::endRestore);
      } else {
        world.time.after(dice.spread(100, 3000), apartFromRecoveries(lie));
      }
    };
  }

  /** A run that has only some kinds of event has enough of each for them to meet. */
  private List<Runnable> someOf(List<Runnable> kinds) {
    int percent = dice.between(20, 100);
    List<Runnable> some = kinds.stream().filter(_ -> dice.percent(percent)).toList();
    return some.isEmpty() ? kinds : some;
  }

  /** Half of the events come in bursts, close enough to race. */
  private void scatter(int count, int durationMs, List<Runnable> kinds) {
    for (int i = 0; i < count; i++) {
      int burstMs = durationMs * dice.between(1, 4) / 5;
      world.time.after(
          dice.percent(50) ? dice.between(0, durationMs) : burstMs + dice.spread(1, 500),
          dice.pick(kinds));
    }
  }
}
