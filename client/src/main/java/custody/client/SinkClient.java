package custody.client;

import custody.api.Caller;
import custody.api.GetHeadsRequest;
import custody.api.GetSinkRequest;
import custody.api.HeadsReply;
import custody.api.ListHeadsRequest;
import custody.api.ListPaymentsReply;
import custody.api.ListPaymentsRequest;
import custody.api.Payment;
import custody.api.Reply;
import custody.api.Request;
import custody.api.SetSiteReply;
import custody.api.SetSiteRequest;
import custody.api.SinkInfo;
import custody.api.SinkJob;
import custody.api.Site;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * The sink's calls, typed. A stream blocks for each page, so never read one on a network thread.
 */
public final class SinkClient {
  private final CustodyClient client;

  SinkClient(CustodyClient client) {
    this.client = client;
  }

  public CompletableFuture<SinkInfo> info() {
    var get = GetSinkRequest.getDefaultInstance();
    return call(Request.newBuilder().setGetSink(get), Reply::getGetSink);
  }

  /** At most 1,000 jobs. */
  public CompletableFuture<List<SinkJob>> heads(List<String> jobs) {
    var get = GetHeadsRequest.newBuilder().addAllJobs(jobs);
    return call(Request.newBuilder().setGetHeads(get), reply -> reply.getGetHeads().getJobsList());
  }

  /** Every job in the federation, in order of id. */
  public Stream<SinkJob> heads() {
    var list = ListHeadsRequest.newBuilder();
    return Pages.of(
        "",
        after -> call(Request.newBuilder().setListHeads(list.setAfter(after)), Reply::getListHeads),
        HeadsReply::getNext,
        HeadsReply::getJobsList);
  }

  /**
   * One job's payments, or the whole ledger if the id is empty, oldest first. It ends with those
   * made before this call, however fast more arrive.
   */
  public Stream<Payment> payments(String job) {
    long count = CustodyClient.await(info()).getPayments();
    var list = ListPaymentsRequest.newBuilder().setJob(job);
    return Pages.of(
            0L,
            after ->
                call(
                    Request.newBuilder().setListPayments(list.setAfter(after)),
                    Reply::getListPayments),
            ListPaymentsReply::getNext,
            ListPaymentsReply::getPaymentsList)
        .takeWhile(payment -> payment.getSequence() <= count);
  }

  public CompletableFuture<SetSiteReply> setSite(Site site) {
    var set = SetSiteRequest.newBuilder().setSite(site);
    return call(Request.newBuilder().setSetSite(set), Reply::getSetSite);
  }

  private <T> CompletableFuture<T> call(Request.Builder request, Function<Reply, T> result) {
    return client.call(Caller.SINK, request.build()).thenApply(result);
  }
}
