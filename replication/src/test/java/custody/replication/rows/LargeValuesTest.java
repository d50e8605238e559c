package custody.replication.rows;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import custody.replication.Database;
import custody.replication.disk.CorruptionException;
import custody.replication.disk.DataDirectory;
import custody.replication.disk.Disk;
import custody.replication.disk.Durable;
import custody.replication.disk.SegmentLog;
import custody.replication.disk.SparseFiles;
import custody.replication.proto.Changes;
import custody.replication.proto.HardState;
import custody.replication.proto.LogRecord;
import custody.replication.proto.Row;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Values that stay in the log's files, on a real log and a real database. */
class LargeValuesTest {
  private static final int BYTES = 100_000;
  private static final ByteString FIRST = value(1, BYTES);
  private static final ByteString SECOND = value(2, BYTES);
  private static final ByteString THIRD = value(3, BYTES);

  /** Every entry ends with this, which is part of no value. */
  private static final ByteString TRAILER = value(4, 32);

  @TempDir Path root;

  @ParameterizedTest
  @ValueSource(ints = {4096, 8000, 16_000, 17_000, 100_000})
  void aValueOfAnySizeIsReadBack(int bytes) throws IOException {
    ByteString value = value(9, bytes);
    try (var replica = new Data(root)) {
      replica.put(1, value).compactLog();
      assertThat(replica.get(1)).isEqualTo(value);
    }
  }

  @Test
  void aValueFromTheLogIsWrittenOnceAndOutlivesItsEntry() throws IOException {
    try (var replica = new Data(root)) {
      replica.put(1, FIRST);
      Set<Object> segment = filesWith(root, FIRST);
      replica.compactLog();
      replica.store.sweep();

      assertThat(filesWith(root.resolve("replica/log"), FIRST)).isEmpty();
      assertThat(filesWith(root, FIRST)).hasSize(1).isEqualTo(segment);
      assertThat(filesWith(root, TRAILER)).as("the rest of the entry").isEmpty();
    }
    try (var restarted = new Data(root)) {
      assertThat(restarted.get(1)).isEqualTo(FIRST);
    }
  }

  @Test
  void aValueMayBeJoinedFromSeveralEntriesAndFromElsewhere() throws IOException {
    try (var replica = new Data(root)) {
      replica.rows.apply(replica.log(FIRST), () -> {});
      replica.disk.log().roll();
      ByteString joined = FIRST.concat(SECOND).concat(THIRD);
      replica.rows.apply(replica.log(SECOND), () -> replica.rows.putLarge(key(1), joined));
      replica.flush();

      assertThat(replica.get(1)).isEqualTo(joined);
      for (ByteString part : List.of(FIRST, SECOND, THIRD)) {
        assertThat(filesWith(root, part)).hasSize(1);
      }
    }
  }

  @Test
  void aLinkThatTheFileSystemRefusesIsNoFailure() throws IOException {
    try (var replica = new Data(root)) {
      SegmentLog log = replica.disk.log();
      long segment = requireNonNull(log.endOf(replica.log(FIRST).getIndex())).segmentId();

      assertThat(log.link(segment, root.resolve("link"))).isTrue();
      assertThat(log.link(segment, root.resolve("link"))).isFalse();
    }
  }

  @Test
  void erasingAValueFreesItsRoomAndRewritesNoOther() throws IOException {
    try (var replica = new Data(root)) {
      replica.put(1, FIRST).put(2, SECOND).put(3, THIRD).compactLog();
      replica.store.sweep();
      Path file = replica.valueFiles().getFirst();
      Set<Object> before = filesWith(root, SECOND);

      replica.put(1, ByteString.EMPTY).put(3, value(5, BYTES)).compactLog();
      replica.store.sweep();

      assertThat(filesWith(root, FIRST)).as("a deleted value").isEmpty();
      assertThat(filesWith(root, THIRD)).as("a replaced value").isEmpty();
      assertThat(filesWith(root, SECOND)).isEqualTo(before);
      assertThat(replica.get(2)).isEqualTo(SECOND);
      assertThat(SparseFiles.diskBytes(file)).isLessThan(BYTES * 3 / 2);
    }
  }

  @Test
  void aNewFileThatIsMostlyDeadGivesItsRoomBackAtOnce() throws IOException {
    try (var replica = new Data(root)) {
      ByteString huge = value(5, 9 << 20);
      replica.put(1, FIRST).put(2, huge).put(3, THIRD).put(2, ByteString.EMPTY).compactLog();
      replica.store.sweep(Duration.ofMillis(10), _ -> {});

      assertThat(SparseFiles.diskBytes(replica.valueFiles().getFirst())).isLessThan(3 * BYTES);
      assertThat(replica.get(1)).isEqualTo(FIRST);
      assertThat(replica.get(3)).isEqualTo(THIRD);
    }
  }

  @Test
  void aSmallStoreMayBeSweptAgainAfterASecond() throws IOException {
    try (var replica = new Data(root)) {
      var periods = new ArrayList<Duration>();
      replica.put(1, FIRST).put(2, SECOND).compactLog();
      replica.store.sweep(Duration.ofSeconds(10), periods::add);
      replica.put(1, ByteString.EMPTY).compactLog();
      replica.store.sweep(Duration.ofMillis(10), periods::add);

      assertThat(periods).containsExactly(Duration.ofSeconds(1), Duration.ofMillis(10));
    }
  }

  @Test
  void aSweepWithMuchToReadOrToFreeGetsLonger() {
    assertThat(Sweeper.periodFor(300_000, 1)).isEqualTo(Duration.ofSeconds(10));
    assertThat(Sweeper.periodFor(1, 1000)).isEqualTo(Duration.ofSeconds(8));
  }

  @Test
  void deletingABigFileInStepsSparesABackupThatLinksToIt() throws IOException {
    try (var replica = new Data(root)) {
      replica.put(1, value(5, 9 << 20)).put(2, SECOND).compactLog();
      Path backup = Files.createDirectory(root.resolve("backup"));
      Files.createLink(backup.resolve("values"), replica.valueFiles().getFirst());
      replica.put(1, ByteString.EMPTY).put(2, ByteString.EMPTY).compactLog();
      replica.store.sweep();

      assertThat(replica.valueFiles()).isEmpty();
      assertThat(filesWith(backup, SECOND)).hasSize(1);
    }
  }

  @Test
  void largeValuesLeaveTheHeapSoonHoweverBigABatchMayBe() throws IOException {
    try (var replica = new Data(root)) {
      replica.rows.allowUnwritten(32 << 20);
      replica.put(1, value(5, 4 << 20)).put(2, value(6, 4 << 20));

      assertThat(replica.store.snapshot().getPosition().getIndex()).isEqualTo(2);
    }
  }

  @Test
  void aStartChecksAFewValuesHoweverLongTheHolesAroundThem() throws IOException {
    Path file;
    try (var replica = new Data(root)) {
      replica.put(1, FIRST).compactLog();
      file = replica.valueFiles().getFirst();
    }
    try (var damaged = new RandomAccessFile(file.toFile(), "rw")) {
      damaged.setLength(300 << 20);
      damaged.seek(BYTES / 2);
      damaged.writeLong(0);
    }

    assertThatThrownBy(() -> new RowStore(root.resolve("replica"), 1 << 20).close())
        .hasMessageContaining("fails its checksum");
  }

  @Test
  void aCrashAfterASweepBringsBackNoRowWhoseValueWasErased() throws IOException {
    try (var replica = new Data(root)) {
      replica.put(1, FIRST).put(2, SECOND).compactLog();
      // RocksDB gets the deletion, and is not asked to flush it.
      requireNonNull(replica.put(1, ByteString.EMPTY).rows.share());
      replica.store.sweep();
      assertThat(filesWith(root, FIRST)).isEmpty();
    }
    try (var restarted = new Data(root)) {
      assertThat(restarted.get(1)).isNull();
      assertThat(restarted.get(2)).isEqualTo(SECOND);
    }
  }

  @Test
  void erasingSparesAFileThatABackupShares() throws IOException {
    try (var replica = new Data(root.resolve("data"))) {
      replica.put(1, FIRST).put(2, SECOND).compactLog();
      Path backup = Files.createDirectory(root.resolve("backup"));
      Durable.rename(replica.store.checkpoint(), backup.resolve("rows"));

      replica.put(1, ByteString.EMPTY).compactLog();
      replica.store.sweep();

      assertThat(filesWith(root.resolve("data"), FIRST)).isEmpty();
      assertThat(replica.get(2)).isEqualTo(SECOND);
      try (var restored = new RowStore(backup, 1 << 20)) {
        assertThat(restored.view(Runnable::run).getLarge(key(1))).isEqualTo(FIRST);
      }
    }
  }

  @Test
  void aScanThatMeetsAnErasedValueFindsNoDamage() throws IOException {
    try (var replica = new Data(root)) {
      replica.put(1, FIRST).put(2, SECOND).put(3, SECOND).compactLog();
      var seen = new ArrayList<ByteString>();

      replica
          .store
          .rocks()
          .survey(
              key(1),
              ByteString.EMPTY,
              (_, value) -> {
                if (seen.isEmpty()) {
                  replica.put(2, ByteString.EMPTY).put(3, THIRD).compactLog();
                  replica.sweep();
                }
                return seen.add(ByteString.copyFrom(value));
              });

      assertThat(seen).containsExactly(FIRST, THIRD);
    }
  }

  /** A restart loses the rows that were not flushed, and replays the log. A copy breaks links. */
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4})
  void nothingIsLostOrLeftBehindWhateverHappensBetweenEntries(int seed) throws IOException {
    var random = new Random(seed);
    Map<Integer, ByteString> expected = new HashMap<>();
    var all = new ArrayList<ByteString>();
    Path directory = root.resolve("0");
    var replica = new Data(directory);
    for (int step = 1; step <= 150; step++) {
      int number = random.nextInt(8);
      switch (random.nextInt(12)) {
        case 0 -> replica.compactLog();
        case 1, 2 -> replica.sweep();
        case 3 -> requireNonNull(replica.rows.share());
        case 4 -> {
          replica.close();
          directory = random.nextBoolean() ? directory : move(directory, root.resolve("" + step));
          replica = new Data(directory);
        }
        case 5, 6 -> {
          replica.put(number, ByteString.EMPTY);
          expected.remove(number);
        }
        default -> {
          all.add(value(100 + step, 1000 + random.nextInt(20_000)));
          replica.put(number, all.getLast());
          expected.put(number, all.getLast());
        }
      }
      assertThat(replica.get(number)).isEqualTo(expected.get(number));
    }
    replica.compactLog();
    replica.sweep();
    for (var each : expected.entrySet()) {
      assertThat(replica.get(each.getKey())).isEqualTo(each.getValue());
    }
    replica.close();
    for (ByteString value : all) {
      assertThat(filesWith(root, value)).hasSize(expected.containsValue(value) ? 1 : 0);
    }
  }

  enum Damage {
    DELETE,
    CUT_SHORT,
    FLIP_A_BIT;

    void strike(Path file) throws IOException {
      try (var open = new RandomAccessFile(file.toFile(), "rw")) {
        switch (this) {
          case DELETE -> Files.delete(file);
          case CUT_SHORT -> open.setLength(BYTES * 3 / 2);
          case FLIP_A_BIT -> {
            open.seek(BYTES * 3 / 2);
            int was = open.read();
            open.seek(BYTES * 3 / 2);
            open.write(was ^ 1);
          }
        }
      }
    }
  }

  @ParameterizedTest
  @EnumSource
  void damageIsFoundByAReadByTheScrubAndByAStart(Damage damage) throws IOException {
    try (var replica = new Data(root)) {
      var reported = new ArrayList<CorruptionException>();
      replica.store.onDamage(reported::add);
      replica.put(1, FIRST).put(2, SECOND).compactLog();
      Instant tomorrow = Instant.now().plus(Duration.ofDays(1));
      assertThat(replica.store.checkValues(tomorrow)).isPositive();

      damage.strike(replica.valueFiles().getFirst());

      assertThat(replica.store.checkValues(Instant.EPOCH)).as("not due").isZero();
      assertThatThrownBy(() -> replica.store.checkValues(tomorrow)).isIn(reported);
      assertThatThrownBy(() -> replica.get(2)).isIn(reported);
    }
    assertThatThrownBy(() -> new RowStore(root.resolve("replica"), 1 << 20))
        .isInstanceOf(CorruptionException.class);
  }

  @Test
  void theScrubGoesOnAfterARestartWhereItStopped() throws IOException {
    Instant tomorrow = Instant.now().plus(Duration.ofDays(1));
    try (var replica = new Data(root)) {
      for (int number = 0; number < 5; number++) {
        replica.put(number, value(number, 8 << 20));
      }
      replica.flush();
      assertThat(replica.store.checkValues(tomorrow)).isPositive();
    }
    try (var replica = new Data(root)) {
      assertThat(replica.store.checkValues(Instant.EPOCH)).as("the rest").isPositive();
      assertThat(replica.store.checkValues(Instant.EPOCH)).isZero();
    }
  }

  @Test
  void aDamagedReplicaFetchesOnlyTheSpanOfRowsThatLostAValue() throws IOException {
    Path damaged = root.resolve("damaged");
    try (var replica = new Data(damaged)) {
      replica.put(1, FIRST).put(2, SECOND).put(3, THIRD).compactLog();
      Damage.FLIP_A_BIT.strike(replica.valueFiles().getFirst());
    }
    try (var directory = new DataDirectory(damaged)) {
      directory.setAside("a test");
    }
    try (var source = new Data(root.resolve("source"));
        var replica = new Data(damaged)) {
      source.put(1, FIRST).put(2, SECOND).put(3, THIRD).compactLog();
      var fetched = new ArrayList<Row>();
      var incoming = new Incoming(replica.directory, replica.store);
      try (incoming;
          Outgoing outgoing = source.store.copy()) {
        incoming.purgeEvery(Duration.ZERO);
        incoming.salvage();
        incoming.apply(outgoing.compare(incoming.spansFrom(ByteString.EMPTY, 99).getSpansList()));
        Changes changes;
        do {
          changes = outgoing.next();
          fetched.addAll(changes.getRowsList());
          incoming.apply(changes);
        } while (!changes.getComplete());
        incoming.flush();
      }
      replica.store.adopt(incoming.database(), Instant.now());
      replica.directory.eraseDamaged();
      replica.store.sweep();

      assertThat(fetched).map(Row::getKey).containsExactly(key(1), key(2));
      WriteBehind rows = replica.store.view(Runnable::run);
      assertThat(List.of(1, 2, 3))
          .map(number -> rows.getLarge(key(number)))
          .containsExactly(FIRST, SECOND, THIRD);
    }
  }

  /** One replica's log and rows. An entry is a row's number, its value or none, and a trailer. */
  private static final class Data implements AutoCloseable {
    final DataDirectory directory;
    final RowStore store;
    final Disk disk;
    WriteBehind rows;

    Data(Path root) throws IOException {
      directory = new DataDirectory(root);
      HardState state = Disk.load(directory, 5);
      store = new RowStore(directory.replica(), 1 << 20);
      disk = new Disk(directory, state, store.snapshot().getPosition());
      store.shareFilesWith(disk.log());
      rows = store.view(Runnable::run);
      while (rows.appliedIndex() < disk.log().last().getIndex()) {
        apply(requireNonNull(disk.log().read(rows.appliedIndex() + 1)));
      }
    }

    /** An empty value deletes the row. */
    Data put(int number, ByteString value) {
      ByteString entry = key(number).concat(value).concat(TRAILER);
      apply(log(ByteString.copyFrom(entry.toByteArray())));
      return this;
    }

    LogRecord log(ByteString entry) {
      long index = disk.log().last().getIndex() + 1;
      // Protobuf would write `committed` after the command.
      var record =
          LogRecord.newBuilder()
              .setTerm(1)
              .setIndex(index)
              .setCommand(entry)
              .setCommitted(index)
              .build();
      disk.log().append(record);
      disk.log().sync();
      return record;
    }

    private void apply(LogRecord record) {
      ByteString entry = record.getCommand();
      ByteString key = entry.substring(0, 2);
      ByteString value = entry.substring(2, entry.size() - TRAILER.size());
      rows.apply(
          record, value.isEmpty() ? () -> rows.delete(key) : () -> rows.putLarge(key, value));
    }

    @Nullable ByteString get(int number) {
      return rows.getLarge(key(number));
    }

    /** From then on, values are read from the disk. */
    void flush() {
      rows.flush().run();
      rows = store.view(Runnable::run);
    }

    void compactLog() {
      SegmentLog log = disk.log();
      log.roll();
      flush();
      log.onFlushed(rows.appliedIndex());
      log.discard(Long.MAX_VALUE, Long.MAX_VALUE, Instant.MAX).run();
    }

    void sweep() {
      try {
        store.sweep();
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }

    List<Path> valueFiles() throws IOException {
      return ValueFiles.in(directory.replica().resolve("rows"));
    }

    @Override
    public void close() throws IOException {
      store.close();
      disk.close();
      directory.close();
    }
  }

  private static ByteString key(int number) {
    return ByteString.copyFrom(new byte[] {Database.LARGE_VALUES, (byte) number});
  }

  private static ByteString value(int seed, int bytes) {
    var value = new byte[bytes];
    new Random(seed).nextBytes(value);
    return ByteString.copyFrom(value);
  }

  /** The inodes of the files that have either end of the value. */
  private static Set<Object> filesWith(Path directory, ByteString value) throws IOException {
    String text = value.toString(ISO_8859_1);
    var inodes = new HashSet<>();
    try (var files = Files.walk(directory)) {
      for (Path file : files.filter(Files::isRegularFile).toList()) {
        String contents = Files.readString(file, ISO_8859_1);
        if (contents.contains(text.substring(0, 8))
            || contents.contains(text.substring(text.length() - 8))) {
          inodes.add(Files.getAttribute(file, "unix:ino"));
        }
      }
    } catch (NoSuchFileException | UncheckedIOException _) {
      // RocksDB has compacted a table meanwhile.
      return filesWith(directory, value);
    }
    return inodes;
  }

  private static Path move(Path from, Path to) throws IOException {
    try (var files = Files.walk(from)) {
      for (Path file : files.toList()) {
        Files.copy(file, to.resolve(from.relativize(file)));
      }
    }
    Durable.delete(from);
    return to;
  }
}
