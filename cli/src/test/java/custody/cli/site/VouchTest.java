package custody.cli.site;

import static org.assertj.core.api.Assertions.assertThat;

import custody.api.ReplicaInfo;
import org.junit.jupiter.api.Test;

class VouchTest {
  @Test
  void aFollowerIsVouchedForOnlyWhileItHasNoLeader() {
    var follower = ReplicaInfo.newBuilder().setRole(ReplicaInfo.Role.FOLLOWER);
    assertThat(ReplicaCommand.mayNeedVouch(follower.build())).isTrue();
    assertThat(ReplicaCommand.mayNeedVouch(follower.setLeader("a:1").build())).isFalse();
  }
}
