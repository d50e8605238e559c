package custody.simulator;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import com.google.protobuf.ByteString;
import custody.api.AbortRequest;
import custody.api.Caller;
import custody.api.CreateJobRequest;
import custody.api.DrainInfo;
import custody.api.DrainPlan;
import custody.api.GetDrainRequest;
import custody.api.GetJobRequest;
import custody.api.GetZoneRequest;
import custody.api.MoveRequest;
import custody.api.Policy;
import custody.api.RecoverZoneRequest;
import custody.api.ReopenRequest;
import custody.api.Reply;
import custody.api.Request;
import custody.api.RetireJobRequest;
import custody.api.SetPolicyRequest;
import custody.api.SetRosterRequest;
import custody.api.SetStandbysRequest;
import custody.api.StartDrainRequest;
import custody.api.UpdateDrainRequest;
import custody.api.WatchDrainRequest;
import custody.promises.Promise;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** What one zone's operator can ask of it. Each method starts a call, and lets no time pass. */
final class Operator {
  private final World world;
  private final SimulatedZone zone;
  private int requests;

  /** 0 leaves it to the zone. */
  int versionOfNewJobs;

  /** Scripts hold copies back, and need their jobs meanwhile. */
  boolean waitsForCopies;

  Operator(World world, SimulatedZone zone) {
    this.world = world;
    this.zone = zone;
  }

  @CanIgnoreReturnValue
  Call call(Request.Builder request) {
    var call =
        new Call(world, zone, new Caller(zone.name, Caller.Role.OPERATOR, "ada"), request.build());
    world.calls.add(call);
    return call;
  }

  @CanIgnoreReturnValue
  Call create(String job, String region, int periodMs, int steps) {
    return create(job, region, periodMs, steps, PayingJob.SMALL);
  }

  @CanIgnoreReturnValue
  Call create(String job, String region, int periodMs, int steps, int stateBytes) {
    return create(PayingJob.KIND, job, region, periodMs, steps, stateBytes);
  }

  private Call create(
      String kind, String job, String region, int periodMs, int steps, int stateBytes) {
    String id = nextRequestId();
    // Two creates of one job differ in their states, so the books show which one ran.
    ByteString state = PayingJob.firstState(id, periodMs, steps, stateBytes);
    world.books.expectCreate(state);
    return call(
        Request.newBuilder()
            .setCreateJob(
                CreateJobRequest.newBuilder()
                    .setJob(job)
                    .setKind(kind)
                    .setVersion(versionOfNewJobs)
                    .putLabels("region", region)
                    .setState(state)
                    .setNoWaitForCopy(!waitsForCopies)
                    .setRequestId(id)));
  }

  @CanIgnoreReturnValue
  Call create(String job, String region) {
    return create(job, region, 1000, PayingJob.FOR_EVER);
  }

  @CanIgnoreReturnValue
  Call createLive(String job, String region, int periodMs) {
    return createLive(job, region, periodMs, PayingJob.SMALL);
  }

  @CanIgnoreReturnValue
  Call createLive(String job, String region, int periodMs, int stateBytes) {
    return create(ListeningJob.KIND, job, region, periodMs, PayingJob.FOR_EVER, stateBytes);
  }

  LiveCalls live() {
    return new LiveCalls(world, zone);
  }

  @CanIgnoreReturnValue
  Call move(String job, long epoch, String to, int patienceMs) {
    return call(
        Request.newBuilder()
            .setMove(
                MoveRequest.newBuilder()
                    .setJob(job)
                    .setEpoch(epoch)
                    .setTo(to)
                    .setPatienceMs(patienceMs)
                    .setRequestId(nextRequestId())));
  }

  /** Moves the epoch that the zone now has. */
  @CanIgnoreReturnValue
  Call move(String job, String to) {
    return move(job, zone.view().head(job).getEpoch(), to, 0);
  }

  @CanIgnoreReturnValue
  Call abort(String job) {
    return call(Request.newBuilder().setAbort(AbortRequest.newBuilder().setJob(job)));
  }

  @CanIgnoreReturnValue
  Call retire(String job) {
    return call(Request.newBuilder().setRetireJob(RetireJobRequest.newBuilder().setJob(job)));
  }

  @CanIgnoreReturnValue
  Call getJob(String job) {
    return call(
        Request.newBuilder()
            .setGetJob(GetJobRequest.newBuilder().setJob(job).setWithoutSink(true)));
  }

  /** The same, with what the sink knows. */
  @CanIgnoreReturnValue
  Call lookAt(String job) {
    return call(Request.newBuilder().setGetJob(GetJobRequest.newBuilder().setJob(job)));
  }

  @CanIgnoreReturnValue
  Call getZone() {
    return call(Request.newBuilder().setGetZone(GetZoneRequest.getDefaultInstance()));
  }

  @CanIgnoreReturnValue
  Call setPolicy(Policy.Builder policy) {
    return call(Request.newBuilder().setSetPolicy(SetPolicyRequest.newBuilder().setPolicy(policy)));
  }

  @CanIgnoreReturnValue
  Call drain(DrainPlan.Builder plan) {
    return call(Request.newBuilder().setStartDrain(StartDrainRequest.newBuilder().setPlan(plan)));
  }

  @CanIgnoreReturnValue
  Call getDrain(String id) {
    return call(Request.newBuilder().setGetDrain(GetDrainRequest.newBuilder().setId(id)));
  }

  @CanIgnoreReturnValue
  Call watchDrain(String id) {
    return call(Request.newBuilder().setWatchDrain(WatchDrainRequest.newBuilder().setId(id)));
  }

  @CanIgnoreReturnValue
  Call updateDrain(String id, DrainInfo.State state) {
    return call(
        Request.newBuilder()
            .setUpdateDrain(UpdateDrainRequest.newBuilder().setId(id).setState(state)));
  }

  @CanIgnoreReturnValue
  Call reopen() {
    return call(Request.newBuilder().setReopen(ReopenRequest.getDefaultInstance()));
  }

  /** Replaces every signing key, unless the zone was restored or cannot tell yet. */
  @CanIgnoreReturnValue
  Call rotateKeys() {
    return rotateKeys(SetRosterRequest.newBuilder());
  }

  private Call rotateKeys(SetRosterRequest.Builder request) {
    world.trace.reachIf(
        zone.view().countUnconfirmed() > 0, Rarity.ROTATED_WITH_RECORDS_UNCONFIRMED);
    String roster = zone.keys.roster(zone.newestRoster() + 1);
    return call(Request.newBuilder().setSetRoster(request.setRoster(roster)));
  }

  @CanIgnoreReturnValue
  Call forceNewKeys() {
    return rotateKeys(SetRosterRequest.newBuilder().setAcceptRisk(true));
  }

  /** As the manual says: new keys first. A zone that has not noticed its restore is told of it. */
  void recover() {
    if (!zone.view().hasLoggedRestore()) {
      call(Request.newBuilder()
              .setRecoverZone(RecoverZoneRequest.newBuilder().setDeclareRestored(true)))
          .await();
    }
    forceNewKeys().await();
    acceptLaterVersions().forEach(Call::await);
    Reply reply = beginRecovery().await();
    Promise.SETTLES.require(
        reply.hasRecoverZone(), "%s refused its recovery: %s", zone.name, reply);
  }

  /** Accepts every version after the first that the zone's workers have. */
  @CanIgnoreReturnValue
  List<Call> acceptLaterVersions() {
    return Stream.of(PayingJob.KIND, ListeningJob.KIND)
        .flatMap(kind ->
            IntStream.rangeClosed(2, zone.newestVersion).mapToObj(it -> live().accept(kind, it)))
        .toList();
  }

  @CanIgnoreReturnValue
  Call beginRecovery() {
    var request =
        RecoverZoneRequest.newBuilder().setPolicyVersion(zone.view().policy().getVersion());
    return call(Request.newBuilder().setRecoverZone(request));
  }

  Call beginRecoveryTrustingRevokedKeys() {
    var request =
        RecoverZoneRequest.newBuilder()
            .setPolicyVersion(zone.view().policy().getVersion())
            .setTrustRevokedKeys(true);
    return call(Request.newBuilder().setRecoverZone(request));
  }

  /** Names the zone's standbys. With a time of 0, a takeover needs an order. */
  @CanIgnoreReturnValue
  Call setStandbys(long takeoverAfterMs, String... standbys) {
    String note = zone.keys.nextStandbyNote(List.of(standbys), takeoverAfterMs);
    return call(Request.newBuilder().setSetStandbys(SetStandbysRequest.newBuilder().setNote(note)));
  }

  String nextRequestId() {
    return zone.name + "-" + ++requests;
  }
}
