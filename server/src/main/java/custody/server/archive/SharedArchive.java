package custody.server.archive;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.MINUTES;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.common.base.Throwables;
import com.google.common.util.concurrent.SimpleTimeLimiter;
import com.google.common.util.concurrent.TimeLimiter;
import com.google.protobuf.ByteString;
import com.google.protobuf.Parser;
import custody.core.Refused;
import custody.core.log.ArchiveCheck;
import custody.core.log.ArchiveFile;
import custody.core.log.SinkMessage;
import custody.core.sink.archive.ArchiveFiles;
import custody.server.Siblings;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.SynchronousQueue;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeoutException;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The archive that all of a shard's replicas share. Any of them may lead next, so a file counts
 * only once each has read it. Storage can hang, so the loop never touches it.
 */
public final class SharedArchive {
  private static final int THREADS = 4;
  private static final int MAX_QUEUED = 1024;
  private static final Duration PATIENCE = Duration.ofSeconds(25);

  /** A hung call keeps its thread. With no reader, so many take 14 hours. */
  private static final int MAX_HUNG = 2000;

  private static final ThreadFactory DAEMONS =
      Thread.ofPlatform().name("archive").daemon().factory();

  private interface Io<T> {
    T run(ArchiveStore store) throws IOException;
  }

  private record Asked(int replica, ArchiveFile file) {}

  private final @Nullable ArchiveStore store;
  private final Siblings siblings;
  private final Duration patience;

  /** Each of these waits for one call at a time, and leaves it behind if it hangs. */
  private final ThreadPoolExecutor threads =
      new ThreadPoolExecutor(
          THREADS,
          THREADS,
          1,
          MINUTES,
          new LinkedBlockingQueue<>(MAX_QUEUED),
          DAEMONS,
          new ThreadPoolExecutor.DiscardOldestPolicy());

  private final TimeLimiter calls =
      SimpleTimeLimiter.create(
          new ThreadPoolExecutor(0, MAX_HUNG, 1, MINUTES, new SynchronousQueue<>(), DAEMONS));
  private final Map<Asked, CompletableFuture<String>> asked = new ConcurrentHashMap<>();
  private final Set<ArchiveFile> checking = ConcurrentHashMap.newKeySet();

  public SharedArchive(@Nullable ArchiveStore store, Siblings siblings) {
    this(store, siblings, PATIENCE);
  }

  SharedArchive(@Nullable ArchiveStore store, Siblings siblings, Duration patience) {
    this.patience = patience;
    this.store = store;
    this.siblings = siblings;
    threads.allowCoreThreadTimeOut(true);
  }

  /** For one term, whose loop this is. */
  public ArchiveFiles filesFor(Executor loop) {
    return new ArchiveFiles() {
      @Override
      public void write(
          ArchiveFile file, List<ByteString> blocks, Runnable done, Consumer<Refused> failed) {
        report(thenAskOthers(writeAndCheck(file, blocks), file), loop, _ -> done.run(), failed);
      }

      @Override
      public void create(Runnable done, Consumer<Refused> failed) {
        Io<Boolean> create =
            own -> {
              own.create();
              return true;
            };
        report(inBackground(_ -> "make the archive", create), loop, _ -> done.run(), failed);
      }

      @Override
      public boolean needsLabel() {
        return store != null && store.needsLabel();
      }

      @Override
      public void check(ArchiveFile file, Runnable done, Consumer<Refused> failed) {
        report(thenAskOthers(readAll(file), file), loop, _ -> done.run(), failed);
      }

      @Override
      public <B> void read(
          ArchiveFile file,
          int block,
          Parser<B> parser,
          Consumer<B> done,
          Consumer<Refused> failed) {
        report(
            inBackground("read", file, from -> parser.parseFrom(from.read(file, block))),
            loop,
            done,
            failed);
      }
    };
  }

  public void onMessage(int from, ArchiveCheck check) {
    ArchiveFile file = check.getFile();
    if (check.hasProblem()) {
      var waiting = asked.get(new Asked(from, file));
      if (waiting != null) {
        waiting.complete(check.getProblem());
      }
    } else if (checking.add(file)) {
      Consumer<String> answer =
          problem -> {
            checking.remove(file);
            tell(from, check.toBuilder().setProblem(problem));
          };
      report(readAll(file), Runnable::run, answer, refused -> answer.accept(refused.reason()));
    }
  }

  private CompletableFuture<Boolean> writeAndCheck(ArchiveFile file, List<ByteString> blocks) {
    return inBackground(
        "write",
        file,
        own -> {
          own.write(file, blocks);
          own.check(file);
          return true;
        });
  }

  private CompletableFuture<String> readAll(ArchiveFile file) {
    return inBackground(
        "read",
        file,
        own -> {
          own.check(file);
          return "";
        });
  }

  private CompletableFuture<Void> thenAskOthers(CompletableFuture<?> own, ArchiveFile file) {
    List<Integer> others = List.copyOf(siblings.others());
    return own.thenCompose(_ ->
        CompletableFuture.allOf(
            others.stream().map(it -> ask(it, file)).toArray(CompletableFuture<?>[]::new)));
  }

  private CompletableFuture<?> ask(int replica, ArchiveFile file) {
    var key = new Asked(replica, file);
    var answer = new CompletableFuture<String>();
    asked.put(key, answer);
    repeatUntil(answer, () -> tell(replica, ArchiveCheck.newBuilder().setFile(file)));
    return answer
        .completeOnTimeout("it does not answer", patience.toMillis(), MILLISECONDS)
        .thenAccept(problem -> {
          asked.remove(key, answer);
          if (!problem.isEmpty()) {
            throw Refused.notNow(
                "nothing is freed until every replica has read it from the same archive, and replica %d has not: %s"
                    .formatted(replica, problem));
          }
        });
  }

  /** A replica that is restarting hears nothing. */
  private static void repeatUntil(CompletableFuture<?> answer, Runnable question) {
    if (!answer.isDone()) {
      question.run();
      CompletableFuture.delayedExecutor(1, SECONDS).execute(() -> repeatUntil(answer, question));
    }
  }

  private void tell(int replica, ArchiveCheck.Builder check) {
    siblings.tell(replica, SinkMessage.newBuilder().setArchive(check).build());
  }

  /** Fails with a {@link Refused} that names the file. */
  private <T> CompletableFuture<T> inBackground(String verb, ArchiveFile file, Io<T> io) {
    return inBackground(own -> verb + " " + own.whereIs(file), io);
  }

  private <T> CompletableFuture<T> inBackground(Function<ArchiveStore, String> what, Io<T> io) {
    ArchiveStore own = store;
    if (own == null) {
      return CompletableFuture.failedFuture(ArchiveFiles.unset());
    }
    return CompletableFuture.supplyAsync(
            () -> {
              try {
                return calls.callUninterruptiblyWithTimeout(() -> io.run(own), patience);
              } catch (RejectedExecutionException _) {
                throw new CompletionException(
                    new IOException(
                        "too many earlier calls hang. Mend the storage, and restart this replica"));
              } catch (ExecutionException | TimeoutException e) {
                throw new CompletionException(e);
              }
            },
            threads)
        .orTimeout(patience.toMillis(), MILLISECONDS)
        .exceptionally(failure -> {
          Throwable cause = Throwables.getRootCause(failure);
          throw Refused.notNow(
              "cannot %s: %s"
                  .formatted(
                      what.apply(own),
                      cause instanceof TimeoutException ? "it takes too long" : cause));
        });
  }

  private static <T> void report(
      CompletableFuture<T> work, Executor loop, Consumer<T> done, Consumer<Refused> failed) {
    var _ =
        work.whenComplete((result, failure) ->
            loop.execute(() -> {
              if (failure == null) {
                done.accept(result);
              } else {
                failed.accept((Refused) Throwables.getRootCause(failure));
              }
            }));
  }
}
