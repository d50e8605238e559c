package custody.core;

import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Takes the hashing of a backlog's runs off the leader's thread, which is what bounds a drain. */
public final class Sidework {
  /** Hashing this much of a state costs as much as one more job. */
  public static final int BYTES_LIKE_A_JOB = 4 << 10;

  /** For fewer jobs, changing threads costs more than it saves. */
  private static final int LEAST_JOBS = 64;

  private static final int MOST_WAITING = 64;

  private final Host host;
  private int waiting;

  public Sidework(Host host) {
    this.host = host;
  }

  /** The work may touch nothing that changes. Its result may be taken before this returns. */
  public <T extends @Nullable Object> void run(int jobs, Supplier<T> work, Consumer<T> then) {
    run(host::aside, jobs, work, then);
  }

  /** The same, for states that go ahead. */
  public <T> void encrypt(int bytes, Supplier<T> work, Consumer<T> then) {
    run(host::encryptAside, bytes / BYTES_LIKE_A_JOB, work, then);
  }

  private <T extends @Nullable Object> void run(
      Consumer<Supplier<Runnable>> thread, int jobs, Supplier<T> work, Consumer<T> then) {
    if (jobs < LEAST_JOBS || waiting >= MOST_WAITING) {
      then.accept(work.get());
      return;
    }
    waiting++;
    thread.accept(() -> {
      T result = work.get();
      return () -> {
        waiting--;
        then.accept(result);
      };
    });
  }
}
