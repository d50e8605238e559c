package custody.server;

import static java.util.Comparator.comparingInt;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import custody.api.Member;
import custody.api.Site;
import custody.transport.Addresses;
import java.util.Collections;
import java.util.List;

/** Gives the leaders of shards that share machines a machine each, as far as there are enough. */
final class Spread {
  private Spread() {}

  /** Whether that replica is the one that should lead its shard. Every replica finds the same. */
  static boolean favours(List<Site> shards, String site, int number) {
    Multiset<String> leaders = HashMultiset.create();
    for (Site shard : shards) {
      Member best =
          Collections.min(shard.getReplicasList(), comparingInt(it -> leaders.count(host(it))));
      if (shard.getName().equals(site)) {
        return best.getNumber() == number && hasAChoice(shard, shards);
      }
      leaders.add(host(best));
    }
    return false;
  }

  private static boolean hasAChoice(Site shard, List<Site> shards) {
    List<String> own = hosts(shard);
    return own.size() > 1
        && shards.stream()
            .anyMatch(it -> !it.equals(shard) && !Collections.disjoint(own, hosts(it)));
  }

  private static List<String> hosts(Site shard) {
    return shard.getReplicasList().stream().map(Spread::host).distinct().toList();
  }

  private static String host(Member replica) {
    return Addresses.parse(replica.getAddress()).getHost();
  }
}
