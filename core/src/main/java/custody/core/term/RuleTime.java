package custody.core.term;

import custody.core.Host;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The share of each turn that judging requests and arrivals may take. A rule may need 13 ms for one
 * job, and a message may name thousands.
 */
public final class RuleTime {
  private static final int TURN_MS = 5;

  private final Host host;
  private final Queue<Runnable> waiting = new ArrayDeque<>();
  private long spentMs;

  RuleTime(Host host) {
    this.host = host;
  }

  public boolean isUp() {
    return spentMs >= TURN_MS;
  }

  public <T extends @Nullable Object> T spend(Supplier<T> judge) {
    long beganMs = host.monotonicMs();
    T result = judge.get();
    spentMs += host.monotonicMs() - beganMs;
    return result;
  }

  /** Runs the action in a later turn that has time left. Its caller bounds these. */
  public void later(Runnable action) {
    waiting.add(action);
  }

  /** Call it first in each flush. */
  public void flush() {
    spentMs = 0;
    while (!waiting.isEmpty() && !isUp()) {
      waiting.remove().run();
    }
    if (!waiting.isEmpty()) {
      host.askForTurn();
    }
  }
}
