package custody.replication;

import static custody.replication.Group.await;
import static custody.replication.ReplicaDataTest.awaitCompacted;
import static custody.replication.ReplicaDataTest.contains;
import static java.time.Duration.ofDays;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static java.util.Objects.requireNonNull;
import static java.util.function.Predicate.not;
import static org.assertj.core.api.Assertions.assertThat;

import custody.replication.Group.Node;
import java.io.File;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A copy of the rows fetches only what differs, ends on any link, and puts off no erasure. */
class CopyTest {
  private static final int MIB = 1 << 20;
  private static final int NOTE_BYTES = 64 << 10;
  private static final Retention ERASING = new Retention(1 << 10, ofMillis(200), ofSeconds(1));
  private static final String SECRET = "Zq8-xK3_vT7";
  private static final String LATER_SECRET = "Wp4_mB9-cR2";

  @TempDir Path root;

  /** The copy takes eight times as long as the source keeps its log, or any of its files. */
  @Test
  void aCopyEndsThoughItsLinkIsSlowAndErasuresNeverStop() throws IOException {
    try (Group group = new Group(root, 3, ERASING).startAll()) {
      int number = stopAFollower(group);
      addMebibytes(group, 16);
      group.network.callBytesPerSecond = 2 * MIB;
      Node slow = group.start(number);
      for (int note = 0; slow.book().notes.isEmpty(); note++) {
        assertThat(group.network.callBytes.get() / MIB).as("MiB sent").isLessThan(24);
        group.write("", NOTE_BYTES / 4);
        group.strike(note);
        long sent = group.network.callBytes.get();
        await(
            "more is sent",
            () -> group.network.callBytes.get() > sent + MIB / 4 || !slow.book().notes.isEmpty());
      }
      group.write(1);
      group.awaitAgreement();
    }
  }

  @Test
  void erasedValuesLeaveEveryReplicasFilesWhileOneIsStillCopying() throws IOException {
    try (Group group = new Group(root, 3, ERASING).startAll()) {
      group.write(SECRET, NOTE_BYTES);
      group.write(LATER_SECRET, NOTE_BYTES);
      group.awaitAgreement();
      awaitCompacted(group);
      int number = stopAFollower(group);
      Path data = group.directory(number);
      group.strike(0);
      addMebibytes(group, 40);
      assertThat(contains(data, SECRET)).isTrue();

      group.network.callBytesPerSecond = MIB / 2;
      Node slow = group.start(number);
      await("what was erased while it was away is in no file", () -> !contains(root, SECRET));
      await("the copy goes on", () -> contains(data.resolve("incoming"), "note-9 "));
      assertThat(contains(data, LATER_SECRET)).isTrue();
      group.strike(1);
      await("what was erased since is in no file", () -> !contains(root, LATER_SECRET));
      assertThat(slow.book().notes).as("it is still copying").isEmpty();

      group.network.callBytesPerSecond = Long.MAX_VALUE;
      group.awaitAgreement();
    }
  }

  @Test
  void erasedValuesLeaveACopyThatNoSourceWillAnswer() throws IOException {
    try (Group group = new Group(root, 3, ERASING).startAll()) {
      group.write(SECRET, NOTE_BYTES);
      group.awaitAgreement();
      awaitCompacted(group);
      int number = stopAFollower(group);
      group.strike(0);
      addMebibytes(group, 1);
      assertThat(contains(group.directory(number), SECRET)).isTrue();

      group.network.lastCallByte = 0;
      group.start(number);
      await("what was erased while it was away is in no file", () -> !contains(root, SECRET));

      group.network.lastCallByte = Long.MAX_VALUE;
      group.awaitAgreement();
    }
  }

  /**
   * The value comes after two rounds of comparing, which take 9 KiB each. The first is sent twice,
   * since the replica drops its own data meanwhile.
   */
  @Test
  void erasedValuesLeaveACopyBeforeItsComparisonReachesThem() throws IOException {
    try (Group group = new Group(root, 3, ERASING).startAll()) {
      addMebibytes(group, 33);
      group.write(SECRET, NOTE_BYTES);
      group.awaitAgreement();
      awaitCompacted(group);
      int number = stopAFollower(group);
      group.strike(group.committed.size() - 1);
      addMebibytes(group, 1);
      assertThat(contains(group.directory(number), SECRET)).isTrue();

      group.network.callBytes.set(0);
      group.network.callBytesPerSecond = 1 << 10;
      group.start(number);
      await("its files lack it", () -> !contains(group.directory(number), SECRET));
      assertThat(group.network.callBytes).as("bytes compared").hasValueLessThan(24 << 10);
      group.network.callBytesPerSecond = Long.MAX_VALUE;
      group.awaitAgreement();
    }
  }

  /** Each connection carries one of the comparison's three rounds. */
  @Test
  void aComparisonGoesOnFromWhereItsLinkBroke() throws IOException {
    try (Group group = new Group(root, 3, Group.BRIEF).startAll()) {
      addMebibytes(group, 33);
      // So the span that differs holds no big note, which no connection could carry.
      group.write(1, 2 << 10);
      group.awaitAgreement();
      awaitCompacted(group);
      int number = stopAFollower(group);
      group.backUp(number);
      group.start(number);
      group.write(1, 2 << 10);
      group.awaitAgreement();
      awaitCompacted(group);
      group.stop(number);
      group.rollBack(number);

      group.network.callBytes.set(0);
      group.network.bytesPerCall = 12 << 10;
      Node node = group.start(number);
      long enough = 8 * group.network.bytesPerCall;
      BooleanSupplier hasCopy = () -> node.book().loads > 1;
      await("it has tried", () -> hasCopy.getAsBoolean() || group.network.callBytes.get() > enough);
      assertThat(hasCopy.getAsBoolean()).as("it has its copy").isTrue();
    }
  }

  @Test
  void aCopyEndsWholeThoughItsLinkKeepsBreakingAndWritesGoOn() throws IOException {
    try (Group group = filled()) {
      int number = stopAFollower(group);
      group.wipe(number);
      group.network.bytesPerCall = MIB / 2;
      group.network.callBytesPerSecond = 4 * MIB;
      Node node = group.start(number);
      for (int note = 0; node.book().notes.isEmpty() && note < 100; note++) {
        group.strike(note);
        group.write("", 1 << 10);
        long sent = group.network.callBytes.get();
        await(
            "more is sent",
            () -> group.network.callBytes.get() > sent + MIB / 8 || !node.book().notes.isEmpty());
      }
      group.awaitAgreement();
    }
  }

  @Test
  void aCopyDoesNotWaitForASourceThatHasDied() throws IOException {
    try (Group group = filled()) {
      int source = group.leader().number();
      int number = stopAFollower(group);
      group.wipe(number);
      group.network.callBytesPerSecond = MIB;
      group.start(number);
      await("the copy is under way", () -> group.network.callBytes.get() > MIB);
      group.stop(source);
      group.network.callBytesPerSecond = Long.MAX_VALUE;
      group.awaitAgreement();
      assertThat(group.network.refusedCalls).as("dials of the dead one").hasValueLessThan(99);
    }
  }

  @Test
  void norForOneThatHasFrozen() throws IOException {
    try (Group group = filled()) {
      int source = group.leader().number();
      int number = stopAFollower(group);
      group.wipe(number);
      group.network.callBytesPerSecond = MIB;
      Node copying = group.start(number);
      await("the copy is under way", () -> group.network.callBytes.get() > MIB);
      group.network.isolate(source);
      group.network.callBytesPerSecond = Long.MAX_VALUE;
      long sent = group.network.callBytes.get();
      await("it copies from the other", () -> group.network.callBytes.get() > sent + MIB);
      await("it has its copy", () -> copying.waitingFor().isEmpty());
      group.network.heal();
      group.write(1);
      group.awaitAgreement();
    }
  }

  @Test
  void aValueThatIsErasedAsACopyEndsLeavesItOnceItIsAdopted() throws IOException {
    try (Group group = new Group(root, 3, Group.BRIEF).startAll()) {
      group.write(SECRET, NOTE_BYTES);
      group.awaitAgreement();
      awaitCompacted(group);
      int number = stopAFollower(group);
      group.backUp(number);
      group.start(number);
      group.strike(0);
      addMebibytes(group, 1);
      group.stop(number);
      group.rollBack(number);

      // The copy is adopted long before it would be purged itself.
      group.retention = new Retention(1 << 10, ofMillis(200), ofSeconds(5));
      Node node = group.start(number);
      group.awaitAgreement();
      assertThat(node.book().loads).as("it needed a copy").isGreaterThan(1);
      await("its files lack it", () -> !contains(group.directory(number), SECRET));
    }
  }

  @Test
  void aCopyThatCrashesAgainAndAgainKeepsWhatItHasFetched() throws IOException {
    try (Group group = filled()) {
      int number = stopAFollower(group);
      group.wipe(number);
      for (int mebibytes = 2; mebibytes < 8; mebibytes += 2) {
        group.network.lastCallByte = (long) mebibytes * MIB;
        group.start(number);
        long whole = (mebibytes - 1L) * MIB;
        await("the part is stored", () -> bytes(group.directory(number), "incoming/rows") > whole);
        group.crash(number);
      }
      group.network.lastCallByte = Long.MAX_VALUE;
      group.start(number);
      group.awaitAgreement();

      assertThat(group.network.callBytes).hasValueLessThan(10 * MIB);
      await("the copy is tidied", () -> !Files.exists(group.directory(number).resolve("incoming")));
    }
  }

  @Test
  void aReplicaThatWasAwayFetchesOnlyWhatIsNew() throws IOException {
    try (Group group = filled()) {
      int number = missAMebibyte(group);
      Node node = group.start(number);
      group.awaitAgreement();
      assertThat(node.book().loads).as("it needed a copy").isEqualTo(2);
      assertThat(group.network.callBytes).hasValueBetween(MIB, MIB * 5 / 4);
    }
  }

  @Test
  void aReplicaThatIsShortOfRoomDropsItsOwnDataAndGoesOn() throws IOException {
    try (Group group = filled()) {
      int number = missAMebibyte(group);
      Path own = Files.createFile(group.directory(number).resolve("replica/own"));
      group.retention = new Retention(1 << 10, ofMillis(200), ofDays(1), Long.MAX_VALUE);
      group.network.lastCallByte = 0;
      group.start(number);
      await("it drops its data", () -> !Files.exists(own));
      group.network.lastCallByte = Long.MAX_VALUE;
      group.awaitAgreement();
      assertThat(group.network.callBytes).hasValueBetween(MIB, MIB * 5 / 4);
    }
  }

  @Test
  void aCopyFetchesNothingWhileItsDiskIsFull() throws IOException {
    try (Group group = filled()) {
      int number = missAMebibyte(group);
      Retention usual = group.retention;
      group.retention =
          new Retention(1 << 10, ofMillis(200), ofDays(1), Long.MAX_VALUE, Long.MAX_VALUE);
      group.start(number);
      await("it would copy", () -> Files.exists(group.directory(number).resolve("incoming")));
      Group.holds("nothing is fetched", () -> group.network.callBytes.get() < NOTE_BYTES);

      group.stop(number);
      group.retention = usual;
      group.start(number);
      group.awaitAgreement();
    }
  }

  @Test
  void aReplicaThatDropsItsDataStillMakesAMajorityWithTheLeader() throws IOException {
    try (Group group = filled()) {
      int number = missAMebibyte(group);
      Path own = Files.createFile(group.directory(number).resolve("replica/own"));
      group.retention = new Retention(1 << 10, ofMillis(200), ofSeconds(6));
      group.network.lastCallByte = 0;
      Node copying = group.start(number);
      await("it is copying", () -> Files.exists(group.directory(number).resolve("incoming")));
      group.crash(
          group.followers().stream().filter(not(copying::equals)).findAny().orElseThrow().number());

      await("it drops its data", () -> !Files.exists(own));
      group.network.lastCallByte = Long.MAX_VALUE;
      group.awaitAgreement();
      group.write(1);
    }
  }

  @Test
  void aCopyThatIsShortOfRoomGivesBackWhatItHasDeletedBeforeItFetchesMore() throws IOException {
    try (Group group = filled()) {
      int number = stopAFollower(group);
      Path data = group.directory(number);
      group.backUp(number);
      group.start(number);
      IntStream.range(0, group.committed.size()).forEach(group::strike);
      addMebibytes(group, 8);
      group.stop(number);
      group.rollBack(number);
      assertThat(bytes(data, "replica/rows")).isGreaterThan(7 * MIB);

      group.retention = new Retention(1 << 10, ofMillis(200), ofDays(1), Long.MAX_VALUE);
      group.network.callBytesPerSecond = MIB;
      group.start(number);
      await("it fetches new rows", () -> group.network.callBytes.get() > 5 * MIB);
      assertThat(contains(data, "note-9 ")).as("its disk has a deleted row").isFalse();
      group.network.callBytesPerSecond = Long.MAX_VALUE;
      group.awaitAgreement();
    }
  }

  @Test
  void aSiteComesBackByItselfThoughMostOfItsReplicasDroppedOutdatedData() throws IOException {
    try (Group group = filled()) {
      start(group, dropBothFollowers(group));
      group.awaitAgreement();
    }
  }

  @Test
  void aSiteWaitsIfTheOnlyDataThatWasNotDroppedIsLost() throws IOException {
    try (Group group = filled()) {
      int leader = group.leader().number();
      List<Integer> outdated = dropBothFollowers(group);
      group.stop(leader);
      group.wipe(leader);
      group.start(leader);
      start(group, outdated);
      await(
          "all say that the data is lost",
          () -> group.nodes().stream().allMatch(it -> it.waitingFor().contains("most replicas")));
    }
  }

  private static void start(Group group, List<Integer> numbers) throws IOException {
    for (int number : numbers) {
      group.start(number);
    }
  }

  /** Returns them stopped, before they have copied anything. */
  private static List<Integer> dropBothFollowers(Group group) throws IOException {
    List<Integer> numbers = group.followers().stream().map(Node::number).toList();
    for (int number : numbers) {
      group.stop(number);
      group.backUp(number);
      group.start(number);
      group.awaitAgreement();
    }
    addMebibytes(group, 1);
    for (int number : numbers) {
      group.stop(number);
      group.rollBack(number);
      Files.createFile(group.directory(number).resolve("replica/own"));
    }
    group.retention = new Retention(1 << 10, ofMillis(200), ofDays(1), Long.MAX_VALUE);
    group.network.lastCallByte = 0;
    start(group, numbers);
    for (int number : numbers) {
      await(
          "it drops its data", () -> !Files.exists(group.directory(number).resolve("replica/own")));
    }
    numbers.forEach(group::stop);
    group.network.lastCallByte = Long.MAX_VALUE;
    return numbers;
  }

  @Test
  void damageIsNamedAndMendedByFetchingOnlyWhatTheBadTableHeld() throws IOException {
    try (Group group = filled()) {
      int number = stopAFollower(group);
      Path data = group.directory(number);
      // On a slow machine the flushes are so many that a compaction may just have merged them all.
      while (smallTable(data).isEmpty()) {
        group.start(number);
        addMebibytes(group, 1);
        group.stop(number);
      }
      File bad = smallTable(data).orElseThrow();
      long badBytes = bad.length();
      try (var file = new RandomAccessFile(bad, "rw")) {
        file.writeLong(~0L);
      }
      group.start(number);
      group.awaitAgreement();

      assertThat(Files.readAllLines(data.resolve("damaged/report.txt")).getFirst())
          .contains("checksum", bad.getName());
      assertThat(group.network.callBytes).hasValueBetween(NOTE_BYTES, badBytes + MIB / 4);
    }
  }

  @Test
  void aCopyThatIsItselfDamagedKeepsTheRest() throws IOException {
    try (Group group = filled()) {
      int number = stopAFollower(group);
      group.wipe(number);
      group.network.lastCallByte = 2 * MIB;
      group.start(number);
      await("a part is stored", () -> bytes(group.directory(number), "incoming/rows") > MIB);
      group.crash(number);
      ReplicaDataTest.flipABit(group.directory(number).resolve("incoming/rows"), ".sst");

      group.network.lastCallByte = Long.MAX_VALUE;
      group.start(number);
      group.awaitAgreement();
      assertThat(group.directory(number).resolve("damaged")).doesNotExist();
    }
  }

  @Test
  void aReplicaThatIsRemovedDuringItsCopyGetsNoMore() throws IOException {
    try (Group group = filled()) {
      addMebibytes(group, 24);
      int number = stopAFollower(group);
      group.wipe(number);
      group.callers = caller -> caller == number;
      group.network.callBytesPerSecond = MIB / 4;
      Node removed = group.start(number);
      await("the copy is under way", () -> group.network.callBytes.get() > MIB / 4);

      // It goes on calling, as one would that a thief runs.
      group.network.muffle(number);
      group.changeMembers(
          group.addresses(IntStream.of(1, 2, 3).filter(n -> n != number).toArray()));
      group.network.callBytesPerSecond = Long.MAX_VALUE;
      Group.holds("it has no copy", () -> removed.book().notes.isEmpty());
      assertThat(group.network.callBytes).hasValueLessThan(16 * MIB);
    }
  }

  private Group filled() throws IOException {
    var group = new Group(root, 3, Group.BRIEF).startAll();
    for (int i = 0; i < 2; i++) {
      addMebibytes(group, 1);
      addMebibytes(group, 3);
    }
    return group;
  }

  private static void addMebibytes(Group group, int count) {
    for (int i = 0; i < count * (MIB / NOTE_BYTES); i++) {
      group.write("", NOTE_BYTES);
    }
    group.awaitAgreement();
    awaitCompacted(group);
  }

  /** Returns a stopped follower that lacks so much, which is no longer in any log. */
  private static int missAMebibyte(Group group) throws IOException {
    int number = stopAFollower(group);
    group.backUp(number);
    group.start(number);
    addMebibytes(group, 1);
    group.stop(number);
    group.rollBack(number);
    return number;
  }

  private static int stopAFollower(Group group) {
    int number = group.followers().getFirst().number();
    group.stop(number);
    return number;
  }

  private static long bytes(Path data, String database) {
    return Files.exists(data.resolve(database))
        ? tables(data, database).mapToLong(File::length).sum()
        : 0;
  }

  private static Optional<File> smallTable(Path data) {
    return tables(data, "replica/rows")
        .filter(table -> table.length() > NOTE_BYTES && table.length() < 2 * MIB)
        .findFirst();
  }

  private static Stream<File> tables(Path data, String database) {
    File directory = data.resolve(database).toFile();
    return Stream.of(
        requireNonNull(
            directory.listFiles((_, name) -> name.endsWith(".sst") || name.endsWith(".values"))));
  }
}
