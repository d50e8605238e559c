package custody.cli.zone;

import com.google.common.collect.Maps;
import custody.api.DrainInfo;
import custody.api.DrainName;
import custody.api.ZoneInfo;
import custody.cli.ConnectionOptions;
import custody.cli.Exit;
import custody.cli.Failure;
import custody.cli.Sites;
import custody.cli.Sites.LeftOut;
import custody.cli.Text;
import custody.cli.output.Output;
import custody.client.CustodyClient;
import custody.server.health.Health;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code custody takeover undo}. */
@Command(
    name = "undo",
    description = "Bring home the jobs that were taken over from a zone, once it is back.",
    footer =
        "%nIt needs only that zone's credentials. The standbys send the jobs, so that goes on if"
            + " this command is interrupted. Run it again to follow it, or to change its pace.")
public final class UndoTakeoverCommand implements Callable<Integer> {
  @Parameters(paramLabel = "ZONE", description = "The zone that was taken over.")
  String zone = "";

  @Option(names = "--per-minute", paramLabel = "N", description = "The pace. Default: 0, uncapped.")
  @Nullable Integer perMinute;

  @Option(names = "--dry-run", description = "Only count the jobs that would come home.")
  boolean dryRun;

  @Option(names = "--cancel", description = "Bring no more jobs home.")
  boolean cancel;

  @Mixin ConnectionOptions connection = new ConnectionOptions();
  @Mixin Output output = new Output();

  private record Result(long back, Map<String, DrainWatch.Ending> zones) {}

  @Override
  public Integer call() {
    if (cancel && (dryRun || perMinute != null)) {
      throw Failure.badInput("--cancel goes with neither --dry-run nor --per-minute");
    }
    var _ = DrainCommand.checkPace(perMinute == null ? 0 : perMinute);
    try (CustodyClient client = connection.open()) {
      var name =
          DrainName.newBuilder().setZone(Sites.zone(client.directory(), zone)).setTakeover(true);
      // The zone may have forgotten its standbys of that time, so every zone is asked.
      List<String> others =
          Sites.zones(client.directory(), null).stream().filter(it -> !it.equals(zone)).toList();
      var returns = new ReturnDrains(client, name.build(), others, new LeftOut());
      int exit = Exit.OK;
      if (cancel) {
        returns.cancel(output);
      } else if (dryRun) {
        Map<String, DrainInfo> counts = returns.count();
        output.say(
            Maps.transformValues(counts, DrainInfo::getTotal),
            "%s would be asked back to %s."
                .formatted(Text.count(ReturnDrains.total(counts), "job"), zone));
      } else {
        requireReady(client);
        exit = bringHome(returns);
      }
      returns.leftOut().throwIfAny();
      Sites.requireListedBy(client, Sites.names(client.directory()));
      return exit;
    }
  }

  /** The standbys' drains would wait two minutes for it, and then give up. */
  private void requireReady(CustodyClient client) {
    ZoneInfo home = SiteReports.find(client, zone, client.timeout()).zone();
    if (home == null || !home.getRestored().isEmpty()) {
      throw Failure.failed(
          "%1$s %2$s, so it can take no job yet. `custody status %1$s` says what to do first",
          zone, home == null ? "does not answer" : "is not recovered");
    } else if (home.getClosed()) {
      throw Failure.failed("%1$s is closed. Run `custody zone open %1$s` first", zone);
    } else if (Health.hasForgottenItsStandbys(home)) {
      throw Failure.failed(
          "%1$s has forgotten its standbys, so its jobs would come home unprotected. Run `custody standby set %1$s --in ZONE` first, or `custody standby clear %1$s`",
          zone);
    } else if (home.getWorkersCount() == 0) {
      throw Failure.failed("%s has no worker. Start one with `custody worker` first", zone);
    }
  }

  private int bringHome(ReturnDrains returns) {
    var endings = returns.endings(returns.run(returns.count(), perMinute), output);
    long back = endings.values().stream().mapToLong(it -> it.drain().getMoved()).sum();
    output.show(
        new Result(back, endings),
        () -> {
          returns.print(endings, output);
          System.out.printf(
              "This brought %s home to %s. A job that has moved since its takeover stays where it is.%n",
              Text.count(back, "job"), zone);
        });
    return endings.values().stream().allMatch(DrainWatch.Ending::isComplete)
        ? Exit.OK
        : Exit.FAILED;
  }
}
