package custody.server;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import custody.api.Member;
import custody.api.Site;
import custody.core.KnownSites;
import custody.core.rows.TrustRow;
import custody.replication.Replica;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Raft's voters are 1 to 3 throughout, and no change ends. */
class MembershipTest {
  private static final Map<Integer, String> VOTERS = Membership.addresses(withReplicas(3));

  private final List<Object> asked = new ArrayList<>();
  private Site described = withReplicas(3);

  private final Membership membership =
      new Membership(
          "z01",
          Reflection.newProxy(
              Replica.class,
              (_, method, arguments) -> {
                if (method.getName().equals("members")) {
                  return VOTERS;
                }
                asked.add(arguments[0]);
                return new CompletableFuture<Void>();
              }),
          Reflection.newProxy(
              Machine.class,
              (_, _, _) ->
                  new KnownSites(
                      List.of(TrustRow.newBuilder().setSite(described).build()), _ -> {})));

  @Test
  void aNewLeaderHasRaftDropAnyLearnerThoughTheVotersAreRight() {
    passSeconds();
    assertThat(asked).containsExactly(VOTERS);
  }

  @Test
  void aNewerDescriptionDoesNotWaitForAChangeThatItUndoes() {
    described = withReplicas(4);
    passSeconds();
    described = withReplicas(3);
    passSeconds();
    assertThat(asked).containsExactly(Membership.addresses(withReplicas(4)), VOTERS);
  }

  private void passSeconds() {
    IntStream.range(0, 100).forEach(_ -> membership.tick());
  }

  private static Site withReplicas(int count) {
    var site = Site.newBuilder().setName("z01");
    for (int number = 1; number <= count; number++) {
      site.addReplicas(Member.newBuilder().setNumber(number).setAddress("host:" + number));
    }
    return site.build();
  }
}
