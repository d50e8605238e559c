package custody.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashSet;
import org.junit.jupiter.api.Test;

class SimulationTest {
  @Test
  void fixedSeedsKeepEveryPromiseAndReachEveryRareSituation() {
    Campaign.Tally tally =
        new Campaign(1, 500).run(Runtime.getRuntime().availableProcessors(), () -> true);

    Simulation.Result failure = tally.failure();
    if (failure != null) {
      throw new AssertionError(
          "replay it with: custody simulate --replay " + failure.seed(), failure.violation());
    }
    assertThat(tally.seeds()).isEqualTo(500);
    assertThat(tally.reached())
        .allSatisfy(
            (rarity, seeds) -> assertThat(seeds).as("seeds that reach %s", rarity).isPositive());
  }

  @Test
  void aSeedReplaysExactlyWithOrWithoutATrace() {
    var digests = new HashSet<Long>();
    for (long seed = 1; seed <= 20; seed++) {
      var first = new ArrayList<String>();
      var second = new ArrayList<String>();
      long digest = Simulation.run(seed, null).digest();

      assertThat(Simulation.run(seed, first::add).digest()).isEqualTo(digest);
      assertThat(Simulation.run(seed, second::add).digest()).isEqualTo(digest);
      assertThat(second).isNotEmpty().isEqualTo(first);
      digests.add(digest);
    }
    assertThat(digests).hasSize(20);
  }
}
