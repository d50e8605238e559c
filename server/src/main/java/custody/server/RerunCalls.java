package custody.server;

import custody.api.MoveReply;
import custody.api.Reply;
import custody.api.Request;
import custody.transport.Origin;
import java.util.List;
import java.util.function.Consumer;

/**
 * Like {@link AnsweredCalls}, for the Java client, which draws ids by itself. When a command is run
 * again, its call has a new id, but its user means it as a repeat.
 */
final class RerunCalls {
  private final AnsweredCalls answered;

  RerunCalls(long termBeganNanos) {
    answered =
        new AnsweredCalls(
            termBeganNanos,
            reply -> AnsweredCalls.leavesCopiesDangerous(reply) || mayYetMove(reply.getMove()));
  }

  /** Whether it may have been sent before another client had the answer to the same command. */
  boolean mayBeLate(Request request, Origin client) {
    return answered.mayHaveLateCopy(List.of(withoutIds(request)), client);
  }

  /** Returns where to send the request's reply. */
  Consumer<Reply> watch(Request request, Origin client, Consumer<Reply> replies) {
    return answered.watch(withoutIds(request), client, replies);
  }

  /** Whether the same move with another id could still be made. */
  private static boolean mayYetMove(MoveReply reply) {
    return switch (reply.getOutcome()) {
      case IN_ANOTHER_MOVE, FORBIDDEN, DESTINATION_CLOSED, GAVE_UP, DISPUTED -> true;
      case DONE, RETURNED, ALREADY_THERE, EPOCH_NOT_HELD, RETIRED, STRANDED, TAKEN_OVER -> false;
      case OUTCOME_UNSPECIFIED, UNRECOGNIZED -> false;
    };
  }

  /** A move's patience also differs between runs, since it follows from the time that is left. */
  private static Request withoutIds(Request request) {
    Request.Builder same = request.toBuilder();
    switch (request.getCallCase()) {
      case CREATE_JOB -> same.getCreateJobBuilder().clearRequestId();
      case MOVE -> same.getMoveBuilder().clearRequestId().clearPatienceMs();
      case START_DRAIN -> same.getStartDrainBuilder().getPlanBuilder().clearId();
      case UNDO_DRAIN -> same.getUndoDrainBuilder().clearId();
      case SEND_TO_JOB -> same.getSendToJobBuilder().clearCallId();
      default -> {}
    }
    return same.build();
  }
}
