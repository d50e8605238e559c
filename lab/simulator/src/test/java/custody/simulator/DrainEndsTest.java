package custody.simulator;

import static custody.api.DrainInfo.State.CANCELLED;
import static custody.api.DrainInfo.State.FINISHED;
import static custody.api.DrainInfo.State.PAUSED;
import static org.assertj.core.api.Assertions.assertThat;

import custody.api.Caller;
import custody.api.DrainInfo;
import custody.api.DrainPlan;
import custody.api.GetDrainReply;
import custody.api.GetDrainRequest;
import custody.api.LeftJob;
import custody.api.Limits;
import custody.api.ListTransfersRequest;
import custody.api.Policy;
import custody.api.Reply;
import custody.api.Request;
import custody.api.SetPolicyRequest;
import custody.api.UpdateDrainRequest;
import custody.api.WatchDrainRequest;
import custody.core.zone.Drains;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A job belongs to one operator's drain at a time, which moves it or names it. */
class DrainEndsTest extends Script {
  private static final String NOT_US = "labels.region != 'us'";

  /** Of names, so that a cancel is not yet in flight when the first of them are logged. */
  private static final int MORE_THAN_TWO_ROUNDS = 5 * Limits.PAGE_ITEMS + 100;

  private static DrainPlan.Builder slow(String id) {
    return DrainPlan.newBuilder().setId(id).setPerMinute(30);
  }

  private static DrainPlan.Builder ofUs(String id) {
    return slow(id).putLabels("region", "us");
  }

  private String refusalOf(DrainPlan.Builder plan) {
    return z1.operator.drain(plan).await().getRefusal().getMessage();
  }

  @Test
  void aPlanThatSharesAJobWithAnUnfinishedDrainIsRefusedHoweverItSelectsIt() {
    var _ = createJobs(z1, "us", 20, 5000);
    z1.operator.drain(ofUs("first")).await();
    z1.operator.updateDrain("first", PAUSED).await();
    z1.replaceLeader();

    assertThat(Stream.of(slow("all"), slow("rule").setUnless(NOT_US)).map(this::refusalOf))
        .allMatch(message -> message.contains("drain first") && message.contains("z1-us-"));
    assertThat(z1.view().isClosed()).isFalse();
    assertThat(refusalOf(slow("others").putLabels("region", "eu"))).isEmpty();
    z1.operator.updateDrain("first", CANCELLED).await();
    assertThat(refusalOf(slow("rule").setUnless(NOT_US))).isEmpty();
  }

  @Test
  void evenAtTheSameMoment() {
    var _ = createJobs(z1, "us", 20, 5000);
    z1.setQuorumDelay(200);
    List<Call> rivals =
        Stream.of(ofUs("label"), slow("rule").setUnless(NOT_US), slow("all"))
            .map(z1.operator::drain)
            .toList();

    assertThat(rivals.stream().map(Call::await)).filteredOn(Reply::hasStartDrain).hasSize(1);
    z1.setQuorumDelay(2);
  }

  @Test
  void orIfEveryJobThatTheyShareIsSealed() {
    var _ = createJobs(z1, "us", 5, 5000);
    skipCanariesTo(z2);
    network.cut("z1", "z2");
    z1.operator.drain(ofUs("first").setPerMinute(0).addTo("z2")).await();
    until(() -> z1.view().countHeld() == 1);

    assertThat(refusalOf(slow("all"))).contains("drain first");
  }

  @Test
  void aPausedEvictionKeepsNobodyFromDrainingTheZone() {
    var _ = createJobs(z1, "us", 20, 5000);
    evictSlowly();
    z1.operator.updateDrain("policy-1", PAUSED).await();

    assertThat(refusalOf(slow("all").setPerMinute(0))).isEmpty();
    awaitEnd(z1, "all");
    assertThat(z1.view().countHeld()).isZero();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aCancelledDrainNamesEachJobThatItHasNotMoved(boolean isPaused) {
    List<String> jobs = createJobs(z1, "us", 20, 5000);
    z1.operator.drain(ofUs("night")).await();
    seconds(5);
    if (isPaused) {
      z1.operator.updateDrain("night", PAUSED).await();
    }

    Reply cancelled = z1.operator.updateDrain("night", CANCELLED).await();

    assertThat(cancelled.getUpdateDrain().getLeft()).isEqualTo(17);
    z1.replaceLeader();
    assertAccountsFor("night", jobs);
  }

  @Test
  void evenIfThatTakesManyTurnsAndOthersAreCancelledMeanwhile() {
    List<String> us = createJobs(z1, "us", 900, 600_000);
    List<String> ca = createJobs(z1, "ca", 300, 600_000);
    z1.operator.drain(slow("ca").putLabels("region", "ca")).await();
    evictSlowly();
    seconds(1);
    z1.deliver(term -> term.letWorkTakeTime());

    Stream.of(
            z1.operator.setPolicy(Policy.newBuilder()),
            z1.operator.updateDrain("ca", CANCELLED),
            z1.operator.updateDrain("ca", CANCELLED))
        .forEach(call -> assertThat(call.await().hasRefusal()).isFalse());

    z1.replaceLeader();
    assertAccountsFor("policy-1", us);
    assertAccountsFor("ca", ca);
  }

  @Test
  void aBigCancelLetsOtherChangesByAndCanBeRepeatedAfterAnElection() {
    List<String> jobs = createJobs(z1, "us", 8 * Limits.PAGE_ITEMS, 3_600_000);
    z1.operator.drain(ofUs("night")).await();
    z1.setQuorumDelay(200);
    Call cancel = z1.operator.updateDrain("night", CANCELLED);
    world.time.runFor(50);

    z1.operator.create("other", "eu", 5000, PayingJob.FOR_EVER).await();

    assertThat(cancel.isAnswered()).isFalse();
    assertThat(z1.view().drains().getFirst().getLeft()).isStrictlyBetween(0L, jobs.size() - 100L);
    z1.setQuorumDelay(2);
    z1.replaceLeader();
    cancel.await();
    seconds(10);
    DrainInfo end = z1.operator.getDrain("night").await().getGetDrain().getDrain();
    assertThat(end.getLeft())
        .isEqualTo(jobs.stream().filter(job -> worker(z1).epochOf(job) > 0).count())
        .isEqualTo(jobs.size() - end.getMoved());
  }

  @Test
  void evenIfItIsCancelledAsItStarts() {
    List<String> jobs = createJobs(z1, "us", 20, 5000);
    z1.setQuorumDelay(200);
    Call start = z1.operator.drain(ofUs("night"));
    world.time.runFor(300);
    z1.operator.updateDrain("night", CANCELLED).await();
    start.await();
    z1.setQuorumDelay(2);

    assertAccountsFor("night", jobs);
  }

  @Test
  void aSealedJobIsNamedUntilItTurnsOutToHaveMoved() {
    List<String> jobs = createJobs(z1, "us", 20, 5000);
    skipCanariesTo(z2);
    network.delay(packet -> packet.goes("z2", "z1"), 1000);
    z1.operator.drain(ofUs("night").setPerMinute(0).addTo("z2")).await();
    until(() -> z2.view().countHeld() == 20);

    z1.operator.updateDrain("night", CANCELLED).await();

    assertThat(z1.operator.getDrain("night").await().getGetDrain().getLeftJobsList())
        .hasSize(20)
        .allMatch(left -> left.getReason().endsWith("cancelled while it was sealed to z2"));
    assertAccountsFor("night", jobs);
  }

  @ParameterizedTest
  @CsvSource({"CANCELLED, z2", "CANCELLED, sink", "PAUSED, z2"})
  void noListOfItsMovesEndsWhileOneMayYetBeCounted(DrainInfo.State state, String slow) {
    var _ = createJobs(z1, "us", 20, 5000);
    skipCanariesTo(z2);
    Network.Tap answers = network.hold(packet -> packet.from().equals(slow));
    z1.operator.drain(ofUs("night").setPerMinute(0).addTo("z2")).await();
    until(() -> z2.view().countHeld() == 20);
    z1.operator.updateDrain("night", state).await();
    z1.replaceLeader();

    var list = GetDrainRequest.newBuilder().setId("night").setMovedFrom(0);
    Call moved = z1.operator.call(Request.newBuilder().setGetDrain(list));
    var watch = WatchDrainRequest.newBuilder().setId("night");
    Reply watched = z1.operator.call(Request.newBuilder().setWatchDrain(watch)).await();
    var all = Request.newBuilder().setListTransfers(ListTransfersRequest.getDefaultInstance());

    assertThat(Drains.hasEnded(watched.getWatchDrain().getDrain())).isFalse();
    assertThat(z1.operator.call(all).await().getListTransfers().getTransfersCount()).isEqualTo(20);
    assertThat(z1.operator.getZone().await().getGetZone().getDrains(0).getUnsettled())
        .isEqualTo(20);
    assertThat(moved.await().getRefusal().getMessage()).contains("incomplete");
    answers.remove();
    seconds(10);
    GetDrainReply whole = moved.again().await().getGetDrain();
    assertThat(whole.getMovedJobsCount()).isEqualTo(20);
    assertThat(whole.getNextMoved()).isZero();
    z1.operator.updateDrain("night", CANCELLED).await();
  }

  @Test
  void anEvictionWhoseRuleIsReplacedNamesItsJobsToo() {
    List<String> jobs = createJobs(z1, "us", 20, 5000);
    evictSlowly();
    seconds(5);

    z1.operator.setPolicy(Policy.newBuilder()).await();

    assertAccountsFor("policy-1", jobs);
  }

  @Test
  void andGoesOnIfTheChangeIsRefused() {
    var _ = createJobs(z1, "us", 20, 5000);
    evictSlowly();
    seconds(5);
    var stale = SetPolicyRequest.newBuilder().setPolicy(Policy.newBuilder()).setIfVersion(7);

    assertThat(z1.operator.call(Request.newBuilder().setSetPolicy(stale)).await().hasRefusal())
        .isTrue();
    seconds(30);

    GetDrainReply end = awaitEnd(z1, "policy-1");
    assertThat(end.getDrain().getState()).isEqualTo(FINISHED);
    assertThat(end.getDrain().getMoved()).isEqualTo(20);
    assertThat(end.getLeftJobsList()).isEmpty();
  }

  @Test
  void withNoNamesHoweverManyJobsItHas() {
    var _ = createJobs(z1, "us", 2 * Limits.PAGE_ITEMS, 3_600_000);
    evictSlowly();
    var stale = SetPolicyRequest.newBuilder().setPolicy(Policy.newBuilder()).setIfVersion(7);

    assertThat(z1.operator.call(Request.newBuilder().setSetPolicy(stale)).await().hasRefusal())
        .isTrue();

    assertThat(z1.operator.getDrain("policy-1").await().getGetDrain().getLeftJobsList()).isEmpty();
    Reply lifted = z1.operator.setPolicy(Policy.newBuilder()).await();
    assertThat(lifted.hasRefusal()).isFalse();
  }

  /** Makes a call once, and replaces the leader when the first names are logged and it is not. */
  private void electAmidNames(Request.Builder call) {
    z1.setQuorumDelay(200);
    var operator = new Caller("z1", Caller.Role.OPERATOR, "ada");
    z1.call(Call.CLIENT, operator, call.build(), _ -> {});
    until(() -> z1.view().drains().getFirst().getLeft() > 0);
    z1.setQuorumDelay(2);
    z1.replaceLeader();
    assertThat(z1.view().drains()).noneMatch(Drains::hasEnded);
    seconds(10);
  }

  @Test
  void theNextLeaderEndsACancelThatIsNotRepeated() {
    List<String> jobs = createJobs(z1, "us", MORE_THAN_TWO_ROUNDS, 3_600_000);
    z1.operator.drain(ofUs("night")).await();

    electAmidNames(
        Request.newBuilder()
            .setUpdateDrain(UpdateDrainRequest.newBuilder().setId("night").setState(CANCELLED)));

    assertCountsExactly("night", jobs);
  }

  @ParameterizedTest
  @EnumSource(names = {"RUNNING", "PAUSED"})
  void butAnEvictionWhoseRuleStillStandsGoesOnAsItWasWithNoNames(DrainInfo.State state) {
    List<String> jobs = createJobs(z1, "us", MORE_THAN_TWO_ROUNDS, 3_600_000);
    evictSlowly();
    long moved = z1.operator.updateDrain("policy-1", state).await().getUpdateDrain().getMoved();

    electAmidNames(
        Request.newBuilder()
            .setSetPolicy(SetPolicyRequest.newBuilder().setPolicy(Policy.newBuilder())));

    GetDrainReply now = z1.operator.getDrain("policy-1").await().getGetDrain();
    assertThat(now.getDrain().getLeft()).isZero();
    assertThat(now.getLeftJobsList()).isEmpty();
    assertThat(now.getDrain().getState()).isEqualTo(state);
    assertThat(now.getDrain().getMoved() > moved + 2).isEqualTo(state != PAUSED);
    z1.operator.setPolicy(Policy.newBuilder()).await();
    assertCountsExactly("policy-1", jobs);
  }

  @ParameterizedTest
  @ValueSource(ints = {10, 50, 100, 150, 250, 350})
  void anEvictionThatStartsAgainAsItsRuleIsReplacedNamesItsJobs(int laterMs) {
    List<String> jobs = createJobs(z1, "us", 5, 5000);
    for (SimulatedZone zone : List.of(z2, z3)) {
      zone.operator.setPolicy(Policy.newBuilder().setEnter(NOT_US)).await();
    }
    seconds(2);
    evictSlowly();
    assertThat(awaitEnd(z1, "policy-1").getLeftJobsCount()).isEqualTo(5);
    z1.setQuorumDelay(200);

    Call lifted = z1.operator.setPolicy(Policy.newBuilder());
    world.time.runFor(laterMs);
    z1.operator.updateDrain("policy-1", PAUSED);
    lifted.await();

    z1.setQuorumDelay(2);
    assertThat(awaitEnd(z1, "policy-1").getLeftJobsList())
        .extracting(LeftJob::getJob)
        .containsExactlyInAnyOrderElementsOf(jobs);
  }

  private void assertCountsExactly(String id, List<String> jobs) {
    seconds(10);
    DrainInfo end = z1.operator.getDrain(id).await().getGetDrain().getDrain();
    assertThat(end.getState()).isEqualTo(CANCELLED);
    assertThat(end.getLeft())
        .isEqualTo(jobs.stream().filter(job -> worker(z1).epochOf(job) > 0).count())
        .isEqualTo(jobs.size() - end.getMoved());
  }

  private void evictSlowly() {
    var set = SetPolicyRequest.newBuilder().setPolicy(Policy.newBuilder().setStay(NOT_US));
    z1.operator.call(Request.newBuilder().setSetPolicy(set.setEvictPerMinute(30))).await();
  }

  private void assertAccountsFor(String id, List<String> jobs) {
    seconds(10);
    GetDrainReply end = z1.operator.getDrain(id).await().getGetDrain();
    List<String> here = jobs.stream().filter(job -> worker(z1).epochOf(job) > 0).toList();
    assertThat(end.getDrain().getState()).isEqualTo(CANCELLED);
    assertThat(end.getLeftJobsList())
        .extracting(LeftJob::getJob)
        .containsExactlyInAnyOrderElementsOf(here);
    assertThat(end.getDrain().getMoved() + end.getDrain().getLeft()).isEqualTo(jobs.size());
  }
}
