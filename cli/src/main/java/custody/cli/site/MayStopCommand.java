package custody.cli.site;

import com.google.common.base.Stopwatch;
import custody.api.Site;
import custody.cli.ConnectionOptions;
import custody.cli.Exit;
import custody.cli.Sites;
import custody.cli.Text;
import custody.cli.input.Times;
import custody.cli.output.Output;
import custody.cli.zone.SiteReports;
import custody.client.CustodyClient;
import custody.server.health.Problem;
import custody.server.health.ReplicaProblems;
import custody.server.health.SiteReport;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code custody replica may-stop}. */
@Command(
    name = "may-stop",
    description =
        "Exit with 0 if the site would go on serving without this replica, or else with 1.")
final class MayStopCommand implements Callable<Integer> {
  private static final Duration PAUSE = Duration.ofMillis(500);

  @Parameters(
      index = "0",
      paramLabel = "SITE",
      description = "A zone, sink, or a shard like sink-1-of-4.")
  String name = "";

  @Parameters(index = "1", paramLabel = "NUMBER", description = "As in `custody status SITE`.")
  int number;

  @Option(
      names = "--wait",
      paramLabel = "TIME",
      converter = Times.AsDuration.class,
      description = "Ask again until it may stop, for at most this long, such as 10m.")
  Duration wait = Duration.ZERO;

  @Mixin ConnectionOptions connection;
  @Mixin Output output;

  @Override
  public Integer call() throws InterruptedException {
    List<String> obstacles;
    try (CustodyClient client = connection.open()) {
      var waited = Stopwatch.createStarted();
      obstacles = obstaclesIn(ask(client));
      while (!obstacles.isEmpty() && waited.elapsed().compareTo(wait) < 0) {
        Thread.sleep(PAUSE);
        obstacles = obstaclesIn(ask(client));
      }
    }
    String verdict =
        obstacles.isEmpty()
            ? "may stop now."
            : "must not stop yet: " + Text.printable(String.join("; ", obstacles));
    output.say(
        Map.of("may_stop", obstacles.isEmpty(), "obstacles", obstacles),
        "Replica %d of %s %s".formatted(number, name, verdict));
    return obstacles.isEmpty() ? Exit.OK : Exit.FAILED;
  }

  /** The site may have more replicas than the federation file lists. */
  private SiteReport ask(CustodyClient client) {
    SiteReport report = SiteReports.find(client, name, client.timeout());
    Site filed = report.site();
    Site own =
        report.zone() != null
            ? report.zone().getSite()
            : report.sink() != null ? Sites.newestIn(List.of(report.sink())).site(name) : null;
    if (own == null || own.getVersion() <= filed.getVersion()) {
      var _ = ReplicaCommand.member(filed, number);
      return report;
    }
    client.directory().learn(own);
    var _ = ReplicaCommand.member(own, number);
    return SiteReports.ask(client, own, client.timeout());
  }

  /** Every other replica must be well, so that a loop ends at the first that does not come back. */
  private List<String> obstaclesIn(SiteReport site) {
    var obstacles = new ArrayList<String>();
    ReplicaProblems.ofOthersThan(number, site).stream().map(Problem::text).forEach(obstacles::add);
    if (!site.answered()) {
      obstacles.add("no leader answers");
    } else if (site.isShutShard()) {
      obstacles.add("the shard is not serving. See `custody status %s`".formatted(name));
    }
    return obstacles;
  }
}
