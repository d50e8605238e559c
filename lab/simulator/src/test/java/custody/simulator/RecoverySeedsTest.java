package custody.simulator;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import custody.api.Shards;
import custody.core.Leader;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/**
 * Random work and faults, in which a shard is destroyed and recovered once or twice. For other
 * seeds, set RECOVERY_SEEDS to the first and the last, like "1000-5000". A single seed is traced.
 */
final class RecoverySeedsTest {
  private static final int DURATION_MS = 30_000;

  @Test
  void everyPromiseHoldsAndEveryJobPaysOn() {
    runSeeds(/* hasLiveJobs= */ false);
  }

  @Test
  void noStepOfALiveJobIsEverInDoubt() {
    runSeeds(/* hasLiveJobs= */ true);
  }

  private static void runSeeds(boolean hasLiveJobs) {
    String[] range = System.getenv().getOrDefault("RECOVERY_SEEDS", "1-60").split("-", -1);
    long inDoubt =
        LongStream.rangeClosed(Long.parseLong(range[0]), Long.parseLong(range[range.length - 1]))
            .parallel()
            .map(seed -> {
              try {
                return run(seed, hasLiveJobs, range.length == 1);
              } catch (RuntimeException | AssertionError e) {
                throw new AssertionError("seed " + seed + ": " + e, e);
              }
            })
            .sum();
    assertThat(inDoubt).isPositive();
  }

  /** Returns how many steps were in doubt. */
  private static long run(long seed, boolean hasLiveJobs, boolean traced) {
    var shape = new Dice(~seed);
    var shards = shape.percent(25) ? new Shards(2) : Shards.ONE;
    var world =
        new World(
            seed,
            shape.between(2, 4),
            shards,
            shape.between(Leader.TICK_MS, 100),
            traced ? System.out::println : null);
    Dice dice = world.dice;
    for (SimulatedSink shard : world.sinks) {
      shard.addDatabase();
      var _ = shard.setUpOffsiteLog();
      world
          .zones()
          .forEach(zone -> world.network.setRoundTrip(shard.name, zone.name, dice.spread(2, 340)));
    }
    world.start(dice.between(1, 2));
    SimulatedSink sink = dice.pick(world.sinks);
    var reader = new LedgerReader(world, sink);
    var recovery = new SinkRecovery(world, sink);
    // The losses wait for nothing, and a shard that is lost with its log cannot be recovered.
    world.dataLosses.beginRecovery();
    var workload = new Workload(world);
    var faults = new Faults(world);
    for (int jobs = dice.between(2, 12); jobs > 0; jobs--) {
      workload.create();
    }
    scatter(world, dice.spread(10, 120), List.of(workload::move));
    scatter(world, dice.spread(3, 40), workload.kinds());
    scatter(world, dice.spread(1, 15), faults.kinds());
    if (hasLiveJobs) {
      scatter(world, dice.between(1, 4), List.of(workload::createLive));
      workload.createLive();
      scatter(world, dice.spread(10, 150), workload.kindsForLiveJobs());
    }

    for (int losses = dice.between(1, 2); losses > 0; losses--) {
      world.time.runFor(dice.between(0, DURATION_MS / 3));
      requireNonNull(sink.offsite).fail(100);
      world.time.runFor(dice.spread(1, DURATION_MS / 2));
      recovery.claim();
      requireNonNull(sink.offsite).fail(dice.percent(50) ? 0 : 100);
      world.time.runFor(dice.spread(1, 3000));
      recovery.replaceReplicas();
      requireNonNull(sink.offsite).heal();
    }
    world.time.runFor(DURATION_MS);

    workload.stop();
    faults.stop();
    world.settle();
    reader.checkCatchesUp();
    sink.checkReplay();
    for (var chain : world.lineages.chains()) {
      if (shards.siteOf(chain.job()).equals(sink.name)) {
        var row = requireNonNull(sink.ledger().job(chain.job()));
        assertThat(world.lineages.withHash(row.getHead().getHash()))
            .isEqualTo(world.books.head(chain.job()));
      }
    }
    assertThat(recovery.inDoubt())
        .map(it -> requireNonNull(sink.ledger().job(it.getJob())).getHead().getKind())
        .doesNotContain(ListeningJob.KIND);
    return recovery.info().getRecovery().getStepsInDoubt();
  }

  private static void scatter(World world, int count, List<Runnable> kinds) {
    for (int i = 0; i < count; i++) {
      world.time.after(world.dice.between(0, DURATION_MS), world.dice.pick(kinds));
    }
  }
}
