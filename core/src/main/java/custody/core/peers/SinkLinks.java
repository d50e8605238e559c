package custody.core.peers;

import custody.api.Inventory;
import custody.api.Mark;
import custody.api.Shards;
import custody.core.term.RestoreCheck;
import custody.core.term.Term;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;

/** The link to each of the sink's shards. */
public record SinkLinks(Shards shards, List<SinkLink> all) {
  public SinkLinks(Term term, Neighbours neighbours, RestoreCheck restores, Shards shards) {
    this(
        shards,
        IntStream.range(0, shards.count())
            .mapToObj(i -> new SinkLink(term, neighbours, restores, shards, i))
            .toList());
  }

  public SinkLink get(int shard) {
    return all.get(shard);
  }

  public SinkLink of(String job) {
    return all.get(shards.indexOf(job));
  }

  public long waitMs(String job, long dueMs) {
    return get(shards.indexOf(job)).waitMs(dueMs);
  }

  /** R14: takes the marks of a worker. */
  public void onInventory(Inventory inventory) {
    all.forEach(link -> link.onInventory(inventory));
  }

  /** R14: takes the marks that came with a worker's states. Call it before storing those. */
  public void onMarksOfStates(String worker, List<Mark> marks) {
    all.forEach(link -> link.onMarksOfStates(worker, marks));
  }

  /** R14: how often a shard that has started cold has asked this leader for marks. */
  public long inquiries() {
    long count = 0;
    for (SinkLink link : all) {
      count += link.coldStartReply().inquiries();
    }
    return count;
  }

  /** R14: the worker's last inventory was made after every one of those inquiries. */
  public void onAnswered(String worker) {
    all.forEach(link -> link.coldStartReply().onHeard(worker));
  }

  /** Z2: whether the zone has compared its history with every shard's. */
  public boolean haveCompared() {
    return all.stream().allMatch(SinkLink::hasCompared);
  }

  /** A bit for each shard that it has not compared with. */
  public long uncompared() {
    return all.stream()
        .filter(link -> !link.hasCompared())
        .mapToLong(link -> 1L << link.shard())
        .sum();
  }

  /** As {@link SinkLink#maySign}. In the usual case it need not find the job's shard. */
  public boolean maySign(String job) {
    for (SinkLink link : all) {
      if (!link.maySign()) {
        return of(job).maySign();
      }
    }
    return true;
  }

  /** A peer may name any number. */
  public boolean has(int shard) {
    return shard >= 0 && shard < all.size();
  }

  /** The names of the shards that take no payments, or have only just begun again. */
  public List<String> notPaying() {
    return all.stream()
        .filter(SinkLink::hasLatelyStopped)
        .map(link -> shards.sites().get(link.shard()))
        .toList();
  }

  /** By shard, how long ago it last answered a probe, if it has. */
  public Map<String, Long> silenceMs() {
    var byShard = new TreeMap<String, Long>();
    all.forEach(link ->
        link.silenceMs().ifPresent(ms -> byShard.put(shards.sites().get(link.shard()), ms)));
    return byShard;
  }

  /** The date by the sink's clocks, or 0 until a shard has told this leader. */
  public long dateMs() {
    return all.stream().mapToLong(SinkLink::dateMs).max().orElse(0);
  }

  /** The latest date of this zone's records at the sink. A restored zone may lack that record. */
  public long latestRecordMs() {
    return all.stream().mapToLong(SinkLink::latestRecordMs).max().orElse(0);
  }

  /** Whether every shard is. */
  public boolean isReachable() {
    return all.stream().allMatch(SinkLink::isReachable);
  }

  /**
   * Whether every shard is heard, but has advances to work off. More Seals would only wait there.
   */
  public boolean isBehind() {
    for (SinkLink link : all) {
      if (!link.isBehind()) {
        return false;
      }
    }
    return true;
  }

  /** Whether jobs that arrive now would wait long for some shard to hear of them. */
  public boolean isCongested() {
    return all.stream().anyMatch(SinkLink::isCongested);
  }

  /** A bit for each shard that answers, and lets this zone's jobs pay. */
  public long reachable() {
    return all.stream().filter(SinkLink::serves).mapToLong(link -> 1L << link.shard()).sum();
  }

  /** To the farthest shard. */
  public int leastRoundTripMs() {
    int longest = 0;
    for (SinkLink link : all) {
      longest = Math.max(longest, link.liveness().leastRoundTripMs());
    }
    return longest;
  }
}
