package custody.drill;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.gson.Gson;
import com.google.gson.JsonParseException;
import custody.api.Federation;
import custody.api.ReplicaInfo;
import custody.api.Shards;
import custody.api.SinkInfo;
import custody.api.Site;
import custody.api.WriteOffReply.Stage;
import custody.client.WriteOff;
import custody.keys.SiteKeys;
import custody.lineage.Descriptions;
import custody.transport.Directory;
import custody.transport.FederationFile;
import custody.transport.Route;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * Zones, workers and a sink, as real processes on this machine's loopback.
 *
 * <p>Unless {@linkplain #detach detached}, they end when this is closed or when this process dies.
 * Different nodes may be handled from different threads at once.
 */
public final class LocalCluster implements AutoCloseable {
  private static final int FORMAT = 1;
  private static final Duration POLL_INTERVAL = Duration.ofMillis(100);
  private static final int LOG_TAIL_LINES = 12;

  /** A cluster that an earlier release made has no off-site log, whatever its plan would want. */
  private record PlanFile(int format, ClusterPlan plan, boolean offsiteLog) {}

  private final ClusterLayout layout;
  private final ClusterPlan plan;
  private final Federation federation;
  private final Ports ports;
  private final Processes processes;
  private final Observer observer;

  /** The zones that a shard has declared lost. The federation file notes only final write-offs. */
  private final Set<String> givenUp = new ConcurrentSkipListSet<>();

  private volatile Function<Node, Route> routes = _ -> Route.DIRECT;

  private LocalCluster(ClusterLayout layout, PlanFile file, Launcher launcher, Ports ports)
      throws IOException {
    this.layout = layout;
    this.plan = file.plan();
    this.ports = ports;
    this.federation = FederationFile.read(layout.federationFile());
    this.observer = new Observer(layout, new Directory(federation));
    this.processes = new Processes(layout, plan, file.offsiteLog(), launcher);
  }

  /** Creates a cluster, starts it and waits until it is ready. */
  public static LocalCluster start(Path directory, ClusterPlan plan, Launcher launcher) {
    LocalCluster cluster = create(directory, plan, launcher);
    try {
      cluster.startAll();
      cluster.awaitReady();
      return cluster;
    } catch (RuntimeException e) {
      cluster.close();
      throw e;
    }
  }

  /**
   * Makes the keys, the federation file and the off-site log in a new or empty directory. Starts
   * nothing.
   */
  public static LocalCluster create(Path directory, ClusterPlan plan, Launcher launcher) {
    Directories.createEmpty(directory);
    var layout = new ClusterLayout(directory);
    var ports = new Ports();
    try {
      var file = new PlanFile(FORMAT, plan, plan.wantsOffsiteLog() && launcher.hasOffsiteLog());
      Files.writeString(layout.draftPlanFile(), new Gson().toJson(file));
      List<Site> sites =
          plan.siteNames().parallelStream()
              .map(site -> createSite(layout, site, plan.replicasOf(site), ports))
              .toList();
      FederationFile.write(layout.federationFile(), FederationFile.of(sites));
      if (file.offsiteLog()) {
        OffsiteSetUp.run(layout, plan, launcher);
      }
      Files.move(layout.draftPlanFile(), layout.planFile());
      return new LocalCluster(layout, file, launcher, ports);
    } catch (IOException e) {
      ports.close();
      throw new DrillException("Cannot create a cluster in " + directory + ": " + e, e);
    }
  }

  private static Site createSite(ClusterLayout layout, String site, int replicas, Ports ports) {
    List<String> addresses = Stream.generate(ports::freeAddress).limit(replicas).toList();
    return SiteKeys.create(layout.site(site), site, addresses);
  }

  /** Whether a cluster was created in the directory. It may not be running. */
  public static boolean exists(Path directory) {
    return Files.exists(new ClusterLayout(directory).planFile());
  }

  /** Whether the making of one was interrupted there, before it started any process. */
  public static boolean isUnfinished(Path directory) {
    return Files.exists(new ClusterLayout(directory).draftPlanFile());
  }

  /** Finds a cluster that was created earlier, with those of its processes that still run. */
  public static LocalCluster open(Path directory, Launcher launcher) {
    var layout = new ClusterLayout(directory);
    try {
      PlanFile file = new Gson().fromJson(Files.readString(layout.planFile()), PlanFile.class);
      if (file == null || file.format() != FORMAT) {
        throw new JsonParseException("its format is not " + FORMAT);
      }
      return new LocalCluster(layout, file, launcher, new Ports());
    } catch (IOException | JsonParseException e) {
      throw new DrillException(
          "Cannot read %s (%s). Make a cluster with `custody up`.".formatted(layout.planFile(), e),
          e);
    }
  }

  public ClusterLayout layout() {
    return layout;
  }

  public ClusterPlan plan() {
    return plan;
  }

  public Federation federation() {
    return federation;
  }

  public List<Node> nodes() {
    return plan.siteNames().stream().flatMap(site -> nodes(site).stream()).toList();
  }

  public List<Node> nodes(String site) {
    return plan.nodes(site);
  }

  /** An address for one more replica, kept from other clusters while this is open. */
  public String freeAddress() {
    return ports.freeAddress();
  }

  /** Sets how processes reach others, from their next start. By default they do so directly. */
  public void routeBy(Function<Node, Route> routes) {
    this.routes = routes;
  }

  /** Without the replicas that have been removed, and the zones that are known to be given up. */
  public List<Node> remainingNodes() {
    return remainingSites().stream()
        .flatMap(site ->
            nodes(site.getName()).stream()
                .filter(node -> !node.isReplica() || !Descriptions.hasRemoved(site, node.number())))
        .toList();
  }

  private List<Site> remainingSites() {
    var directory = new Directory(federation);
    return plan.siteNames().stream()
        .map(directory::site)
        .filter(site -> site != null && !site.getWrittenOff() && !givenUp.contains(site.getName()))
        .toList();
  }

  /** Starts whatever is not running. */
  public void startAll() {
    remainingNodes().forEach(this::start);
  }

  /** Waits until every replica serves, and every zone hears its workers, its peers and the sink. */
  public void awaitReady() {
    Shards.sinksIn(federation).forEach(this::awaitReady);
    remainingSites().stream()
        .filter(site -> !Shards.isSink(site.getName()))
        .forEach(this::awaitReady);
  }

  /** The zones that {@link #awaitReady} did not wait for, since the sink has given them up. */
  public List<String> zonesGivenUp() {
    return List.copyOf(givenUp);
  }

  private void awaitReady(Site site) {
    int processesPerCore = nodes().size() / Runtime.getRuntime().availableProcessors();
    int peers = remainingSites().size() - plan.shards().count() - 1;
    Await.until(
        Duration.ofSeconds(120 + 15L * processesPerCore),
        POLL_INTERVAL,
        () -> {
          remainingNodes().forEach(this::failIfCrashed);
          return Readiness.obstacle(site, plan, peers, observer, this::noteZonesGivenUp)
              .map(obstacle -> obstacle + ". See the logs in " + layout.logs() + ".");
        });
  }

  private void noteZonesGivenUp(SinkInfo shard) {
    federation.getZonesList().stream()
        .filter(zone -> !zone.getWrittenOff())
        .map(Site::getName)
        .filter(zone -> WriteOff.stageIn(shard, zone) != Stage.IN_SERVICE)
        .forEach(givenUp::add);
  }

  /** Waits until no replica is still compiling its code, and returns how many are after all. */
  public long awaitWarm(Duration patience) {
    var warming = new ArrayList<>(nodes().stream().filter(Node::isReplica).toList());
    return Await.poll(
        patience,
        Duration.ofSeconds(1),
        () -> {
          warming.removeIf(node -> !describe(node).map(ReplicaInfo::getWarming).orElse(false));
          return warming.size();
        },
        left -> left == 0);
  }

  private void failIfCrashed(Node node) {
    Optional<String> crash = crash(node);
    if (crash.isPresent()) {
      throw new DrillException(crash.get());
    }
  }

  /** How the node ended, with the end of its log, if it was started here and ended unasked. */
  public Optional<String> crash(Node node) {
    return processes
        .unexpectedExit(node)
        .map(status ->
            "%s exited with status %d. %s ends:%n%s"
                .formatted(node, status, layout.log(node), logTail(node)));
  }

  /** The last few lines of its log. */
  public String logTail(Node node) {
    try {
      List<String> lines = new String(Files.readAllBytes(layout.log(node)), UTF_8).lines().toList();
      return String.join(
          "\n", lines.subList(Math.max(0, lines.size() - LOG_TAIL_LINES), lines.size()));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** What a replica says of itself, if it answers. */
  public Optional<ReplicaInfo> describe(Node replica) {
    return observer.replica(replica);
  }

  /** Waits until the site has a leader. */
  public Node leader(String site) {
    List<Node> replicas = nodes(site).stream().filter(Node::isReplica).toList();
    return Await.value(
        Duration.ofSeconds(60),
        POLL_INTERVAL,
        () -> currentLeader(replicas),
        site + " has no leader. See the logs in " + layout.logs() + ".");
  }

  /** The one of these replicas of a site that claims to lead in the highest term, if any does. */
  public Optional<Node> currentLeader(List<Node> replicas) {
    return replicas.stream()
        .flatMap(replica -> describe(replica).map(info -> Map.entry(replica, info)).stream())
        .filter(entry -> entry.getValue().getRole() == ReplicaInfo.Role.LEADER)
        .max(Comparator.comparingLong(entry -> entry.getValue().getTerm()))
        .map(Map.Entry::getKey);
  }

  /** The node's process, if it is alive. */
  public Optional<ProcessHandle> process(Node node) {
    return processes.find(node);
  }

  public boolean isRunning(Node node) {
    return process(node).isPresent();
  }

  /** Starts the node unless it is running. Does not wait for it. */
  public void start(Node node) {
    if (!isRunning(node)) {
      processes.start(node, routes.apply(node));
    }
  }

  /** Sends SIGKILL, and waits until the process is gone. */
  public void kill(Node node) {
    processes.end(List.of(node), /* kill= */ true);
  }

  /** Sends SIGTERM, and waits until the process is gone. */
  public void stop(Node node) {
    processes.end(List.of(node), /* kill= */ false);
  }

  /** Kills every process, whoever started it. The data stays, and needs no orderly end. */
  public void stopAll() {
    processes.end(nodes(), /* kill= */ true);
  }

  public void pause(Node node) {
    process(node).ifPresent(Signals::pause);
  }

  public void resume(Node node) {
    process(node).ifPresent(Signals::resume);
  }

  /** Kills the replica and empties its disk. */
  public void wipe(Node replica) {
    kill(replica);
    Directories.delete(layout.data(replica));
    Directories.createEmpty(layout.data(replica));
  }

  /** Copies the replica's disk while it is paused, so the copy is what a crash would have left. */
  public void saveDisk(Node replica) {
    pause(replica);
    try {
      Directories.replace(layout.savedData(replica), layout.data(replica));
    } finally {
      resume(replica);
    }
  }

  /** Kills the replica and puts back the disk that {@link #saveDisk} copied. */
  public void restoreDisk(Node replica) {
    kill(replica);
    Directories.replace(layout.data(replica), layout.savedData(replica));
  }

  /** Lets the processes started so far outlive this one. {@link #open} finds them again. */
  public void detach() {
    processes.detach();
    Shards.sitesIn(federation).stream()
        .flatMap(site -> site.getReplicasList().stream())
        .forEach(replica -> Ports.reserve(replica.getAddress(), layout.planFile()));
  }

  /** Kills the processes that were started here and not detached. */
  @Override
  public void close() {
    try (ports;
        processes) {
      observer.close();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
