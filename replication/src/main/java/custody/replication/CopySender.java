package custody.replication;

import com.google.common.base.Stopwatch;
import com.google.common.util.concurrent.Uninterruptibles;
import com.google.protobuf.ByteString;
import custody.replication.disk.CorruptionException;
import custody.replication.disk.Disk;
import custody.replication.proto.Changes;
import custody.replication.proto.Part;
import custody.replication.proto.Spans;
import custody.replication.rows.Outgoing;
import custody.replication.rows.RowStore;
import io.grpc.Status;
import io.grpc.StatusException;
import io.grpc.stub.ServerCallStreamObserver;
import io.grpc.stub.StreamObserver;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.List;
import java.util.NavigableMap;
import java.util.Queue;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Semaphore;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Serves copies of the rows, no faster than each caller reads. A comparison holds only while its
 * source watches for writes, so a copy waits for its caller to come back from a broken link.
 */
final class CopySender {
  private static final int PART_BYTES = 64 << 10;

  /** More than a connection has in flight. */
  private static final int KEPT_BYTES = 16 << 20;

  private static final int MAX_COPIES = 4;
  private static final Duration STALL = Duration.ofMinutes(1);
  private static final Duration LOOK_EVERY = Duration.ofMillis(100);

  private final RowStore rows;
  private final Disk disk;
  private final Threads threads;
  private final Duration longestLag;

  /** Changes under this object's lock. A copy that is taken out ends. */
  private final List<Copy> copies = new CopyOnWriteArrayList<>();

  CopySender(ReplicaData storage, Threads threads, Duration longestLag) {
    this.longestLag = longestLag;
    this.rows = storage.rows();
    this.disk = storage.disk();
    this.threads = threads;
  }

  /** The copy ends as soon as there is an objection to it. */
  synchronized StreamObserver<Spans> serve(
      ServerCallStreamObserver<Part> out, Supplier<@Nullable Status> objection) {
    var call = new Call(out, objection, false);
    Status refusal = objection.get();
    if (refusal == null && copies.size() == MAX_COPIES) {
      copies.stream()
          .filter(it -> it.call.out.isCancelled() || it.isStalled)
          .findFirst()
          .ifPresent(copies::remove);
    }
    if (refusal != null) {
      out.onError(refusal.asException());
    } else if (threads.isStopped() || copies.size() == MAX_COPIES) {
      out.onError(Status.UNAVAILABLE.withDescription("busy or stopped").asException());
    } else {
      var copy = new Copy(call);
      copies.add(copy);
      threads.background().execute(copy::run);
    }
    return call;
  }

  StreamObserver<Spans> resume(
      ServerCallStreamObserver<Part> out, Supplier<@Nullable Status> objection) {
    return new Call(out, objection, true);
  }

  private synchronized void rejoin(Call call, Spans repeated) {
    call.sent = repeated.getParts();
    copies.stream()
        .filter(copy -> copy.id != 0 && copy.id == repeated.getCopy())
        .findAny()
        .ifPresentOrElse(
            copy -> {
              copy.successors.add(call);
              copy.call.news.release();
            },
            () -> call.out.onError(aborted("that copy is over")));
  }

  private synchronized void forget(Copy copy) {
    copies.remove(copy);
  }

  private static StatusException aborted(@Nullable String reason) {
    return Status.ABORTED.withDescription(reason).asException();
  }

  private final class Copy {
    final Queue<Call> successors = new ConcurrentLinkedQueue<>();
    volatile Call call;
    volatile long id;

    /** It has waited so long that any new copy may take its place. */
    volatile boolean isStalled;

    /** Whether its comparison would still hold if the caller came back. */
    private BooleanSupplier canGoOn = () -> false;

    /** The latest parts, by how many came before each. */
    private final NavigableMap<Long, Part> kept = new TreeMap<>();

    private long keptBytes;
    private long made;
    private int callerReads;

    Copy(Call call) {
      this.call = call;
    }

    void run() {
      try {
        try (Outgoing copy = rows.copy()) {
          canGoOn = () -> id != 0 && copy.hasEveryWrite();
          compare(copy);
          fill(copy);
        }
        canGoOn = () -> false;
        await(() -> id == 0 || call.isOver);
        call.out.onCompleted();
      } catch (StatusException e) {
        call.out.onError(e);
      } catch (CorruptionException | UncheckedIOException e) {
        call.out.onError(Status.DATA_LOSS.withDescription(e.getMessage()).asException());
      } catch (IllegalStateException e) {
        call.out.onError(aborted(e.getMessage()));
      } finally {
        forget(this);
        successors.forEach(late -> late.out.onError(aborted("that copy is over")));
      }
    }

    private void compare(Outgoing copy) throws StatusException {
      for (long answered = 0; ; ) {
        await(() -> !call.asked.isEmpty());
        Spans spans = call.asked.remove();
        call.out.request(1);
        id = spans.getCopy();
        callerReads = Math.max(spans.getNewestFormat(), Disk.BASE_FORMAT);
        if (id == 0 || spans.getEarlier() == answered) {
          answered++;
          send(copy.compare(spans.getSpansList()));
          if (RowCopier.nextKey(spans).isEmpty()) {
            return;
          }
        }
      }
    }

    private void fill(Outgoing copy) throws StatusException {
      Changes changes;
      do {
        if (copy.lag().compareTo(longestLag) > 0) {
          // A new comparison takes the erasures out of this queue.
          throw aborted("the copy fell behind the writes");
        }
        changes = copy.next();
        send(changes);
      } while (!changes.getComplete());
    }

    private void send(Changes changes) throws StatusException {
      // The format is raised before its rows are written, so it covers those that have been read.
      int format = disk.format();
      if (format > callerReads) {
        throw aborted(
            "these rows have format %d, and the caller reads up to %d; run a newer release"
                .formatted(format, callerReads));
      }
      ByteString bytes = changes.toBuilder().setFormat(format).build().toByteString();
      int from = 0;
      do {
        int to = Math.min(from + PART_BYTES, bytes.size());
        var part = Part.newBuilder().setData(bytes.substring(from, to));
        kept.put(made++, part.setLast(to == bytes.size()).build());
        keptBytes += to - from;
        while (keptBytes > KEPT_BYTES) {
          keptBytes -= kept.pollFirstEntry().getValue().getData().size();
        }
        await(() -> true);
        from = to;
      } while (from < bytes.size());
    }

    /** Also sends every part that the caller has yet to be sent. */
    private void await(BooleanSupplier condition) throws StatusException {
      var waited = Stopwatch.createStarted();
      while (true) {
        for (Call next; (next = successors.poll()) != null; call = next) {
          call.out.onError(aborted("the caller has dialled again"));
        }
        Status refusal = call.objection.get();
        if (refusal != null) {
          throw refusal.asException();
        }
        boolean isGone = !copies.contains(this) || (id == 0 && call.out.isCancelled());
        isStalled = waited.elapsed().compareTo(STALL) > 0;
        boolean isInVain =
            isStalled && (waited.elapsed().compareTo(longestLag) > 0 || !canGoOn.getAsBoolean());
        if (isGone || threads.isStopped() || isInVain) {
          throw aborted("the copy stalled");
        }
        if (call.sent == made && condition.getAsBoolean()) {
          return;
        }
        if (call.sent != made && call.out.isReady()) {
          Part part = kept.get(call.sent++);
          if (part == null) {
            throw aborted("too much was lost when the link broke");
          }
          call.out.onNext(part);
          waited.reset().start();
        } else {
          var _ = Uninterruptibles.tryAcquireUninterruptibly(call.news, LOOK_EVERY);
        }
      }
    }
  }

  private final class Call implements StreamObserver<Spans> {
    final ServerCallStreamObserver<Part> out;
    final Supplier<@Nullable Status> objection;
    final Queue<Spans> asked = new ConcurrentLinkedQueue<>();
    final Semaphore news = new Semaphore(0);
    volatile boolean isOver;

    /** How many of the copy's parts the caller has, or will have if this link holds. */
    long sent;

    private boolean mustRejoin;

    Call(
        ServerCallStreamObserver<Part> out,
        Supplier<@Nullable Status> objection,
        boolean mustRejoin) {
      this.out = out;
      this.objection = objection;
      this.mustRejoin = mustRejoin;
      out.disableAutoRequest();
      out.setOnReadyHandler(news::release);
      out.setOnCancelHandler(news::release);
      out.request(1);
    }

    @Override
    public void onNext(Spans spans) {
      asked.add(spans);
      if (mustRejoin) {
        mustRejoin = false;
        rejoin(this, spans);
      }
      news.release();
    }

    @Override
    public void onError(Throwable cause) {
      news.release();
    }

    @Override
    public void onCompleted() {
      isOver = true;
      news.release();
    }
  }
}
