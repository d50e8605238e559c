package custody.client;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import custody.api.Reply;
import custody.api.Request;
import custody.api.Requests;
import java.util.ArrayDeque;
import java.util.Queue;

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
  // Calls are numbered from 1.
  private static final Request MARK = Request.getDefaultInstance();

  private final Queue<Long> unreadMarksNanos = new ArrayDeque<>();
  private int unmarked;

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

  void onReply(Reply reply) {
    if (reply.getId() == MARK.getId()) {
      unreadMarksNanos.poll();
    }
  }

  boolean isLong(long now) {
    return unreadMarksNanos.size() >= LONG_MARKS && now - unreadMarksNanos.element() > LONG_NANOS;
  }
}
