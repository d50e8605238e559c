package custody.drill.run;

import static custody.api.ReplicaInfo.Role.FOLLOWER;
import static custody.api.ReplicaInfo.Role.LEADER;
import static custody.api.ReplicaInfo.Role.WAITING;
import static java.util.stream.Collectors.toMap;
import static org.assertj.core.api.Assertions.assertThat;

import custody.api.ReplicaInfo;
import custody.drill.Node;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

final class LostDisksTest {
  @Test
  void aSecondDiskOfThreeIsSparedOnlyOnceTheFirstHasCaughtUp() {
    var lost = new LostDisks(3);
    lost.add(replica(3));
    assertThat(lost.canSpare(replica(3))).as("it has nothing more to lose").isTrue();

    observe(lost, says(1, LEADER));
    assertThat(lost.canSpare(replica(1))).as("it is still starting").isFalse();
    observe(lost, says(1, LEADER), says(3, WAITING));
    assertThat(lost.canSpare(replica(1))).as("it waits at the gate").isFalse();
    observe(lost, says(1, LEADER, 3), says(3, FOLLOWER));
    assertThat(lost.canSpare(replica(1))).as("it is copying").isFalse();
    observe(lost, says(2, FOLLOWER), says(3, FOLLOWER));
    assertThat(lost.canSpare(replica(1))).as("no leader can tell").isFalse();

    observe(lost, says(1, LEADER), says(3, FOLLOWER));
    assertThat(lost.canSpare(replica(1))).isTrue();
  }

  @Test
  void twoDisksOfFiveCanBeLostAtOnce() {
    var lost = new LostDisks(5);
    lost.add(replica(1));
    assertThat(lost.canSpare(replica(2))).isTrue();
    lost.add(replica(2));
    assertThat(lost.canSpare(replica(3))).isFalse();
  }

  private static void observe(LostDisks lost, ReplicaInfo... answers) {
    lost.observe(
        Stream.of(answers).collect(toMap(info -> replica(info.getNumber()), info -> info)));
  }

  private static ReplicaInfo says(int number, ReplicaInfo.Role role, Integer... stragglers) {
    return ReplicaInfo.newBuilder()
        .setNumber(number)
        .setRole(role)
        .addAllStragglers(List.of(stragglers))
        .build();
  }

  private static Node replica(int number) {
    return Node.replica("z01", number);
  }
}
