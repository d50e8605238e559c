package custody.server;

import custody.api.Calls;
import custody.api.FinalizeRequest;
import custody.api.Refusal;
import custody.api.Reply;
import custody.api.Request;
import custody.api.WriteOffRequest;
import custody.transport.Origin;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;

/**
 * A call that was held up on one connection may arrive after its repeat has been answered on
 * another. It looks like a new call, but it is old enough, and only a caller that is still there
 * will send it again. Used on the loop, for one term.
 */
final class AnsweredCalls {
  static final int MAX_CALLS = 100_000;

  /** When a call was last answered, and when last on a connection other than that one. */
  private record Answered(Object connection, long nanos, long elsewhereNanos) {
    long nanosBeside(Object other) {
      return connection.equals(other) ? elsewhereNanos : nanos;
    }

    Answered and(Answered other) {
      return other.nanos - nanos < 0
          ? other.and(this)
          : new Answered(
              other.connection,
              other.nanos,
              later(other.elsewhereNanos, nanosBeside(other.connection)));
    }
  }

  private final long termBeganNanos;
  private final Predicate<Reply> isRemembered;
  private final LinkedHashMap<Long, Answered> byContent = new LinkedHashMap<>();

  /** Stands for every call that is not in the map, such as those that earlier leaders answered. */
  private Answered forgotten;

  AnsweredCalls(long termBeganNanos) {
    this(termBeganNanos, AnsweredCalls::leavesCopiesDangerous);
  }

  AnsweredCalls(long termBeganNanos, Predicate<Reply> isRemembered) {
    this.isRemembered = isRemembered;
    this.termBeganNanos = termBeganNanos;
    this.forgotten = new Answered(this, termBeganNanos, termBeganNanos);
  }

  long termBeganNanos() {
    return termBeganNanos;
  }

  /** Whether any of them may have been sent before another connection had its answer. */
  boolean mayHaveLateCopy(List<Request> requests, Origin origin) {
    for (Request request : requests) {
      if (Calls.changes(request)) {
        Answered last = forgotten.and(byContent.getOrDefault(contentOf(request), forgotten));
        if (last.nanosBeside(origin.connection()) - origin.sinceNanos() > 0) {
          return true;
        }
      }
    }
    return false;
  }

  /** Returns where to send the request's reply. */
  Consumer<Reply> watch(Request request, Origin origin, Consumer<Reply> replies) {
    if (!Calls.changes(asMeant(request))) {
      return replies;
    }
    long content = contentOf(request);
    return reply -> {
      if (isRemembered.test(reply)) {
        add(content, new Answered(origin.connection(), System.nanoTime(), termBeganNanos));
      }
      replies.accept(reply);
    };
  }

  private void add(long content, Answered answered) {
    byContent.putLast(content, byContent.getOrDefault(content, answered).and(answered));
    if (byContent.size() > MAX_CALLS) {
      forgotten = forgotten.and(byContent.pollFirstEntry().getValue());
    }
  }

  /**
   * An id or a key stays taken, a job retired and a move's outcome logged. Overload is no answer,
   * and a role is for good.
   */
  static boolean leavesCopiesDangerous(Reply reply) {
    Refusal.Code code = reply.getRefusal().getCode();
    return !reply.hasCreateJob()
        && !reply.hasMove()
        && reply.getSendToJob().getAcceptedCount() == 0
        && !reply.getRetireJob().getRetired()
        && code != Refusal.Code.RESOURCE_EXHAUSTED
        && code != Refusal.Code.PERMISSION_DENIED;
  }

  /**
   * These commands may refuse after their dry run, so its answer must stop a late copy of the real
   * call, whatever options that had.
   */
  private static Request asMeant(Request request) {
    return switch (request.getCallCase()) {
      case FINALIZE ->
          Request.newBuilder().setFinalize(FinalizeRequest.getDefaultInstance()).build();
      case WRITE_OFF ->
          Request.newBuilder()
              .setWriteOff(WriteOffRequest.newBuilder().setZone(request.getWriteOff().getZone()))
              .build();
      default -> request;
    };
  }

  /** A collision costs a caller one repeat. */
  private static long contentOf(Request request) {
    int hash = Calls.contentOf(asMeant(request)).hashCode();
    return ((long) request.getCallCase().getNumber() << Integer.SIZE) + hash;
  }

  private static long later(long oneNanos, long otherNanos) {
    return oneNanos - otherNanos > 0 ? oneNanos : otherNanos;
  }
}
