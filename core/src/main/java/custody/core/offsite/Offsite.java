package custody.core.offsite;

import static java.util.Objects.requireNonNull;

import custody.core.Setting;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A leader's way to its storage, which may hang, and which the loop therefore never touches.
 *
 * @param threads runs work on a thread of its own, and then what that returns on the loop, unless
 *     the term has ended
 * @param backupEveryMs the longest time between two backups
 */
public record Offsite(Storage storage, Consumer<Supplier<Runnable>> threads, long backupEveryMs) {
  public Offsite(Storage storage, Consumer<Supplier<Runnable>> threads) {
    this(storage, threads, Setting.BACKUP_EVERY_MS.in(Map.of()));
  }

  /** Work on the storage. It may touch nothing that the loop changes. */
  public interface Work<T extends @Nullable Object> {
    T run() throws IOException;
  }

  /** Ends in one of the callbacks, on the loop. The second gets the reason. */
  public <T extends @Nullable Object> void run(
      Work<T> work, Consumer<T> done, Consumer<String> failed) {
    threads.accept(() -> {
      try {
        T result = work.run();
        return () -> done.accept(result);
      } catch (IOException e) {
        return () -> failed.accept(reasonOf(e));
      } catch (UncheckedIOException e) {
        return () -> failed.accept(reasonOf(requireNonNull(e.getCause())));
      }
    });
  }

  /** The message of one of Java's subclasses is often only a path. */
  public static String reasonOf(IOException e) {
    return e.getClass() == IOException.class || e instanceof BadFile
        ? String.valueOf(e.getMessage())
        : e.toString();
  }
}
