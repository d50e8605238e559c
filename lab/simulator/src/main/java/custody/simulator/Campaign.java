package custody.simulator;

import java.util.EnumMap;
import java.util.EnumSet;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Runs consecutive seeds on several threads, until one fails. */
public final class Campaign {
  /** What the seeds so far add up to. {@code failure} is the lowest seed that has failed. */
  public record Tally(
      long seeds,
      long records,
      long simulatedMs,
      Map<Rarity, Long> reached,
      Simulation.@Nullable Result failure) {}

  private final AtomicLong nextSeed;
  private final long endSeed;
  private final Map<Rarity, Long> reached = new EnumMap<>(Rarity.class);
  private long seeds;
  private long records;
  private long simulatedMs;
  private Simulation.@Nullable Result failure;

  public Campaign(long firstSeed, long count) {
    nextSeed = new AtomicLong(firstSeed);
    endSeed = Math.addExact(firstSeed, count);
    EnumSet.allOf(Rarity.class).forEach(rarity -> reached.put(rarity, 0L));
  }

  /** Starts no new seed once {@code goOn} is false. */
  public Tally run(int threads, BooleanSupplier goOn) {
    try (var pool = Executors.newFixedThreadPool(threads)) {
      Stream.generate(() -> CompletableFuture.runAsync(() -> work(goOn), pool))
          .limit(threads)
          .toList()
          .forEach(CompletableFuture::join);
    }
    return tally();
  }

  /** May be called from any thread, while it runs. */
  public synchronized Tally tally() {
    return new Tally(seeds, records, simulatedMs, new EnumMap<>(reached), failure);
  }

  private void work(BooleanSupplier goOn) {
    while (goOn.getAsBoolean() && tally().failure() == null) {
      long seed = nextSeed.getAndIncrement();
      if (seed >= endSeed) {
        return;
      }
      add(Simulation.run(seed, null));
    }
  }

  private synchronized void add(Simulation.Result result) {
    seeds++;
    records += result.records();
    simulatedMs += result.simulatedMs();
    result.reached().forEach(rarity -> reached.merge(rarity, 1L, Long::sum));
    if (result.violation() != null && (failure == null || result.seed() < failure.seed())) {
      failure = result;
    }
  }
}
