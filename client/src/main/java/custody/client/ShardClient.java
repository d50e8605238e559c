package custody.client;

import com.google.protobuf.ByteString;
import custody.api.AcceptClocksReply;
import custody.api.AcceptClocksRequest;
import custody.api.ArchivePaymentsReply;
import custody.api.ArchivePaymentsRequest;
import custody.api.BackUpRequest;
import custody.api.ExcuseZonesReply;
import custody.api.ExcuseZonesRequest;
import custody.api.GetHeadsRequest;
import custody.api.GetSinkRequest;
import custody.api.HeadsReply;
import custody.api.JobCount;
import custody.api.Limits;
import custody.api.ListHeadsRequest;
import custody.api.ListInDoubtReply;
import custody.api.ListInDoubtRequest;
import custody.api.ListPaymentsReply;
import custody.api.ListPaymentsRequest;
import custody.api.OffsiteInfo;
import custody.api.OrderTakeoverReply;
import custody.api.OrderTakeoverRequest;
import custody.api.Payment;
import custody.api.Reply;
import custody.api.Request;
import custody.api.SetSiteReply;
import custody.api.SetSiteRequest;
import custody.api.SinkInfo;
import custody.api.SinkJob;
import custody.api.Site;
import custody.api.WriteOffReply;
import custody.api.WriteOffRequest;
import io.grpc.Status;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.LongFunction;
import java.util.stream.Stream;

/**
 * The calls of one of the sink's shards, typed. A sink that is not divided is its own only shard. A
 * stream blocks for each page, so never read one on a network thread. Reads fail as {@link
 * SinkClient} describes.
 */
public final class ShardClient {
  private final CustodyClient client;
  private final String name;
  private final boolean allowIncomplete;

  ShardClient(CustodyClient client, String name, boolean allowIncomplete) {
    this.allowIncomplete = allowIncomplete;
    this.client = client;
    this.name = name;
  }

  public String name() {
    return name;
  }

  public CompletableFuture<SinkInfo> info() {
    var get = GetSinkRequest.getDefaultInstance();
    return call(Request.newBuilder().setGetSink(get), Reply::getGetSink);
  }

  /** Every job of this shard, in order of id. */
  public Stream<SinkJob> heads() {
    return heads(ListHeadsRequest.newBuilder().setAllowIncomplete(allowIncomplete));
  }

  /** This shard's part of {@link SinkClient#headsPast}. */
  Stream<SinkJob> headsPast(String prefix) {
    var list = ListHeadsRequest.newBuilder().setAllowIncomplete(allowIncomplete);
    return headPages(list.setAfter(prefix), HeadsReply::getJobsList)
        .takeWhile(job -> job.getJob().startsWith(prefix));
  }

  /** This shard's part of {@link SinkClient#stranded}. */
  public Stream<SinkJob> stranded(String zone) {
    return heads(ListHeadsRequest.newBuilder().setStrandedBy(zone))
        .filter(job -> !job.getFinished());
  }

  /** The jobs that this zone holds, or that are on their way to or from it. */
  public Stream<SinkJob> waitingFor(String zone) {
    return heads(ListHeadsRequest.newBuilder().setWaitingFor(zone).setLimit(Limits.PAGE_HEADS));
  }

  /** How many jobs {@link #waitingFor} would list. */
  public JobCount countWaitingFor(String zone) {
    var count = ListHeadsRequest.newBuilder().setWaitingFor(zone).setCountOnly(true);
    return headPages(
            count,
            page ->
                List.of(
                    new JobCount(page.getCount(), page.getOverdue(), page.getLongestOverdueMs())))
        .reduce(JobCount.NONE, JobCount::plus);
  }

  /** At this shard alone. {@link SinkClient#takeover} asks them all. */
  public CompletableFuture<OrderTakeoverReply> orderTakeover(String zone, String reason) {
    var order = OrderTakeoverRequest.newBuilder().setZone(zone).setReason(reason);
    return call(Request.newBuilder().setOrderTakeover(order), Reply::getOrderTakeover);
  }

  private Stream<SinkJob> heads(ListHeadsRequest.Builder list) {
    return headPages(list, HeadsReply::getJobsList);
  }

  private <T> Stream<T> headPages(
      ListHeadsRequest.Builder list, Function<HeadsReply, List<T>> items) {
    String start = list.getAfter();
    return PagedStream.of(
        start,
        after -> call(Request.newBuilder().setListHeads(list.setAfter(after)), Reply::getListHeads),
        page -> page.getNext().isEmpty() ? start : page.getNext(),
        items);
  }

  /**
   * This shard's ledger in order of sequence, from its start if that is 0. It has every payment
   * made before this call, and ends however fast more arrive. To follow the ledger, call it again
   * with the last sequence that it gave. It fails with {@code OUT_OF_RANGE} if the ledger lacks
   * that.
   */
  public Stream<Payment> paymentsAfter(long sequence) {
    return payments("", sequence);
  }

  /**
   * Says that this shard's wall clocks are right. It changes nothing unless the shard doubts them.
   */
  public CompletableFuture<AcceptClocksReply> acceptClocks(AcceptClocksRequest request) {
    return call(Request.newBuilder().setAcceptClocks(request), Reply::getAcceptClocks);
  }

  /** Archives one file of the payments made before this time. The reply says if more are left. */
  public CompletableFuture<ArchivePaymentsReply> archivePayments(Instant before) {
    return archivePayments(before, Duration.ZERO);
  }

  /** The same, but only of those that are also this old by the sink's own clocks. */
  public CompletableFuture<ArchivePaymentsReply> archivePayments(Instant before, Duration age) {
    return archivePayments(before, age, /* acceptLostFiles= */ false);
  }

  /**
   * The same. Accept lost files only if the archive's storage is mounted, and the files that cannot
   * be read are lost for good.
   */
  public CompletableFuture<ArchivePaymentsReply> archivePayments(
      Instant before, Duration age, boolean acceptLostFiles) {
    var archive =
        ArchivePaymentsRequest.newBuilder()
            .setBeforeMs(Math.max(0, before.toEpochMilli()))
            .setOlderThanMs(age.toMillis())
            .setAcceptLostFiles(acceptLostFiles);
    return call(Request.newBuilder().setArchivePayments(archive), Reply::getArchivePayments);
  }

  /**
   * Starts a backup, unless one with a higher number is finished or under way. It does not wait.
   */
  public CompletableFuture<OffsiteInfo> backUpAfter(long number) {
    var backUp = BackUpRequest.newBuilder().setAfter(number);
    return call(Request.newBuilder().setBackUp(backUp), Reply::getBackUp);
  }

  public DeliveryClient delivery() {
    return new DeliveryClient(client, name);
  }

  /** The steps that this shard's recoveries have found in doubt, by job and step. */
  public Stream<Payment> stepsInDoubt() {
    var list = ListInDoubtRequest.newBuilder();
    return PagedStream.of(
        ByteString.EMPTY,
        from ->
            call(Request.newBuilder().setListInDoubt(list.setFrom(from)), Reply::getListInDoubt),
        ListInDoubtReply::getNext,
        ListInDoubtReply::getStepsList);
  }

  /** At this shard alone. {@link SinkClient#writeOff} asks them all. */
  public CompletableFuture<WriteOffReply> writeOff(WriteOffRequest request) {
    return call(Request.newBuilder().setWriteOff(request), Reply::getWriteOff);
  }

  /** Ends this shard's wait for these zones after a cold start. Read the runbook first. */
  public CompletableFuture<ExcuseZonesReply> excuse(List<String> zones) {
    return excuse(ExcuseZonesRequest.newBuilder().addAllZones(zones).build());
  }

  /** The same, for zones or an earlier off-site log. */
  public CompletableFuture<ExcuseZonesReply> excuse(ExcuseZonesRequest request) {
    return call(Request.newBuilder().setExcuseZones(request), Reply::getExcuseZones);
  }

  public CompletableFuture<SetSiteReply> setSite(Site site) {
    var set = SetSiteRequest.newBuilder().setSite(site);
    return call(Request.newBuilder().setSetSite(set), Reply::getSetSite);
  }

  CompletableFuture<List<SinkJob>> heads(List<String> jobs) {
    var get = GetHeadsRequest.newBuilder().addAllJobs(jobs).setAllowIncomplete(allowIncomplete);
    return call(Request.newBuilder().setGetHeads(get), reply -> reply.getGetHeads().getJobsList());
  }

  /** The job as it would be after the loss of this shard, or later. */
  CompletableFuture<SinkJob> shippedHead(String job) {
    var get = GetHeadsRequest.newBuilder().addJobs(job).setOnceShipped(true);
    return call(Request.newBuilder().setGetHeads(get), reply -> reply.getGetHeads().getJobs(0));
  }

  /** Up to so many of the job's payments after this step, as far as one page has them. */
  CompletableFuture<List<Payment>> somePayments(String job, long after, int limit) {
    var list = ListPaymentsRequest.newBuilder().setJob(job).setAfter(after).setLimit(limit);
    return call(
        Request.newBuilder().setListPayments(list),
        reply -> reply.getListPayments().getPaymentsList());
  }

  Stream<Payment> payments(String job, long start) {
    var list = ListPaymentsRequest.newBuilder().setJob(job).setAllowIncomplete(allowIncomplete);
    var lastAtStart = new CompletableFuture<Long>();
    Function<Reply, ListPaymentsReply> read =
        reply -> {
          ListPaymentsReply page = reply.getListPayments();
          long last = page.getLastSequence();
          lastAtStart.complete(last);
          if (!allowIncomplete && last < lastAtStart.join()) {
            throw CustodyException.refused(
                Status.Code.DATA_LOSS,
                "%s had %d payments when this list began, and now has %d, as after a restore from a backup"
                    .formatted(name, lastAtStart.join(), last));
          }
          return page;
        };
    LongFunction<CompletableFuture<ListPaymentsReply>> pageAfter =
        after -> call(Request.newBuilder().setListPayments(list.setAfter(after)), read);
    return PagedStream.of(
            start,
            allowIncomplete ? pageAfter::apply : new OneHistory(name, pageAfter)::pageAfter,
            // The last page's next is 0, and Pages ends on the cursor that it began with.
            page -> page.getNext() == 0 ? start : page.getNext(),
            ListPaymentsReply::getPaymentsList)
        .takeWhile(payment -> payment.getSequence() <= lastAtStart.join());
  }

  private <T> CompletableFuture<T> call(Request.Builder request, Function<Reply, T> result) {
    return client.call(name, request.build()).thenApply(result);
  }
}
