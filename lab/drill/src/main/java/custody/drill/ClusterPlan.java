package custody.drill;

import custody.api.Shards;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;

/**
 * The shape of a local cluster.
 *
 * @param workers how many each zone has
 * @param jobsPerZone the most jobs that one zone is expected to hold; it only sizes heaps
 * @param stateMibPerZone the size of those jobs' states together; it only sizes heaps
 * @param settings passed to every replica, with {@link #SITE} in a value replaced by its site
 * @param jobJars the paths of jars that every worker loads
 * @param sinkReplicas how many each shard has, or 0 for as many as a zone
 */
public record ClusterPlan(
    int zones,
    int replicas,
    int workers,
    long jobsPerZone,
    long stateMibPerZone,
    Map<String, String> settings,
    List<String> jobJars,
    Shards shards,
    int sinkReplicas) {
  public static final int MAX_ZONES = 999;

  /** Lets one setting name a database for each shard. */
  public static final String SITE = "{site}";

  /**
   * The setting that names the sink's off-site log. A new cluster gets a log in its own directory,
   * unless this names another or is "none".
   */
  public static final String OFFSITE = "offsite";

  public ClusterPlan {
    if (zones < 1 || zones > MAX_ZONES) {
      throw new DrillException("A cluster has 1 to " + MAX_ZONES + " zones, not " + zones + ".");
    }
    if (replicas != 3 && replicas != 5) {
      throw new DrillException("A zone has 3 or 5 replicas, not " + replicas + ".");
    }
    if (sinkReplicas != 0 && sinkReplicas != 3 && sinkReplicas != 5) {
      throw new DrillException("The sink has 3 or 5 replicas, not " + sinkReplicas + ".");
    }
    if (workers < 0) {
      throw new DrillException("A zone has 0 or more workers, not " + workers + ".");
    }
    settings = Map.copyOf(settings);
    jobJars = List.copyOf(jobJars);
    // Older plan files do not say.
    shards = Objects.requireNonNullElse(shards, Shards.ONE);
  }

  /** With one sink. */
  public ClusterPlan(
      int zones,
      int replicas,
      int workers,
      long jobsPerZone,
      long stateMibPerZone,
      Map<String, String> settings,
      List<String> jobJars) {
    this(zones, replicas, workers, jobsPerZone, stateMibPerZone, settings, jobJars, Shards.ONE, 0);
  }

  /** Zones of three replicas and one worker, with room for 50,000 small jobs each. */
  public static ClusterPlan ofZones(int zones) {
    return new ClusterPlan(zones, 3, 1, 50_000, 16, Map.of(), List.of());
  }

  public ClusterPlan withReplicas(int replicas) {
    return new ClusterPlan(
        zones,
        replicas,
        workers,
        jobsPerZone,
        stateMibPerZone,
        settings,
        jobJars,
        shards,
        sinkReplicas);
  }

  public ClusterPlan withSinkReplicas(int sinkReplicas) {
    return new ClusterPlan(
        zones,
        replicas,
        workers,
        jobsPerZone,
        stateMibPerZone,
        settings,
        jobJars,
        shards,
        sinkReplicas);
  }

  public ClusterPlan withWorkers(int workers, List<String> jobJars) {
    return new ClusterPlan(
        zones,
        replicas,
        workers,
        jobsPerZone,
        stateMibPerZone,
        settings,
        jobJars,
        shards,
        sinkReplicas);
  }

  public ClusterPlan withJobs(long jobsPerZone, long stateMibPerZone) {
    return new ClusterPlan(
        zones,
        replicas,
        workers,
        jobsPerZone,
        stateMibPerZone,
        settings,
        jobJars,
        shards,
        sinkReplicas);
  }

  public ClusterPlan withSettings(Map<String, String> settings) {
    return new ClusterPlan(
        zones,
        replicas,
        workers,
        jobsPerZone,
        stateMibPerZone,
        settings,
        jobJars,
        shards,
        sinkReplicas);
  }

  public ClusterPlan withoutOffsiteLog() {
    var changed = new HashMap<>(settings);
    changed.put(OFFSITE, "none");
    return withSettings(changed);
  }

  boolean wantsOffsiteLog() {
    return !"none".equals(settings.get(OFFSITE));
  }

  public ClusterPlan withShards(int count) {
    return new ClusterPlan(
        zones,
        replicas,
        workers,
        jobsPerZone,
        stateMibPerZone,
        settings,
        jobJars,
        new Shards(count),
        sinkReplicas);
  }

  /** "z01" for 1. */
  public static String zoneName(int number) {
    return String.format(Locale.ROOT, "z%02d", number);
  }

  public List<String> zoneNames() {
    return IntStream.rangeClosed(1, zones).mapToObj(ClusterPlan::zoneName).toList();
  }

  /** The zones, then the sink's shards. */
  public List<String> siteNames() {
    var sites = new ArrayList<>(zoneNames());
    sites.addAll(shards.sites());
    return List.copyOf(sites);
  }

  public int replicasOf(String site) {
    return Shards.isSink(site) && sinkReplicas > 0 ? sinkReplicas : replicas;
  }

  /** A site's replicas, then its workers. */
  public List<Node> nodes(String site) {
    var nodes = new ArrayList<Node>();
    IntStream.rangeClosed(1, replicasOf(site))
        .forEach(number -> nodes.add(Node.replica(site, number)));
    if (!Shards.isSink(site)) {
      IntStream.rangeClosed(1, workers).forEach(number -> nodes.add(Node.worker(site, number)));
    }
    return List.copyOf(nodes);
  }
}
