package custody.client;

import com.google.protobuf.ByteString;
import custody.api.AnswerForJob;
import custody.api.DelayedJob;
import custody.api.DismissAnswersRequest;
import custody.api.ListAnswersReply;
import custody.api.ListAnswersRequest;
import custody.api.ListDelayedReply;
import custody.api.ListDelayedRequest;
import custody.api.Reply;
import custody.api.Request;
import custody.api.ResolveInDoubtRequest;
import custody.api.SetDeliveryReply;
import custody.api.SetDeliveryRequest;
import custody.api.StepOfJob;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Function;
import java.util.stream.Stream;

/** The calls by which an operator steers the delivery of one shard's payments. */
public final class DeliveryClient {
  private final CustodyClient client;
  private final String shard;

  DeliveryClient(CustodyClient client, String shard) {
    this.client = client;
    this.shard = shard;
  }

  public CompletableFuture<SetDeliveryReply> set(SetDeliveryRequest request) {
    return call(Request.newBuilder().setSetDelivery(request), Reply::getSetDelivery);
  }

  public Stream<DelayedJob> delayed() {
    var list = ListDelayedRequest.newBuilder();
    return PagedStream.of(
        ByteString.EMPTY,
        from ->
            call(Request.newBuilder().setListDelayed(list.setFrom(from)), Reply::getListDelayed),
        ListDelayedReply::getNext,
        ListDelayedReply::getJobsList);
  }

  /** The bank's answers that no job has consumed: those that are dismissed, or else the others. */
  public Stream<AnswerForJob> answers(boolean dismissed) {
    var list = ListAnswersRequest.newBuilder().setDismissed(dismissed);
    return PagedStream.of(
        ByteString.EMPTY,
        from ->
            call(Request.newBuilder().setListAnswers(list.setFrom(from)), Reply::getListAnswers),
        ListAnswersReply::getNext,
        ListAnswersReply::getAnswersList);
  }

  /** Takes up to 1,000. For each it says why it was refused, or nothing if it is done. */
  public CompletableFuture<List<String>> dismiss(
      List<DismissAnswersRequest.Item> answers, String reason) {
    var request = DismissAnswersRequest.newBuilder().addAllAnswers(answers).setReason(reason);
    return call(
        Request.newBuilder().setDismissAnswers(request.setCallId(newCallId())),
        reply -> reply.getDismissAnswers().getRefusalsList());
  }

  /** The same for steps in doubt, which it releases for delivery, or else marks as settled. */
  public CompletableFuture<List<String>> resolve(
      List<StepOfJob> steps, boolean release, String reason) {
    var request =
        ResolveInDoubtRequest.newBuilder().addAllSteps(steps).setRelease(release).setReason(reason);
    return CustodyClient.inBackground(() -> {
      if (release) {
        SoleBuilds.addTo(request, client);
      }
      return CustodyClient.await(
          call(
              Request.newBuilder().setResolveInDoubt(request.setCallId(newCallId())),
              reply -> reply.getResolveInDoubt().getRefusalsList()));
    });
  }

  private static long newCallId() {
    return ThreadLocalRandom.current().nextLong();
  }

  private <T> CompletableFuture<T> call(Request.Builder request, Function<Reply, T> result) {
    return client.call(shard, request.build()).thenApply(result);
  }
}
