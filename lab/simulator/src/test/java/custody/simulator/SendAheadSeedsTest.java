package custody.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/**
 * The usual seeds seldom drain a big job, so these add that. For other seeds, set AHEAD_SEEDS to
 * the first and the last, like "1000-5000". A single seed is traced.
 */
final class SendAheadSeedsTest {
  @Test
  void everyPromiseHoldsWhileStatesGoAhead() {
    String[] range = System.getenv().getOrDefault("AHEAD_SEEDS", "1-40").split("-", -1);
    long first = Long.parseLong(range[0]);
    long last = Long.parseLong(range[range.length - 1]);
    Set<Long> withKeys = ConcurrentHashMap.newKeySet();
    Set<Long> withErasures = ConcurrentHashMap.newKeySet();

    List<String> failures =
        LongStream.rangeClosed(first, last)
            .parallel()
            .mapToObj(seed ->
                Simulation.runWithBigDrains(
                    seed,
                    first == last ? System.out::println : null,
                    world -> {
                      if (world.ahead.hasLoggedKey) {
                        withKeys.add(seed);
                      }
                      if (world.ahead.hasErased) {
                        withErasures.add(seed);
                      }
                    }))
            .filter(result -> result.violation() != null)
            .map(result -> "seed " + result.seed() + ": " + result.violation())
            .toList();

    System.out.printf(
        "%d seeds logged a key, %d an erasure%n", withKeys.size(), withErasures.size());
    assertThat(failures).isEmpty();
    assertThat(withKeys).hasSizeGreaterThan((int) (last - first) / 4);
    assertThat(withErasures).isNotEmpty();
  }
}
