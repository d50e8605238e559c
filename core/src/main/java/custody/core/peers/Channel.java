package custody.core.peers;

import static com.google.common.base.Verify.verify;

import com.google.protobuf.MessageLite;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import java.util.function.LongSupplier;

/**
 * The calls that await an answer on one stream. Each is told once that it was answered or lost.
 *
 * <p>Calls are lost when their stream is replaced. Lateness alone never makes one lost, since a
 * busy site would get copies that made it busier. For streams that lose single messages there is a
 * slow backstop: once a call has left the carrier and had time to arrive, a fence asks the site to
 * reply when it has answered all that it has. Replies and relays keep no order, so a wrong guess at
 * that time costs a copy. The first answer still counts, and makes the next guess more patient.
 *
 * @param <M> a call
 * @param <A> its answer
 */
public final class Channel<M extends MessageLite, A> {
  /** The carrier sends messages up to this size at once, ahead of bigger ones. */
  public static final int SMALL_BYTES = 8 << 10;

  public static final int MAX_BYTES = 16 << 20;

  /** An id is a serial number, then the channel's own number, then a bit that marks a fence. */
  static final int ID_STEP = 8;

  static final int GRACE_MS = 100;
  private static final int PAUSE_MS = 50;

  /** Bigger messages are given the time that a link of 1.6 Mbit/s would need. */
  static final int SLOW_BYTES_PER_MS = 200;

  /** A carrier takes two round trips to find that a link is narrow. */
  static final int FIRST_PATIENCE = 2;

  private static final int MAX_PATIENCE = 16;

  /** What patience may add to a call's time. A lost call must go again well within promise 4. */
  static final int MOST_SLACK_MS = 8000;

  /** An answer this long after the round trip shows that the link or the site is behind. */
  public static final int BEHIND_MS = 1000;

  interface Wire<M> {
    /** Returns false if the stream dropped it at once. So does {@link #fence}. */
    boolean send(long id, M call);

    boolean fence(long id);

    /** Runs the action once later messages can overtake none that has been sent. */
    void afterDelivery(Runnable action);
  }

  /** Exactly one method is called. */
  public interface Outcome<A> {
    void onAnswer(A answer);

    void onLost();
  }

  private record Call<A>(long id, long sentMs, int bytes, Outcome<A> outcome) {}

  private final int maxBytes;
  private final LongSupplier clockMs;
  private final Wire<M> wire;
  private final SequencedMap<Long, Call<A>> calls = new LinkedHashMap<>();
  private long lastId;

  /** Of the calls. */
  private long bytes;

  private long pausedUntilMs = Long.MIN_VALUE;

  /** When the oldest call became the oldest. Until then it may have queued behind others. */
  private long oldestSinceMs = Long.MIN_VALUE;

  private long answeredMs = Long.MIN_VALUE / 2;

  /** The calls up to this one were sent before the end of the last cut. */
  private long thawedId;

  private long fencedMs = Long.MIN_VALUE / 2;
  private boolean isFenceWaiting;

  private int replacements;

  /** The calls up to the first id were abandoned, and a fence has passed those up to the second. */
  private long abandonedId;

  private long deliveredId;
  private long doubtedId;
  private long doubtedUntilMs = Long.MAX_VALUE;
  private int patience = FIRST_PATIENCE;

  /** The calls above the first id, up to the second, may have been given up too soon. */
  private long replacedId;

  private long givenUpId;
  private long answeredId;
  private long slackMs;
  private long slackenedMs;
  private int roundTripMs;

  /** Channels whose answers come mixed need different numbers, from 0 to 3. */
  Channel(int number, LongSupplier clockMs, Wire<M> wire) {
    this(number, MAX_BYTES, clockMs, wire);
  }

  Channel(int number, int maxBytes, LongSupplier clockMs, Wire<M> wire) {
    this.maxBytes = maxBytes;
    this.lastId = 2L * number;
    this.clockMs = clockMs;
    this.wire = wire;
  }

  boolean isFull() {
    return bytes >= maxBytes;
  }

  /** Whether what room it has should be left to new calls. */
  boolean isNearlyFull() {
    return bytes >= maxBytes - maxBytes / 16;
  }

  /** Whether calls that it gave up are still on their way, so that copies would only queue. */
  boolean carriesAbandoned() {
    return deliveredId < abandonedId;
  }

  public boolean isOpen() {
    return !isFull() && clockMs.getAsLong() >= pausedUntilMs;
  }

  /** When the oldest unanswered call was sent, or the end of time if there is none. */
  long oldestSentMs() {
    return calls.isEmpty() ? Long.MAX_VALUE : oldest().sentMs();
  }

  /** Whether a call had been unanswered for too long when the site was last heard. */
  public boolean isBehind(long heardMs) {
    return oldestSentMs() < behindIfBeforeMs(heardMs);
  }

  /** Whether more than so many bytes are unanswered, and some have been since that time. */
  boolean hasQueue(int leastBytes, long sinceMs) {
    return bytes > leastBytes && oldestSentMs() < sinceMs;
  }

  /** As {@link #isBehind}, but for what piled up in a cut, since later calls overtake that. */
  public boolean isBehindWithNew(long heardMs) {
    return isBehind(heardMs)
        && calls.values().stream()
            .anyMatch(call -> call.id() > thawedId && call.sentMs() < behindIfBeforeMs(heardMs));
  }

  private long behindIfBeforeMs(long heardMs) {
    return heardMs - roundTripMs - BEHIND_MS;
  }

  /** For how long calls have waited, and none has been answered. */
  private long stalledMs() {
    return clockMs.getAsLong() - Math.max(answeredMs, oldestSentMs());
  }

  /** Whether the id is that of a call on this stream which is no longer awaited. */
  boolean wasGivenUp(long id) {
    return id % ID_STEP == lastId % ID_STEP
        && id > replacedId
        && id <= givenUpId
        && !calls.containsKey(id);
  }

  /** Returns false, and forgets the call, if it could not be sent. */
  public boolean send(M call, Outcome<A> outcome) {
    lastId += ID_STEP;
    if (!wire.send(lastId, call)) {
      pause();
      return false;
    }
    calls.put(lastId, new Call<>(lastId, clockMs.getAsLong(), call.getSerializedSize(), outcome));
    bytes += call.getSerializedSize();
    if (call.getSerializedSize() <= SMALL_BYTES && isBehind(clockMs.getAsLong())) {
      // A full call costs a fifth as much for each job, and the receiver lets small ones pass it.
      pausedUntilMs = clockMs.getAsLong() + Math.clamp(stalledMs() / 4, PAUSE_MS, BEHIND_MS);
    }
    return true;
  }

  /** Ignores an id that is not its own. A refusal closes the channel for a moment. */
  void onAnswer(long id, A answer, boolean isRefusal) {
    Call<A> call = calls.get(id);
    if (call != null) {
      thawedId = stalledMs() > 2 * BEHIND_MS ? lastId : thawedId;
      answeredMs = clockMs.getAsLong();
      pausedUntilMs = Math.min(pausedUntilMs, answeredMs + PAUSE_MS);
      answeredId = Math.max(answeredId, id);
      learnFrom(call);
      end(call);
      if (isRefusal) {
        pause();
      }
      call.outcome().onAnswer(answer);
    } else if (wasGivenUp(id)) {
      if (clockMs.getAsLong() - slackenedMs >= slackMs) {
        slacken();
      }
    } else if (id % ID_STEP == lastId % ID_STEP + 1 && id - 1 <= lastId) {
      deliveredId = Math.max(deliveredId, id - 1);
      if (!isRefusal) {
        // The fence's reply may have overtaken the answers that it stands for.
        doubtedId = Math.max(doubtedId, id - 1);
        doubtedUntilMs = Math.min(doubtedUntilMs, clockMs.getAsLong() + GRACE_MS);
      }
    }
  }

  void onReplaced() {
    pausedUntilMs = Long.MIN_VALUE;
    patience = FIRST_PATIENCE;
    slackMs = 0;
    deliveredId = lastId;
    replacements++;
    isFenceWaiting = false;
    disown();
  }

  /** Abandons every call, and no longer counts a late answer to any. */
  void disown() {
    replacedId = lastId;
    abandon();
  }

  /** Gives up every call, though the stream stays. */
  void abandon() {
    if (!calls.isEmpty()) {
      abandonedId = lastId;
    }
    loseUpTo(lastId);
  }

  void tick(int tripMs) {
    roundTripMs = tripMs;
    long nowMs = clockMs.getAsLong();
    if (nowMs - slackenedMs > 2 * MOST_SLACK_MS) {
      slackMs /= 2;
      slackenedMs = nowMs;
    }
    if (carriesAbandoned() && mayFence(nowMs)) {
      fenceAfterDelivery(abandonedId);
    }
    if (calls.isEmpty()) {
      return;
    }
    if (nowMs >= doubtedUntilMs) {
      doubtedUntilMs = Long.MAX_VALUE;
      if (oldest().id() <= doubtedId) {
        patience = Math.min(2 * patience, MAX_PATIENCE);
        if (answeredId <= givenUpId && givenUpId > replacedId) {
          // The copies have fared no better.
          slacken();
        }
        loseUpTo(doubtedId);
      }
    } else if (mayFence(nowMs) && isLate(oldest(), nowMs - GRACE_MS)) {
      long arrived = oldest().id();
      // Big calls cross one after another, so a late one says little of those behind it.
      long queuedMs = 0;
      for (Call<A> call : calls.values()) {
        if (call.sentMs() + queuedMs + crossingMs(call) >= nowMs - GRACE_MS) {
          break;
        }
        queuedMs = Math.min(queuedMs + leastCrossingMs(call), MOST_SLACK_MS / 2);
        arrived = call.id();
      }
      fenceAfterDelivery(arrived);
    }
  }

  private boolean mayFence(long nowMs) {
    return !isFenceWaiting && nowMs - fencedMs >= 2 * GRACE_MS;
  }

  private void fenceAfterDelivery(long id) {
    isFenceWaiting = true;
    int stream = replacements;
    wire.afterDelivery(() -> {
      if (stream == replacements) {
        isFenceWaiting = false;
        fencedMs = clockMs.getAsLong();
        wire.fence(id + 1);
      }
    });
  }

  private boolean isLate(Call<A> call, long timeMs) {
    long crossingMs = crossingMs(call);
    return timeMs > call.sentMs() + roundTripMs + crossingMs
        && (call.bytes() <= SMALL_BYTES || timeMs > oldestSinceMs + crossingMs);
  }

  private long leastCrossingMs(Call<A> call) {
    return call.bytes() <= SMALL_BYTES ? 0 : call.bytes() / SLOW_BYTES_PER_MS;
  }

  private long crossingMs(Call<A> call) {
    long leastMs = leastCrossingMs(call);
    return leastMs + Math.min((patience - 1) * leastMs + slackMs, MOST_SLACK_MS);
  }

  /** Allows later calls twice as long as this one took, for its size. */
  private void learnFrom(Call<A> answered) {
    if (answered.bytes() > SMALL_BYTES) {
      long tookMs = clockMs.getAsLong() - Math.max(answered.sentMs(), oldestSinceMs);
      patience =
          Math.clamp(
              Math.ceilDiv(2 * tookMs * SLOW_BYTES_PER_MS, answered.bytes()), 1, MAX_PATIENCE);
    }
  }

  private void slacken() {
    slackMs = Math.clamp(2 * slackMs, BEHIND_MS, MOST_SLACK_MS);
    slackenedMs = clockMs.getAsLong();
  }

  private void pause() {
    pausedUntilMs = clockMs.getAsLong() + PAUSE_MS;
  }

  private void loseUpTo(long id) {
    givenUpId = Math.max(givenUpId, id);
    while (!calls.isEmpty() && oldest().id() <= id) {
      Call<A> call = oldest();
      end(call);
      call.outcome().onLost();
    }
  }

  private void end(Call<A> call) {
    if (call.id() == oldest().id()) {
      oldestSinceMs = clockMs.getAsLong();
    }
    calls.remove(call.id());
    bytes -= call.bytes();
  }

  private Call<A> oldest() {
    return calls.firstEntry().getValue();
  }

  void checkInvariants() {
    long open = 0;
    for (Call<A> call : calls.values()) {
      open += call.bytes();
    }
    verify(open == bytes, "a channel's bytes equal its calls");
    verify(calls.isEmpty() || oldest().id() > replacedId, "no call waits on a replaced stream");
  }
}
