package custody.replication;

import static custody.replication.Group.await;
import static custody.replication.Group.holds;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import custody.replication.Group.Node;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** R11, on real sockets and disks. */
class RestartTest {
  /** NATS lost committed data this way. */
  @ParameterizedTest(name = "wiped: {0}")
  @ValueSource(booleans = {true, false})
  void aReplicaThatLostACommitElectsNobody(boolean wiped, @TempDir Path root) throws IOException {
    try (var group = new Group(root, 3).startAll()) {
      group.write(3);
      group.awaitAgreement();
      group.stop(2);
      group.backUp(2);
      group.start(2);
      group.awaitAgreement();
      group.network.isolate(3);
      group.write(3);
      await("replica 3 does not lead", () -> group.node(3).book().leadingTerm == 0);
      group.crash(1);
      group.crash(2);
      if (wiped) {
        group.wipe(2);
      } else {
        group.rollBack(2);
      }
      group.network.heal();
      Node forgetful = group.start(2);

      await(
          "it has heard from replica 3",
          () -> group.hasLeader() || !forgetful.waitingFor().contains("replica 3"));
      holds(
          "nobody leads, and it sends nothing",
          () -> {
            forgetful.replica().tell(3, ByteString.copyFromUtf8("a signature"));
            return !group.hasLeader() && group.node(3).book().messages.isEmpty();
          });
      assertThat(forgetful.waitingFor()).startsWith("an answer from replica 1");

      group.start(1);
      group.write(1);
      group.awaitAgreement();
    }
  }

  @Test
  void aWholeGroupRestartsUnaidedWithOneDiskWiped(@TempDir Path root) throws IOException {
    try (var group = new Group(root, 3, Group.BRIEF).startAll()) {
      group.write(50, 1000);
      int leader = group.leader().number();
      group.nodes().forEach(node -> group.crash(node.number()));
      group.wipe(leader);
      group.startAll().write(1);
      group.awaitAgreement();
    }
  }

  @Test
  void oneOfFiveRejoinsWhileAnotherIsDown(@TempDir Path root) throws IOException {
    try (var group = new Group(root, 5).startAll()) {
      group.write(3);
      group.awaitAgreement();
      group.crash(4);
      group.crash(5);
      group.wipe(5);
      group.start(5);
      group.awaitAgreement();
      group.crash(3);
      group.write(3);
    }
  }

  @Test
  void anOperatorCanVouchForADisk(@TempDir Path root) throws IOException {
    try (var group = new Group(root, 3).startAll()) {
      group.write(3);
      group.awaitAgreement();
      group.crash(2);
      group.crash(3);
      Node restarted = group.start(2);
      holds("it waits", () -> !restarted.waitingFor().isEmpty());
      restarted.replica().vouch();
      group.write(3);
      group.awaitAgreement();
    }
  }
}
