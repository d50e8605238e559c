package custody.core.offsite;

import com.google.common.base.Throwables;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import org.jspecify.annotations.Nullable;

/** Gives numbered files in order, while other threads read and decode the next few. */
public final class InOrder<T> {
  /** A file has up to 4 MiB, and takes about three times that once it is decoded. */
  private static final int AHEAD = 6;

  /** Reads one file, on any thread. */
  public interface Reader<T> {
    T read(long number) throws IOException;
  }

  /** The caller's threads. The rules have none of their own, and the simulator reads at once. */
  public interface Threads {
    void start(Runnable read);
  }

  private final long last;
  private final Threads threads;
  private final Reader<T> reader;
  private final Queue<CompletableFuture<T>> reading = new ArrayDeque<>();
  private long next;

  public InOrder(long first, long last, Threads threads, Reader<T> reader) {
    this.next = first;
    this.last = last;
    this.threads = threads;
    this.reader = reader;
  }

  /** Returns null after the last file. */
  public @Nullable T next() throws IOException {
    while (next <= last && reading.size() < AHEAD) {
      long number = next++;
      reading.add(CompletableFuture.supplyAsync(() -> read(number), threads::start));
    }
    try {
      return reading.isEmpty() ? null : reading.remove().join();
    } catch (CompletionException e) {
      if (e.getCause() != null) {
        Throwables.throwIfInstanceOf(e.getCause(), IOException.class);
      }
      throw e;
    }
  }

  /** Shows that the files can be read, and keeps none. */
  void readRest() throws IOException {
    while (next <= last || !reading.isEmpty()) {
      var _ = next();
    }
  }

  private T read(long number) {
    try {
      return reader.read(number);
    } catch (IOException e) {
      throw new CompletionException(e);
    }
  }
}
