package custody.transport;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.protobuf.MessageLite;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Finds a leader over QUIC, where a call costs no handshake and outlasts a cut. So there is no
 * search: each replica holds a call until it leads. Confined to its stream's thread.
 */
final class UdpStandbys<O extends MessageLite, I extends MessageLite> {
  private static final long REOPEN_NANOS = MILLISECONDS.toNanos(300);

  // Spread out, and late enough that a new leader does not pay for them.
  private static final long LEISURE_MIN_NANOS = SECONDS.toNanos(1);
  private static final long LEISURE_MAX_NANOS = SECONDS.toNanos(3);

  private static final long ASK_MIN_NANOS = MILLISECONDS.toNanos(300);
  private static final long ASK_MAX_NANOS = SECONDS.toNanos(1);

  private final Function<String, Attempt<O, I>> newAttempt;
  private final Predicate<String> reaches;
  private final BooleanSupplier mayAsk;
  private final Map<String, Attempt<O, I>> held = new HashMap<>();
  private final Map<String, Attempt<O, I>> asked = new HashMap<>();
  private final Map<String, Long> openedNanos = new HashMap<>();
  private long leisureNanos = System.nanoTime();
  private boolean wantsLeader;
  private long wantedNanos;
  private long askNanos;

  UdpStandbys(
      Function<String, Attempt<O, I>> newAttempt,
      Predicate<String> reaches,
      BooleanSupplier mayAsk) {
    this.reaches = reaches;
    this.mayAsk = mayAsk;
    this.newAttempt = newAttempt;
  }

  boolean holds(Attempt<O, I> attempt) {
    return attempt == held.get(attempt.address);
  }

  /** Does what is due, and returns the nanoseconds until more is. */
  long tick(List<String> replicas, @Nullable Attempt<O, I> current, boolean isOverdue, long now) {
    if (!wantsLeader && (current == null || isOverdue)) {
      wantedNanos = now;
      askNanos = isOverdue ? now : now + ASK_MAX_NANOS;
    }
    wantsLeader = current == null || isOverdue;
    if (!replicas.containsAll(held.keySet())) {
      List.copyOf(held.values()).stream()
          .filter(it -> !replicas.contains(it.address))
          .forEach(this::discard);
    }
    long sleep = wantsLeader ? askAll(current, now) : Long.MAX_VALUE;
    for (String address : replicas) {
      if (!held.containsKey(address) && !carries(current, address)) {
        sleep = Math.min(sleep, hold(address, now));
      }
    }
    return sleep;
  }

  private long hold(String address, long now) {
    long wait = openedNanos.getOrDefault(address, now - REOPEN_NANOS) + REOPEN_NANOS - now;
    wait = wantsLeader ? wait : Math.max(wait, leisureNanos - now);
    if (wait > 0) {
      return wait;
    }
    openedNanos.put(address, now);
    open(held, address, /* asStandby= */ true);
    return Long.MAX_VALUE;
  }

  /**
   * A follower's answer names a leader that may not be listed. And a leader hands over to a
   * follower that is asked by sites which it does not hear itself.
   */
  private long askAll(@Nullable Attempt<O, I> current, long now) {
    if (now - askNanos >= 0) {
      askNanos = now + Math.clamp(now - wantedNanos, ASK_MIN_NANOS, ASK_MAX_NANOS);
      List<String> connected =
          held.values().stream()
              .filter(it -> it.health() != null && !asked.containsKey(it.address))
              .map(it -> it.address)
              .toList();
      // A leader that has yet to be dialled must not seem deaf.
      if (!connected.isEmpty()
          && held.values().stream().noneMatch(this::isConnecting)
          && mayAsk.getAsBoolean()) {
        connected.forEach(this::ask);
        if (current != null && !current.isGrpc()) {
          current.prod();
        }
      }
    }
    return askNanos - now;
  }

  /** Makes a call that a follower refuses at once. */
  void ask(String address) {
    if (!asked.containsKey(address)) {
      open(asked, address, /* asStandby= */ false);
    }
  }

  /** The present stream has spoken. */
  void onHeard() {
    wantsLeader = false;
  }

  /** The stream now runs on this attempt, which the caller takes over if it is one of these. */
  void found(Attempt<O, I> leader, long now) {
    asked.remove(leader.address, leader);
    held.remove(leader.address, leader);
    List.copyOf(asked.values()).forEach(this::discard);
    if (!leader.isGrpc() && held.containsKey(leader.address)) {
      held.remove(leader.address).close();
    }
    // Dials to other sites' leaders must not wait behind these.
    held.values().stream().filter(this::isConnecting).toList().forEach(this::discard);
    wantsLeader = false;
    leisureNanos = now + ThreadLocalRandom.current().nextLong(LEISURE_MIN_NANOS, LEISURE_MAX_NANOS);
  }

  void discard(Attempt<O, I> attempt) {
    asked.remove(attempt.address, attempt);
    held.remove(attempt.address, attempt);
    attempt.close();
  }

  void clear() {
    List.copyOf(asked.values()).forEach(this::discard);
    List.copyOf(held.values()).forEach(this::discard);
  }

  private void open(Map<String, Attempt<O, I>> kept, String address, boolean asStandby) {
    Attempt<O, I> attempt = newAttempt.apply(address);
    kept.put(address, attempt);
    attempt.startNow(asStandby);
  }

  private boolean isConnecting(Attempt<O, I> attempt) {
    return attempt.health() == null && reaches.test(attempt.address);
  }

  private static boolean carries(@Nullable Attempt<?, ?> current, String address) {
    return current != null && !current.isGrpc() && current.address.equals(address);
  }
}
