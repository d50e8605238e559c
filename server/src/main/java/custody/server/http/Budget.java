package custody.server.http;

import java.util.HashMap;
import java.util.Map;

/** Shares out something scarce, with a limit in all and a lower one for each caller. */
final class Budget {
  private final long inAll;
  private final long forEach;
  private final Map<String, Long> held = new HashMap<>();
  private long total;

  Budget(long inAll, long forEach) {
    this.inAll = inAll;
    this.forEach = forEach;
  }

  /** What one connection has of it. Used on the listener's thread. */
  final class Share {
    private final String caller;
    private long taken;

    Share(String caller) {
      this.caller = caller;
    }

    boolean take(long amount) {
      if (total + amount > inAll || held.getOrDefault(caller, 0L) + amount > forEach) {
        return false;
      }
      add(amount);
      return true;
    }

    void release() {
      add(-taken);
    }

    private void add(long amount) {
      taken += amount;
      total += amount;
      held.merge(caller, amount, Long::sum);
      held.remove(caller, 0L);
    }
  }
}
