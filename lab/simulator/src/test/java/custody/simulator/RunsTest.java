package custody.simulator;

import static custody.api.MoveReply.Outcome.DONE;
import static custody.api.MoveReply.Outcome.RETIRED;
import static custody.api.MoveReply.Outcome.RETURNED;
import static org.assertj.core.api.Assertions.assertThat;

import custody.api.DrainPlan;
import custody.api.Envelopes;
import custody.api.MoveReply;
import custody.api.PeerCall;
import custody.api.Policy;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Jobs that share a run, and jobs that must not. */
class RunsTest extends Script {
  private List<String> createWithStates(String prefix, int count, int stateBytes) {
    List<String> jobs = IntStream.range(0, count).mapToObj(i -> prefix + i).toList();
    jobs.forEach(
        job -> z1.operator.create(job, "eu", 600_000, PayingJob.FOR_EVER, stateBytes).await());
    return jobs;
  }

  private static Envelopes envelopes(Packet packet) {
    return ((PeerCall) packet.body()).getEnvelopes();
  }

  private List<Call> queueBehindACut(List<String> jobs) {
    network.cut("z1", "z2");
    seconds(5);
    List<Call> moves = jobs.stream().map(job -> z1.operator.move(job, "z2")).toList();
    seconds(1);
    return moves;
  }

  @Test
  void movesThatWaitTogetherShareAMessageAndKeepTheirOwnRequestIds() {
    List<String> jobs = createJobs(z1, "eu", 50, 600_000);
    List<Call> moves = queueBehindACut(jobs);
    Network.Tap sent = network.record(Packet::isEnvelope);
    network.heal("z1", "z2");

    assertThat(moves).allMatch(move -> move.outcome() == DONE);
    assertThat(sent.packets()).hasSize(1);
    assertThat(jobs)
        .map(job -> world.lineages.of(job).get(1).getRequestId())
        .doesNotHaveDuplicates();
    z1.replaceLeader();
    assertThat(moves).allMatch(move -> move.again().outcome() == DONE);
  }

  /** A Seal, a verdict and a settlement. Confirmations and their marks ride on those. */
  @ParameterizedTest
  @CsvSource({"80, 17", "700, 50"})
  void aLoneMoveCostsThreeEntriesAndThreeMessagesAndItsAdmitSharesAFourth(int gapMs, int shared) {
    List<String> jobs = createJobs(z1, "eu", 50, 600_000);
    network.setRoundTrip("z1", "z2", 340);
    seconds(3);
    int before = z1.countEntries() + z2.countEntries();
    Network.Tap all =
        network.record(packet -> packet.isEnvelope() || packet.isVerdict() || packet.isAdvance());
    for (String job : jobs) {
      z1.operator.move(job, "z2");
      world.time.runFor(gapMs);
    }
    seconds(1);

    // Moves or none, each of the two zones stores the mark of a probe twice a second.
    int probes = 2 * (jobs.size() * gapMs + 1000) / 500;
    assertThat(z1.countEntries() + z2.countEntries() - before - probes)
        .isLessThanOrEqualTo(3 * jobs.size());
    assertThat(all.packets()).hasSize(3 * jobs.size() + shared);
  }

  @ParameterizedTest
  @CsvSource({"600000, 0", "1000, 1"})
  void anAdmitGoesToTheSinkAtOnceOnlyIfItsJobIsNearlyDue(int stepMs, int sentAtOnce) {
    String job = createJobs(z1, "eu", 1, stepMs).getFirst();
    seconds(3);
    Network.Tap admits = network.record(packet -> packet.isAdvance() && packet.goes("z2", "sink"));

    assertThat(z1.operator.move(job, "z2").outcome()).isEqualTo(MoveReply.Outcome.DONE);
    assertThat(admits.packets()).hasSize(sentAtOnce);
    world.time.runFor(300);
    assertThat(admits.packets()).hasSize(1);
  }

  @Test
  void anExerciseUsesTheLogAndTheLinksAndSendsNoRecord() {
    seconds(3);
    int before = z1.countEntries();
    Network.Tap pings = network.record(packet -> packet.goes("z1", "z2"));
    Network.Tap records = network.record(packet -> packet.isEnvelope() || packet.isAdvance());
    for (int i = 0; i < 40; i++) {
      z1.deliver(term -> term.leader().exercise());
      world.time.runFor(25);
    }

    assertThat(z1.countEntries() - before).isGreaterThan(30);
    assertThat(pings.packets()).hasSizeGreaterThan(10);
    assertThat(records.packets()).isEmpty();
  }

  @Test
  void aMoveToWhereTheJobIsMakesNoLink() {
    Network.Tap toItself = network.record(packet -> packet.goes("z1", "z1"));

    assertThat(z1.operator.move(JOB, "z1").outcome()).isEqualTo(MoveReply.Outcome.ALREADY_THERE);
    seconds(3);
    assertThat(toItself.packets()).isEmpty();
  }

  @Test
  void aCutLeavesNoShrunkWindowForLaterRequestsToWaitOn() {
    List<String> before = createWithStates("before-", 15, 200_000);
    List<String> after = createWithStates("after-", 15, 200_000);
    network.setRoundTrip("z1", "z2", 340);
    network.cut("z1", "z2");
    List<Call> stalled = before.stream().map(job -> z1.operator.move(job, "z2")).toList();
    seconds(30);
    network.heal();
    stalled.forEach(Call::await);

    List<Call> burst = after.stream().map(job -> z1.operator.move(job, "z2")).toList();
    assertThat(burst).allMatch(move -> move.await().getMove().getTimes().getWaitingMs() < 10);
  }

  @Test
  void aBurstOfSmallStatesIsNotSealedFasterThanTheLinkTakesIt() {
    List<String> jobs = createWithStates("small-", 1500, 6000);
    Network.Tap narrow = network.hold(Packet::isEnvelope);

    List<Call> moves = jobs.stream().map(job -> z1.operator.move(job, "z2")).toList();
    seconds(3);

    assertThat(z1.view().countUnsettledTo("z2")).isBetween(1, 400);
    narrow.deliver();
    assertThat(moves).allMatch(move -> move.outcome() == DONE);
  }

  @Test
  void aFastDrainLeavesNoWideWindowForOneOverALinkThatHasNarrowed() {
    stopJobsFirstIn(z1);
    createWithStates("fast-", 150, 200_000);
    z1.operator.drain(DrainPlan.newBuilder().setId("fast").addTo("z2"));
    awaitEnd(z1, "fast");
    z1.operator.reopen().await();
    createWithStates("slow-", 40, 200_000);
    seconds(10);
    Network.Tap narrow = network.hold(Packet::isEnvelope);

    z1.operator.drain(DrainPlan.newBuilder().setId("slow").addTo("z2"));
    seconds(2);

    assertThat(z1.view().countUnsettledTo("z2")).isBetween(1, 7);
    narrow.deliver();
  }

  @Test
  void eachJobOfARunHasItsOwnEnd() {
    String admitted = createJobs(z1, "eu", 1, 1000).getFirst();
    List<String> others = createJobs(z1, "us", 2, 1000);
    List<Call> moves = queueBehindACut(List.of(others.getFirst(), admitted, others.getLast()));
    Network.Tap held = network.hold(Packet::isEnvelope);
    z1.operator.retire(others.getFirst());
    network.heal("z1", "z2");
    awaitPacket(held);
    z2.operator.setPolicy(Policy.newBuilder().setEnter("labels.region == 'eu'")).await();
    held.deliver();

    assertThat(moves).extracting(Call::outcome).containsExactly(RETIRED, DONE, RETURNED);
  }

  @Test
  void noSmallStateSharesAMessageWithABigOne() {
    List<String> jobs = new ArrayList<>();
    for (int i = 0; i < 10; i++) {
      jobs.addAll(createWithStates("small-" + i, 2, 500));
      jobs.addAll(createWithStates("big-" + i, 1, 20_000));
    }
    Network.Tap sent = network.record(Packet::isEnvelope);
    jobs.subList(0, 15).forEach(job -> z1.operator.move(job, "z2"));
    z1.operator.drain(DrainPlan.newBuilder().setId("night").addTo("z2"));
    awaitEnd(z1, "night");

    assertThat(z2.view().countHeld()).isEqualTo(31);
    assertThat(sent.packets())
        .map(packet ->
            envelopes(packet).getParcelsList().stream()
                .map(it -> it.getState().size() > 10_000)
                .distinct()
                .count())
        .containsOnly(1L);
  }

  @Test
  void aRunWhoseStatesHaveGrownSinceTheyWereStoredIsCutToSize() {
    List<String> jobs = IntStream.range(0, 12).mapToObj(i -> "grown-" + i).toList();
    jobs.forEach(job -> z1.operator.create(job, "eu", 600_000, PayingJob.GROWING));
    until(() -> jobs.stream().allMatch(job -> world.books.steps(job) > 0));
    seconds(1);
    Network.Tap sent = network.record(Packet::isEnvelope);

    List<Call> moves = jobs.stream().map(job -> z1.operator.move(job, "z2")).toList();

    assertThat(moves).allMatch(move -> move.outcome() == DONE);
    assertThat(sent.packets())
        .hasSameSizeAs(jobs)
        .allMatch(packet -> envelopes(packet).getParcels(0).getState().size() == 1 << 20);
  }

  @Test
  void aDrainOverASlowLinkStopsOneBigJobAtATime() {
    stopJobsFirstIn(z1);
    int count = createWithStates("big-", 6, 1 << 20).size();
    Network.Tap held = network.hold(Packet::isEnvelope);
    z1.operator.drain(DrainPlan.newBuilder().setId("night").addTo("z2"));

    while (z2.view().countHeld() <= count) {
      seconds(4);
      assertThat(z1.view().countUnsettledTo("z2")).isBetween(1, 2);
      held.deliver();
      held = network.hold(Packet::isEnvelope);
      world.time.runFor(300);
    }
  }

  @Test
  void aBacklogBehindACutDelaysNoMoveToAnotherZoneNorANewOneAfterIt() {
    List<String> jobs = createJobs(z1, "us", 13_000, 600_000);
    String late = createJobs(z1, "eu", 1, 600_000).getFirst();
    List<Call> moves = queueBehindACut(jobs);

    Call healthy = z1.operator.move(JOB, "z3");
    within(100, healthy::isAnswered);
    assertThat(healthy.outcome()).isEqualTo(DONE);

    z1.setQuorumDelay(100);
    network.heal();
    until(() -> z1.view().countUnsettledTo("z2") > 0);
    Call overtaking = z1.operator.move(late, "z2");
    assertThat(overtaking.await().getMove().getTimes().getWaitingMs()).isZero();
    assertThat(moves.getLast().outcome()).isEqualTo(DONE);
    assertThat(world.lineages.of(late).get(1).getTimeMs())
        .isLessThan(world.lineages.of(jobs.getLast()).get(1).getTimeMs());
    z1.setQuorumDelay(2);
    assertThat(moves).allMatch(move -> move.outcome() == DONE);
  }
}
