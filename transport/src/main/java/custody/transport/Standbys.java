package custody.transport;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.protobuf.MessageLite;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * A gRPC call to each follower, which it holds until it leads. So a new leader announces itself,
 * and nobody has to suspect the old one or shake hands first. Confined to its stream's thread.
 */
final class Standbys<O extends MessageLite, I extends MessageLite> {
  // Spread out, and late enough that neither a short command nor a new leader pays for them.
  private static final long DIAL_MIN_NANOS = SECONDS.toNanos(1);
  private static final long DIAL_MAX_NANOS = SECONDS.toNanos(3);
  private static final long KNOCK_NANOS = MILLISECONDS.toNanos(150);

  private final Supplier<List<String>> replicas;
  private final Function<String, Attempt<O, I>> dialer;
  private final Map<String, Attempt<O, I>> byAddress = new HashMap<>();
  private long nextDialNanos;
  private long knockedNanos = System.nanoTime();

  Standbys(Supplier<List<String>> replicas, Function<String, Attempt<O, I>> dialer) {
    this.replicas = replicas;
    this.dialer = dialer;
  }

  /** Whether that replica would announce itself. */
  boolean covers(String address) {
    Attempt<O, I> standby = byAddress.get(address);
    return standby != null && standby.reached();
  }

  boolean contains(Attempt<O, I> attempt) {
    return attempt == byAddress.get(attempt.address);
  }

  /** The stream now runs on this attempt, so its replica needs no standby. */
  void found(Attempt<O, I> leader, long now) {
    if (!byAddress.remove(leader.address, leader)) {
      discard(leader.address);
    }
    postpone(now);
  }

  void discard(String address) {
    Attempt<O, I> standby = byAddress.remove(address);
    if (standby != null) {
      standby.close();
    }
  }

  void clear() {
    List.copyOf(byAddress.keySet()).forEach(this::discard);
  }

  /** Dials the followers that lack one, and returns the nanoseconds until it should look again. */
  long tick(String leader, long now) {
    if (now - nextDialNanos >= 0) {
      postpone(now);
      for (String address : replicas.get()) {
        if (!address.equals(leader) && !byAddress.containsKey(address)) {
          Attempt<O, I> standby = dialer.apply(address);
          byAddress.put(address, standby);
          standby.startAsStandby();
        }
      }
    }
    return nextDialNanos - now;
  }

  /**
   * While the leader is silent, sends it and its followers heartbeats: a leader hands over to a
   * follower that hears sites which it does not. Returns the nanoseconds until the next.
   */
  long knock(Attempt<O, I> leader, long now) {
    if (now - knockedNanos >= KNOCK_NANOS) {
      knockedNanos = now;
      leader.prod();
      byAddress.values().forEach(Attempt::prod);
    }
    return knockedNanos + KNOCK_NANOS - now;
  }

  private void postpone(long now) {
    nextDialNanos = now + ThreadLocalRandom.current().nextLong(DIAL_MIN_NANOS, DIAL_MAX_NANOS);
  }
}
