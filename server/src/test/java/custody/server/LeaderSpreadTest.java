package custody.server;

import static org.assertj.core.api.Assertions.assertThat;

import custody.api.Member;
import custody.api.Site;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class LeaderSpreadTest {
  @Test
  void sitesOnTheSameMachinesAreLedFromEachInTurn() {
    assertThat(favoured("abc", "abc", "bac", "cab")).containsExactly("a", "b", "c", "c");
  }

  @Test
  void nobodyIsFavouredWhereThatWouldSpreadNothing() {
    assertThat(favoured("abc")).isEmpty();
    assertThat(favoured("abc", "def")).isEmpty();
    assertThat(favoured("aaa", "aaa")).isEmpty();
  }

  @Test
  void federationFilesInAnyOrderFavourTheSameReplica() {
    List<Site> sites = sites("abc", "abc");

    assertThat(LeaderSpread.favours(sites, "z1", 2)).isTrue();
    assertThat(LeaderSpread.favours(sites.reversed(), "z1", 2)).isTrue();
  }

  /** Each site is given as its replicas' hosts, a letter each. */
  private static List<Site> sites(String... layout) {
    var sites = new ArrayList<Site>();
    for (String hosts : layout) {
      var site = Site.newBuilder().setName("z" + sites.size());
      for (int i = 0; i < hosts.length(); i++) {
        site.addReplicas(Member.newBuilder().setNumber(i + 1).setAddress(hosts.charAt(i) + ":70"));
      }
      sites.add(site.build());
    }
    return sites;
  }

  private static List<String> favoured(String... layout) {
    List<Site> sites = sites(layout);
    return sites.stream()
        .flatMap(site ->
            site.getReplicasList().stream()
                .filter(it -> LeaderSpread.favours(sites, site.getName(), it.getNumber())))
        .map(replica -> replica.getAddress().substring(0, 1))
        .toList();
  }
}
