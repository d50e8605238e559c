package custody.cli.drill;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNullElse;

import custody.cli.Exit;
import custody.drill.generate.Knobs;
import custody.drill.generate.Recipe;
import java.io.BufferedWriter;
import java.io.OutputStreamWriter;
import java.io.PrintWriter;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code custody scenario}. */
@Command(
    name = "scenario",
    description = {
      "Print a big scenario for `custody drill -`, made from a seed.",
      "Each has a size of its own, which the options change."
    })
public final class ScenarioCommand implements Callable<Integer> {
  @Parameters(paramLabel = "NAME", description = "One of: ${COMPLETION-CANDIDATES}.")
  Recipe recipe;

  @Option(names = "--seed", description = "The same seed gives the same lines. Default: 1.")
  long seed = 1;

  @Option(names = "--zones", paramLabel = "N", description = "How many zones.")
  @Nullable Integer zones;

  @Option(names = "--replicas", paramLabel = "N", description = "3 or 5.")
  @Nullable Integer replicas;

  @Option(names = "--shards", paramLabel = "N", description = "How many shards the sink has.")
  @Nullable Integer shards;

  @Option(
      names = "--jobs",
      paramLabel = "N",
      description = "How many jobs. In an evacuation, how many the drained zone holds.")
  @Nullable Integer jobs;

  @Option(
      names = "--per-minute",
      paramLabel = "N",
      description = "Moves a minute. 0 uncaps a drain.")
  @Nullable Integer perMinute;

  @Option(names = "--seconds", paramLabel = "N", description = "How long, after any warm-up.")
  @Nullable Integer seconds;

  @Option(names = "--max-rtt-ms", paramLabel = "N", description = "The longest round trip, or 0.")
  @Nullable Integer maxRttMs;

  @Option(names = "--set", paramLabel = "NAME=VALUE", description = "A setting of every replica.")
  Map<String, String> settings = new TreeMap<>();

  @Override
  public Integer call() {
    Knobs usual = recipe.defaults();
    var knobs =
        new Knobs(
            requireNonNullElse(zones, usual.zones()),
            requireNonNullElse(replicas, usual.replicas()),
            requireNonNullElse(shards, usual.shards()),
            requireNonNullElse(jobs, usual.jobs()),
            requireNonNullElse(perMinute, usual.perMinute()),
            requireNonNullElse(seconds, usual.seconds()),
            requireNonNullElse(maxRttMs, usual.maxRttMs()));
    var out = new PrintWriter(new BufferedWriter(new OutputStreamWriter(System.out, UTF_8)));
    recipe.lines(knobs, settings, seed).forEach(out::println);
    return out.checkError() || System.out.checkError() ? Exit.FAILED : Exit.OK;
  }
}
