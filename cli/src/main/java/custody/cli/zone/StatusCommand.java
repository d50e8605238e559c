package custody.cli.zone;

import custody.api.Caller;
import custody.cli.Connection;
import custody.cli.Exit;
import custody.cli.Sites;
import custody.cli.output.Output;
import custody.client.CustodyClient;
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
      List<SiteStatus> answers =
          names.stream()
              .map(name -> Sites.site(client.directory(), name))
              .gather(Gatherers.mapConcurrent(names.size(), it -> SiteStatus.ask(client, it)))
              .toList();
      List<SiteStatus> sites = answers.stream().map(it -> it.comparedWith(answers)).toList();
      if (site == null || sites.size() > 1) {
        output.show(Map.of("sites", sites), () -> StatusView.printAll(sites));
      } else {
        output.show(sites.getFirst(), () -> StatusView.printOne(sites.getFirst()));
      }
      return sites.stream().allMatch(it -> it.problems().isEmpty()) ? Exit.OK : Exit.FAILED;
    }
  }

  private List<String> names(Directory directory) {
    if (site == null) {
      return Sites.names(directory);
    }
    return site.equals(Caller.SINK) ? directory.shards().sites() : List.of(site);
  }
}
