package custody.client;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import com.google.common.collect.Multisets;
import custody.api.Request;
import custody.api.Requests;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Map;
import java.util.Queue;

/**
 * The calls on one stream that the leader has yet to read, by destination. Answers cannot tell,
 * since a move may rightly wait for minutes. So now and then a request with no call goes in among
 * the others, as a mark: the leader refuses it as soon as it reads it.
 */
final class Unread {
  /** Calls are numbered from 1. */
  static final Request MARK = Request.getDefaultInstance();

  private static final int CALLS_PER_MARK = 1024;
  // It takes both, so that neither a burst nor a short pause passes for overload.
  private static final int FAR_MARKS = 4;
  private static final long FAR_NANOS = MILLISECONDS.toNanos(500);
  // Less will do for a destination that has just been so far behind, or refused for overload.
  private static final long FAR_IF_OVERLOADED_NANOS = MILLISECONDS.toNanos(50);
  private static final long OVERLOADED_FOR_NANOS = MILLISECONDS.toNanos(3000);

  private record Mark(long sentNanos, Multiset<String> callsBefore) {}

  private final Queue<Mark> marks = new ArrayDeque<>();
  private final Multiset<String> calls = HashMultiset.create();
  private final Map<String, Long> overloadedNanos = new HashMap<>();
  private Multiset<String> unmarked = HashMultiset.create();
  private long roundTripNanos = FAR_NANOS;

  /** The zone that a move goes to. All other calls share the empty name. */
  static String destination(Request request) {
    return request.getMove().getTo();
  }

  /** Ends a batch with a mark, if one is due. */
  Requests marked(Requests.Builder batch) {
    boolean isDue = unmarked.size() + batch.getRequestsCount() >= CALLS_PER_MARK;
    return (isDue ? batch.addRequests(MARK).addExpiresMs(0) : batch).build();
  }

  void onSent(Requests batch, long now) {
    for (Request request : batch.getRequestsList()) {
      if (request.getId() == MARK.getId()) {
        marks.add(new Mark(now, unmarked));
        unmarked = HashMultiset.create();
      } else {
        unmarked.add(destination(request));
        calls.add(destination(request));
      }
    }
  }

  void onMarkRead(long now) {
    overloadedNanos.values().removeIf(since -> now - since >= OVERLOADED_FOR_NANOS);
    if (isFarBehind(now)) {
      calls.elementSet().stream().filter(this::isAmongLongest).forEach(it -> onOverload(it, now));
    }
    Mark read = marks.poll();
    if (read != null) {
      Multisets.removeOccurrences(calls, read.callsBefore());
      roundTripNanos = Math.min(roundTripNanos, now - read.sentNanos());
    }
  }

  void onOverload(String destination, long now) {
    overloadedNanos.put(destination, now);
  }

  /** Whether the leader is behind, and this destination's calls are much of the reason. */
  boolean isTooMuch(String destination, long now) {
    return (isFarBehind(now) || isBehindAgain(destination, now)) && isAmongLongest(destination);
  }

  /**
   * Whether more moves to this destination had better wait. Nothing overtakes on a stream, so every
   * other call waits until the leader has read those that were sent.
   */
  boolean hasEnough(String destination) {
    return !destination.isEmpty() && calls.count(destination) >= 2 * CALLS_PER_MARK;
  }

  private boolean isFarBehind(long now) {
    return marks.size() >= FAR_MARKS && behindNanos(now) > FAR_NANOS;
  }

  private boolean isBehindAgain(String destination, long now) {
    Long since = overloadedNanos.get(destination);
    return since != null
        && now - since < OVERLOADED_FOR_NANOS
        && behindNanos(now) > roundTripNanos + FAR_IF_OVERLOADED_NANOS;
  }

  /** No other line can pass the longest, so an even flood towards many zones is bounded too. */
  private boolean isAmongLongest(String destination) {
    int own = calls.count(destination);
    return calls.entrySet().stream().allMatch(line -> line.getCount() <= 2 * own);
  }

  private long behindNanos(long now) {
    return marks.isEmpty() ? 0 : now - marks.element().sentNanos();
  }
}
