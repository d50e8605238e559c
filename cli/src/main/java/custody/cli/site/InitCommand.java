package custody.cli.site;

import custody.api.Shards;
import custody.api.Site;
import custody.cli.Failure;
import custody.cli.HomeDirectory;
import custody.cli.output.Output;
import custody.cli.output.Table;
import custody.keys.SiteDirectory;
import custody.keys.SiteKeys;
import java.nio.file.Path;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/** {@code custody init}. */
@Command(
    name = "init",
    description = "Make the keys of a new zone, the sink, or a shard of it.",
    footer = "%nOnly site.json is public. Each replica also uses the port after its own.")
public final class InitCommand implements Runnable {
  @Parameters(
      index = "0",
      paramLabel = "SITE",
      description = "The zone's name, sink, or a shard like sink-1-of-4.")
  String name;

  @Parameters(
      index = "1..*",
      arity = "1..*",
      paramLabel = "HOST:PORT",
      description = "Where its 3 or 5 replicas will listen.")
  List<String> addresses;

  @Mixin HomeDirectory home;
  @Mixin Output output;

  @Override
  public void run() {
    if (addresses.size() != 3 && addresses.size() != 5) {
      throw Failure.badInput(
          "a site has 3 or 5 replicas, not %d. Give an address for each", addresses.size());
    }
    Path directory = home.site(name);
    Site site = SiteKeys.create(directory, name, addresses);
    output.show(site, () -> explain(directory));
  }

  private void explain(Path directory) {
    var table = new Table("MADE IN " + directory, "WHERE IT GOES");
    table.add(SiteKeys.SITE, "to every site's operator, for `custody federation add`");
    for (int i = 0; i < addresses.size(); i++) {
      table.add(
          SiteDirectory.replicaName(i + 1),
          "move it to %s, for `custody %s`"
              .formatted(addresses.get(i), Shards.isSink(name) ? "sink" : "node"));
    }
    if (!Shards.isSink(name)) {
      table.add("worker", "to each worker's machine, for `custody worker`");
    }
    table.add("operator, auditor", "to the people who will use this command");
    table.add("root", "nowhere. Back it up, since it alone can change the site's keys");
    table.print();
  }
}
