package custody.replication.disk;

import com.google.common.hash.Hashing;
import com.google.common.primitives.Bytes;
import custody.replication.proto.HardState;
import custody.replication.proto.Member;
import custody.replication.proto.Membership;
import custody.replication.proto.Position;
import custody.replication.proto.Standing;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.LinkedHashSet;
import java.util.Set;
import java.util.function.Consumer;

/** A replica's log and hard state. Thread-safe. */
public final class Disk implements AutoCloseable {
  /** Covers the log and the rows too. */
  private static final int VERSION = 1;

  private static final int CHECKSUM_BYTES = 4;

  private final Path file;
  private final Path founding;
  private final Log log;
  private volatile HardState state;

  public Disk(DataDirectory directory) throws IOException {
    file = directory.replica().resolve("state");
    founding = directory.founding();
    Path logDirectory = directory.replica().resolve("log");
    if (Files.exists(file)) {
      state = read(file);
    } else if (Files.exists(logDirectory)) {
      throw new CorruptionException(file + " is missing");
    } else {
      Durable.createDirectory(directory.replica());
      state = write(file, HardState.newBuilder().setVersion(VERSION).build());
    }
    log = new Log(logDirectory, state.getSnapshot().getPosition());
  }

  public Log log() {
    return log;
  }

  public HardState state() {
    return state;
  }

  /** Changes the hard state durably. */
  public synchronized void update(Consumer<HardState.Builder> change) {
    HardState.Builder next = state.toBuilder();
    change.accept(next);
    try {
      if (!next.build().equals(state)) {
        state = write(file, next.build());
      }
    } catch (IOException e) {
      throw new UncheckedIOException("cannot write " + file, e);
    }
  }

  /** Records that a membership is committed. */
  public void commit(Membership membership) {
    if (membership.getIndex() > state.getCommitted().getIndex()) {
      update(next -> next.setCommitted(membership));
    }
  }

  /** From now on an empty disk is a loss, not a birth. Call once the log has a durable entry. */
  public void endFounding() throws IOException {
    Durable.delete(founding);
  }

  /** The newest membership known to be committed; empty until the replica first has a floor. */
  public Membership committed() {
    HardState now = state;
    return now.hasCommitted() ? now.getCommitted() : now.getFounders();
  }

  /** Everyone in the last committed membership or a later one. */
  public Set<Member> everyone() {
    Membership committed = committed();
    var everyone = new LinkedHashSet<>(committed.getVotersList());
    everyone.addAll(committed.getOthersList());
    for (Membership later : log.membershipsAfter(committed.getIndex())) {
      everyone.addAll(later.getVotersList());
      everyone.addAll(later.getOthersList());
    }
    return everyone;
  }

  public Position last() {
    Position snapshot = state.getSnapshot().getPosition();
    synchronized (log) {
      return log.last() <= snapshot.getIndex()
          ? snapshot
          : Position.newBuilder().setTerm(log.termAt(log.last())).setIndex(log.last()).build();
    }
  }

  /** Syncs the log, and says what the disk then holds. */
  public Standing standing() {
    Position last = last();
    try {
      log.sync();
    } catch (IOException e) {
      throw new UncheckedIOException("cannot sync the log", e);
    }
    return Standing.newBuilder()
        .setTerm(state.getTerm())
        .setLast(last)
        .setBlank(last.getIndex() == 0 && !Files.exists(founding))
        .setFounders(state.getFounders())
        .addAllMembers(everyone())
        .build();
  }

  @Override
  public void close() throws IOException {
    log.close();
  }

  private static HardState read(Path file) throws IOException {
    byte[] bytes = Files.readAllBytes(file);
    byte[] body = Arrays.copyOf(bytes, Math.max(0, bytes.length - CHECKSUM_BYTES));
    if (body.length == 0 || !Arrays.equals(bytes, withChecksum(body))) {
      throw new CorruptionException(file + " fails its checksum");
    }
    HardState state = HardState.parseFrom(body);
    if (state.getVersion() != VERSION) {
      throw new IOException(
          "%s has format %d and this release reads format %d; run the release that wrote it"
              .formatted(file, state.getVersion(), VERSION));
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
