package custody.server;

import static org.assertj.core.api.Assertions.assertThat;

import custody.api.Member;
import custody.api.Site;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class SpreadTest {
  @Test
  void shardsOnTheSameMachinesAreLedFromEachInTurn() {
    assertThat(favoured("abc", "abc", "bac", "cab")).containsExactly("a", "b", "c", "c");
  }

  @Test
  void nobodyIsFavouredWhereThatWouldSpreadNothing() {
    assertThat(favoured("abc")).isEmpty();
    assertThat(favoured("abc", "def")).isEmpty();
    assertThat(favoured("aaa", "aaa")).isEmpty();
  }

  /**
   * Each shard is given as its replicas' hosts, a letter each. Returns the favoured ones' hosts.
   */
  private static List<String> favoured(String... layout) {
    var shards = new ArrayList<Site>();
    for (String hosts : layout) {
      var shard = Site.newBuilder().setName("sink-" + shards.size());
      for (int i = 0; i < hosts.length(); i++) {
        shard.addReplicas(Member.newBuilder().setNumber(i + 1).setAddress(hosts.charAt(i) + ":70"));
      }
      shards.add(shard.build());
    }
    return shards.stream()
        .flatMap(shard ->
            shard.getReplicasList().stream()
                .filter(it -> Spread.favours(shards, shard.getName(), it.getNumber())))
        .map(replica -> replica.getAddress().substring(0, 1))
        .toList();
  }
}
