package custody.replication;

import static java.nio.file.StandardOpenOption.APPEND;
import static java.nio.file.StandardOpenOption.CREATE;

import com.google.common.util.concurrent.Uninterruptibles;
import com.google.protobuf.ByteString;
import custody.replication.disk.CorruptionException;
import custody.replication.disk.Durable;
import custody.replication.link.Peers;
import custody.replication.proto.CopyRequest;
import custody.replication.proto.FilePart;
import custody.replication.proto.Member;
import custody.replication.proto.ReplicationGrpc;
import custody.replication.proto.ScrubRequest;
import custody.replication.proto.Snapshot;
import custody.replication.rows.RowStore;
import io.grpc.ManagedChannel;
import io.grpc.Status;
import io.grpc.StatusException;
import io.grpc.stub.ServerCallStreamObserver;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Copies the rows between replicas, on a connection of its own so that Raft's is not held up. */
final class RowCopier {
  private static final Logger LOG = LoggerFactory.getLogger(RowCopier.class);
  private static final int PART_BYTES = 256 << 10;
  private static final int MAX_COPIES_OUT = 4;
  private static final Duration STALL = Duration.ofSeconds(10);

  private final RowStore rows;
  private final Applier<?> applier;
  private final Threads threads;
  private final Peers peers;
  private final Consumer<Snapshot> onAdopted;
  private final Semaphore copiesOut = new Semaphore(MAX_COPIES_OUT);
  private final AtomicBoolean fetching = new AtomicBoolean();

  private final AtomicBoolean scrubbing = new AtomicBoolean();

  /** Those whose copies were damaged. Guarded by {@link #fetching}. */
  private final Set<Member> suspects = new HashSet<>();

  /** Since the last copy that was of use. Guarded by {@link #fetching}. */
  private int attempts;

  RowCopier(
      RowStore rows,
      Applier<?> applier,
      Threads threads,
      Peers peers,
      Consumer<Snapshot> onAdopted) {
    this.onAdopted = onAdopted;
    this.rows = rows;
    this.applier = applier;
    this.threads = threads;
    this.peers = peers;
  }

  /** Streams a checkpoint no faster than the caller reads it. */
  void serve(ServerCallStreamObserver<FilePart> out) {
    if (threads.isStopped() || !copiesOut.tryAcquire()) {
      out.onError(Status.UNAVAILABLE.withDescription("busy or stopped").asException());
      return;
    }
    var ready = new Semaphore(0);
    out.setOnReadyHandler(ready::release);
    out.setOnCancelHandler(ready::release);
    threads
        .background()
        .execute(() -> {
          try {
            send(out, ready);
          } catch (IOException e) {
            throw new UncheckedIOException("cannot read a checkpoint", e);
          } finally {
            copiesOut.release();
          }
        });
  }

  /** Checks this replica's rows, since another found its copy of them damaged. */
  void scrub() {
    if (scrubbing.compareAndSet(false, true)) {
      threads
          .background()
          .execute(() -> {
            try {
              rows.scrub();
              scrubbing.set(false);
            } catch (IOException e) {
              throw new UncheckedIOException("cannot check the rows", e);
            }
          });
    }
  }

  /** Begins to replace the rows with another replica's, unless that is under way. It may fail. */
  void fetch(Member leader, List<Member> others) {
    if (fetching.compareAndSet(false, true)) {
      Member source = sourceAmong(leader, others);
      threads.background().execute(() -> fetchInto(rows.scratchName(), source));
    }
  }

  /**
   * A checkpoint is not checked where it is made, so one source may send the same damage for ever.
   */
  private Member sourceAmong(Member leader, List<Member> others) {
    List<Member> sources = Stream.concat(Stream.of(leader), others.stream()).distinct().toList();
    return sources.get(attempts++ % sources.size());
  }

  private void send(ServerCallStreamObserver<FilePart> out, Semaphore ready) throws IOException {
    Path checkpoint = rows.checkpoint();
    try {
      for (Path file : list(checkpoint)) {
        sendFile(file, out, ready);
      }
      out.onCompleted();
    } catch (TimeoutException e) {
      out.onError(Status.ABORTED.withDescription(e.getMessage()).asException());
    } finally {
      Durable.delete(checkpoint);
    }
  }

  private void sendFile(Path file, ServerCallStreamObserver<FilePart> out, Semaphore ready)
      throws IOException, TimeoutException {
    var part = FilePart.newBuilder().setName(file.getFileName().toString());
    try (var in = Files.newInputStream(file)) {
      do {
        while (!out.isReady()) {
          if (out.isCancelled()
              || threads.isStopped()
              || !Uninterruptibles.tryAcquireUninterruptibly(ready, STALL)) {
            throw new TimeoutException("the copy stalled");
          }
        }
        out.onNext(part.setData(ByteString.copyFrom(in.readNBytes(PART_BYTES))).build());
      } while (part.getData().size() == PART_BYTES);
    }
  }

  private void fetchInto(Path copy, Member source) {
    ManagedChannel channel = peers.dial(source.getNumber(), source.getAddress());
    try {
      receive(channel, copy);
      Snapshot snapshot = rows.verify(copy);
      long index = snapshot.getPosition().getIndex();
      LOG.info("copied the rows up to entry {} from replica {}", index, source.getNumber());
      Consumer<Boolean> conclude =
          adopted -> {
            if (adopted) {
              attempts = 0;
              onAdopted.accept(snapshot);
              // Only now, since a replica that finds damage gives up what may be the last copies.
              suspects.forEach(this::warn);
              suspects.clear();
            }
            finish(copy);
          };
      var _ = applier.adopt(copy, index).thenAcceptAsync(conclude, threads.background());
    } catch (StatusException | TimeoutException | InterruptedException | CorruptionException e) {
      LOG.warn("will try again to copy replica {}'s rows: {}", source.getNumber(), e.toString());
      if (e instanceof CorruptionException) {
        suspects.add(source);
      }
      finish(copy);
    } catch (IOException e) {
      throw new UncheckedIOException("cannot store a copy of the rows", e);
    } finally {
      channel.shutdownNow();
    }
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

  private void receive(ManagedChannel channel, Path copy)
      throws IOException, StatusException, TimeoutException, InterruptedException {
    Durable.createDirectory(copy);
    var call = ReplicationGrpc.newBlockingV2Stub(channel).copy(CopyRequest.getDefaultInstance());
    for (FilePart part; (part = call.read(STALL.toSeconds(), TimeUnit.SECONDS)) != null; ) {
      if (threads.isStopped()) {
        throw Status.CANCELLED.withDescription("this replica is stopping").asException();
      }
      if (!part.getName().matches("\\w[\\w.-]{0,63}")) {
        throw new CorruptionException("the copy has a file with a bad name");
      }
      try (var out = Files.newOutputStream(copy.resolve(part.getName()), CREATE, APPEND)) {
        part.getData().writeTo(out);
      }
    }
    for (Path file : list(copy)) {
      Durable.sync(file);
    }
    Durable.sync(copy);
  }

  private void finish(Path copy) {
    try {
      Durable.delete(copy);
      fetching.set(false);
    } catch (IOException e) {
      threads.fail(e);
    }
  }

  private static List<Path> list(Path directory) throws IOException {
    try (var files = Files.list(directory)) {
      return files.toList();
    }
  }
}
