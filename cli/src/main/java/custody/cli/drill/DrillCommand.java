package custody.cli.drill;

import custody.cli.Exit;
import custody.cli.Failure;
import custody.cli.output.Output;
import custody.drill.Launcher;
import custody.drill.check.Checker;
import custody.drill.check.Report;
import custody.drill.run.Drill;
import custody.drill.scenario.ScenarioReader;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code custody drill}. */
@Command(
    name = "drill",
    description = {
      "Run a scenario of traffic and faults, and check the promises.",
      "Exits with 0 only if they held and it played the scenario as written. Speed is reported, never judged."
    })
public final class DrillCommand implements Callable<Integer> {
  @Parameters(
      arity = "0..1",
      paramLabel = "FILE",
      description = "The scenario, in JSON Lines, gzipped or not. - reads standard input.")
  @Nullable Path file;

  @Option(
      names = "--out",
      paramLabel = "DIR",
      description = "A new directory for the raw record and report.json. Default: a temporary one.")
  @Nullable Path out;

  @Option(
      names = "--cluster",
      paramLabel = "DIR",
      description =
          "Use a cluster that is already running. DIR holds federation.json and SITE/operator for each site.")
  @Nullable Path cluster;

  @Option(
      names = "--build",
      paramLabel = "DIR",
      description =
          "Run another build's replicas and workers, to compare releases. DIR is a checkout or an unpacked distribution.")
  @Nullable Path build;

  @Option(
      names = "--check",
      paramLabel = "DIR",
      description = "Run nothing: check an earlier drill's record again.")
  @Nullable Path earlier;

  @Mixin Output output;

  private final long startNanos = System.nanoTime();

  @Override
  public Integer call() throws IOException {
    if (cluster != null && build != null) {
      throw Failure.badInput("a running cluster has its own build: give --cluster or --build");
    }
    Path record;
    if (earlier != null && file == null && out == null && cluster == null && build == null) {
      record = earlier;
    } else if (earlier == null && file != null) {
      record = run(read(file));
    } else {
      throw Failure.badInput("name a scenario FILE, or else give --check DIR alone");
    }
    narrate("Checking the record");
    Report report = Checker.check(record);
    output.show(report, () -> Summary.print(report, record));
    return report.passed() ? Exit.OK : Exit.FAILED;
  }

  private static String read(Path file) throws IOException {
    try (InputStream in = file.toString().equals("-") ? System.in : Files.newInputStream(file)) {
      return ScenarioReader.text(in);
    }
  }

  private Path run(String scenario) throws IOException {
    var drill = new Drill(scenario, this::narrate);
    Launcher launcher = build == null ? Launcher.likeThisProcess() : Launcher.ofBuild(build);
    Path record = out != null ? out : Files.createTempDirectory("custody-drill");
    if (cluster == null) {
      drill.runOnFreshCluster(launcher, record);
    } else {
      drill.runOnCluster(cluster, record);
    }
    return record;
  }

  private void narrate(String stage) {
    System.err.printf("%6.1f s  %s%n", (System.nanoTime() - startNanos) / 1e9, stage);
  }
}
