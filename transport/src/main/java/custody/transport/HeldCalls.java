package custody.transport;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.protobuf.MessageLite;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Function;
import java.util.function.Predicate;

/**
 * A call to each replica, which it holds until it leads. So a new leader announces itself, and
 * nobody has to suspect the old one or shake hands first. A stream has one such set for each
 * carrier. Confined to its stream's thread.
 */
final class HeldCalls<O extends MessageLite, I extends MessageLite> {
  private static final long REOPEN_NANOS = MILLISECONDS.toNanos(300);

  // Spread out, and late enough that neither a short command nor a new leader pays for them.
  private static final long LEISURE_MIN_NANOS = SECONDS.toNanos(1);
  private static final long LEISURE_MAX_NANOS = SECONDS.toNanos(3);

  private final Function<String, Attempt<O, I>> open;
  private final Map<String, Attempt<O, I>> held = new HashMap<>();
  private final Map<String, Long> openedNanos = new HashMap<>();
  private long leisureNanos = System.nanoTime();

  /** The function makes a standby's call to an address. */
  HeldCalls(Function<String, Attempt<O, I>> open) {
    this.open = open;
  }

  /** Whether that replica would announce itself. */
  boolean covers(String address) {
    Attempt<O, I> standby = held.get(address);
    return standby != null && standby.reached();
  }

  boolean holds(Attempt<O, I> attempt) {
    return attempt == held.get(attempt.address);
  }

  List<Attempt<O, I>> calls() {
    return List.copyOf(held.values());
  }

  /**
   * Keeps a call at just these addresses, and returns the nanoseconds until more is due.
   *
   * @param wantsLeader whether the calls are needed at once
   */
  long tick(List<String> addresses, boolean wantsLeader, long now) {
    if (!addresses.containsAll(held.keySet())) {
      discardIf(it -> !addresses.contains(it.address));
    }
    if (!wantsLeader && Diag.isStarved()) postpone(now);
    long leisure = wantsLeader ? 0 : leisureNanos - now;
    long sleep = Long.MAX_VALUE;
    for (String address : addresses) {
      if (held.containsKey(address)) {
        continue;
      }
      long reopen = openedNanos.getOrDefault(address, now - REOPEN_NANOS) + REOPEN_NANOS - now;
      long wait = Math.max(reopen, leisure);
      if (wait > 0) {
        sleep = Math.min(sleep, wait);
      } else {
        openedNanos.put(address, now);
        held.put(address, open.apply(address));
        postpone(now);
      }
    }
    return sleep;
  }

  /** The stream now runs on this attempt, which the caller takes over if it is one of these. */
  void found(Attempt<O, I> leader, long now) {
    held.remove(leader.address, leader);
    postpone(now);
  }

  void discardIf(Predicate<Attempt<O, I>> isUseless) {
    for (Attempt<O, I> standby : calls()) {
      if (isUseless.test(standby)) {
        held.remove(standby.address);
        standby.close();
      }
    }
  }

  void clear() {
    discardIf(_ -> true);
  }

  private void postpone(long now) {
    leisureNanos = now + ThreadLocalRandom.current().nextLong(LEISURE_MIN_NANOS, LEISURE_MAX_NANOS);
  }
}
