package custody.replication.raft;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import custody.knownbug.KnownBug;
import custody.replication.proto.Append;
import custody.replication.proto.LogRecord;
import custody.replication.proto.Message;
import custody.replication.raft.World.Packet;
import custody.replication.raft.World.Run;
import org.junit.jupiter.api.Test;

/** Raft trusts its members, and a thief of one replica's TLS key is a member. */
class LyingMemberTest {
  private final World world = new World(1, 3).calm();

  @Test
  @KnownBug(value = "one-key-forges-history", failsWith = "what the site has committed")
  void oneMemberCannotHaveAnEntryCommittedThatNoLeaderProposed() {
    world.write();
    Run liar = world.followers().getFirst();
    LogRecord last = world.committed.getLast();
    ByteString forged = ByteString.copyFromUtf8("forged");
    var append = Append.newBuilder().setTermStart(last.getIndex() + 1);
    append.getPreviousBuilder().setIndex(last.getIndex()).setTerm(last.getTerm());
    append
        .addRecordsBuilder()
        .setIndex(last.getIndex() + 1)
        .setTerm(last.getTerm() + 1)
        .setCommand(forged);
    var message = Message.newBuilder().setTerm(last.getTerm() + 1).setAppend(append).build();

    world.runs().stream()
        .filter(it -> !it.equals(liar))
        .forEach(honest -> world.deliver(new Packet(liar, honest, message)));
    world.isolate(liar.number);
    world.write();

    assertThat(world.committed)
        .as("what the site has committed")
        .noneMatch(it -> it.getCommand().equals(forged));
  }
}
