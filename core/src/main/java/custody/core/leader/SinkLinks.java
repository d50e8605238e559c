package custody.core.leader;

import custody.api.Shards;
import java.util.List;
import java.util.stream.IntStream;

/** The link to each of the sink's shards. */
record SinkLinks(Shards shards, List<SinkLink> all) {
  SinkLinks(Term term, Links links, Shards shards) {
    this(
        shards,
        IntStream.range(0, shards.count()).mapToObj(i -> new SinkLink(term, links, i)).toList());
  }

  SinkLink get(int shard) {
    return all.get(shard);
  }

  SinkLink of(String job) {
    return all.get(shards.indexOf(job));
  }

  long waitMs(String job, long dueMs) {
    return get(shards.indexOf(job)).waitMs(dueMs);
  }

  /** A peer may name any number. */
  boolean has(int shard) {
    return shard >= 0 && shard < all.size();
  }

  /** Whether every shard is. */
  boolean isReachable() {
    return all.stream().allMatch(SinkLink::isReachable);
  }

  /** A bit for each shard that answers, and lets this zone's jobs pay. */
  long reachable() {
    return all.stream().filter(SinkLink::serves).mapToLong(link -> 1L << link.shard()).sum();
  }

  /** To the farthest shard. */
  int roundTripMs() {
    int longest = 0;
    for (SinkLink link : all) {
      longest = Math.max(longest, link.roundTripMs());
    }
    return longest;
  }
}
