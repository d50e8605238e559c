package custody.drill.run;

import static java.util.Objects.requireNonNull;

import custody.api.Federation;
import custody.drill.ClusterLayout;
import custody.drill.ClusterPlan;
import custody.drill.Directories;
import custody.drill.Launcher;
import custody.drill.LocalCluster;
import custody.drill.LocalPostgres;
import custody.drill.Node;
import custody.drill.Parallel;
import custody.drill.job.PortableJob;
import custody.drill.record.Outage;
import custody.drill.record.RecordFiles;
import custody.drill.record.Relayed;
import custody.drill.record.Usage;
import custody.drill.scenario.Op;
import custody.drill.scenario.Scenario;
import custody.transport.Route;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A fresh cluster on this machine, behind the drill's proxies. Only its logs outlive it. */
final class LocalStage implements Stage {
  private final Scenario scenario;
  private final RecordFiles files;
  private final LocalCluster cluster;
  private final Wiring wiring;
  private final Meter meter;
  private final Harms harms;
  private final Optional<String> otherVersion;
  private final @Nullable LocalPostgres database;

  /** Starts no process but the database. */
  LocalStage(Scenario scenario, RecordFiles files, Launcher launcher) {
    this.scenario = scenario;
    this.files = files;
    this.database = scenario.cluster().hasOwnDatabase() ? LocalPostgres.create() : null;
    this.otherVersion = Optional.ofNullable(launcher.otherVersion());
    var settings = new HashMap<>(scenario.cluster().settings());
    if (database != null) {
      scenario.shards().sites().forEach(database::createDatabase);
      settings.put(Op.Cluster.LEDGER, database.url(ClusterPlan.SITE));
    }
    ClusterPlan plan = Sizing.plan(scenario).withSettings(settings);
    if (otherVersion.isPresent()) {
      plan = plan.withWorkers(plan.workers(), List.of(jobJar(files).toString()));
    }
    this.cluster = LocalCluster.create(files.cluster(), plan, launcher);
    this.wiring = new Wiring(scenario, cluster);
    this.meter = new Meter(cluster);
    this.harms = new Harms(cluster, wiring, meter);
  }

  private static Path jobJar(RecordFiles files) {
    return files.cluster().resolve("stand-in.jar").toAbsolutePath();
  }

  void start() {
    if (otherVersion.isPresent()) {
      try {
        PortableJob.writeJar(jobJar(files));
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
    cluster.routeBy(node -> wiring.route(node));
    cluster.startAll();
    cluster.awaitReady();
  }

  @Override
  public Federation federation() {
    return cluster.federation();
  }

  @Override
  public ClusterLayout layout() {
    return cluster.layout();
  }

  @Override
  public Route route(String site) {
    return wiring.clientRoute(site);
  }

  @Override
  public boolean sharesClock() {
    return true;
  }

  @Override
  public void setLink(Op.Link link) {
    wiring.set(link);
  }

  @Override
  public void setSite(Op.Site site) {
    wiring.set(site);
  }

  @Override
  public Optional<String> otherVersion() {
    return otherVersion;
  }

  @Override
  public OptionalLong sentBytes(String site) {
    return wiring.sentBytes(site);
  }

  @Override
  public Optional<Relayed> relayed() {
    return wiring.counts();
  }

  @Override
  public List<CompletableFuture<Outage.Builder>> inflict(Op.Fault fault, Span span) {
    return switch (fault) {
      case Op.Cut cut -> List.of(wiring.cut(cut, span));
      case Op.Disaster disaster -> List.of(inBackground(() -> strike(disaster)));
      case Op.Harm harm when harm.who().equals(Op.Harm.DATABASE) ->
          List.of(inBackground(() -> killDatabase(harm, span)));
      case Op.Harm harm ->
          harm.sites().stream()
              .map(site -> inBackground(() -> harms.inflict(harm, site, span)))
              .toList();
    };
  }

  /** Forking and copying disks would pin a virtual thread's carrier. */
  private static CompletableFuture<Outage.Builder> inBackground(Supplier<Outage.Builder> harm) {
    return CompletableFuture.supplyAsync(harm, Thread.ofPlatform().daemon()::start);
  }

  private synchronized Outage.Builder strike(Op.Disaster disaster) {
    List<Node> nodes = cluster.nodes(disaster.zone());
    List<Node> replicas = nodes.stream().filter(Node::isReplica).toList();
    nodes.forEach(meter::sample);
    var outage = Outage.newBuilder().setBeginUs(Clock.nowUs()).setSite(disaster.zone());
    Parallel.forEach(disaster.restores() ? replicas : nodes, cluster::kill);
    if (disaster.restores()) {
      replicas.forEach(cluster::restoreDisk);
      nodes.forEach(cluster::start);
    } else {
      replicas.forEach(cluster::wipe);
    }
    return outage.setEndUs(Clock.nowUs());
  }

  private synchronized Outage.Builder killDatabase(Op.Harm harm, Span span) {
    long beginUs = Clock.nowUs();
    requireNonNull(database).kill();
    span.last(beginUs);
    database.start();
    return Outage.newBuilder().setBeginUs(beginUs).setEndUs(Clock.nowUs()).setProcess(harm.who());
  }

  @Override
  public long awaitWarm(Duration patience) {
    return cluster.awaitWarm(patience);
  }

  /** Starts to count lost packets, and saves the disks that a rollback or a restore may need. */
  @Override
  public void endSetUp() {
    wiring.endSetUp();
    List<String> sites =
        Stream.concat(
                scenario
                    .ops(Op.Harm.class)
                    .filter(harm -> harm.kind() == Op.Harm.Kind.ROLLBACK)
                    .flatMap(harm -> harm.sites().stream()),
                scenario
                    .ops(Op.Disaster.class)
                    .filter(Op.Disaster::restores)
                    .map(Op.Disaster::zone))
            .distinct()
            .toList();
    Parallel.forEach(
        sites,
        site -> cluster.nodes(site).stream().filter(Node::isReplica).forEach(cluster::saveDisk));
  }

  @Override
  public void startMeter() {
    meter.start();
  }

  @Override
  public Optional<Usage> readMeter() {
    return Optional.of(meter.read());
  }

  @Override
  public List<String> mishaps() {
    return harms.crashes();
  }

  @Override
  public void close() {
    meter.close();
    cluster.close();
    wiring.close();
    try (database) {
      if (Files.exists(layout().logs())) {
        Files.move(layout().logs(), files.logs());
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    Directories.delete(files.cluster());
  }
}
