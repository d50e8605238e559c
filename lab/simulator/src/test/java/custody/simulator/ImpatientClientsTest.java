package custody.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import custody.api.Refusal;
import custody.api.Reply;
import custody.api.Shards;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/**
 * Calls expire at any step, amid faults. Every promise must hold, and nothing may be left stuck.
 */
class ImpatientClientsTest {
  private static final int SEEDS = Integer.getInteger("impatient.seeds", 20);
  private static final int DURATION_MS = 20_000;

  @Test
  void aLeaderMayDropACallAtAnyStep() {
    long dropped = LongStream.rangeClosed(1, SEEDS).map(ImpatientClientsTest::play).sum();

    assertThat(dropped).isGreaterThan(SEEDS);
  }

  /** Returns how many copies of calls were dropped. */
  private static long play(long seed) {
    var world = new World(seed, 3, Shards.ONE, 50, null);
    Dice dice = world.dice;
    world.sinks.forEach(SimulatedSink::setUpOffsiteLog);
    world.sites().forEach(site -> site.setQuorumDelay(dice.between(1, 50)));
    world.start(1);
    Network.Tap dropped =
        world.network.record(packet ->
            packet.body() instanceof Reply reply
                && reply.getRefusal().getCode() == Refusal.Code.DEADLINE_EXCEEDED);
    var workload = new Workload(world);
    var faults = new Faults(world);
    for (int i = 0; i < 4; i++) {
      workload.create();
      workload.createLive();
    }
    var events = new ArrayList<>(workload.kinds());
    events.addAll(workload.kindsForLiveJobs());
    events.addAll(List.of(workload::move, workload::move, workload::create));
    for (int i = 0; i < 100; i++) {
      world.time.after(
          dice.between(0, DURATION_MS), dice.pick(i % 8 == 0 ? faults.kinds() : events));
      world.time.after(
          dice.between(0, DURATION_MS - 1), () -> world.timeoutOfCopiesMs = dice.spread(1, 3000));
    }
    world.time.runFor(DURATION_MS);
    world.timeoutOfCopiesMs = Long.MAX_VALUE;
    workload.stop();
    faults.stop();
    try {
      world.settle();
    } catch (RuntimeException | AssertionError e) {
      throw new AssertionError("seed " + seed + ": " + e.getMessage(), e);
    }
    return dropped.packets().size();
  }
}
