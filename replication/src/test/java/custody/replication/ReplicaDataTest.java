package custody.replication;

import static custody.replication.Group.await;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.Collections.disjoint;
import static java.util.Collections.max;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.util.concurrent.Uninterruptibles;
import custody.replication.Group.Node;
import custody.replication.disk.CorruptionException;
import custody.replication.disk.Durable;
import java.io.File;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Compaction, copies of the rows, and disks that fail. */
class ReplicaDataTest {
  @Test
  void aReplicaThatLearnedByCopyCanLeadWithAllOfIt(@TempDir Path root) throws Exception {
    try (var group = new Group(root, 3, Group.BRIEF).startAll()) {
      group.write(50, 20_000);
      awaitCompacted(group);
      group.stop(3);
      group.wipe(3);
      group.write(5);
      Node rebuilt = group.start(3);
      group.awaitAgreement();
      assertThat(rebuilt.book().loads).isGreaterThan(1);

      group.changeMembers(group.addresses(3));
      await("the others stop", () -> group.failures.size() == 2);
      assertThat(group.failures)
          .allMatch(RemovedException.class::isInstance)
          .anyMatch(it -> String.valueOf(it.getMessage()).startsWith("replica 1 was removed"));
      group.failures.clear();
      assertThat(contains(group.directory(1), "note-")).as("a removed replica erases").isFalse();
      await("it leads", () -> rebuilt.replica().status().leading());
      group.write(1);
      assertThat(rebuilt.book().notes).isEqualTo(group.committed);
    }
  }

  @Test
  void aReplicaIsRebuiltFromAFollowerIfTheLeadersFilesAreDamaged(@TempDir Path root)
      throws IOException {
    try (var group = new Group(root, 3, Group.BRIEF).startAll()) {
      group.write(1, 20_000);
      group.awaitAgreement();
      awaitCompacted(group);
      int wiped = group.followers().getFirst().number();
      group.stop(wiped);
      group.wipe(wiped);
      int damaged = group.leader().number();
      flipABit(group.directory(damaged).resolve("replica/rows"), ".sst");
      Node rebuilt = group.start(wiped);
      await("the leader is told, and stops", () -> !group.failures.isEmpty());
      assertThat(group.failures.removeFirst()).isInstanceOf(CorruptionException.class);
      assertThat(rebuilt.book().loads).isGreaterThan(1);

      group.stop(damaged);
      group.start(damaged);
      group.awaitAgreement();
      assertThat(group.directory(damaged).resolve("damaged")).isNotEmptyDirectory();
    }
  }

  @Test
  void damageInATableThatNobodyReadsIsFound(@TempDir Path root) throws IOException {
    try (var group = new Group(root, 3, Group.BRIEF).startAll()) {
      group.write(1, 20_000);
      group.awaitAgreement();
      awaitCompacted(group);
      Path sound = group.directory(1).resolve("replica/rows");
      Path damaged = group.directory(2).resolve("replica/rows");
      flipABit(damaged, ".sst");
      tables(sound).forEach(table -> assertThat(table.setLastModified(1)).isTrue());
      tables(damaged).forEach(table -> assertThat(table.setLastModified(1)).isTrue());

      await("the damage is found", () -> !group.failures.isEmpty());
      Throwable found = group.failures.removeFirst();
      assertThat(found).isInstanceOf(CorruptionException.class);
      assertThat(tables(damaged)).anyMatch(table -> found.toString().contains(table.getName()));
      assertThat(group.node(2).waitingFor()).contains("failed");
      await("the rest is checked", () -> tables(sound).allMatch(it -> it.lastModified() > 1));
    }
  }

  @Test
  void aReplicaThatWasAwayNeedsNoCopyThoughTheOthersRestarted(@TempDir Path root)
      throws IOException {
    try (var group = new Group(root, 3, Group.BRIEF).startAll()) {
      group.write(3);
      group.awaitAgreement();
      group.stop(3);
      Path log = group.directory(1).resolve("replica/log");
      while (requireNonNull(log.toFile().list()).length < 8) {
        group.write(1, 2000);
      }
      group.crash(1);
      group.crash(2);
      group.startAll().awaitAgreement();
      assertThat(group.node(3).book().loads).isEqualTo(1);
      awaitCompacted(group);
    }
  }

  @Test
  void norDoesOneThatLeftJustAsTheLogWasCompacted(@TempDir Path root) throws IOException {
    try (var group = new Group(root, 3, Group.BRIEF).startAll()) {
      group.write(3);
      group.awaitAgreement();
      awaitCompacted(group);
      group.crash(3);
      Path log = group.directory(1).resolve("replica/log");
      while (requireNonNull(log.toFile().list()).length < 8) {
        group.write(1, 2000);
      }
      group.crash(1);
      group.crash(2);
      group.startAll().awaitAgreement();
      assertThat(group.node(3).book().loads).as("its rows were not copied").isEqualTo(1);
    }
  }

  @Test
  void dataOfAnotherOwnerIsRefusedAndLeftWhole(@TempDir Path root) throws IOException {
    try (var group = new Group(root, 1).startAll()) {
      group.write(3);
      group.stop(1);
      String owner = group.owner;
      group.owner = "another root key";
      assertThatThrownBy(() -> group.start(1))
          .isInstanceOf(IllegalArgumentException.class)
          .hasMessageContaining("another site or installation");
      group.owner = owner;
      group.startAll().awaitAgreement();
    }
  }

  @Test
  void aRestartDoesNotReplayHistory(@TempDir Path root) throws IOException {
    try (var group = new Group(root, 3, Group.BRIEF).startAll()) {
      group.write(100);
      group.awaitAgreement();
      awaitCompacted(group);
      group.nodes().forEach(node -> group.crash(node.number()));
      group.startAll().write(1);
      group.awaitAgreement();
      assertThat(group.nodes()).allMatch(node -> node.book().applies == 1);
    }
  }

  @Test
  void deletedRowsLeaveTheDisk(@TempDir Path root) throws IOException {
    var eager = new Retention(1 << 10, Duration.ofMillis(200), Duration.ofMillis(200));
    try (var group = new Group(root, 1, eager).startAll()) {
      String secret = "Zq8-xK3_vT7";
      group.leader().propose(secret);
      await("it is in the rows", () -> contains(root.resolve("replica-1/replica/rows"), secret));
      group.leader().propose("erase");
      await("it is in no file", () -> !contains(root, secret));
    }
  }

  @Test
  void aReplicaPurgesInItsSlotWithoutWaitingForACompaction(@TempDir Path root) throws IOException {
    var onlyWhenFull = new Retention(16 << 10, Duration.ofDays(100), Duration.ofSeconds(8));
    try (var group = new Group(root, 1, onlyWhenFull).startAll()) {
      String secret = "Zq8-xK3_vT7";
      Path rows = group.directory(1).resolve("replica/rows");
      group.write(secret, 100_000);
      await("it is in the rows", () -> contains(rows, secret));
      group.strike(0);
      // The last compaction writes the deletion, and comes before a purge is overdue.
      group.write(1, 100_000);

      await("it has left the rows", () -> !contains(rows, secret));
    }
  }

  @Test
  void restartsPutOffNoErasure(@TempDir Path root) throws IOException {
    var seldom = new Retention(1 << 20, Duration.ofDays(100), Duration.ofMillis(1));
    try (var group = new Group(root, 1, seldom).startAll()) {
      String secret = "Zq8-xK3_vT7";
      group.write(secret, 100);
      group.strike(0);
      for (int starts = 1; contains(root, secret); starts++) {
        assertThat(starts).as("starts, each longer than the last").isLessThan(25);
        group.stop(1);
        Node node = group.start(1);
        await("it has applied its log", () -> node.book().notes.contains(Notebook.STRUCK));
        Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(200L * starts));
      }
    }
  }

  @Test
  void deletedRowsLeaveTheDiskWhileAMemberIsAway(@TempDir Path root) throws IOException {
    var eager = new Retention(1 << 10, Duration.ofMillis(200), Duration.ofMillis(200));
    try (var group = new Group(root, 3, eager).startAll()) {
      group.write(1);
      group.awaitAgreement();
      int away = group.followers().getFirst().number();
      group.stop(away);
      String secret = "Zq8-xK3_vT7";
      Path rows = group.directory(group.leader().number()).resolve("replica/rows");
      group.leader().propose(secret);
      await("it is in the rows", () -> contains(rows, secret));
      group.leader().propose("erase");
      await("it is in no file", () -> !contains(root, secret));

      Node back = group.start(away);
      await("the member is rebuilt from a copy", () -> back.book().loads > 1);
      assertThat(back.book().notes).isEmpty();
    }
  }

  @Test
  void anExpiredLogIsErasedWithoutWaitingForACompaction(@TempDir Path root) throws IOException {
    var onlyWhenFull = new Retention(16 << 10, Duration.ofDays(100), Duration.ofSeconds(5));
    try (var group = new Group(root, 3, onlyWhenFull)) {
      group.table = Database.LARGE_VALUES;
      group.startAll().write(1);
      group.awaitAgreement();
      group.stop(group.followers().getFirst().number());
      String secret = "Zq8-xK3_vT7";
      List<Path> first = newestSegments(group);
      group.write(secret, 100_000);
      await("it is on disk", () -> contains(root, secret));
      // The value starts a compaction of its own, which must not pass for one of those below.
      await("each log has a new segment", () -> disjoint(first, newestSegments(group)));
      group.strike(1);
      group.awaitAgreement();

      // After two compactions, the log keeps the value only for the member that is away.
      for (int compactions = 0; compactions < 2; compactions++) {
        List<Path> before = newestSegments(group);
        group.write(1, 100_000);
        await("each log has a new segment", () -> disjoint(before, newestSegments(group)));
      }

      await("it is in no file", () -> !contains(root, secret));
    }
  }

  private static List<Path> newestSegments(Group group) {
    return group.nodes().stream()
        .map(node -> group.directory(node.number()).resolve("replica/log").toFile())
        .map(log -> max(List.of(requireNonNull(log.listFiles()))).toPath())
        .toList();
  }

  @Test
  void largeValuesAreScrubbedRepairedCopiedAndErased(@TempDir Path root) throws IOException {
    var eager = new Retention(64 << 10, Duration.ofMillis(200), Duration.ofSeconds(20));
    try (var group = new Group(root, 3, eager)) {
      group.table = Database.LARGE_VALUES;
      String secret = "Zq8-xK3_vT7";
      group.startAll().write(secret, 20_000);
      group.write(9, 20_000);
      group.awaitAgreement();
      awaitCompacted(group);

      Path damaged = group.directory(2).resolve("replica");
      overwrite(damaged, "note-5");
      assertThat(damaged.resolve("checked").toFile().setLastModified(1)).isTrue();
      await("the damage is found", () -> !group.failures.isEmpty());
      assertThat(group.failures.removeFirst()).hasMessageContaining(".values fails its checksum");
      group.stop(2);
      group.start(2);
      group.awaitAgreement();

      group.stop(3);
      group.wipe(3);
      group.start(3);
      group.awaitAgreement();

      group.strike(0);
      await("it is in no file", () -> !contains(root, secret));
      group.nodes().forEach(node -> group.crash(node.number()));
      group.startAll().awaitAgreement();
    }
  }

  private static void overwrite(Path directory, String text) throws IOException {
    for (File file :
        requireNonNull(
            directory.resolve("rows").toFile().listFiles((_, name) -> name.endsWith(".values")))) {
      int at = Files.readString(file.toPath(), ISO_8859_1).indexOf(text);
      if (at >= 0) {
        try (var open = new RandomAccessFile(file, "rw")) {
          open.seek(at);
          open.write('?');
        }
      }
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"state", "log", "rows"})
  void aCorruptDiskIsRebuilt(String part, @TempDir Path root) throws IOException {
    var retention = part.equals("rows") ? Group.BRIEF : Retention.DEFAULT;
    try (var group = new Group(root, 3, retention).startAll()) {
      for (int i = 0; i < 10; i++) {
        group.write(1, 100);
        group.awaitAgreement();
      }
      if (part.equals("rows")) {
        awaitCompacted(group);
      }
      group.stop(3);
      flipABit(
          group.directory(3).resolve("replica").resolve(part), part.equals("rows") ? ".sst" : "");
      group.start(3);
      group.write(1);
      group.awaitAgreement();
      Path damaged = group.directory(3).resolve("damaged");
      await("no value is left in the damaged files", () -> !contains(damaged, "note-"));
      assertThat(damaged.resolve("report.txt")).content().contains("Corruption", "damaged/log/");
    }
  }

  @Test
  void damagedDataIsKeptWhileItMayBeTheLastCopy(@TempDir Path root) throws IOException {
    try (var group = new Group(root, 3).startAll()) {
      group.write(3);
      group.awaitAgreement();
      group.nodes().forEach(node -> group.crash(node.number()));
      flipABit(group.directory(3).resolve("replica/state"), "");
      Path damaged = group.directory(3).resolve("damaged");

      group.start(3);
      Group.holds("it is kept", () -> contains(damaged, "note-2"));

      group.start(1);
      group.start(2);
      await("it is erased", () -> !contains(damaged, "note-"));
      group.awaitAgreement();
    }
  }

  @Test
  void aReplicaThatCannotWriteStopsAndTheRestGoOn(@TempDir Path root) throws IOException {
    try (var group = new Group(root, 3, Group.BRIEF).startAll()) {
      group.write(3);
      group.awaitAgreement();
      Node failing = group.leader();
      Path log = group.directory(failing.number()).resolve("replica/log");
      Durable.rename(log, root.resolve("unplugged"));
      while (group.failures.isEmpty()) {
        group.write(1);
      }
      assertThat(group.failures.removeFirst()).hasMessageContaining(log.toString());
      assertThat(failing.waitingFor()).startsWith("a restart, since it failed");
      group.write(3);

      group.stop(failing.number());
      Durable.rename(root.resolve("unplugged"), log);
      group.start(failing.number());
      group.awaitAgreement();
    }
  }

  @Test
  void anEntryThatFailsHalfWayLeavesNoWrites(@TempDir Path root) throws IOException {
    try (var group = new Group(root, 1, Group.BRIEF).startAll()) {
      group.write(3);
      group.leader().propose("poison");
      await("it fails", () -> !group.failures.isEmpty());
      group.stop(1);
      Node again = group.start(1);
      await("it fails at the same entry", () -> group.failures.size() == 2);
      assertThat(again.book().notes).isEqualTo(group.committed);
      group.failures.clear();
    }
  }

  private static Stream<File> tables(Path rows) {
    return Stream.of(requireNonNull(rows.toFile().listFiles((_, name) -> name.endsWith(".sst"))));
  }

  static void flipABit(Path directory, String suffix) throws IOException {
    for (Path file : files(directory)) {
      byte[] bytes = Files.readAllBytes(file);
      if (bytes.length > 20 && file.toString().endsWith(suffix)) {
        bytes[20] ^= 1;
        Files.write(file, bytes, StandardOpenOption.WRITE);
      }
    }
  }

  static void awaitCompacted(Group group) {
    for (Node node : group.nodes()) {
      Path log = group.directory(node.number()).resolve("replica/log");
      await("the log is compacted", () -> !contains(log, "note-"));
    }
  }

  static boolean contains(Path directory, String text) {
    while (true) {
      try {
        for (Path file : files(directory)) {
          if (Files.readString(file, ISO_8859_1).contains(text)) {
            return true;
          }
        }
        return false;
      } catch (IOException | UncheckedIOException e) {
        // A file that vanished may have been rewritten under another name, so look again.
        assertThat(e instanceof UncheckedIOException ? e.getCause() : e)
            .isInstanceOf(NoSuchFileException.class);
      }
    }
  }

  private static List<Path> files(Path directory) throws IOException {
    try (var files = Files.walk(directory)) {
      return files.filter(Files::isRegularFile).toList();
    }
  }
}
