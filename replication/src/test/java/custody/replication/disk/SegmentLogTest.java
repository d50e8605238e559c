package custody.replication.disk;

import static java.nio.file.StandardOpenOption.WRITE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import custody.replication.proto.LogRecord;
import custody.replication.proto.Position;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SegmentLogTest {
  private static final Position START = Position.getDefaultInstance();
  private static final String FIRST = "%020d".formatted(1);

  @Test
  void behavesLikeAListThroughRestarts(@TempDir Path directory) throws IOException {
    var random = new Random(1);
    var model = new ArrayList<LogRecord>();
    var log = new SegmentLog(directory, START);
    Position applied = START;
    for (int step = 0, term = 1; step < 1500; step++) {
      int unapplied = model.size() - (int) applied.getIndex();
      int somewhere = model.size() - random.nextInt(unapplied + 1);
      switch (random.nextInt(12)) {
        case 0, 1 -> log.sync();
        case 2 -> log.roll();
        case 3 -> {
          term++;
          log.truncateFrom(somewhere + 1);
          model.subList(somewhere, model.size()).clear();
        }
        case 4 -> {
          applied = log.positionAt(somewhere);
          log.release(somewhere);
          log.onFlushed(somewhere);
          log.discard(somewhere - random.nextInt(60), Long.MAX_VALUE, Instant.EPOCH).run();
        }
        case 5 -> {
          model.subList((int) Math.max(log.synced(), applied.getIndex()), model.size()).clear();
          log.close();
          log = new SegmentLog(directory, applied);
        }
        default -> {
          model.add(record(model.size() + 1, term, random.nextInt(300)));
          log.append(model.getLast());
        }
      }
      assertThat(log.last().getIndex()).isEqualTo(model.size());
      assertThat(log.base().getIndex()).isLessThanOrEqualTo(applied.getIndex());
      assertThat(log.holds(applied)).isTrue();
      for (LogRecord record : model.subList((int) log.base().getIndex(), model.size())) {
        assertThat(log.read(record.getIndex())).isEqualTo(record);
        assertThat(log.termAt(record.getIndex())).isEqualTo(record.getTerm());
      }
    }
    log.close();
  }

  @Test
  void opensAgainInALocaleWithOtherDigits(@TempDir Path directory) throws IOException {
    Locale usual = Locale.getDefault();
    Locale.setDefault(Locale.forLanguageTag("ar-SA"));
    try {
      writeThree(directory);
      assertThat(directory.resolve(FIRST)).exists();
    } finally {
      Locale.setDefault(usual);
    }
  }

  @Test
  void opensASegmentThatWasNamedWithOtherDigits(@TempDir Path directory) throws IOException {
    writeThree(directory);
    Files.move(directory.resolve(FIRST), directory.resolve("٠".repeat(19) + "١"));

    try (var log = new SegmentLog(directory, START)) {
      assertThat(log.last().getIndex()).isEqualTo(3);
    }
    assertThat(directory.toFile().list()).containsExactly(FIRST);
  }

  @Test
  void dropsATailTornAtAnyByte(@TempDir Path directory) throws IOException {
    long[] ends = writeThree(directory);
    byte[] whole = Files.readAllBytes(directory.resolve(FIRST));
    for (long length = ends[1]; length < ends[2]; length++) {
      Files.write(directory.resolve(FIRST), whole);
      try (var file = FileChannel.open(directory.resolve(FIRST), WRITE)) {
        file.truncate(length);
      }
      try (var log = new SegmentLog(directory, START)) {
        assertThat(log.last().getIndex()).isEqualTo(2);
      }
    }
  }

  @Test
  void damageToAnySyncedEntryIsNotTakenForATear(@TempDir Path directory) throws IOException {
    long[] ends = writeThree(directory);
    assertEachDamagedByteIsRefused(
        directory, ends[2], Files.readAllBytes(directory.resolve(FIRST)));
  }

  @Test
  void norIsDamageToOneThatAStartFoundAndSynced(@TempDir Path directory) throws IOException {
    long[] ends = writeThree(directory);
    try (var file = FileChannel.open(directory.resolve(FIRST), WRITE)) {
      file.truncate(ends[2]);
    }
    new SegmentLog(directory, START).close();
    assertEachDamagedByteIsRefused(
        directory, ends[2], Files.readAllBytes(directory.resolve(FIRST)));
  }

  /** A power cut may keep any of an unsynced batch's sectors, and then no receipt follows it. */
  @Test
  void aLastBatchWithAHoleAndNoReceiptIsATear(@TempDir Path directory) throws IOException {
    long[] ends = writeThree(directory);
    byte[] whole = Files.readAllBytes(directory.resolve(FIRST));
    Arrays.fill(whole, (int) ends[2], whole.length, (byte) 0);
    for (int at = (int) ends[1]; at < ends[2]; at++) {
      byte[] damaged = whole.clone();
      damaged[at] ^= 0x10;
      Files.write(directory.resolve(FIRST), damaged);
      try (var log = new SegmentLog(directory, START)) {
        assertThat(log.last().getIndex()).isEqualTo(2);
      }
    }
  }

  private static void assertEachDamagedByteIsRefused(Path directory, long end, byte[] whole)
      throws IOException {
    for (int at = 0; at < end; at++) {
      byte[] damaged = whole.clone();
      damaged[at] ^= 0x10;
      Files.write(directory.resolve(FIRST), damaged);
      assertThatThrownBy(() -> new SegmentLog(directory, START))
          .isInstanceOf(CorruptionException.class);
    }
  }

  @Test
  void aRunOfZerosOverManyEntriesIsNotTakenForATear(@TempDir Path directory) throws IOException {
    try (var log = new SegmentLog(directory, START)) {
      for (int index = 1; index <= 100; index++) {
        log.append(record(index, 1, 200));
        log.sync();
      }
    }
    byte[] whole = Files.readAllBytes(directory.resolve(FIRST));
    for (int at = 0; at < 16_000; at += 97) {
      byte[] damaged = whole.clone();
      Arrays.fill(damaged, at, at + 4096, (byte) 0);
      Files.write(directory.resolve(FIRST), damaged);
      assertThatThrownBy(() -> new SegmentLog(directory, START))
          .isInstanceOf(CorruptionException.class);
    }
  }

  @Test
  void aTornEntryThatHoldsACopyOfALogIsStillATear(@TempDir Path root) throws IOException {
    writeThree(root.resolve("inner"));
    byte[] inner = Arrays.copyOf(Files.readAllBytes(root.resolve("inner").resolve(FIRST)), 1000);
    Path directory = root.resolve("outer");
    try (var log = new SegmentLog(directory, START)) {
      log.append(record(1, 1, 0).toBuilder().setCommand(ByteString.copyFrom(inner)).build());
      log.sync();
    }
    try (var file = FileChannel.open(directory.resolve(FIRST), WRITE)) {
      file.truncate(500);
    }
    try (var log = new SegmentLog(directory, START)) {
      assertThat(log.last()).isEqualTo(START);
    }
  }

  @Test
  void keepsFlushedEntriesAcrossStartsUntilTheyAreSpareOrTooOld(@TempDir Path directory)
      throws IOException {
    try (var log = new SegmentLog(directory, START)) {
      for (int index = 1; index <= 20; index++) {
        log.append(record(index, index, 10));
        log.sync();
        log.roll();
      }
    }
    try (var log =
        new SegmentLog(directory, Position.newBuilder().setTerm(20).setIndex(20).build())) {
      log.discard(5, Long.MAX_VALUE, Instant.EPOCH).run();
      assertThat(log.base()).isEqualTo(Position.newBuilder().setTerm(5).setIndex(5).build());
      assertThat(log.read(6)).isEqualTo(record(6, 6, 10));
      assertThat(directory.resolve(FIRST)).doesNotExist();
      log.discard(5, Long.MAX_VALUE, Instant.MAX).run();
      assertThat(log.base().getIndex()).isEqualTo(20);
    }
  }

  @Test
  void aLogThatWasReopenedEmptyKnowsTheTermsThatFollowACopy(@TempDir Path directory)
      throws IOException {
    new SegmentLog(directory, START).close();
    try (var log = new SegmentLog(directory, START)) {
      log.restartAfter(Position.newBuilder().setTerm(7).setIndex(7).build());
      log.append(LogRecord.newBuilder().setTerm(7).setIndex(8).build());
      assertThat(log.termAt(8)).isEqualTo(7);
    }
  }

  @Test
  void theOldestSegmentsGoUntilTheRestFitTheBudget(@TempDir Path directory) throws IOException {
    var old = new OldSegments(directory);
    for (int first = 1; first < 40; first += 10) {
      Files.write(Segment.file(directory, first), new byte[100]);
      old.add(first, first + 9);
    }
    assertThat(old.lastToGo(0, Long.MAX_VALUE, Instant.EPOCH, 4 * 400)).isZero();
    assertThat(old.lastToGo(0, Long.MAX_VALUE, Instant.EPOCH, 4 * 299)).isEqualTo(20);
    assertThat(old.lastToGo(0, 15, Instant.EPOCH, 400)).as("pinned").isEqualTo(10);
    assertThat(old.lastToGo(0, 15, Instant.EPOCH, 396)).as("pinned, on a full disk").isEqualTo(20);
    assertThat(old.lastToGo(0, 15, Instant.MAX, 4 * 400)).as("pinned, but too old").isEqualTo(40);
  }

  @Test
  void aSegmentFromBeforeTheClockWasSetBackIsKeptNoLonger(@TempDir Path directory)
      throws IOException {
    Path file = Files.write(Segment.file(directory, 1), new byte[100]);
    Files.setLastModifiedTime(file, FileTime.from(Instant.now().plus(Duration.ofDays(2))));
    var old = new OldSegments(directory);
    old.add(1, 10);

    Instant oldest = Instant.now().minus(Duration.ofDays(1));
    assertThat(old.lastToGo(0, Long.MAX_VALUE, oldest, 4 * 400)).isEqualTo(10);
  }

  @Test
  void refusesALogThatBeginsAfterTheRowsEnd(@TempDir Path directory) throws IOException {
    try (var log =
        new SegmentLog(directory, Position.newBuilder().setTerm(1).setIndex(5).build())) {
      log.append(record(6, 1, 10));
      log.sync();
    }
    assertThatThrownBy(() -> new SegmentLog(directory, START))
        .isInstanceOf(CorruptionException.class)
        .hasMessageContaining("lacks entry 1");
  }

  @Test
  void givesWayToRowsThatContradictIt(@TempDir Path directory) throws IOException {
    writeThree(directory);
    Position copied = Position.newBuilder().setTerm(2).setIndex(2).build();
    try (var log = new SegmentLog(directory, copied)) {
      assertThat(List.of(log.base(), log.last())).containsOnly(copied);
    }
  }

  @Test
  void zerosAreWrittenAheadOnlyWhileBatchesAreSmall(@TempDir Path directory) throws IOException {
    try (var log = new SegmentLog(directory, START)) {
      Path file = directory.resolve(FIRST);
      syncEntry(log, 1000);
      assertThat(Files.size(file) - log.bytes()).isGreaterThan(100_000);

      for (int i = 0; i < 3; i++) {
        syncEntry(log, 300_000);
        syncEntry(log, 1000);
        assertThat(Files.size(file) - log.bytes()).isLessThan(100);
      }

      for (int i = 0; i < 10; i++) {
        syncEntry(log, 30_000);
      }
      assertThat(Files.size(file) - log.bytes()).isGreaterThan(100_000);
    }
  }

  private static void syncEntry(SegmentLog log, int bytes) {
    log.append(record(log.last().getIndex() + 1, 1, bytes));
    log.sync();
  }

  @Test
  void aFailedWriteIsNotCountedAsSynced(@TempDir Path directory) throws IOException {
    var log = new SegmentLog(directory, START);
    log.append(record(1, 1, 10));
    log.close();
    assertThatThrownBy(log::sync).hasMessageContaining("cannot write " + directory);
    assertThat(log.synced()).isZero();
  }

  /** Returns where each record ends. */
  private static long[] writeThree(Path directory) throws IOException {
    long[] ends = new long[3];
    try (var log = new SegmentLog(directory, START)) {
      for (int i = 0; i < ends.length; i++) {
        log.append(record(i + 1, 1, 10));
        log.sync();
        ends[i] = log.bytes();
      }
    }
    return ends;
  }

  private static LogRecord record(long index, long term, int bytes) {
    var command = ByteString.copyFromUtf8("x".repeat(bytes));
    return LogRecord.newBuilder().setIndex(index).setTerm(term).setCommand(command).build();
  }
}
