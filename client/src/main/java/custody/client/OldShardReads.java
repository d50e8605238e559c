package custody.client;

import static java.util.concurrent.CompletableFuture.completedFuture;

import custody.api.GetSinkRequest;
import custody.api.Refusal;
import custody.api.Reply;
import custody.api.Request;
import custody.api.SinkInfo;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/**
 * Makes a shard of 0.3.1 answer reads as a present one does. Such a shard serves them even if it
 * may have lost payments, and leaves the check to its caller. Delete this once 0.3.1 can no longer
 * run beside the present release.
 */
final class OldShardReads {
  private static final Request GET_SINK =
      Request.newBuilder().setGetSink(GetSinkRequest.getDefaultInstance()).build();

  private OldShardReads() {}

  /** Sends any request to its site. Other replies pass unchanged. */
  static CompletableFuture<Reply> send(
      Request request, Function<Request, CompletableFuture<Reply>> site) {
    return site.apply(request)
        .thenCompose(reply ->
            isOld(request, reply)
                ? site.apply(GET_SINK)
                    .thenApply(
                        it -> it.hasRefusal() ? it : checked(request, reply, it.getGetSink()))
                : completedFuture(reply));
  }

  private static boolean isOld(Request request, Reply reply) {
    return switch (reply.getResultCase()) {
      case GET_HEADS -> mustBeWhole(request) && !reply.getGetHeads().getGuarded();
      case LIST_HEADS -> mustBeWhole(request) && !reply.getListHeads().getGuarded();
      case LIST_PAYMENTS -> !reply.getListPayments().hasLastSequence();
      default -> false;
    };
  }

  private static boolean mustBeWhole(Request request) {
    return !request.getGetHeads().getAllowIncomplete()
        && !request.getListHeads().getAllowIncomplete()
        && !request.getListPayments().getAllowIncomplete();
  }

  private static Reply checked(Request request, Reply reply, SinkInfo shard) {
    if (mustBeWhole(request) && !shard.getHalted().isEmpty()) {
      return refusal(Refusal.Code.DATA_LOSS, "has halted: " + shard.getHalted());
    } else if (mustBeWhole(request) && !shard.getAwaiting().isEmpty()) {
      return refusal(Refusal.Code.RESOURCE_EXHAUSTED, shard.getAwaiting());
    } else if (!reply.hasListPayments()) {
      return reply;
    }
    Reply.Builder completed = reply.toBuilder();
    completed.getListPaymentsBuilder().setLastSequence(shard.getPayments());
    return completed.build();
  }

  private static Reply refusal(Refusal.Code code, String state) {
    var refusal = Refusal.newBuilder().setCode(code).setMessage("the sink " + state);
    return Reply.newBuilder().setRefusal(refusal).build();
  }
}
