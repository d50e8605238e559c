package custody.client;

import custody.api.AbortReply;
import custody.api.AbortRequest;
import custody.api.CloseReply;
import custody.api.CloseRequest;
import custody.api.Code;
import custody.api.DatedStandbyNote;
import custody.api.DrainInfo;
import custody.api.DrainPlan;
import custody.api.DrainPreview;
import custody.api.DrainedJob;
import custody.api.GetDrainReply;
import custody.api.GetDrainRequest;
import custody.api.GetJobRequest;
import custody.api.GetPolicyRequest;
import custody.api.GetZoneRequest;
import custody.api.JobInfo;
import custody.api.LeftJob;
import custody.api.ListJobsReply;
import custody.api.ListJobsRequest;
import custody.api.ListTransfersReply;
import custody.api.ListTransfersRequest;
import custody.api.Policy;
import custody.api.PreviewDrainRequest;
import custody.api.RecoverZoneReply;
import custody.api.RecoverZoneRequest;
import custody.api.ReopenReply;
import custody.api.ReopenRequest;
import custody.api.Reply;
import custody.api.Request;
import custody.api.SetCodeRequest;
import custody.api.SetPolicyReply;
import custody.api.SetPolicyRequest;
import custody.api.SetRosterReply;
import custody.api.SetRosterRequest;
import custody.api.SetSenderRequest;
import custody.api.SetSiteReply;
import custody.api.SetSiteRequest;
import custody.api.SetStandbysReply;
import custody.api.SetStandbysRequest;
import custody.api.Site;
import custody.api.StartDrainRequest;
import custody.api.TransferInfo;
import custody.api.UndoDrainRequest;
import custody.api.UpdateDrainRequest;
import custody.api.WatchDrainReply;
import custody.api.WatchDrainRequest;
import custody.api.ZoneInfo;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * One zone's calls, typed. A stream blocks for each page, so never read one on a network thread.
 */
public final class ZoneClient {
  private final CustodyClient client;
  private final String zone;

  ZoneClient(CustodyClient client, String zone) {
    this.client = client;
    this.zone = zone;
  }

  public CompletableFuture<ZoneInfo> info() {
    return call(request().setGetZone(GetZoneRequest.getDefaultInstance()), Reply::getGetZone);
  }

  /** Every roster that has been in force, oldest first. */
  public CompletableFuture<List<String>> rosters() {
    return call(
        request().setGetZone(GetZoneRequest.newBuilder().setWithAllRosters(true)),
        reply -> reply.getGetZone().getAllRostersList());
  }

  /**
   * The zone asks the sink whether it is paused. If that cannot tell, {@code sink_problem} says
   * why.
   */
  public CompletableFuture<JobInfo> job(String job) {
    return call(request().setGetJob(GetJobRequest.newBuilder().setJob(job)), Reply::getGetJob);
  }

  /** The same, but sooner, and a paused job is {@code RUNNING}. */
  public CompletableFuture<JobInfo> jobWithoutSink(String job) {
    var get = GetJobRequest.newBuilder().setJob(job).setWithoutSink(true);
    return call(request().setGetJob(get), Reply::getGetJob);
  }

  /** The jobs held here that carry all of these labels, in order of id, each as in {@link #job}. */
  public Stream<JobInfo> jobs(Map<String, String> labels) {
    return jobs(ListJobsRequest.newBuilder().putAllLabels(labels));
  }

  /** The same, each as in {@link #jobWithoutSink}. */
  public Stream<JobInfo> jobsWithoutSink(Map<String, String> labels) {
    return jobs(ListJobsRequest.newBuilder().putAllLabels(labels).setWithoutSink(true));
  }

  private Stream<JobInfo> jobs(ListJobsRequest.Builder list) {
    return PagedStream.of(
        "",
        after -> page(request().setListJobs(list.setAfter(after)), Reply::getListJobs),
        ListJobsReply::getNext,
        ListJobsReply::getJobsList);
  }

  /** The unsettled transfers and the waiting moves to one zone, or to all if it is empty. */
  public Stream<TransferInfo> transfers(String to) {
    var list = ListTransfersRequest.newBuilder().setTo(to);
    return PagedStream.of(
        "",
        after -> page(request().setListTransfers(list.setAfter(after)), Reply::getListTransfers),
        ListTransfersReply::getNext,
        ListTransfersReply::getTransfersList);
  }

  public CompletableFuture<AbortReply> abort(String job) {
    return abort(job, 0);
  }

  /** Unless the epoch is 0, it does nothing to the job at another. */
  public CompletableFuture<AbortReply> abort(String job, long epoch) {
    var abort = AbortRequest.newBuilder().setJob(job).setEpoch(epoch);
    return call(request().setAbort(abort), Reply::getAbort);
  }

  public CompletableFuture<Policy> policy() {
    return call(request().setGetPolicy(GetPolicyRequest.getDefaultInstance()), Reply::getGetPolicy);
  }

  public CompletableFuture<SetPolicyReply> setPolicy(SetPolicyRequest change) {
    return call(request().setSetPolicy(change), Reply::getSetPolicy);
  }

  public CompletableFuture<DrainInfo> startDrain(DrainPlan plan) {
    var start = StartDrainRequest.newBuilder().setPlan(plan);
    return call(request().setStartDrain(start), Reply::getStartDrain);
  }

  /** Has this zone send back the jobs that another zone's drain brought it. */
  public CompletableFuture<DrainInfo> undoDrain(UndoDrainRequest undo) {
    return call(request().setUndoDrain(undo), Reply::getUndoDrain);
  }

  public CompletableFuture<DrainPreview> previewDrain(DrainPlan plan) {
    var preview = PreviewDrainRequest.newBuilder().setPlan(plan);
    return call(request().setPreviewDrain(preview), Reply::getPreviewDrain);
  }

  public CompletableFuture<DrainInfo> drain(String id) {
    return drainPage(id, "").thenApply(GetDrainReply::getDrain);
  }

  /**
   * The jobs that a finished drain could not move. A name goes when its job turns out to have
   * moved, and all go when an eviction starts again, so compare their number with the drain's
   * {@code left}.
   */
  public Stream<LeftJob> leftJobs(String id) {
    return PagedStream.of(
        "", after -> drainPage(id, after), GetDrainReply::getNext, GetDrainReply::getLeftJobsList);
  }

  /**
   * The jobs that a drain has moved, and where each went. If it is no longer running, the stream
   * ends only once its last move has settled, and fails if that takes too long.
   */
  public Stream<DrainedJob> movedJobs(String id) {
    var get = GetDrainRequest.newBuilder().setId(id);
    return PagedStream.of(
        0L,
        from -> call(request().setGetDrain(get.setMovedFrom(from)), Reply::getGetDrain),
        GetDrainReply::getNextMoved,
        GetDrainReply::getMovedJobsList);
  }

  public CompletableFuture<DrainInfo> updateDrain(UpdateDrainRequest change) {
    return call(request().setUpdateDrain(change), Reply::getUpdateDrain);
  }

  /** Answers within a second. The cursor is 0 at first, then the previous reply's. */
  public CompletableFuture<WatchDrainReply> watchDrain(String id, long cursor) {
    var watch = WatchDrainRequest.newBuilder().setId(id).setCursor(cursor);
    return call(request().setWatchDrain(watch), Reply::getWatchDrain);
  }

  public CompletableFuture<CloseReply> closeToArrivals() {
    return call(request().setClose(CloseRequest.getDefaultInstance()), Reply::getClose);
  }

  /** Lets workers with this build run its kind's jobs. Says whether it was new to the zone. */
  public CompletableFuture<Boolean> acceptCode(Code code) {
    return setCode(SetCodeRequest.newBuilder().setCode(code));
  }

  /** Lets workers lack this version. A job that still needs it fails on those that do. */
  public CompletableFuture<Boolean> dropCode(String kind, int version) {
    var code = Code.newBuilder().setKind(kind).setVersion(version);
    return setCode(SetCodeRequest.newBuilder().setCode(code).setDrop(true));
  }

  /** Adds or withdraws a grant to senders, and says whether that changed anything. */
  public CompletableFuture<Boolean> setSender(SetSenderRequest change) {
    return call(request().setSetSender(change), reply -> reply.getSetSender().getChanged());
  }

  private CompletableFuture<Boolean> setCode(SetCodeRequest.Builder change) {
    return call(request().setSetCode(change), reply -> reply.getSetCode().getChanged());
  }

  public CompletableFuture<ReopenReply> reopen() {
    return call(request().setReopen(ReopenRequest.getDefaultInstance()), Reply::getReopen);
  }

  public CompletableFuture<SetRosterReply> setRoster(String roster) {
    return setRoster(roster, /* acceptsRisk= */ false);
  }

  /** {@link SetRosterRequest} says what the risk is. */
  public CompletableFuture<SetRosterReply> setRoster(String roster, boolean acceptsRisk) {
    var set = SetRosterRequest.newBuilder().setRoster(roster).setAcceptRisk(acceptsRisk);
    return call(request().setSetRoster(set), Reply::getSetRoster);
  }

  /** Installs a note from {@code StandbyNote.issue}. */
  public CompletableFuture<SetStandbysReply> setStandbys(String note) {
    var set = SetStandbysRequest.newBuilder().setNote(note);
    return call(request().setSetStandbys(set), Reply::getSetStandbys);
  }

  /** Begins the recovery of a zone that was restored from a backup. {@link #info} follows it. */
  public CompletableFuture<RecoverZoneReply> recover(RecoverZoneRequest recovery) {
    return call(request().setRecoverZone(recovery), Reply::getRecoverZone);
  }

  /** Every standby note that has been in force, oldest first. */
  public CompletableFuture<List<DatedStandbyNote>> standbyNotes() {
    return call(
        request().setGetZone(GetZoneRequest.newBuilder().setWithStandbyNotes(true)),
        reply -> reply.getGetZone().getStandbyNotesList());
  }

  public CompletableFuture<SetSiteReply> setSite(Site site) {
    return call(request().setSetSite(SetSiteRequest.newBuilder().setSite(site)), Reply::getSetSite);
  }

  private CompletableFuture<GetDrainReply> drainPage(String id, String after) {
    var get = GetDrainRequest.newBuilder().setId(id).setAfter(after);
    return call(request().setGetDrain(get), Reply::getGetDrain);
  }

  private <T> CompletableFuture<T> page(Request.Builder request, Function<Reply, T> result) {
    return StoppedZones.failIfStopped(client, zone, call(request, result));
  }

  private static Request.Builder request() {
    return Request.newBuilder();
  }

  private <T> CompletableFuture<T> call(Request.Builder request, Function<Reply, T> result) {
    return client.call(zone, request.build()).thenApply(result);
  }
}
