package custody.transport;

import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;

/**
 * Counts what one operation or command may have changed. Whatever sends a change or writes a key
 * file counts it here, so that no later failure can be reported as "nothing changed". Thread-safe.
 */
public final class Changes {
  private static final ScopedValue<Changes> CURRENT = ScopedValue.newInstance();

  private final AtomicLong count = new AtomicLong();

  /** Those of the innermost {@link #during} on this thread. Outside any, nobody reads them. */
  public static Changes current() {
    return CURRENT.isBound() ? CURRENT.get() : new Changes();
  }

  /** Runs the steps on this thread, and counts what they change. */
  public <T> T during(Supplier<T> steps) {
    return ScopedValue.where(CURRENT, this).call(steps::get);
  }

  /** Counts a change that has been made, or that is about to be sent. */
  public void add() {
    count.incrementAndGet();
  }

  /** Takes back one {@link #add}, whose change is known never to take effect. */
  public void takeBack() {
    count.decrementAndGet();
  }

  public boolean mayHaveHappened() {
    return count.get() > 0;
  }
}
