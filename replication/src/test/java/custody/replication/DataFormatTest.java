package custody.replication;

import static custody.replication.Group.await;
import static custody.replication.Group.holds;
import static custody.replication.ReplicaDataTest.awaitCompacted;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import custody.replication.Group.Node;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A replica of an earlier release runs until the format is raised, and never opens newer rows. */
class DataFormatTest {
  private static final String REFUSAL = "has format 5 and this release reads up to 4";
  private static final Retention ERASING = new Retention(1 << 10, ofMillis(200), ofSeconds(1));

  @TempDir Path root;

  @Test
  void aReplicaCanGoBackUntilAnEntryRaisesTheFormat() throws IOException {
    try (Group group = new Group(root, 3).startAll()) {
      group.write(3);
      int number = group.followers().getFirst().number();
      restart(group, number, 4);
      group.awaitAgreement();
      restart(group, number, 5);
      raiseFormat(group);

      assertThatThrownBy(() -> restart(group, number, 4)).hasMessageContaining(REFUSAL);
    }
  }

  @Test
  void oneThatMissedTheEntryGetsNoCopyUntilItIsUpgradedAndThenCannotGoBack() throws IOException {
    try (Group group = new Group(root, 3, ERASING).startAll()) {
      int number = group.followers().getFirst().number();
      group.stop(number);
      raiseFormat(group);
      group.write(20, 1 << 10);
      awaitCompacted(group);

      group.newestFormat = 4;
      Node old = group.start(number);
      await("it asks for a copy", () -> group.network.callBytes.get() > 0);
      holds("it has no newer row", () -> old.book().notes.isEmpty());
      restart(group, number, 5);
      group.awaitAgreement();

      assertThat(group.node(number).book().applies).as("entries applied from the log").isZero();
      assertThatThrownBy(() -> restart(group, number, 4)).hasMessageContaining(REFUSAL);
    }
  }

  private static void restart(Group group, int number, int newestFormat) throws IOException {
    group.stop(number);
    group.newestFormat = newestFormat;
    group.start(number);
  }

  private static void raiseFormat(Group group) {
    group.commitNote("format-5", ByteString.EMPTY);
    group.awaitAgreement();
  }
}
