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
    CompletableFuture<Reply> sent = site.apply(request);
    if (request.hasGetHeads() && !request.getGetHeads().getAllowIncomplete()) {
      return sent.thenApply(reply ->
          reply.getGetHeads().getHalted()
              ? refusal(Refusal.Code.DATA_LOSS, "has halted. See `custody status sink`")
              : reply);
    } else if (request.hasListPayments()) {
      return sent.thenCompose(page ->
          page.hasRefusal() || page.getListPayments().hasLastSequence()
              ? completedFuture(page)
              : site.apply(GET_SINK)
                  .thenApply(it -> it.hasRefusal() ? it : checked(request, page, it.getGetSink())));
    }
    return sent;
  }

  private static Reply checked(Request request, Reply page, SinkInfo shard) {
    boolean mustBeWhole = !request.getListPayments().getAllowIncomplete();
    if (mustBeWhole && !shard.getHalted().isEmpty()) {
      return refusal(Refusal.Code.DATA_LOSS, "has halted: " + shard.getHalted());
    } else if (mustBeWhole && !shard.getAwaiting().isEmpty()) {
      return refusal(Refusal.Code.RESOURCE_EXHAUSTED, shard.getAwaiting());
    }
    Reply.Builder completed = page.toBuilder();
    completed.getListPaymentsBuilder().setLastSequence(shard.getPayments());
    return completed.build();
  }

  private static Reply refusal(Refusal.Code code, String state) {
    var refusal = Refusal.newBuilder().setCode(code).setMessage("the sink " + state);
    return Reply.newBuilder().setRefusal(refusal).build();
  }
}
