package custody.replication;

import static com.google.common.util.concurrent.Uninterruptibles.sleepUninterruptibly;
import static custody.replication.Group.await;
import static custody.replication.Group.holds;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import custody.replication.Group.Node;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Leading, reading and changing members, on real sockets and disks. */
class ReplicaTest {
  @Test
  void replicatesTellsAndFailsOver(@TempDir Path root) throws IOException {
    try (var group = new Group(root, 3).startAll()) {
      group.write(20);
      group.write(1, (16 << 20) - 7);
      group.awaitAgreement();
      Node leader = group.leader();
      Node follower = group.followers().getFirst();
      await(
          "it is told",
          () -> {
            follower.replica().tell(leader.number(), ByteString.copyFromUtf8("hi"));
            return leader.book().messages.contains(follower.number() + ":hi");
          });
      var passed = new AtomicBoolean();
      await(
          "a barrier is passed",
          () -> {
            group.leader().read(() -> passed.set(true));
            return passed.get();
          });

      group.crash(leader.number());
      group.write(5);
      group.start(leader.number());
      group.awaitAgreement();
    }
  }

  @Test
  void aReplicaWithEntriesToApplyHearsOnlyTheMessagesThatMayOvertakeThem(@TempDir Path root)
      throws IOException {
    try (var group = new Group(root, 3).startAll()) {
      group.write(1);
      group.awaitAgreement();
      Node behind = group.followers().getFirst();
      Node teller = group.followers().getLast();
      Notebook book = behind.book();
      book.mayDecode = new CompletableFuture<>();
      try {
        // A big entry is decoded on a thread of its own.
        group.write(1, 1 << 20);
        await("it is stuck in the entry", () -> book.mayDecode.getNumberOfDependents() > 0);
        await(
            "it hears the urgent message",
            () -> {
              teller.replica().tell(behind.number(), ByteString.copyFromUtf8("ordinary"));
              teller.replica().tell(behind.number(), ByteString.copyFromUtf8("urgent"));
              return book.messages.size() > 1;
            });
        assertThat(book.messages).containsOnly(teller.number() + ":urgent");
      } finally {
        book.mayDecode.complete(true);
      }
      await("it hears the rest", () -> book.messages.contains(teller.number() + ":ordinary"));
    }
  }

  @Test
  void aCutOffLeaderAnswersNoReadAndCommitsNothing(@TempDir Path root) throws IOException {
    try (var group = new Group(root, 3).startAll()) {
      group.write(3);
      Node old = group.leader();
      group.network.isolate(old.number());
      var answered = new AtomicBoolean();
      old.read(() -> answered.set(true));
      old.propose("lost");
      group.write(3);
      group.network.heal();
      group.awaitAgreement();
      assertThat(answered).isFalse();
    }
  }

  /** Each stall is a fifth of an election timeout, so its followers have no cause to stand. */
  @Test
  void aLeaderThatKeepsStallingHandsOver(@TempDir Path root) throws IOException {
    try (var group = new Group(root, 3).startAll()) {
      group.write(1);
      Node ill = group.leader();
      Runnable stall = () -> sleepUninterruptibly(Group.ELECTION_TIMEOUT.dividedBy(5));
      var stalls = ill.loop().scheduleWithFixedDelay(stall, 0, 5, MILLISECONDS);

      await("another replica leads", () -> group.leader().number() != ill.number());

      stalls.cancel(false);
      group.write(1);
      group.awaitAgreement();
    }
  }

  @Test
  void aLeaderWithNoHeirIsDeposedBeforeItsRowsClose(@TempDir Path root) throws IOException {
    try (var group = new Group(root, 1).startAll()) {
      Node only = group.leader();

      group.stop(1);

      assertThat(only.book().leadingTerm).isZero();
    }
  }

  @Test
  void aRollingRestartLosesNothing(@TempDir Path root) throws IOException {
    try (var group = new Group(root, 3).startAll()) {
      for (int i = 0; i < 4; i++) {
        group.write(3);
        group.awaitAgreement();
        int leader = group.leader().number();
        group.stop(leader);
        group.write(3);
        group.start(leader);
      }
      group.awaitAgreement();
    }
  }

  @Test
  void replacesADeadReplicaThenGrowsToFive(@TempDir Path root) throws Exception {
    try (var group = new Group(root, 3, Group.BRIEF).startAll()) {
      group.write(30, 1000);
      group.awaitAgreement();
      group.crash(3);
      Node recruit = group.start(4, group.addresses(1, 2, 4));
      holds("a recruit does not serve", () -> !recruit.waitingFor().isEmpty());
      group.changeMembers(group.addresses(1, 2, 4));
      group.write(3);

      var five = group.addresses(1, 2, 4, 5, 6);
      group.start(5, five);
      group.start(6, five);
      group.changeMembers(five);
      group.write(1);
      group.awaitAgreement();

      // The log outranks the configuration, which still lists 1, 2 and 3 for the founders.
      group.nodes().forEach(node -> group.crash(node.number()));
      group.start(1);
      group.start(2);
      for (int number = 4; number <= 6; number++) {
        group.start(number, five);
      }
      group.awaitAgreement();
      group.crash(1);
      group.crash(2);
      group.write(3);
      assertThat(group.leader().replica().members()).isEqualTo(five);
    }
  }

  @Test
  void refusesBadUse(@TempDir Path root) throws IOException {
    try (var group = new Group(root, 1).startAll()) {
      group.write(1);
      Replica replica = group.leader().replica();
      assertThatThrownBy(() -> replica.propose(1, ByteString.copyFrom(new byte[17 << 20])))
          .hasMessageContaining("at most 16 MiB");
      assertThat(replica.changeMembers(group.addresses())).isCompletedExceptionally();
      assertThatThrownBy(() -> group.start(1)).hasMessageContaining("another replica is using");
      assertThatThrownBy(() -> group.start(2)).hasMessageContaining("not among the members");
      group.write(1);
    }
  }
}
