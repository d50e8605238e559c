package custody.replication.rows;

import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.WRITE;

import com.google.common.io.Closeables;
import com.google.protobuf.ByteString;
import custody.replication.disk.BufferIo;
import custody.replication.disk.CorruptionException;
import custody.replication.disk.Durable;
import custody.replication.disk.SegmentLog;
import custody.replication.proto.Extent;
import custody.replication.proto.LogRecord;
import custody.replication.proto.ValuePointer;
import custody.replication.rows.LoggedBytes.Slice;
import java.io.EOFException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * The files that hold one database's large values, whose rows are only pointers. They are in the
 * database's directory, where RocksDB ignores them.
 *
 * <p>A value that came in a log entry is already on disk, so its file is a hard link to that
 * segment of the log. Any other value is appended to a file that has only values. No value is ever
 * moved. {@link Sweeper} erases the bytes to which no row points.
 *
 * <p>Any thread may read. One at a time may write.
 */
final class ValueFiles {
  private static final String SUFFIX = ".values";
  private static final long APPENDED_FILE_BYTES = 32 << 20;

  private final Path directory;
  private final LoggedBytes logged = new LoggedBytes();
  private volatile @Nullable SegmentLog log;

  private long lastLinked;
  private @Nullable FileChannel appended;
  private long appendedId;
  private long appendedBytes;
  private boolean hasUnsyncedBytes;
  private boolean hasUnsyncedNames;

  ValueFiles(Path directory) {
    this.directory = directory;
  }

  static List<Path> in(Path directory) throws IOException {
    if (!Files.exists(directory)) {
      return List.of();
    }
    try (var files = Files.list(directory)) {
      return files.filter(file -> file.toString().endsWith(SUFFIX)).toList();
    }
  }

  /** Gives another directory hard links to the value files of this one. */
  static void link(Path directory, Path target) throws IOException {
    for (Path file : in(directory)) {
      try {
        Files.createLink(target.resolve(file.getFileName()), file);
      } catch (NoSuchFileException _) {
        // It has just been swept, so no row points to it.
      }
    }
    Durable.sync(target);
  }

  Path directory() {
    return directory;
  }

  Path file(long id) {
    return directory.resolve(HexFormat.of().toHexDigits(id) + SUFFIX);
  }

  static long newId() {
    return ThreadLocalRandom.current().nextLong();
  }

  void shareWith(@Nullable SegmentLog shared) {
    log = shared;
  }

  @Nullable SegmentLog log() {
    return log;
  }

  /** Says that values may be slices of this committed entry. */
  void onEntry(LogRecord record) {
    logged.add(record);
  }

  /** Call {@link #sync} before the pointer is stored. */
  ValuePointer add(ByteString value) throws IOException {
    var pointer = ValuePointer.newBuilder();
    var checksum = new CRC32C();
    for (Slice slice : LoggedBytes.slicesOf(value)) {
      checksum.update(slice.array(), slice.from(), slice.bytes());
      Extent.Builder extent = findInLog(slice);
      pointer.addExtents((extent == null ? append(slice) : extent).setBytes(slice.bytes()));
    }
    return pointer.setChecksum((int) checksum.getValue()).build();
  }

  private Extent.@Nullable Builder findInLog(Slice slice) throws IOException {
    SegmentLog shared = log;
    LoggedBytes.Origin origin = logged.find(slice);
    if (shared == null || origin == null) {
      return null;
    }
    SegmentLog.EntryEnd end = shared.endOf(origin.index());
    if (end == null) {
      return null;
    }
    if (end.segmentId() != lastLinked && !Files.exists(file(end.segmentId()))) {
      if (!shared.link(end.segmentId(), file(end.segmentId()))) {
        return null;
      }
      hasUnsyncedNames = true;
    }
    lastLinked = end.segmentId();
    return Extent.newBuilder().setFile(lastLinked).setOffset(end.offset() - origin.beforeEnd());
  }

  private Extent.Builder append(Slice slice) throws IOException {
    if (appendedBytes >= APPENDED_FILE_BYTES) {
      finishFile();
    }
    if (appended == null) {
      appendedId = newId();
      appended = FileChannel.open(file(appendedId), CREATE_NEW, WRITE);
      hasUnsyncedNames = true;
    }
    long offset = appendedBytes;
    BufferIo.write(appended, ByteBuffer.wrap(slice.array(), slice.from(), slice.bytes()), offset);
    appendedBytes += slice.bytes();
    hasUnsyncedBytes = true;
    return Extent.newBuilder().setFile(appendedId).setOffset(offset);
  }

  /** Makes every value so far durable. */
  void sync() throws IOException {
    if (hasUnsyncedBytes && appended != null) {
      appended.force(false);
    }
    if (hasUnsyncedNames) {
      Durable.sync(directory);
    }
    hasUnsyncedBytes = false;
    hasUnsyncedNames = false;
  }

  /** Appends no more to the present file. */
  void finishFile() throws IOException {
    sync();
    close();
  }

  void close() {
    try {
      Closeables.close(appended, /* swallowIOException= */ false);
    } catch (IOException e) {
      throw new UncheckedIOException("cannot close " + file(appendedId), e);
    }
    appended = null;
    appendedBytes = 0;
  }

  /**
   * Reads a value, and checks it.
   *
   * @throws CorruptionException if it is damaged, or has been erased
   */
  byte[] read(ValuePointer pointer) throws IOException {
    var value = new byte[sizeOf(pointer)];
    int filled = 0;
    for (Extent extent : pointer.getExtentsList()) {
      Path file = file(extent.getFile());
      try (var channel = FileChannel.open(file)) {
        BufferIo.read(
            channel, ByteBuffer.wrap(value, filled, extent.getBytes()), extent.getOffset());
      } catch (NoSuchFileException | EOFException _) {
        throw lacking(file);
      } catch (IOException e) {
        throw new IOException("cannot read " + file + ": " + e.getMessage(), e);
      }
      filled += extent.getBytes();
    }
    var checksum = new CRC32C();
    checksum.update(value);
    if ((int) checksum.getValue() != pointer.getChecksum()) {
      Extent first = pointer.getExtents(0);
      throw new CorruptionException(
          "the value at byte %d of %s fails its checksum"
              .formatted(first.getOffset(), file(first.getFile())));
    }
    return value;
  }

  static int sizeOf(ValuePointer pointer) {
    return pointer.getExtentsList().stream().mapToInt(Extent::getBytes).sum();
  }

  static CorruptionException lacking(Path file) {
    return new CorruptionException(file + " is missing, or has been cut short");
  }
}
