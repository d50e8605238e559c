package custody.client;

import custody.api.Calls;
import custody.api.MoveReply;
import custody.api.Reply;
import custody.api.Request;
import custody.transport.Changes;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether an operation of several calls was refused. It was only if every change that it
 * sent is known to have done nothing. After any other, its failure is "unanswered".
 */
final class Operation {
  private Operation() {}

  /** The steps must make their changing calls from this thread. */
  static <T> T run(Supplier<T> steps) {
    var changes = new Changes();
    try {
      return changes.during(steps);
    } catch (CustodyException e) {
      throw e.isRefusal() && changes.mayHaveHappened()
          ? CustodyException.unanswered(
              e.code(), e.getMessage() + ". An earlier try or part of this may have taken effect")
          : e;
    }
  }

  /** Sends a call. If that is a change, this thread's operation and the client's owner count it. */
  static CompletableFuture<Reply> send(
      Request request, Changes ofOwner, Supplier<CompletableFuture<Reply>> sender) {
    if (!Calls.changes(request)) {
      return sender.get();
    }
    Changes ofOperation = Changes.current();
    ofOperation.add();
    ofOwner.add();
    var result = new CompletableFuture<Reply>();
    CompletableFuture<Reply> sent = sender.get();
    var _ =
        sent.whenComplete((reply, failure) -> {
          if (didNothing(reply, failure)) {
            ofOperation.takeBack();
            ofOwner.takeBack();
          }
          var _ = failure == null ? result.complete(reply) : result.completeExceptionally(failure);
        });
    // A session drops a call that its caller has cancelled.
    var _ = result.whenComplete((_, _) -> sent.cancel(false));
    return result;
  }

  /**
   * An empty reply to a send, a pause or a skip is not listed: its zone may have lost an answer.
   */
  private static boolean didNothing(@Nullable Reply reply, @Nullable Throwable failure) {
    if (reply == null) {
      return failure instanceof CustodyException e && e.isRefusal();
    }
    return switch (reply.getResultCase()) {
      case REFUSAL -> true;
      case ORDER_TAKEOVER -> !reply.getOrderTakeover().hasAbsence();
      case MOVE -> reply.getMove().getOutcome() == MoveReply.Outcome.EPOCH_NOT_HELD;
      case RETIRE_JOB ->
          switch (reply.getRetireJob().getJob().getStatus()) {
            case SEALED, DEPARTED -> !reply.getRetireJob().getMayBePaused();
            default -> false;
          };
      default -> false;
    };
  }
}
