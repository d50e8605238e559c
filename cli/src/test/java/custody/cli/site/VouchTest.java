package custody.cli.site;

import static org.assertj.core.api.Assertions.assertThat;

import custody.api.ReplicaInfo;
import java.util.List;
import org.junit.jupiter.api.Test;

class VouchTest {
  @Test
  void aFollowerIsVouchedForOnlyWhileItHasNoLeader() {
    var follower = ReplicaInfo.newBuilder().setRole(ReplicaInfo.Role.FOLLOWER);
    assertThat(ReplicaCommand.mayNeedVouch(follower.build())).isTrue();
    assertThat(ReplicaCommand.mayNeedVouch(follower.setLeader("a:1").build())).isFalse();
  }

  @Test
  void aSiteIsNotCalledFoundedWhileSomeReplicasWaitEmptyAndNoneLeads() {
    var empty = ReplicaInfo.newBuilder().setRole(ReplicaInfo.Role.WAITING).build();
    var vouched = ReplicaInfo.newBuilder().setRole(ReplicaInfo.Role.FOLLOWER).setTerm(1).build();
    var leader = vouched.toBuilder().setRole(ReplicaInfo.Role.LEADER).build();

    assertThat(FoundCommand.isHalfFounded(List.of(vouched, empty, empty))).isTrue();
    assertThat(FoundCommand.isHalfFounded(List.of(empty, empty, empty))).isFalse();
    assertThat(FoundCommand.isHalfFounded(List.of(leader, vouched, empty))).isFalse();
  }
}
