package custody.replication;

import static custody.replication.Group.await;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import custody.replication.Group.Node;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ReplicaTest {
  @Test
  void replicatesTellsAndFailsOver(@TempDir Path root) throws IOException {
    try (var group = new Group(root, 3).startAll()) {
      group.write(20);
      group.write(1, (16 << 20) - 7);
      group.awaitAgreement();
      Node leader = group.leader();
      Node follower = group.followers().getFirst();
      follower.replica().tell(leader.number(), ByteString.copyFromUtf8("hi"));
      await("it is told", () -> leader.book().messages.contains(follower.number() + ":hi"));
      var passed = new AtomicBoolean();
      leader.replica().afterBarrier(leader.book().leadingTerm, () -> passed.set(true));
      await("the barrier is passed", passed::get);

      group.crash(leader.number());
      group.write(5);
      group.start(leader.number());
      group.awaitAgreement();
    }
  }

  @Test
  void aWipedReplicaIsRebuiltFromASnapshot(@TempDir Path root) throws IOException {
    var brief = new Retention(1 << 10, Duration.ofMillis(200), Duration.ofHours(1));
    try (var group = new Group(root, 3, brief).startAll()) {
      group.write(150, 1000);
      group.stop(3);
      group.wipe(3);
      group.write(5);
      Node rebuilt = group.start(3);
      group.awaitAgreement();
      assertThat(rebuilt.book().loads).isGreaterThan(1);

      group.nodes().forEach(node -> group.crash(node.number()));
      group.startAll().write(1);
      group.awaitAgreement();
    }
  }
}
