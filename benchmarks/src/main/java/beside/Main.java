package beside;

import beside.Contender.Drain;
import beside.Contender.Steady;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Runs each contender once in every round, so that a change in the machine's load meets all. */
@Command(
    name = "beside-etcd",
    mixinStandardHelpOptions = true,
    showDefaultValues = true,
    description = "Compare Custody with the etcd baseline. Choose the cores with taskset.")
public final class Main implements Callable<Integer> {
  @Option(names = "--runs", description = "Rounds of each experiment.")
  int runs = 3;

  @Option(names = "--jobs", description = "Jobs drained, and jobs moved at a steady rate.")
  int jobs = 150_000;

  @Option(names = "--seconds", description = "The measured time at each rate.")
  int seconds = 15;

  @Option(names = "--drain-only", description = "Leave out the search for the highest rate.")
  boolean drainOnly;

  @Option(
      names = "--out",
      description = "Where to make a directory for the reports. Use a real disk.")
  Path out = Path.of(Objects.requireNonNullElse(System.getenv("TMPDIR"), "/tmp"));

  @Option(names = "--checkout", hidden = true)
  Path checkout = Path.of(".");

  @Option(names = "--work", hidden = true)
  Path work = Path.of(".");

  public static void main(String[] args) {
    var command = new CommandLine(new Main());
    command.setExecutionExceptionHandler((failure, _, _) -> {
      System.err.println("beside-etcd: " + failure.getMessage());
      return 1;
    });
    System.exit(command.execute(args));
  }

  @Override
  public Integer call() throws IOException {
    if (runs < 1 || seconds < 1 || jobs < Contender.ZONES) {
      throw new IllegalArgumentException("--runs and --seconds must be at least 1, and --jobs 3");
    }
    out = Files.createTempDirectory(Files.createDirectories(out), "beside-etcd-");
    Path baseline = checkout.resolve("benchmarks/baseline-etcd");
    List<Scorecard> cards =
        Stream.of(
                new Drills(checkout.resolve("custody"), work),
                new Etcd(baseline, "signed"),
                new Etcd(baseline, "batched"))
            .map(Scorecard::new)
            .toList();
    for (int run = 1; run <= runs; run++) {
      for (Scorecard card : cards) {
        drain(card, run);
      }
    }
    for (int run = 1; run <= runs && !drainOnly; run++) {
      for (Scorecard card : cards) {
        climb(card, run);
      }
    }
    System.out.printf(
        "%,d jobs, %d zones, %d cores, %d runs each. The reports are in %s.%n%n%s%n",
        jobs,
        Contender.ZONES,
        Runtime.getRuntime().availableProcessors(),
        runs,
        out,
        Scorecard.HEADING);
    cards.forEach(card -> System.out.println(card.row()));
    return 0;
  }

  private void drain(Scorecard card, int run) throws IOException {
    Drain drain = card.contender().drain(jobs, run, report(card, "drain-" + run));
    System.err.println(card.contender().name() + ", run " + run + ": " + drain);
    card.drains().add(drain);
  }

  private void climb(Scorecard card, int run) throws IOException {
    // A drain shows about how fast a system can go.
    double guess =
        card.highest().isEmpty()
            ? 0.6 * jobs / card.drains().getLast().seconds()
            : card.highest().getLast().offeredPerSecond();
    Ladder.Trial trial =
        perSecond -> {
          Steady steady =
              card.contender()
                  .steady(jobs, perSecond, seconds, run, report(card, perSecond + "-" + run));
          System.err.println(card.contender().name() + ", run " + run + ": " + steady);
          return steady;
        };
    card.highest().add(Ladder.highestHeld(guess, trial).orElse(new Steady(0, 0, 0, 0)));
  }

  private Path report(Scorecard card, String name) throws IOException {
    return Files.createDirectories(out.resolve(card.contender().name())).resolve(name + ".json");
  }
}
