package custody.drill.generate;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.errorprone.annotations.Immutable;
import custody.api.Shards;
import custody.drill.ClusterPlan;
import java.util.List;

/**
 * The size of a generated scenario.
 *
 * @param perMinute the rate of its main traffic; 0 leaves a drain uncapped
 * @param maxRttMs the longest round trip; 0 for no link delay and no proxies
 */
@Immutable
public record Knobs(
    int zones, int replicas, int shards, int jobs, int perMinute, int seconds, int maxRttMs) {
  public Knobs {
    checkArgument(zones >= 3 && zones <= ClusterPlan.MAX_ZONES, "Use 3 to 999 zones.");
    checkArgument(replicas == 3 || replicas == 5, "Use 3 or 5 replicas.");
    checkArgument(shards >= 1 && shards <= Shards.MOST, "Use 1 to %s shards.", Shards.MOST);
    checkArgument(jobs >= 10 * zones, "Use at least 10 jobs for each zone.");
    checkArgument(perMinute >= 0 && seconds >= 0, "A rate or a time cannot be negative.");
    checkArgument(maxRttMs == 0 || maxRttMs >= 10, "Use a longest round trip of 0, or 10 or more.");
  }

  List<String> zoneNames() {
    return ClusterPlan.ofZones(zones).zoneNames();
  }

  /** The zones, then each shard. */
  List<String> siteNames() {
    return ClusterPlan.ofZones(zones).withShards(shards).siteNames();
  }

  /** The zones, then the name that stands for every shard. */
  List<String> zonesAndSink() {
    return ClusterPlan.ofZones(zones).siteNames();
  }

  /** The shards take turns. */
  String shard(int turn) {
    return new Shards(shards).site(turn % shards);
  }
}
