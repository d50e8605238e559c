package custody.replication.disk;

import com.google.common.hash.Hashing;
import com.google.common.primitives.Bytes;
import custody.replication.proto.HardState;
import custody.replication.proto.Position;
import custody.replication.raft.StableStore;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** A replica's log and hard state. */
public final class Disk implements StableStore, AutoCloseable {
  /**
   * The oldest format that is written. Data keeps it until an entry or a copy needs a newer one.
   */
  public static final int BASE_FORMAT = 4;

  private static final int CHECKSUM_BYTES = 4;

  private final Path file;
  private final Path foundingMarker;
  private final SegmentLog log;
  private volatile HardState state;
  private volatile int leastFormat;
  private boolean founding;

  /** Opens the log that goes with rows whose last entry is at the position. */
  public Disk(DataDirectory directory, HardState state, Position applied) throws IOException {
    this.state = state;
    file = directory.state();
    foundingMarker = directory.founding();
    founding = Files.exists(foundingMarker);
    Path baseFile = directory.replica().resolve("log-base");
    log =
        new SegmentLog(
            directory.replica().resolve("log"),
            applied,
            readBase(baseFile),
            base -> Durable.replace(baseFile, withChecksum(base.toByteArray())));
  }

  /** Null if it is missing or damaged, which costs the log only its oldest entry. */
  private static @Nullable Position readBase(Path file) throws IOException {
    byte[] body = Files.exists(file) ? readChecked(file) : null;
    return body == null ? null : Position.parseFrom(body);
  }

  /** Reads or creates the hard state. It comes first, since its format covers everything else. */
  public static HardState load(DataDirectory directory, int newestFormat) throws IOException {
    Path file = directory.state();
    if (Files.exists(file)) {
      return read(file, newestFormat);
    }
    if (Files.exists(directory.replica().resolve("log"))) {
      throw new CorruptionException(file + " is missing");
    }
    Durable.createDirectory(directory.replica());
    return write(file, HardState.newBuilder().setVersion(BASE_FORMAT).setRebuilding(true).build());
  }

  /** Binds the data to its owner. */
  public void claim(String owner) {
    if (!state.getOwner().equals(owner)) {
      save(state.toBuilder().setOwner(owner).build());
    }
    raiseFormat(BASE_FORMAT);
  }

  /** A release that reads only lower formats refuses this data. From any thread. */
  public int format() {
    return state.getVersion();
  }

  /** Call it before any row of this format is written. It is durable on return. From any thread. */
  public void raiseFormat(int format) {
    if (format > format()) {
      synchronized (this) {
        leastFormat = Math.max(leastFormat, format);
        save(state);
      }
    }
  }

  @Override
  public SegmentLog log() {
    return log;
  }

  @Override
  public HardState state() {
    return state;
  }

  @Override
  public synchronized void save(HardState next) {
    try {
      int format = Math.max(next.getVersion(), leastFormat);
      state = write(file, next.toBuilder().setVersion(format).build());
      if (founding && next.hasSettled()) {
        // From now on an empty disk is a loss, not a birth.
        Durable.delete(foundingMarker);
        founding = false;
      }
    } catch (IOException e) {
      throw new UncheckedIOException("cannot write " + file + ": " + e.getMessage(), e);
    }
  }

  @Override
  public boolean isFounding() {
    return founding;
  }

  @Override
  public void close() throws IOException {
    log.close();
  }

  /** Null if it fails its checksum. */
  private static byte @Nullable [] readChecked(Path file) throws IOException {
    byte[] bytes;
    try {
      bytes = Files.readAllBytes(file);
    } catch (IOException e) {
      throw new IOException("cannot read " + file + ": " + e.getMessage(), e);
    }
    byte[] body = Arrays.copyOf(bytes, Math.max(0, bytes.length - CHECKSUM_BYTES));
    return body.length > 0 && Arrays.equals(bytes, withChecksum(body)) ? body : null;
  }

  private static HardState read(Path file, int newestFormat) throws IOException {
    byte[] body = readChecked(file);
    if (body == null) {
      throw new CorruptionException(file + " fails its checksum");
    }
    HardState state = HardState.parseFrom(body);
    if (state.getVersion() > newestFormat) {
      throw new IOException(
          "%s has format %d and this release reads up to %d; run the release that wrote it"
              .formatted(file, state.getVersion(), newestFormat));
    }
    return state;
  }

  private static HardState write(Path file, HardState state) throws IOException {
    Durable.replace(file, withChecksum(state.toByteArray()));
    return state;
  }

  private static byte[] withChecksum(byte[] body) {
    return Bytes.concat(body, Hashing.crc32c().hashBytes(body).asBytes());
  }
}
