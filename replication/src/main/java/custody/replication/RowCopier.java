package custody.replication;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.base.Stopwatch;
import com.google.common.collect.Comparators;
import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import custody.replication.disk.CorruptionException;
import custody.replication.disk.DataDirectory;
import custody.replication.disk.Durable;
import custody.replication.link.Peers;
import custody.replication.proto.Changes;
import custody.replication.proto.Member;
import custody.replication.proto.ReplicationGrpc;
import custody.replication.proto.ScrubRequest;
import custody.replication.proto.Snapshot;
import custody.replication.proto.Spans;
import custody.replication.raft.Past;
import custody.replication.rows.Incoming;
import io.grpc.ManagedChannel;
import io.grpc.Status;
import io.grpc.StatusException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.time.Instant;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Replaces the rows with another replica's, fetching only those that differ. It uses a connection
 * of its own, so that Raft's is not held up.
 */
final class RowCopier {
  private static final Logger LOG = LoggerFactory.getLogger(RowCopier.class);
  private static final Duration RECENT = Duration.ofSeconds(2);
  private static final int SPANS_AT_ONCE = 256;

  /** Large values never fill RocksDB's buffer, so without this a restart would lose them all. */
  private static final Duration FLUSH_EVERY = Duration.ofSeconds(10);

  private final ReplicaData storage;
  private final DataDirectory directory;
  private final Applier<?> applier;
  private final Threads threads;
  private final Peers peers;
  private final Retention retention;
  private final Consumer<Snapshot> onAdopted;
  private final AtomicBoolean tidying = new AtomicBoolean();

  /** Guards the fields below. */
  private final AtomicBoolean busy = new AtomicBoolean();

  /** Those whose rows were damaged. */
  private final Set<Member> suspects = new HashSet<>();

  /** Runs until an attempt has compared all the rows, or has erased what it could not. */
  private final Stopwatch uncompared = Stopwatch.createUnstarted();

  /** Once is enough for a copy: compacting may outlast the source's patience each time. */
  private boolean isCompact;

  private int failures;
  private long fetchedBytes;

  /** Once the log has brought the rows past this, what was fetched is of no use. */
  private volatile long stuckAt;

  /** A leader repeats it with each heartbeat, until the copy is done. */
  private record Prompt(Member leader, long nanos) {}

  private volatile @Nullable Prompt latest;

  /** A copy that has begun, and outlasts the attempts to complete it. */
  private record Copy(Incoming rows, Stopwatch age) {}

  private record Line(Member source, ManagedChannel channel) {}

  private volatile Set<Member> silent = Set.of();

  // These change under this object's lock.
  private volatile @Nullable Copy copy;
  private volatile @Nullable Line line;

  RowCopier(
      ReplicaData storage,
      Applier<?> applier,
      Threads threads,
      Peers peers,
      Retention retention,
      Consumer<Snapshot> onAdopted) {
    this.storage = storage;
    directory = storage.directory();
    this.onAdopted = onAdopted;
    this.applier = applier;
    this.threads = threads;
    this.peers = peers;
    this.retention = retention;
    stuckAt = applier.appliedIndex();
  }

  /** Where the spans after these begin, or empty if these are the last. */
  static ByteString nextKey(Spans spans) {
    return spans.getSpansCount() == 0
        ? ByteString.EMPTY
        : spans.getSpansList().getLast().getLimit();
  }

  boolean isCopying() {
    return copy != null;
  }

  /**
   * Begins an attempt, unless one is under way. It may fail. Call on the Raft thread, on finding
   * that this replica lacks an entry that the leader has compacted.
   */
  void fetch(Member leader, List<Member> others) {
    latest = new Prompt(leader, System.nanoTime());
    if (busy.compareAndSet(false, true)) {
      stuckAt = applier.appliedIndex();
      // Sources take turns, since one may be down or damaged.
      List<Member> sources = Stream.concat(Stream.of(leader), others.stream()).distinct().toList();
      inBackground(() -> fetchFrom(sources.get(failures % sources.size())));
    }
  }

  /** Takes those whose links for Raft are silent. */
  void tick(Set<Member> silent) {
    this.silent = silent;
    Line open = line;
    if (open != null && isGone(open.source)) {
      // This ends any wait for it.
      open.channel.shutdownNow();
    }
    Copy current = copy;
    if (applier.appliedIndex() > stuckAt && busy.compareAndSet(false, true)) {
      // What is left of a copy that was not needed after all holds job state.
      stuckAt = Long.MAX_VALUE;
      inBackground(this::discard);
    } else if (current != null && tidying.compareAndSet(false, true)) {
      inBackground(() -> tidy(current.rows));
    }
  }

  /** Call once the threads are stopped. */
  synchronized void close() {
    hangUp();
    closeCopy();
  }

  @Nullable String reasonToDropOldData() {
    Copy current = copy;
    if (current == null) {
      return null;
    } else if (current.age.elapsed().compareTo(retention.copyAge()) > 0) {
      return "it may hold erased states, and the copy that replaces it is slow";
    }
    return isShortOfRoom() ? "its replacement needs the room" : null;
  }

  private boolean isShortOfRoom() {
    return directory.freeBytes() < retention.spareBytes();
  }

  private boolean isOutOfRoom() {
    return directory.freeBytes() < retention.leastBytes();
  }

  private void tidy(Incoming rows) throws IOException {
    if (reasonToDropOldData() != null) {
      directory.eraseDamaged();
    }
    try {
      rows.purgeEvery(retention.purgeAge());
    } catch (CorruptionException e) {
      LOG.warn("cannot purge the copy: {}", e.getMessage());
    }
    tidying.set(false);
  }

  private void fetchFrom(Member source) throws IOException {
    try {
      Incoming rows = openCopy();
      rows.salvage();
      if (!uncompared.isRunning()) {
        uncompared.start();
      }
      if (!isCompact && isOutOfRoom() && !storage.rows().snapshot().hasPosition()) {
        // It has long missed erasures, and has no room to find out which.
        rows.emptyPurgedTablesFrom(ByteString.EMPTY);
        rows.flush();
        freeRoom(rows);
      }
      boolean isComplete = !isOutOfRoom() && receive(source, rows);
      eraseIfOverdue(rows, ByteString.EMPTY);
      rows.flush();
      if (isComplete && Past.leadsUpTo(storage.disk().state(), rows.snapshot().getPosition())) {
        adopt(rows);
        return;
      }
    } catch (CorruptionException e) {
      LOG.warn("the copy is damaged, and will keep what can be read: {}", e.getMessage());
      closeCopy();
      Incoming.setAside(directory);
    }
    failures++;
    busy.set(false);
  }

  private boolean receive(Member source, Incoming rows) throws IOException {
    LOG.info("copying the rows of replica {}", source.getNumber());
    try {
      var call =
          new CopyCall(
              () -> {
                rows.flush();
                return dial(source);
              },
              new CopyCall.Patience(
                  Comparators.min(CopyCall.STALL, retention.copyAge()), retention.copyAge()),
              () -> isGone(source),
              () -> silent.contains(source) && leader() == null);
      if (!compare(call, rows)) {
        return false;
      }
      uncompared.reset();
      boolean isComplete = fill(call, rows);
      call.end();
      return isComplete;
    } catch (StatusException
        | TimeoutException
        | InterruptedException
        | InvalidProtocolBufferException e) {
      LOG.warn("will try again to copy replica {}'s rows: {}", source.getNumber(), e.toString());
      if (Status.fromThrowable(e).getCode() == Status.Code.DATA_LOSS) {
        suspects.add(source);
      }
      return false;
    } finally {
      hangUp();
    }
  }

  /** A source that is only slow still answers pings. With no other, there is nothing to gain. */
  private boolean isGone(Member source) {
    Member leader = leader();
    return silent.contains(source) && leader != null && !leader.equals(source);
  }

  /** The one that has lately asked for the copy, if any has. */
  private @Nullable Member leader() {
    Prompt prompt = latest;
    return prompt != null && System.nanoTime() - prompt.nanos < RECENT.toNanos()
        ? prompt.leader
        : null;
  }

  /** Returns false if it has run out of room. */
  private boolean compare(CopyCall call, Incoming rows)
      throws StatusException,
          TimeoutException,
          InterruptedException,
          InvalidProtocolBufferException {
    for (Spans spans = rows.spansFrom(ByteString.EMPTY, SPANS_AT_ONCE); spans != null; ) {
      call.write(spans.toBuilder().setNewestFormat(applier.newestFormat()).build());
      ByteString next = nextKey(spans);
      spans = null;
      if (!next.isEmpty()) {
        eraseIfOverdue(rows, next);
        // Both ends read their disks at the same time.
        spans = rows.spansFrom(next, SPANS_AT_ONCE);
      }
      rows.apply(read(call));
      if (isOutOfRoom()) {
        return false;
      }
    }
    return true;
  }

  /** The copy began as the old data, and keeps its erased states until they have been compared. */
  private void eraseIfOverdue(Incoming rows, ByteString uncomparedFrom) {
    if (uncompared.elapsed().compareTo(retention.copyAge()) > 0) {
      rows.emptyPurgedTablesFrom(uncomparedFrom);
      uncompared.reset();
    }
  }

  /** Returns false if it cannot go on until the replica has dropped its own data, or has room. */
  private boolean fill(CopyCall call, Incoming rows)
      throws StatusException, TimeoutException, InterruptedException, IOException {
    var unflushed = Stopwatch.createStarted();
    Changes changes;
    do {
      if (!isCompact && isShortOfRoom()) {
        // The copy shares its files with the older data, so compacting it would only take more.
        if (storage.rows().snapshot().hasPosition()) {
          return false;
        }
        freeRoom(rows);
      }
      if (isOutOfRoom()) {
        return false;
      }
      changes = read(call);
      rows.apply(changes);
      if (unflushed.elapsed().compareTo(FLUSH_EVERY) > 0) {
        rows.flush();
        unflushed.reset().start();
      }
    } while (!changes.getComplete());
    return true;
  }

  private void freeRoom(Incoming rows) throws IOException {
    directory.eraseDamaged();
    rows.compact();
    isCompact = true;
  }

  private Changes read(CopyCall call)
      throws StatusException,
          TimeoutException,
          InterruptedException,
          InvalidProtocolBufferException {
    Changes changes = call.read();
    checkRunning();
    storage.disk().raiseFormat(changes.getFormat());
    fetchedBytes += changes.getSerializedSize();
    return changes;
  }

  private void adopt(Incoming rows) throws IOException {
    Snapshot snapshot = rows.snapshot();
    Instant purged = Instant.now().minus(rows.sincePurge());
    closeCopy();
    var _ =
        applier
            .adopt(rows.database(), snapshot.getPosition().getIndex(), purged)
            .thenAccept(adopted -> inBackground(() -> conclude(snapshot, adopted)));
  }

  private void conclude(Snapshot snapshot, boolean adopted) throws IOException {
    if (adopted) {
      LOG.info(
          "copied the rows up to entry {}, fetching {} bytes",
          snapshot.getPosition().getIndex(),
          fetchedBytes);
      failures = 0;
      onAdopted.accept(snapshot);
      // Only now, since a replica that finds damage gives up what may be the last copies.
      suspects.forEach(this::warn);
      suspects.clear();
    } else {
      failures++;
    }
    // Until Raft has taken the news, each heartbeat still asks for a copy.
    threads.onRaft(() -> inBackground(this::discard));
  }

  private void discard() throws IOException {
    closeCopy();
    Durable.delete(directory.incoming());
    fetchedBytes = 0;
    isCompact = false;
    uncompared.reset();
    busy.set(false);
  }

  private void warn(Member source) {
    try {
      var _ =
          ReplicationGrpc.newBlockingV2Stub(dial(source))
              .withDeadlineAfter(CopyCall.STALL)
              .scrub(ScrubRequest.getDefaultInstance());
    } catch (StatusException e) {
      LOG.warn(
          "cannot tell replica {} that its rows may be damaged: {}",
          source.getNumber(),
          e.toString());
    } finally {
      hangUp();
    }
  }

  private synchronized Incoming openCopy() throws IOException {
    checkRunning();
    Copy current = copy;
    if (current == null) {
      current = new Copy(new Incoming(directory, storage.rows()), Stopwatch.createStarted());
      copy = current;
    }
    return current.rows;
  }

  private synchronized void closeCopy() {
    Copy current = copy;
    copy = null;
    if (current != null) {
      current.rows.close();
    }
  }

  private synchronized ManagedChannel dial(Member source) {
    checkRunning();
    hangUp();
    ManagedChannel channel = peers.dial(source.getNumber(), source.getAddress());
    line = new Line(source, channel);
    return channel;
  }

  private synchronized void hangUp() {
    Line open = line;
    line = null;
    if (open != null) {
      open.channel.shutdownNow();
    }
  }

  private void checkRunning() {
    checkState(!threads.isStopped(), "the replica has stopped");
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
}
