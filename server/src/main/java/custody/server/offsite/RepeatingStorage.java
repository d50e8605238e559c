package custody.server.offsite;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.google.common.base.Throwables;
import com.google.protobuf.ByteString;
import custody.core.offsite.Storage;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorCompletionService;
import java.util.concurrent.Future;
import java.util.concurrent.RejectedExecutionException;
import org.jspecify.annotations.Nullable;

/**
 * Makes a call again, on another thread, whenever it has had no answer for a while. A call to a
 * dead server may never return, even once its standby is mounted in its place.
 *
 * <p>The first try to end gives the answer, so storage that is only slow still works. The others
 * are interrupted, which stops them before they create a file. {@link #create} may still find the
 * name taken by another of its own tries.
 */
final class RepeatingStorage implements Storage {
  private final Storage storage;
  private final Executor threads;
  private final Duration patience;
  private volatile boolean isAwaited = true;

  RepeatingStorage(Storage storage, Executor threads, Duration patience) {
    this.storage = storage;
    this.threads = threads;
    this.patience = patience;
  }

  @Override
  public boolean create(String name, ByteString contents) throws IOException {
    return call(() -> storage.create(name, contents));
  }

  @Override
  public boolean exists(String name) throws IOException {
    return call(() -> storage.exists(name));
  }

  @Override
  public @Nullable ByteString read(String name) throws IOException {
    return call(() -> Optional.ofNullable(storage.read(name))).orElse(null);
  }

  @Override
  public List<String> list(String folder) throws IOException {
    return call(() -> storage.list(folder));
  }

  @Override
  public void delete(String name) throws IOException {
    var _ =
        call(() -> {
          storage.delete(name);
          return true;
        });
  }

  @Override
  public void stopWaiting() {
    isAwaited = false;
  }

  @Override
  public String toString() {
    return storage.toString();
  }

  @SuppressWarnings("Interruption") // A try that wakes late must not go on to create its file.
  private <T> T call(Callable<T> call) throws IOException {
    var ended = new ExecutorCompletionService<T>(threads);
    var tries = new ArrayList<Future<T>>();
    try {
      do {
        tries.add(ended.submit(call));
        Future<T> first = ended.poll(patience.toMillis(), MILLISECONDS);
        if (first != null) {
          return first.get();
        }
      } while (isAwaited);
      throw new IOException("the storage does not answer");
    } catch (RejectedExecutionException e) {
      throw new IOException("too many calls hang. Mend the storage, and restart the leader", e);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new IOException("the call was interrupted", e);
    } catch (ExecutionException e) {
      Throwable cause = requireNonNull(e.getCause());
      Throwables.throwIfInstanceOf(cause, IOException.class);
      Throwables.throwIfUnchecked(cause);
      throw new IllegalStateException(e);
    } finally {
      tries.forEach(it -> it.cancel(true));
    }
  }
}
