package custody.cli;

import custody.cli.input.Times;
import custody.cli.output.Output;
import custody.cli.output.ProgressBar;
import custody.cli.output.Table;
import custody.promises.Violation;
import custody.simulator.Campaign;
import custody.simulator.Rarity;
import custody.simulator.Simulation;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "simulate",
    description = "Run the protocol under random faults in simulated time, checking each promise.")
final class SimulateCommand implements Callable<Integer> {
  private static final long DEFAULT_SEEDS = 2000;

  private record Report(
      long seeds,
      long records,
      long simulatedMs,
      long elapsedMs,
      Map<Rarity, Long> reached,
      @Nullable Broken broken) {}

  private record Broken(long seed, String promise, String message) {}

  @Option(
      names = "--seeds",
      paramLabel = "N",
      description =
          "How many seeds to run. Default: " + DEFAULT_SEEDS + ", or with --for as many as fit.")
  @Nullable Long seeds;

  @Option(
      names = "--for",
      paramLabel = "TIME",
      converter = Times.AsDuration.class,
      description = "Stop after this long, such as 10m or 8h.")
  @Nullable Duration limit;

  @Option(names = "--first", paramLabel = "SEED", description = "The first seed. Default: 1.")
  long first = 1;

  @Option(names = "--threads", paramLabel = "N", description = "Default: one for each core.")
  int threads = Runtime.getRuntime().availableProcessors();

  @Option(
      names = "--replay",
      paramLabel = "SEED",
      description = "Run one seed, printing each fault, message and record.")
  @Nullable Long replay;

  @Mixin Output output;

  @Override
  public Integer call() {
    return replay == null ? campaign() : replay(replay);
  }

  private static int replay(long seed) {
    Simulation.Result result = Simulation.run(seed, System.out::println);
    Violation violation = result.violation();
    if (violation != null) {
      violation.printStackTrace(System.out);
      throw Failure.failed("seed %d broke %s", seed, violation.promise());
    }
    System.out.printf("Seed %d kept every promise. Digest: %016x%n", seed, result.digest());
    return Exit.OK;
  }

  private int campaign() {
    long count = seeds != null ? seeds : limit == null ? DEFAULT_SEEDS : Long.MAX_VALUE - first;
    if (first < 0 || count < 1 || count > Long.MAX_VALUE - first || threads < 1) {
      throw Failure.badInput("give --seeds and --threads as 1 or more, and --first as 0 or more");
    }
    var campaign = new Campaign(first, count);
    long startNanos = System.nanoTime();
    Campaign.Tally tally;
    try (var progress = new ProgressBar(limit == null ? "Seeds" : "Seconds", 0)) {
      tally =
          campaign.run(
              threads,
              () -> {
                long done = campaign.tally().seeds();
                if (limit == null) {
                  progress.update(done, count, "");
                  return true;
                }
                progress.update(
                    since(startNanos).toSeconds(), limit.toSeconds(), Text.count(done, "seed"));
                return since(startNanos).compareTo(limit) < 0;
              });
    }
    Broken broken = brokenIn(tally.failure());
    var report =
        new Report(
            tally.seeds(),
            tally.records(),
            tally.simulatedMs(),
            since(startNanos).toMillis(),
            tally.reached(),
            broken);
    output.show(report, () -> print(report));
    return broken == null ? Exit.OK : Exit.FAILED;
  }

  private static Duration since(long startNanos) {
    return Duration.ofNanos(System.nanoTime() - startNanos);
  }

  private static @Nullable Broken brokenIn(Simulation.@Nullable Result failure) {
    if (failure == null || failure.violation() == null) {
      return null;
    }
    Violation violation = failure.violation();
    return new Broken(
        failure.seed(), violation.promise().name(), String.valueOf(violation.getMessage()));
  }

  private static void print(Report report) {
    Broken broken = report.broken();
    if (broken != null) {
      System.out.printf(
          "Seed %d broke %s%nReplay it with: custody simulate --replay %1$d%n",
          broken.seed(), broken.message());
      return;
    }
    var table = new Table("SITUATION", "SEEDS");
    report.reached().forEach((rarity, seeds) -> table.add(Text.words(rarity), Text.number(seeds)));
    table.print();
    System.out.printf(
        "%nEvery promise was kept: %s, %s and %s of simulated time, in %s.%n",
        Text.count(report.seeds(), "seed"),
        Text.count(report.records(), "record"),
        Text.duration(report.simulatedMs()),
        Text.duration(report.elapsedMs()));
  }
}
