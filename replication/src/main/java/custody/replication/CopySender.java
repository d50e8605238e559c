package custody.replication;

import com.google.common.base.Stopwatch;
import com.google.common.util.concurrent.Uninterruptibles;
import com.google.protobuf.ByteString;
import custody.replication.disk.Durable;
import custody.replication.proto.CopyRequest;
import custody.replication.proto.FilePart;
import custody.replication.proto.Listing;
import custody.replication.proto.RowFile;
import custody.replication.rows.Listings;
import custody.replication.rows.RowStore;
import io.grpc.Status;
import io.grpc.stub.ServerCallStreamObserver;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeoutException;

/** Serves copies of the rows: a checkpoint's listing, then the files that the caller lacks. */
final class CopySender {
  private static final int PART_BYTES = 256 << 10;
  private static final int MAX_COPIES = 4;
  private static final Duration STALL = Duration.ofSeconds(10);

  private final RowStore rows;
  private final Threads threads;
  private final Duration longest;
  private final Semaphore copies = new Semaphore(MAX_COPIES);

  CopySender(RowStore rows, Threads threads, Duration longest) {
    this.longest = longest;
    this.rows = rows;
    this.threads = threads;
  }

  /** Sends no faster than the caller reads. */
  void serve(CopyRequest request, ServerCallStreamObserver<FilePart> out) {
    if (threads.isStopped() || !copies.tryAcquire()) {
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
            send(Set.copyOf(request.getHeldList()), out, ready);
          } catch (IOException e) {
            throw new UncheckedIOException("cannot read a checkpoint", e);
          } finally {
            copies.release();
          }
        });
  }

  private void send(Set<ByteString> held, ServerCallStreamObserver<FilePart> out, Semaphore ready)
      throws IOException {
    Duration sincePurge = rows.sincePurge();
    Path checkpoint = rows.checkpoint();
    try {
      Listing listing =
          Listings.of(checkpoint).toBuilder().setSincePurgeMs(sincePurge.toMillis()).build();
      out.onNext(FilePart.newBuilder().setListing(listing).build());
      var age = Stopwatch.createStarted();
      for (RowFile file : listing.getFilesList()) {
        Path path = checkpoint.resolve(file.getName());
        if (!held.contains(file.getId())) {
          sendFile(path, out, ready, age);
        }
        // The link would keep a table on this disk after compaction has replaced it.
        Files.delete(path);
      }
      out.onCompleted();
    } catch (TimeoutException e) {
      out.onError(Status.ABORTED.withDescription(e.getMessage()).asException());
    } finally {
      Durable.delete(checkpoint);
    }
  }

  private void sendFile(
      Path file, ServerCallStreamObserver<FilePart> out, Semaphore ready, Stopwatch age)
      throws IOException, TimeoutException {
    try (var in = Files.newInputStream(file)) {
      for (long left = Files.size(file); left > 0; left -= PART_BYTES) {
        if (age.elapsed().compareTo(longest) > 0) {
          throw new TimeoutException(
              "these files may hold erased states by now, so the copy must go on from newer ones");
        }
        byte[] data = in.readNBytes(PART_BYTES);
        while (!out.isReady()) {
          if (out.isCancelled()
              || threads.isStopped()
              || !Uninterruptibles.tryAcquireUninterruptibly(ready, STALL)) {
            throw new TimeoutException("the copy stalled");
          }
        }
        out.onNext(FilePart.newBuilder().setData(ByteString.copyFrom(data)).build());
      }
    }
  }
}
