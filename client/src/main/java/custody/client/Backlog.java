package custody.client;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import custody.api.Refusal;
import custody.api.Reply;
import custody.api.Request;
import custody.api.Requests;
import java.util.ArrayDeque;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/**
 * Tells how far a leader is behind in reading one stream. Answers cannot, since a move may rightly
 * wait for minutes. So now and then a request with no call goes in among the others, as a mark: the
 * leader refuses it as soon as it reads it.
 */
final class Backlog {
  private static final int CALLS_PER_MARK = 1024;
  // It takes both, so that neither a burst nor a short pause passes for overload.
  private static final int LONG_MARKS = 4;
  private static final long LONG_NANOS = MILLISECONDS.toNanos(500);
  // Less will do for a leader that has just been so far behind, or refused a call for overload.
  private static final long LONG_IF_OVERLOADED_NANOS = MILLISECONDS.toNanos(50);
  private static final long OVERLOADED_FOR_NANOS = MILLISECONDS.toNanos(3000);
  // Calls are numbered from 1.
  private static final Request MARK = Request.getDefaultInstance();

  private final Queue<Long> unreadMarksNanos = new ArrayDeque<>();
  private int unmarked;
  private long roundTripNanos = LONG_NANOS;
  private @Nullable Long overloadedNanos;

  /** Ends a batch with a mark, if one is due. */
  Requests marked(Requests.Builder batch) {
    boolean isDue = unmarked + batch.getRequestsCount() >= CALLS_PER_MARK;
    return (isDue ? batch.addRequests(MARK) : batch).build();
  }

  void onSent(Requests batch, long now) {
    unmarked += batch.getRequestsCount();
    if (unmarked >= CALLS_PER_MARK) {
      unmarked = 0;
      unreadMarksNanos.add(now);
    }
  }

  void onReply(Reply reply, long now) {
    if (reply.getRefusal().getCode() == Refusal.Code.RESOURCE_EXHAUSTED || isFarBehind(now)) {
      overloadedNanos = now;
    }
    if (reply.getId() == MARK.getId() && !unreadMarksNanos.isEmpty()) {
      roundTripNanos = Math.min(roundTripNanos, now - unreadMarksNanos.remove());
    }
  }

  boolean isLong(long now) {
    boolean isOverloaded = overloadedNanos != null && now - overloadedNanos < OVERLOADED_FOR_NANOS;
    return isFarBehind(now)
        || (isOverloaded && behindNanos(now) > roundTripNanos + LONG_IF_OVERLOADED_NANOS);
  }

  private boolean isFarBehind(long now) {
    return unreadMarksNanos.size() >= LONG_MARKS && behindNanos(now) > LONG_NANOS;
  }

  private long behindNanos(long now) {
    return unreadMarksNanos.isEmpty() ? 0 : now - unreadMarksNanos.element();
  }
}
