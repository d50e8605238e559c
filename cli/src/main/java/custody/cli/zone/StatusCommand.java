package custody.cli.zone;

import custody.api.Caller;
import custody.api.LinkInfo;
import custody.api.Site;
import custody.cli.Connection;
import custody.cli.Exit;
import custody.cli.Sites;
import custody.cli.output.Output;
import custody.client.CustodyClient;
import custody.drill.Await;
import custody.server.health.Health;
import custody.server.health.SiteReport;
import custody.transport.Directory;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.stream.Gatherers;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/** {@code custody status}. */
@Command(
    name = "status",
    description = "Show every site, or one in detail.",
    footer = "%nExits with 1 if anything needs attention. Its --timeout is 10s by default.")
public final class StatusCommand implements Callable<Integer> {
  private static final Duration TIMEOUT = Duration.ofSeconds(10);

  @Parameters(
      arity = "0..1",
      paramLabel = "SITE",
      description = "A zone, sink, or a shard like sink-1-of-4.")
  @Nullable String site;

  @Mixin Connection connection;
  @Mixin Output output;

  @Override
  public Integer call() {
    try (CustodyClient client = connection.open(TIMEOUT)) {
      List<String> names = names(client.directory());
      List<SiteReport> answers =
          names.stream()
              .map(name -> Sites.site(client.directory(), name))
              .gather(Gatherers.mapConcurrent(names.size(), it -> ask(client, it)))
              .toList();
      var health = new Health(answers);
      List<SiteStatus> sites =
          answers.stream().map(it -> SiteStatus.of(it, health.of(it))).toList();
      if (site == null || sites.size() > 1) {
        output.show(Map.of("sites", sites), () -> StatusView.printAll(sites));
      } else {
        output.show(sites.getFirst(), () -> StatusView.printOne(sites.getFirst()));
      }
      return sites.stream().allMatch(it -> it.problems().isEmpty()) ? Exit.OK : Exit.FAILED;
    }
  }

  /** A leader that has just taken office has heard from nobody yet, and that is no fault. */
  private static SiteReport ask(CustodyClient client, Site site) {
    return Await.poll(
        client.timeout(),
        Duration.ofMillis(100),
        () -> SiteReports.ask(client, site, client.timeout()),
        it ->
            it.zone() == null
                || it.zone().getLinksList().stream().noneMatch(LinkInfo::getDialling));
  }

  private List<String> names(Directory directory) {
    if (site == null) {
      return Sites.names(directory);
    }
    return site.equals(Caller.SINK) ? directory.shards().sites() : List.of(site);
  }
}
