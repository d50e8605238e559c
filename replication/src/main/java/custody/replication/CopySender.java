package custody.replication;

import com.google.common.base.Stopwatch;
import com.google.common.util.concurrent.Uninterruptibles;
import com.google.protobuf.ByteString;
import custody.replication.disk.CorruptionException;
import custody.replication.proto.Changes;
import custody.replication.proto.Part;
import custody.replication.proto.Spans;
import custody.replication.rows.Outgoing;
import custody.replication.rows.RowStore;
import io.grpc.Status;
import io.grpc.StatusException;
import io.grpc.stub.ServerCallStreamObserver;
import io.grpc.stub.StreamObserver;
import java.time.Duration;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Semaphore;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Serves copies of the rows, no faster than each caller reads. */
final class CopySender {
  private static final int PART_BYTES = 256 << 10;
  private static final int MAX_COPIES = 4;
  private static final Duration STALL = Duration.ofMinutes(1);
  private static final Duration LOOK_EVERY = Duration.ofMillis(100);

  private final RowStore rows;
  private final Threads threads;
  private final Duration longestLag;
  private final Semaphore copies = new Semaphore(MAX_COPIES);

  CopySender(RowStore rows, Threads threads, Duration longestLag) {
    this.longestLag = longestLag;
    this.rows = rows;
    this.threads = threads;
  }

  /** The copy ends as soon as there is an objection to it. */
  StreamObserver<Spans> serve(
      ServerCallStreamObserver<Part> out, Supplier<@Nullable Status> objection) {
    var call = new Call(out, objection);
    Status refusal = objection.get();
    if (refusal != null) {
      out.onError(refusal.asException());
    } else if (threads.isStopped() || !copies.tryAcquire()) {
      out.onError(Status.UNAVAILABLE.withDescription("busy or stopped").asException());
    } else {
      threads.background().execute(call::run);
    }
    return call;
  }

  private final class Call implements StreamObserver<Spans> {
    private final ServerCallStreamObserver<Part> out;
    private final Supplier<@Nullable Status> objection;
    private final Queue<Spans> asked = new ConcurrentLinkedQueue<>();
    private final Semaphore news = new Semaphore(0);

    Call(ServerCallStreamObserver<Part> out, Supplier<@Nullable Status> objection) {
      this.out = out;
      this.objection = objection;
      out.disableAutoRequest();
      out.setOnReadyHandler(news::release);
      out.setOnCancelHandler(news::release);
    }

    void run() {
      try (Outgoing copy = rows.copy()) {
        compare(copy);
        fill(copy);
        out.onCompleted();
      } catch (StatusException e) {
        out.onError(e);
      } catch (CorruptionException e) {
        out.onError(Status.DATA_LOSS.withDescription(e.getMessage()).asException());
      } catch (IllegalStateException e) {
        out.onError(Status.ABORTED.withDescription(e.getMessage()).asException());
      } finally {
        copies.release();
      }
    }

    private void compare(Outgoing copy) throws StatusException {
      Spans spans;
      do {
        out.request(1);
        await(() -> !asked.isEmpty());
        spans = asked.remove();
        send(copy.compare(spans.getSpansList()));
      } while (!RowCopier.nextKey(spans).isEmpty());
    }

    private void fill(Outgoing copy) throws StatusException {
      Changes changes;
      do {
        if (copy.lag().compareTo(longestLag) > 0) {
          // A new comparison takes the erasures out of this queue.
          throw Status.ABORTED.withDescription("the copy fell behind the writes").asException();
        }
        changes = copy.next();
        send(changes);
      } while (!changes.getComplete());
    }

    private void send(Changes changes) throws StatusException {
      ByteString bytes = changes.toByteString();
      int from = 0;
      do {
        int to = Math.min(from + PART_BYTES, bytes.size());
        await(out::isReady);
        out.onNext(
            Part.newBuilder()
                .setData(bytes.substring(from, to))
                .setLast(to == bytes.size())
                .build());
        from = to;
      } while (from < bytes.size());
    }

    private void await(BooleanSupplier condition) throws StatusException {
      var waited = Stopwatch.createStarted();
      while (true) {
        Status refusal = objection.get();
        if (refusal != null) {
          throw refusal.asException();
        }
        if (out.isCancelled() || threads.isStopped() || waited.elapsed().compareTo(STALL) > 0) {
          throw Status.ABORTED.withDescription("the copy stalled").asException();
        }
        if (condition.getAsBoolean()) {
          return;
        }
        var _ = Uninterruptibles.tryAcquireUninterruptibly(news, LOOK_EVERY);
      }
    }

    @Override
    public void onNext(Spans spans) {
      asked.add(spans);
      news.release();
    }

    @Override
    public void onError(Throwable cause) {
      news.release();
    }

    @Override
    public void onCompleted() {}
  }
}
