package custody.cli.local;

import com.google.common.collect.Maps;
import custody.api.Caller.Role;
import custody.api.Shards;
import custody.api.Site;
import custody.cli.Errors;
import custody.cli.Exit;
import custody.cli.Failure;
import custody.cli.HomeDirectory;
import custody.cli.Sites;
import custody.cli.Text;
import custody.cli.output.Output;
import custody.cli.site.Federations;
import custody.cli.zone.SiteReports;
import custody.client.CustodyClient;
import custody.client.worker.Jobs;
import custody.drill.ClusterPlan;
import custody.drill.DrillException;
import custody.drill.Launcher;
import custody.drill.LocalCluster;
import custody.drill.Node;
import custody.lineage.Descriptions;
import custody.server.health.Releases;
import custody.server.health.SiteReport;
import custody.server.migration.RootSigning;
import custody.transport.Directory;
import custody.transport.FederationFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code custody up}. */
@Command(
    name = "up",
    description = "Start a cluster on this machine, and leave it running.",
    footer = "%nIn a home directory that has a cluster, it starts whatever is not running.")
public final class UpCommand implements Runnable {
  @Mixin HomeDirectory home;
  @Mixin Output output;

  @Option(names = "--zones", paramLabel = "N", description = "How many zones. Default: 3.")
  @Nullable Integer zones;

  @Option(
      names = "--shards",
      paramLabel = "N",
      description = "How many shards the sink has. Default: 1.")
  @Nullable Integer shards;

  @Option(names = "--replicas", paramLabel = "N", description = "3 or 5 in each site. Default: 3.")
  @Nullable Integer replicas;

  @Option(names = "--workers", paramLabel = "N", description = "In each zone. Default: 1.")
  @Nullable Integer workers;

  @Option(names = "--jobs", paramLabel = "JAR", description = "A jar of jobs for every worker.")
  List<Path> jars = new ArrayList<>();

  @Option(names = "--set", paramLabel = "NAME=VALUE", description = "A setting for every replica.")
  Map<String, String> settings = new LinkedHashMap<>();

  private record Started(String home, List<String> zones, int processes) {}

  @Override
  public void run() {
    boolean existed = LocalCluster.exists(home.directory());
    try (LocalCluster cluster = existed ? reopen() : create()) {
      List<Node> wereDown = cluster.nodes().stream().filter(it -> !cluster.isRunning(it)).toList();
      List<String> emptied = sitesWithoutData(cluster);
      cluster.startAll();
      if (!emptied.isEmpty()) {
        cluster.detach();
        throw Failure.failed(
            "every process is started, but most replicas of %s have no data, so they wait. `custody status` says what to do",
            String.join(", ", emptied));
      }
      cluster.awaitReady();
      for (String zone : cluster.zonesGivenUp()) {
        cluster.nodes(zone).stream().filter(wereDown::contains).forEach(cluster::kill);
        System.err.printf(
            "%1$s is left out, since the sink has given it up. To finish that, run `custody federation write-off %1$s`.%n",
            zone);
      }
      cluster.detach();
      List<Node> nodes = cluster.remainingNodes();
      var started =
          new Started(
              cluster.layout().directory().toString(),
              nodes.stream().filter(node -> !node.isOfSink()).map(Node::site).distinct().toList(),
              nodes.size());
      output.say(
          started,
          "%s and %s are up: %d processes, in %s. See `custody status`; stop with `custody down`."
              .formatted(
                  Text.count(started.zones().size(), "zone"),
                  Text.sink(cluster.plan().shards()),
                  started.processes(),
                  started.home()));
      if (existed) {
        offerToFinalize(cluster);
      }
    }
  }

  /** Such a site never becomes ready by itself, and its operator needs its replicas to run. */
  private static List<String> sitesWithoutData(LocalCluster cluster) {
    var balance = new TreeMap<String, Integer>();
    cluster.remainingNodes().stream()
        .filter(Node::isReplica)
        .forEach(it ->
            balance.merge(
                it.site(), Files.exists(cluster.layout().data(it)) ? 1 : -1, Integer::sum));
    return List.copyOf(Maps.filterValues(balance, it -> it < 0).keySet());
  }

  /** Finalizing cannot be undone, so it is left to the user. */
  private static void offerToFinalize(LocalCluster cluster) {
    Path auditor = cluster.layout().credentials(cluster.plan().shards().site(0), Role.AUDITOR);
    List<String> older;
    try (var client = CustodyClient.open(cluster.layout().federationFile(), auditor)) {
      Directory directory = client.directory();
      older =
          Sites.names(directory).parallelStream()
              .map(name -> SiteReports.ask(client, Sites.site(directory, name), client.timeout()))
              .filter(Releases::canFinalize)
              .map(SiteReport::name)
              .toList();
    }
    if (!older.isEmpty()) {
      System.err.printf(
          "An earlier release made this cluster, which keeps its format until you run `custody finalize %s`.%n",
          String.join(" ", older));
    }
  }

  private LocalCluster create() {
    if (LocalCluster.isUnfinished(home.directory())) {
      throw Failure.badInput(
          "an earlier `custody up` was interrupted in %s. Erase that with `custody down --delete`",
          home.directory());
    }
    ClusterPlan plan = asked(ClusterPlan.ofZones(3));
    var _ = Jobs.load(jars); // Refuses a bad jar before anything is made.
    return LocalCluster.create(home.directory(), plan, Launcher.likeThisProcess());
  }

  private LocalCluster reopen() {
    signDescriptions();
    LocalCluster cluster = LocalCluster.open(home.directory(), Launcher.likeThisProcess());
    if (!asked(cluster.plan()).equals(cluster.plan())) {
      cluster.close();
      throw Failure.badInput(
          "%s holds a cluster made with other options. Leave them out, choose another --home, or erase it with `custody down --delete`",
          home.directory());
    }

    return cluster;
  }

  /** Upgrades the keys of a cluster that release 0.2.0 made. */
  private void signDescriptions() {
    Path file = home.directory().resolve("federation.json");
    List<Site> signed =
        Shards.sitesIn(FederationFile.read(file)).stream()
            .filter(site -> !site.getWrittenOff() && !Descriptions.isSigned(site))
            .filter(site -> Files.exists(home.site(site.getName()).resolve("root")))
            .map(site -> RootSigning.sign(home.site(site.getName())))
            .toList();
    if (!signed.isEmpty()) {
      var _ = Federations.add(file, signed);
    }
  }

  /** The plan, with whatever the options change. */
  private ClusterPlan asked(ClusterPlan plan) {
    try {
      return new ClusterPlan(
              Objects.requireNonNullElse(zones, plan.zones()),
              Objects.requireNonNullElse(replicas, plan.replicas()),
              Objects.requireNonNullElse(workers, plan.workers()),
              plan.jobsPerZone(),
              plan.stateMibPerZone(),
              settings.isEmpty() ? plan.settings() : settings,
              jars.isEmpty()
                  ? plan.jobJars()
                  : jars.stream().map(jar -> jar.toAbsolutePath().normalize().toString()).toList())
          .withShards(Objects.requireNonNullElse(shards, plan.shards().count()));
    } catch (DrillException e) {
      throw new Failure(Exit.BAD_INPUT, Errors.messageOf(e));
    }
  }
}
