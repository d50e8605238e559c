package custody.cli.site;

import com.google.common.base.Stopwatch;
import com.google.common.util.concurrent.Uninterruptibles;
import custody.cli.ConnectionOptions;
import custody.cli.Failure;
import custody.cli.Sites;
import custody.cli.Text;
import custody.cli.input.Times;
import custody.cli.output.Listing;
import custody.cli.output.ProgressBar;
import custody.cli.zone.UndoTakeoverCommand;
import custody.client.CustodyClient;
import custody.client.Takeover;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Needs the certificate of the sink's operator. */
@Command(
    name = "takeover",
    description = "Have a silent zone's standbys take over its jobs, and list those that are left.",
    subcommands = UndoTakeoverCommand.class,
    synopsisSubcommandLabel = "[COMMAND]",
    footer = "%nThe standbys go on if you stop this. It is safe to run it again.")
public final class TakeoverCommand implements Runnable {
  private static final Duration POLL = Duration.ofSeconds(1);

  @Parameters(
      arity = "0..1",
      paramLabel = "ZONE",
      description = "The zone that is destroyed or cut off.")
  String zone = "";

  @Option(names = "--reason", paramLabel = "TEXT", description = "Why, for each job's lineage.")
  String reason = "";

  @Option(
      names = "--dry-run",
      description =
          "Only say what each standby would get, and whether it could run that. The zone may be up.")
  boolean dryRun;

  @Option(
      names = "--sample",
      paramLabel = "N",
      description = "With --dry-run: how many jobs of each kind each standby replays. Default: 10.")
  @Nullable Integer sample;

  @Option(
      names = "--patience",
      paramLabel = "TIME",
      converter = Times.AsDuration.class,
      description = "Stop waiting once no job has been taken over for this long. Default: 30s.")
  Duration patience = Duration.ofSeconds(30);

  @Mixin ConnectionOptions connection = new ConnectionOptions();
  @Mixin Listing listing = new Listing();

  @Override
  public void run() {
    if (zone.isEmpty()) {
      throw Failure.badInput("name the zone to take over, or see `custody takeover --help`");
    } else if (sample != null && (!dryRun || sample < 0)) {
      throw Failure.badInput("--sample goes only with --dry-run, and cannot be negative");
    }
    try (CustodyClient client = connection.open()) {
      Takeover takeover =
          client.sink().takeover(Sites.zone(client.directory(), zone), System.err::println);
      if (dryRun) {
        new ForecastPrinter(zone, listing)
            .print(takeover.rehearse(Objects.requireNonNullElse(sample, 10)));
        return;
      }
      takeover.order(reason);
      List<Takeover.Left> left = awaitEnd(takeover) ? List.of() : takeover.explainRemaining();
      listing.print(
          "job kind labels last_step why",
          "No job is left in " + zone + ".",
          rows ->
              left.forEach(it ->
                  rows.add(
                      it.job().getJob(),
                      it.job().getHead().getKind(),
                      it.job().getHead().getLabels(),
                      it.job().getLastStep(),
                      it.why())));
      if (!left.isEmpty()) {
        throw Failure.failed(
            "%s could not be taken over. See \"Jobs that are left\" in docs/takeovers.md",
            Text.count(left.size(), "job"));
      }
      System.err.printf("To bring the jobs home later, see `custody status %s`.%n", zone);
    }
  }

  /** Returns whether no job is left. */
  private boolean awaitEnd(Takeover takeover) {
    long total = takeover.countRemaining();
    long left = total;
    // If only some shards hear the zone again, its count rises and falls for ever.
    long fewest = total;
    var sinceProgress = Stopwatch.createStarted();
    try (var progress = new ProgressBar("Taking over", 0)) {
      while (left > 0
          && sinceProgress.elapsed().compareTo(patience) < 0
          && !takeover.isZoneBack()) {
        Uninterruptibles.sleepUninterruptibly(POLL);
        left = takeover.countRemaining();
        if (left < fewest) {
          fewest = left;
          sinceProgress.reset().start();
        }
        total = Math.max(total, left);
        progress.update(total - left, total, "");
      }
    }
    return left == 0;
  }
}
