package custody.core.peers;

import com.google.protobuf.MessageLite;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import java.util.function.LongSupplier;

/**
 * The calls that await an answer on one stream. Each is told once that it was answered or lost.
 *
 * <p>Calls are lost when their stream is replaced. Lateness alone never makes one lost, since a
 * busy site would get copies that made it busier. For streams that lose single messages there is a
 * slow backstop: once a call has had time to arrive, a fence asks the site to reply when it has
 * answered all that it has. Nothing is ordered, so a wrong guess at that time costs a copy, and no
 * more.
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

  /** Bigger messages are given the time that a link of 1.6 Mbit/s would need. */
  static final int SLOW_BYTES_PER_MS = 200;

  private static final int MAX_PATIENCE = 16;

  /** Both return false if the stream dropped the message at once. */
  interface Wire<M> {
    boolean send(long id, M call);

    boolean fence(long id);
  }

  /** Exactly one method is called. */
  public interface Outcome<A> {
    void onAnswer(A answer);

    void onLost();
  }

  private record Call<A>(long id, long sentMs, int bytes, Outcome<A> outcome) {}

  private final LongSupplier clockMs;
  private final Wire<M> wire;
  private final SequencedMap<Long, Call<A>> calls = new LinkedHashMap<>();
  private long lastId;
  private long bytes;
  private long pausedUntilMs = Long.MIN_VALUE;

  /** When the oldest call became the oldest. Until then it may have queued behind others. */
  private long oldestSinceMs = Long.MIN_VALUE;

  private long fencedMs = Long.MIN_VALUE / 2;
  private long doubtedId;
  private long doubtedUntilMs = Long.MAX_VALUE;
  private int patience = 1;

  /** Channels whose answers come mixed need different numbers, from 0 to 3. */
  Channel(int number, LongSupplier clockMs, Wire<M> wire) {
    this.lastId = 2L * number;
    this.clockMs = clockMs;
    this.wire = wire;
  }

  public boolean isOpen() {
    return bytes < MAX_BYTES && clockMs.getAsLong() >= pausedUntilMs;
  }

  /** When the oldest unanswered call was sent, or the end of time if there is none. */
  public long oldestSentMs() {
    return calls.isEmpty() ? Long.MAX_VALUE : oldest().sentMs();
  }

  /** Returns false, and forgets the call, if it could not be sent. */
  boolean send(M call, Outcome<A> outcome) {
    lastId += ID_STEP;
    if (!wire.send(lastId, call)) {
      pause();
      return false;
    }
    calls.put(lastId, new Call<>(lastId, clockMs.getAsLong(), call.getSerializedSize(), outcome));
    bytes += call.getSerializedSize();
    return true;
  }

  /** Ignores an id that is not its own. A refusal closes the channel for a moment. */
  void onAnswer(long id, A answer, boolean isRefusal) {
    Call<A> call = calls.get(id);
    if (call != null) {
      learnFrom(call);
      end(call);
      if (isRefusal) {
        pause();
      }
      call.outcome().onAnswer(answer);
    } else if (id % ID_STEP == lastId % ID_STEP + 1 && id - 1 <= lastId && !isRefusal) {
      // The fence's reply may have overtaken the answers that it stands for.
      doubtedId = Math.max(doubtedId, id - 1);
      doubtedUntilMs = Math.min(doubtedUntilMs, clockMs.getAsLong() + GRACE_MS);
    }
  }

  void onReplaced() {
    pausedUntilMs = Long.MIN_VALUE;
    patience = 1;
    abandon();
  }

  void abandon() {
    loseUpTo(lastId);
  }

  void tick(int roundTripMs) {
    if (calls.isEmpty()) {
      return;
    }
    long nowMs = clockMs.getAsLong();
    if (nowMs >= doubtedUntilMs) {
      doubtedUntilMs = Long.MAX_VALUE;
      if (oldest().id() <= doubtedId) {
        patience = Math.min(2 * patience, MAX_PATIENCE);
        loseUpTo(doubtedId);
      }
    } else if (nowMs - fencedMs >= 2 * GRACE_MS
        && isLate(oldest(), nowMs - GRACE_MS, roundTripMs)) {
      fencedMs = nowMs;
      long arrived = oldest().id();
      for (Call<A> call : calls.values()) {
        if (call.sentMs() + crossingMs(call) >= nowMs - GRACE_MS) {
          break;
        }
        arrived = call.id();
      }
      wire.fence(arrived + 1);
    }
  }

  private boolean isLate(Call<A> call, long timeMs, int roundTripMs) {
    long crossingMs = crossingMs(call);
    return timeMs > call.sentMs() + roundTripMs + crossingMs
        && (crossingMs == 0 || timeMs > oldestSinceMs + crossingMs);
  }

  private long crossingMs(Call<A> call) {
    return call.bytes() <= SMALL_BYTES ? 0 : (long) patience * call.bytes() / SLOW_BYTES_PER_MS;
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

  private void pause() {
    pausedUntilMs = clockMs.getAsLong() + GRACE_MS / 2;
  }

  private void loseUpTo(long id) {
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
}
