package beside;

import beside.Contender.Drain;
import beside.Contender.Steady;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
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
  private static final double FIRST_GUESS_PER_SECOND = 25_000;

  enum Experiment {
    COLD,
    WARM,
    RATE
  }

  @Option(names = "--runs", description = "Rounds of each experiment.")
  int runs = 3;

  @Option(names = "--jobs", description = "Jobs drained, and jobs moved at a steady rate.")
  int jobs = 150_000;

  @Option(names = "--seconds", description = "The measured time at each rate.")
  int seconds = 15;

  @Option(
      names = "--measure",
      split = ",",
      description = "The experiments: ${COMPLETION-CANDIDATES}.")
  List<Experiment> experiments = List.of(Experiment.values());

  @Option(
      names = "--without",
      split = ",",
      paramLabel = "NAME",
      description = "Contenders to leave out.")
  List<String> without = new ArrayList<>();

  @Option(
      names = "--seed",
      description = "Of the first round's traffic. Later rounds count on from it.")
  long firstSeed = 1;

  @Option(
      names = "--begin-at",
      split = ",",
      paramLabel = "NAME=RATE",
      description = "Where to begin a contender's search, in moves a second.")
  Map<String, Double> beginAt = new HashMap<>();

  @Option(
      names = "--rates",
      split = ",",
      paramLabel = "RATE",
      description = "Only run these moves a second, once each, for `plot`.")
  List<Integer> rates = new ArrayList<>();

  @Option(
      names = "--earlier",
      paramLabel = "PROGRAM",
      description = "Another version's `custody`, to run as one more contender.")
  Optional<Path> earlier = Optional.empty();

  @Option(
      names = "--out",
      description = "Where to make a directory for the reports. Use a real disk.")
  Path out = Path.of(Objects.requireNonNullElse(System.getenv("TMPDIR"), "/tmp"));

  @Option(names = "--checkout", hidden = true)
  Path checkout = Path.of(".");

  @Option(names = "--work", hidden = true)
  Path work = Path.of(".");

  public static void main(String[] args) {
    var command = new CommandLine(new Main()).setCaseInsensitiveEnumValuesAllowed(true);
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
    Path baseline = checkout.resolve("lab/benchmarks/baseline-etcd");
    List<Scorecard> cards =
        Stream.<Contender>concat(
                Stream.of(
                    new Drills("custody", checkout.resolve("custody"), work),
                    new Etcd(baseline, "signed"),
                    new Etcd(baseline, "batched")),
                earlier.stream().map(program -> new Drills("custody-earlier", program, work)))
            .filter(contender -> !without.contains(contender.name()))
            .map(Scorecard::new)
            .toList();
    if (!rates.isEmpty()) {
      for (int perSecond : rates) {
        for (Scorecard card : cards) {
          steady(card, 1, perSecond);
        }
      }
      System.out.println("The reports are in " + out);
      return 0;
    }
    for (Experiment experiment : experiments) {
      for (int run = 1; run <= runs; run++) {
        for (Scorecard card : cards) {
          switch (experiment) {
            case COLD -> card.cold().add(drain(card, "cold", 0, run));
            case WARM -> card.warm().add(drain(card, "warm", Contender.WARMUP_SECONDS, run));
            case RATE -> climb(card, run);
          }
        }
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

  private Drain drain(Scorecard card, String name, int warmupSeconds, int run) throws IOException {
    Drain drain =
        card.contender().drain(jobs, warmupSeconds, seed(run), report(card, name + "-" + run));
    System.err.println(card.contender().name() + ", " + name + " run " + run + ": " + drain);
    return drain;
  }

  private void climb(Scorecard card, int run) throws IOException {
    double guess =
        card.highest().isEmpty()
            ? beginAt.getOrDefault(card.contender().name(), FIRST_GUESS_PER_SECOND)
            : card.highest().getLast().offeredPerSecond();
    card.highest()
        .add(
            Ladder.highestHeld(guess, perSecond -> steady(card, run, perSecond))
                .orElse(new Steady(0, 0, 0, 0)));
  }

  private Steady steady(Scorecard card, int run, int perSecond) throws IOException {
    Steady steady =
        card.contender()
            .steady(jobs, perSecond, seconds, seed(run), report(card, perSecond + "-" + run));
    System.err.println(card.contender().name() + ", run " + run + ": " + steady);
    return steady;
  }

  private long seed(int run) {
    return firstSeed + run - 1;
  }

  private Path report(Scorecard card, String name) throws IOException {
    return Files.createDirectories(out.resolve(card.contender().name())).resolve(name + ".json");
  }
}
