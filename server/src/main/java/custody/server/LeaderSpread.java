package custody.server;

import static java.util.Comparator.comparing;
import static java.util.Comparator.comparingInt;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import custody.api.Member;
import custody.api.Site;
import custody.transport.Addresses;
import java.util.Collections;
import java.util.List;

/**
 * Shares out the leaders of sites that share machines. Otherwise the machine that starts first wins
 * nearly every election.
 */
final class LeaderSpread {
  private LeaderSpread() {}

  /** Whether that replica is the one that should lead its site. Every replica finds the same. */
  static boolean favours(List<Site> sites, String name, int number) {
    Multiset<String> leaders = HashMultiset.create();
    for (Site site : sites.stream().sorted(comparing(Site::getName)).toList()) {
      Member best =
          Collections.min(site.getReplicasList(), comparingInt(it -> leaders.count(host(it))));
      if (site.getName().equals(name)) {
        return best.getNumber() == number && hasAChoice(site, sites);
      }
      leaders.add(host(best));
    }
    return false;
  }

  private static boolean hasAChoice(Site site, List<Site> sites) {
    List<String> own = hosts(site);
    return own.size() > 1
        && sites.stream().anyMatch(it -> !it.equals(site) && !Collections.disjoint(own, hosts(it)));
  }

  private static List<String> hosts(Site site) {
    return site.getReplicasList().stream().map(LeaderSpread::host).distinct().toList();
  }

  private static String host(Member replica) {
    return Addresses.parse(replica.getAddress()).getHost();
  }
}
