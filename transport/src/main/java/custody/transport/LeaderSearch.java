package custody.transport;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.protobuf.MessageLite;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;

/**
 * Decides whom to dial over gRPC while a stream has no leader that it can hear. A connection opened
 * during a cut sits out TCP's backoff after the heal, so fresh ones overlap it. Confined to one
 * thread.
 */
final class LeaderSearch<O extends MessageLite, I extends MessageLite> {
  private static final long ROUND_MIN_NANOS = MILLISECONDS.toNanos(300);
  private static final long ROUND_MAX_NANOS = MILLISECONDS.toNanos(450);
  // Processes that start together are slow, not cut off, and more dials would slow them further.
  private static final long FIRST_DIAL_GRACE_NANOS = SECONDS.toNanos(1);
  // A replica with a standby announces itself, unless that connection was caught in a cut.
  private static final long STANDBY_GRACE_NANOS = SECONDS.toNanos(1);
  // Four round trips of the longest link, with room to spare.
  private static final long LIFE_NANOS = SECONDS.toNanos(3);
  // A dial that has got through is slow, not cut off. Another would only slow the replica further.
  private static final long BUSY_NANOS = SECONDS.toNanos(10);
  // The oldest attempt at each address, and any that got through, may be this slow.
  private static final long PATIENT_LIFE_NANOS = SECONDS.toNanos(20);
  // While QUIC watches for the end of a cut, a dial only tests whether UDP is blocked.
  private static final long FALLBACK_NANOS = SECONDS.toNanos(5);
  // More than the round trip of the longest link.
  private static final long SLOW_ANSWER_NANOS = MILLISECONDS.toNanos(450);
  private static final long ASK_AGAIN_MIN_NANOS = MILLISECONDS.toNanos(20);
  private static final long ASK_AGAIN_MAX_NANOS = MILLISECONDS.toNanos(250);

  private final Supplier<List<String>> replicas;
  private final Function<String, Attempt<O, I>> dialer;
  private final Predicate<String> hasStandby;
  private final Predicate<String> udpReaches;
  private final List<Attempt<O, I>> attempts = new ArrayList<>();
  private final Map<String, Long> lastDialNanos = new HashMap<>();
  private String likelyLeader = "";
  private boolean isFallback;
  private boolean active;
  private long beganNanos;
  private long nextRoundNanos;
  private int round;

  LeaderSearch(
      Supplier<List<String>> replicas,
      Function<String, Attempt<O, I>> dialer,
      Predicate<String> hasStandby,
      Predicate<String> udpReaches) {
    this.udpReaches = udpReaches;
    this.hasStandby = hasStandby;
    this.replicas = replicas;
    this.dialer = dialer;
  }

  /** While QUIC is usual, a replica is dialled only once UDP has failed to reach that very one. */
  void setFallback(boolean quicIsUsual) {
    isFallback = quicIsUsual;
  }

  boolean active() {
    return active;
  }

  /** Dials every replica at once, so that whichever wins an election is already connected. */
  void begin(long now) {
    if (active) {
      return;
    }
    boolean first = round == 0;
    active = true;
    beganNanos = now;
    nextRoundNanos = now + (first ? FIRST_DIAL_GRACE_NANOS : ROUND_MIN_NANOS);
    round = 1;
    if (!first || likelyLeader.isEmpty()) {
      replicas.get().forEach(address -> dialIfDue(address, now));
    }
    dialIfDue(likelyLeader, now);
  }

  /** Takes note of where the leader is said to be, without dialling. */
  void expect(String leader) {
    likelyLeader = leader;
  }

  /** Tries an address that is said to be the leader's, unless a dial is getting through. */
  void follow(String leader, long now) {
    likelyLeader = leader;
    dialUnlessAnswering(leader, now);
  }

  /** The leader has shown itself, so the dials that have yet to be made to others are spared. */
  void narrowTo(String leader, long now) {
    closeIf(attempt -> attempt.awaitsTurn() && !attempt.address.equals(leader));
    follow(leader, now);
  }

  void hurry() {
    attempts.forEach(Attempt::hurry);
  }

  /** Does what is due, and returns the nanoseconds until more is. */
  long tick(long now) {
    if (!active && attempts.isEmpty()) {
      return Long.MAX_VALUE;
    }
    closeIf(attempt -> attempt.waitedNanos(now) > life(attempt));
    if (!active) {
      return LIFE_NANOS;
    }
    if (now - nextRoundNanos >= 0) {
      attempts.forEach(Attempt::prod);
      dialNext(now);
      nextRoundNanos = now + ThreadLocalRandom.current().nextLong(ROUND_MIN_NANOS, ROUND_MAX_NANOS);
    }
    return nextRoundNanos - now;
  }

  /**
   * How long to wait before asking a follower again: briefly while an election is likely, and
   * longer if it was so slow to answer that questions are part of its trouble.
   */
  long askAgainNanos(long now, long answerNanos) {
    long usual = Math.clamp((now - beganNanos) / 25, ASK_AGAIN_MIN_NANOS, ASK_AGAIN_MAX_NANOS);
    return answerNanos < SLOW_ANSWER_NANOS ? usual : Math.min(2 * answerNanos, LIFE_NANOS);
  }

  /** A replica has answered on this attempt, so others to its address are of no use. */
  void keepOnly(Attempt<O, I> answered) {
    closeIf(attempt -> attempt != answered && attempt.address.equals(answered.address));
  }

  void discard(Attempt<O, I> failed) {
    closeIf(attempt -> attempt == failed);
  }

  /** Hands the attempt over to the caller, and closes the rest. */
  void found(Attempt<O, I> leader) {
    attempts.remove(leader);
    likelyLeader = leader.address;
    end();
  }

  void end() {
    active = false;
    closeIf(_ -> true);
  }

  // One dial a round. Every other round goes to the likely leader, and the rest take turns.
  private void dialNext(long now) {
    var silent = replicas.get().stream().filter(address -> !answering(address, now)).toList();
    round = round % 1_000_000 + 1;
    if (round % 2 == 0 && dialIfDue(likelyLeader, now)) {
      return;
    }
    for (int i = 0; i < silent.size(); i++) {
      if (dialIfDue(silent.get((round / 2 + i) % silent.size()), now)) {
        return;
      }
    }
  }

  private boolean dialIfDue(String address, long now) {
    // Where UDP reaches its siblings, a silent replica is most likely dead. They say if it leads.
    boolean awaitsName =
        isFallback && now - beganNanos < Diag.stretch(BUSY_NANOS) && replicas.get().stream().anyMatch(udpReaches);
    return !awaitsName && dialUnlessAnswering(address, now);
  }

  private boolean dialUnlessAnswering(String address, long now) {
    Long last = lastDialNanos.get(address);
    if (address.isEmpty()
        || answering(address, now)
        || (hasStandby.test(address) && (!active || now - beganNanos < STANDBY_GRACE_NANOS))
        || (last != null && now - last < (isFallback ? Diag.stretch(FALLBACK_NANOS) : ROUND_MIN_NANOS))) {
      return false;
    }
    lastDialNanos.put(address, now);
    var attempt = dialer.apply(address);
    attempts.add(attempt);
    attempt.start();
    return true;
  }

  private boolean answering(String address, long now) {
    return (isFallback && udpReaches.test(address))
        || attempts.stream()
            .anyMatch(it ->
                it.address.equals(address) && it.unhindered() && it.waitedNanos(now) < BUSY_NANOS);
  }

  private long life(Attempt<O, I> attempt) {
    boolean oldest =
        attempts.stream()
            .noneMatch(it ->
                it.address.equals(attempt.address) && it.dialledNanos - attempt.dialledNanos < 0);
    return oldest || attempt.unhindered() ? PATIENT_LIFE_NANOS : LIFE_NANOS;
  }

  private void closeIf(Predicate<Attempt<O, I>> useless) {
    for (var attempt : attempts.stream().filter(useless).toList()) {
      attempts.remove(attempt);
      attempt.close();
    }
  }
}
