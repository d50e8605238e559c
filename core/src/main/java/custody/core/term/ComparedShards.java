package custody.core.term;

import java.util.List;
import java.util.Set;
import java.util.TreeSet;

/**
 * Z2: the shards and peers that the zone has compared its history with since its last cold start.
 *
 * <p>A process keeps this in memory through every term, and the leader tells its followers. So an
 * election loses nothing. A restore stops every replica, and so does lose it.
 */
public final class ComparedShards {
  private final Set<String> zones = new TreeSet<>();
  private long bits;

  public boolean has(int shard) {
    return (bits >> shard & 1) != 0;
  }

  public void add(int shard) {
    bits |= 1L << shard;
  }

  /** A bit for each shard, the first in the lowest. */
  public long bits() {
    return bits;
  }

  public boolean has(String zone) {
    return zones.contains(zone);
  }

  public void add(String zone) {
    zones.add(zone);
  }

  public List<String> zones() {
    return List.copyOf(zones);
  }

  public void addAll(long leadersBits, List<String> leadersZones) {
    zones.addAll(leadersZones);
    bits |= leadersBits;
  }
}
