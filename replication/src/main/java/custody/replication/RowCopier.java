package custody.replication;

import custody.replication.disk.CorruptionException;
import custody.replication.disk.DataDirectory;
import custody.replication.disk.Durable;
import custody.replication.link.Peers;
import custody.replication.proto.CopyRequest;
import custody.replication.proto.FilePart;
import custody.replication.proto.Listing;
import custody.replication.proto.Member;
import custody.replication.proto.ReplicationGrpc;
import custody.replication.proto.RowFile;
import custody.replication.proto.ScrubRequest;
import custody.replication.proto.Snapshot;
import custody.replication.rows.Incoming;
import custody.replication.rows.RowStore;
import io.grpc.ManagedChannel;
import io.grpc.StatusException;
import io.grpc.stub.BlockingClientCall;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Replaces the rows with another replica's, fetching only the files that this one lacks. It uses a
 * connection of its own, so that Raft's is not held up.
 */
final class RowCopier {
  private static final Logger LOG = LoggerFactory.getLogger(RowCopier.class);
  private static final Duration STALL = Duration.ofSeconds(30);

  /**
   * No two replicas make the same tables, so each file in hand is worth this wait for its source.
   */
  private static final Duration WAIT_PER_FILE = Duration.ofMillis(500);

  private static final Duration MAX_WAIT = Duration.ofMinutes(1);

  /** The source or the way to it has failed, and this replica's disk has not. */
  private static final class Broken extends RuntimeException {
    private static final long serialVersionUID = 1;

    Broken(String problem) {
      super(problem);
    }
  }

  private final DataDirectory directory;
  private final RowStore rows;
  private final Incoming incoming;
  private final Applier<?> applier;
  private final Threads threads;
  private final Peers peers;
  private final Consumer<Snapshot> onAdopted;

  /** Guards the fields below, and {@link #incoming}. */
  private final AtomicBoolean busy = new AtomicBoolean();

  /** Those whose copies were damaged. */
  private final Set<Member> suspects = new HashSet<>();

  private long progressNanos = System.nanoTime();
  private int failures;
  private boolean needsRoom;

  /** Once the log has brought the rows past this, what was fetched is of no use. */
  private volatile long stuckAt;

  RowCopier(
      Storage storage,
      Applier<?> applier,
      Threads threads,
      Peers peers,
      Consumer<Snapshot> onAdopted) {
    directory = storage.directory();
    rows = storage.rows();
    incoming = new Incoming(directory.incoming());
    this.onAdopted = onAdopted;
    this.applier = applier;
    this.threads = threads;
    this.peers = peers;
    stuckAt = applier.appliedIndex();
  }

  /**
   * Begins a copy, unless one is under way. It may fail. Call on the Raft thread, on finding that
   * this replica lacks an entry that the leader has compacted.
   */
  void fetch(Member leader, List<Member> others) {
    if (!busy.compareAndSet(false, true)) {
      return;
    }
    if (needsRoom) {
      giveUpOwnData();
    }
    stuckAt = applier.appliedIndex();
    List<Member> sources = Stream.concat(Stream.of(leader), others.stream()).distinct().toList();
    inBackground(() -> fetchFrom(choose(sources)));
  }

  /** Deletes what is left of a copy that was not needed after all, since it holds job state. */
  void tick() {
    if (applier.appliedIndex() > stuckAt && busy.compareAndSet(false, true)) {
      stuckAt = Long.MAX_VALUE;
      needsRoom = false;
      inBackground(() -> {
        incoming.clear();
        busy.set(false);
      });
    }
  }

  /**
   * Nothing is lost: a majority without this replica stored the entry that it lacks, and so has all
   * that it has. The next start treats it as any empty replica (R11).
   */
  private void giveUpOwnData() {
    try {
      directory.condemn("outdated, and in the way of a copy");
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    throw new IllegalStateException(
        "the disk has no room for both this replica's outdated data and a copy of the present;"
            + " its next start drops the former, and goes on copying");
  }

  /** Sources take turns, since one may be down, or send the same damage for ever. */
  private Member choose(List<Member> sources) throws IOException {
    int last = incoming.source();
    long wait = Math.min(WAIT_PER_FILE.toNanos() * incoming.ids().size(), MAX_WAIT.toNanos());
    return sources.stream()
        .filter(source -> source.getNumber() == last && System.nanoTime() - progressNanos < wait)
        .findAny()
        .orElse(sources.get(failures % sources.size()));
  }

  private void fetchFrom(Member source) throws IOException {
    ManagedChannel channel = peers.dial(source.getNumber(), source.getAddress());
    Path copy = rows.scratchName();
    try {
      Instant began = Instant.now();
      Listing listing = receive(channel, source);
      incoming.assemble(listing, copy);
      Snapshot snapshot = rows.verify(copy);
      var _ =
          applier
              .adopt(
                  copy,
                  snapshot.getPosition().getIndex(),
                  began.minusMillis(listing.getSincePurgeMs()))
              .thenAccept(adopted -> inBackground(() -> conclude(copy, snapshot, adopted)));
    } catch (Broken | CorruptionException e) {
      LOG.warn("will try again to copy replica {}'s rows: {}", source.getNumber(), e.getMessage());
      if (e instanceof CorruptionException) {
        suspects.add(source);
        incoming.clear();
      }
      failures++;
      Durable.delete(copy);
      busy.set(false);
    } finally {
      channel.shutdownNow();
    }
  }

  private Listing receive(ManagedChannel channel, Member source) throws IOException {
    if (suspects.isEmpty() && incoming.ids().isEmpty()) {
      Path own = rows.checkpoint();
      incoming.borrow(own);
      Durable.delete(own);
    }
    var request = CopyRequest.newBuilder().addAllHeld(incoming.ids()).build();
    var call = ReplicationGrpc.newBlockingV2Stub(channel).copy(request);
    Listing listing = next(call).getListing();
    List<RowFile> missing = incoming.expect(listing, source.getNumber());
    long bytes = bytes(missing);
    makeRoom(bytes + bytes / 10);
    LOG.info(
        "copying the rows of replica {}: {} of their {} bytes are missing here",
        source.getNumber(),
        bytes,
        bytes(listing.getFilesList()));
    for (RowFile file : missing) {
      incoming.store(file, out -> read(call, file.getSize(), out));
      progressNanos = System.nanoTime();
    }
    return listing;
  }

  private void makeRoom(long bytes) throws IOException {
    if (directory.freeBytes() < bytes) {
      directory.eraseDamaged();
    }
    long lacking = bytes - directory.freeBytes();
    if (lacking > directory.replicaBytes()) {
      throw new IOException("the disk is %d bytes too small; enlarge it".formatted(lacking));
    } else if (lacking > 0) {
      needsRoom = true;
      throw new Broken("the disk lacks room for %d bytes".formatted(lacking));
    }
  }

  private void read(BlockingClientCall<?, FilePart> call, long size, OutputStream out)
      throws IOException {
    for (long left = size; left > 0; ) {
      var data = next(call).getData();
      data.writeTo(out);
      left -= data.size();
    }
  }

  private FilePart next(BlockingClientCall<?, FilePart> call) {
    try {
      FilePart part = call.read(STALL.toSeconds(), TimeUnit.SECONDS);
      if (part == null || threads.isStopped()) {
        throw new Broken("the copy ended early");
      }
      return part;
    } catch (StatusException | TimeoutException | InterruptedException e) {
      throw new Broken(e.toString());
    }
  }

  private void conclude(Path copy, Snapshot snapshot, boolean adopted) throws IOException {
    if (adopted) {
      LOG.info("copied the rows up to entry {}", snapshot.getPosition().getIndex());
      failures = 0;
      onAdopted.accept(snapshot);
      // Only now, since a replica that finds damage gives up what may be the last copies.
      suspects.forEach(this::warn);
      suspects.clear();
    } else {
      failures++;
    }
    incoming.clear();
    Durable.delete(copy);
    busy.set(false);
  }

  private void warn(Member source) {
    ManagedChannel channel = peers.dial(source.getNumber(), source.getAddress());
    try {
      var _ =
          ReplicationGrpc.newBlockingV2Stub(channel)
              .withDeadlineAfter(STALL)
              .scrub(ScrubRequest.getDefaultInstance());
    } catch (StatusException e) {
      LOG.warn(
          "cannot tell replica {} that its rows may be damaged: {}",
          source.getNumber(),
          e.toString());
    } finally {
      channel.shutdownNow();
    }
  }

  private interface DiskWork {
    void run() throws IOException;
  }

  private void inBackground(DiskWork work) {
    threads
        .background()
        .execute(() -> {
          try {
            work.run();
          } catch (IOException e) {
            throw new UncheckedIOException("cannot store a copy of the rows", e);
          }
        });
  }

  private static long bytes(List<RowFile> files) {
    return files.stream().mapToLong(RowFile::getSize).sum();
  }
}
