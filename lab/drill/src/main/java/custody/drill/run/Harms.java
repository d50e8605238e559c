package custody.drill.run;

import com.google.common.base.Splitter;
import custody.api.ReplicaInfo;
import custody.drill.Await;
import custody.drill.LocalCluster;
import custody.drill.Node;
import custody.drill.proxy.Fault;
import custody.drill.record.Outage;
import custody.drill.scenario.Op.Harm;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArraySet;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Harms processes. One that is already being harmed is passed over or, if named, waited for. So is
 * one whose disk would be the last of a majority to be lost.
 */
final class Harms {
  private static final Duration PATIENCE = Duration.ofMinutes(2);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(20);
  private static final Duration RESTART_POLL_INTERVAL = Duration.ofMillis(200);

  private static final long SILENT_DEATH_US = 10_000_000;

  private record Victim(Node node, boolean leads) {}

  private final LocalCluster cluster;
  private final Wiring wiring;
  private final Meter meter;
  private final Set<Node> harmed = ConcurrentHashMap.newKeySet();
  private final Map<String, LostDisks> lostDisks = new ConcurrentHashMap<>();
  private final Set<String> crashes = new CopyOnWriteArraySet<>();

  Harms(LocalCluster cluster, Wiring wiring, Meter meter) {
    this.cluster = cluster;
    this.wiring = wiring;
    this.meter = meter;
  }

  /** Blocks until the harm is over. */
  Outage.Builder inflict(Harm harm, String site, Span span) {
    if (harm.kind() == Harm.Kind.DESTROY) {
      return destroy(site, Splitter.on(',').splitToList(harm.who()));
    }
    Victim victim =
        Await.value(
            PATIENCE,
            harm.kind().losesData() ? RESTART_POLL_INTERVAL : POLL_INTERVAL,
            () -> claim(harm, site),
            "%s has no %s free to %s.".formatted(site, harm.who(), harm.kind().op()));
    Node node = victim.node();
    try {
      cluster.crash(node).ifPresent(crashes::add);
      meter.sample(node);
      long beginUs = Clock.nowUs();
      Fault fault = begin(harm, node);
      span.last(
          beginUs,
          () -> cluster.currentLeader(free(site)).isPresent(),
          harm.kind() == Harm.Kind.SLOW ? endUs -> stutter(harm, node, endUs) : Clock::sleepUntil);
      fault.heal();
      return Outage.newBuilder()
          .setBeginUs(beginUs)
          .setEndUs(Clock.nowUs())
          .setSite(site)
          .setProcess(node.name())
          .setWasLeader(victim.leads());
    } finally {
      harmed.remove(node);
    }
  }

  /** They stop before they die, since a lost machine closes none of its connections. */
  private Outage.Builder destroy(String site, List<String> numbers) {
    List<Node> victims =
        numbers.stream().map(it -> Node.replica(site, Integer.parseInt(it))).toList();
    boolean wasLeader = cluster.currentLeader(free(site)).filter(victims::contains).isPresent();
    harmed.addAll(victims);
    victims.forEach(meter::sample);
    var outage =
        Outage.newBuilder().setBeginUs(Clock.nowUs()).setSite(site).setWasLeader(wasLeader);
    victims.stream().filter(cluster::isRunning).forEach(cluster::pause);
    outage.setEndUs(Clock.nowUs()).setProcess(victims.getFirst().name());
    Clock.sleepUntil(Clock.nowUs() + SILENT_DEATH_US);
    victims.forEach(cluster::wipe);
    return outage;
  }

  private Optional<Victim> claim(Harm harm, String site) {
    if (harm.who().equals(Harm.WORKER)) {
      return cluster.nodes(site).stream()
          .filter(node -> !node.isReplica() && harmed.add(node))
          .findFirst()
          .map(worker -> new Victim(worker, false));
    }
    if (!harm.kind().losesData()) {
      return claimReplica(harm, site, _ -> true);
    }
    LostDisks lost = lostDisks.computeIfAbsent(site, _ -> new LostDisks(replicas(site).size()));
    synchronized (lost) {
      var answers = new HashMap<Node, ReplicaInfo>();
      free(site).forEach(node -> cluster.describe(node).ifPresent(info -> answers.put(node, info)));
      lost.observe(answers);
      Optional<Victim> victim = claimReplica(harm, site, lost::canSpare);
      victim.map(Victim::node).ifPresent(lost::add);
      return victim;
    }
  }

  /** One that is named by its number is taken whether or not it can be spared. */
  private Optional<Victim> claimReplica(Harm harm, String site, Predicate<Node> canSpare) {
    List<Node> free = free(site);
    Node leader = cluster.currentLeader(free).orElse(null);
    Stream<Node> candidates =
        switch (harm.who()) {
          case Harm.LEADER -> Stream.ofNullable(leader).filter(canSpare);
          case Harm.FOLLOWER -> free.stream().filter(node -> !node.equals(leader)).filter(canSpare);
          default -> Stream.of(Node.replica(site, Integer.parseInt(harm.who())));
        };
    return candidates
        .filter(harmed::add)
        .findFirst()
        .map(node -> new Victim(node, node.equals(leader)));
  }

  private List<Node> replicas(String site) {
    return cluster.nodes(site).stream().filter(Node::isReplica).toList();
  }

  private List<Node> free(String site) {
    return replicas(site).stream().filter(node -> !harmed.contains(node)).toList();
  }

  private Fault begin(Harm harm, Node node) {
    return switch (harm.kind()) {
      case KILL -> until(node, cluster::kill, this::restart);
      case WIPE -> until(node, cluster::wipe, this::restart);
      case ROLLBACK -> until(node, cluster::restoreDisk, this::restart);
      case PAUSE -> until(node, cluster::pause, cluster::resume);
      case ISOLATE -> wiring.isolate(node);
      case MAROON -> wiring.maroon(node);
      case SLOW, DESTROY -> () -> {};
    };
  }

  /** Blocks until that time, and leaves the process running. */
  private void stutter(Harm harm, Node node, long endUs) {
    while (Clock.nowUs() < endUs) {
      cluster.pause(node);
      Clock.sleepUntil(Math.min(endUs, Clock.nowUs() + harm.stopMs() * 1000));
      cluster.resume(node);
      Clock.sleepUntil(Math.min(endUs, Clock.nowUs() + harm.runMs() * 1000));
    }
  }

  /** A replica is still out of action while its JVM starts, so no other harm may take it. */
  private void restart(Node node) {
    cluster.start(node);
    var _ =
        Await.poll(
            PATIENCE,
            RESTART_POLL_INTERVAL,
            () -> node.isReplica() && cluster.isRunning(node) && cluster.describe(node).isEmpty(),
            starting -> !starting);
  }

  private static Fault until(Node node, Consumer<Node> harm, Consumer<Node> heal) {
    harm.accept(node);
    return () -> heal.accept(node);
  }

  /** How each process ended that was not told to. */
  List<String> crashes() {
    cluster.nodes().forEach(node -> cluster.crash(node).ifPresent(crashes::add));
    return List.copyOf(crashes);
  }
}
