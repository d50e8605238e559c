package custody.replication;

import static custody.replication.Group.await;
import static custody.replication.ReplicaDataTest.awaitCompacted;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** No process has its first page mapped, so Linux answers a read of /proc/self/mem with EIO. */
class BadSectorTest {
  @TempDir Path root;

  @ParameterizedTest
  @CsvSource({"., state", "rows, MANIFEST", "rows, CURRENT"})
  void aFileThatStillCannotBeReadIsRebuilt(String folder, String name) throws IOException {
    try (Group group = filled()) {
      spoil(group, 3, folder, name);
      failToStart(group, 3);
      await("it starts", () -> catchThrowable(() -> group.start(3)) == null);
      group.write(1);
      group.awaitAgreement();
      assertThat(group.directory(3).resolve("damaged/report.txt"))
          .content()
          .contains("cannot read", name);
    }
  }

  @Test
  void itIsRebuiltThoughTheOthersHaveRestartedAndWaitForIt() throws IOException {
    try (Group group = filled()) {
      group.crash(1);
      group.crash(2);
      spoil(group, 3, "rows", "MANIFEST");
      failToStart(group, 3);
      group.start(1);
      group.start(2);
      await("it starts", () -> catchThrowable(() -> group.start(3)) == null);
      group.write(1);
      group.awaitAgreement();
    }
  }

  @Test
  void butNotWhileAnotherIsBeingRebuilt() throws IOException {
    try (Group group = filled()) {
      group.stop(2);
      group.wipe(2);
      group.network.lastCallByte = 0;
      Group.Node rebuilding = group.start(2);
      await("it has a floor", () -> rebuilding.waitingFor().startsWith("its log"));
      Path file = spoil(group, 3, ".", "state");
      failToStart(group, 3);
      failToStart(group, 3);

      restore(3, file);
      group.network.lastCallByte = Long.MAX_VALUE;
      group.start(3);
      group.awaitAgreement();
    }
  }

  @Test
  void aFaultThatHasPassedCostsNoData() throws IOException {
    try (Group group = filled()) {
      Path file = spoil(group, 3, ".", "state");
      failToStart(group, 3);
      restore(3, file);
      group.start(3);
      group.awaitAgreement();
      assertThat(group.directory(3).resolve("damaged")).doesNotExist();
    }
  }

  @Test
  void aFaultThatAMajoritySharesCostsNoData() throws IOException {
    try (Group group = filled()) {
      List<Group.Node> followers = group.followers();
      int first = followers.getFirst().number();
      int second = followers.getLast().number();
      Path ofFirst = spoil(group, first, ".", "state");
      failToStart(group, first);
      Path ofSecond = spoil(group, second, ".", "state");
      failToStart(group, first);

      restore(first, ofFirst);
      restore(second, ofSecond);
      group.start(first);
      group.start(second);
      group.awaitAgreement();
      assertThat(group.directory(first).resolve("damaged")).doesNotExist();
    }
  }

  @Test
  void aCopyThatCannotBeReadIsBegunAgain() throws IOException {
    try (Group group = filled()) {
      group.stop(3);
      group.wipe(3);
      group.network.lastCallByte = 0;
      group.start(3);
      Path copy = group.directory(3).resolve("incoming/rows");
      await("it is copying", () -> Files.exists(copy.resolve("CURRENT")));
      spoil(group, 3, "../incoming/rows", "CURRENT");
      group.network.lastCallByte = Long.MAX_VALUE;
      group.start(3);
      await("it fails", () -> !group.failures.isEmpty());
      group.stop(3);
      group.failures.clear();

      group.start(3);
      group.awaitAgreement();
    }
  }

  private Group filled() throws IOException {
    var group = new Group(root, 3, Group.BRIEF).startAll();
    group.write(3, 2000);
    group.awaitAgreement();
    awaitCompacted(group);
    return group;
  }

  private Path spoil(Group group, int number, String folder, String name) throws IOException {
    group.stop(number);
    File directory = group.directory(number).resolve("replica").resolve(folder).toFile();
    Path file =
        Stream.of(requireNonNull(directory.listFiles((_, it) -> it.startsWith(name))))
            .map(File::toPath)
            .max(Path::compareTo)
            .orElseThrow();
    Files.move(file, root.resolve("sound-" + number));
    return Files.createSymbolicLink(file, Path.of("/proc/self/mem"));
  }

  private void restore(int number, Path file) throws IOException {
    Files.move(root.resolve("sound-" + number), file, StandardCopyOption.REPLACE_EXISTING);
  }

  private static void failToStart(Group group, int number) {
    assertThatThrownBy(() -> group.start(number)).hasMessageContaining("Input/output error");
  }
}
