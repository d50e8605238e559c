package custody.replication.raft;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import custody.replication.raft.World.Packet;
import custody.replication.raft.World.Run;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A leader learns quickly that it still leads, and never from an answer that came too early. */
class ConfirmationTest {
  private final World world = new World(1, 3).calm();
  private final Run leader = world.awaitLeader();
  private final List<String> passed = new ArrayList<>();

  @Test
  void aConfirmationWaitsForNoSyncThoughAReadDoes() {
    world.syncsHang = true;
    leader.raft.propose(leader.raft.term(), ByteString.copyFromUtf8("a big entry"));
    leader.read(() -> passed.add("read"));
    leader.confirm(() -> passed.add("confirmation"));
    world.settle();
    assertThat(passed).containsExactly("confirmation");
    world.syncsHang = false;
    world.settle();
    assertThat(passed).containsExactly("confirmation", "read");
  }

  @Test
  void answersThatWereAlreadyOnTheirWayDoNotCount() {
    leader.confirm(() -> passed.add("before"));
    while (!world.packets.stream().allMatch(Packet::isReply)) {
      world.deliver(world.packets.removeFirst());
    }
    world.stall(leader);
    world.write();
    leader.confirm(() -> passed.add("after"));
    world.cut = it -> it.message().getTerm() > leader.raft.term();
    world.wake(leader);
    assertThat(passed).containsExactly("before");
  }
}
