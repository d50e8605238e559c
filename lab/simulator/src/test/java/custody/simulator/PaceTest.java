package custody.simulator;

import static custody.api.MoveReply.Outcome.DONE;
import static org.assertj.core.api.Assertions.assertThat;

import custody.api.CustodyRecord;
import custody.api.DrainInfo;
import custody.api.DrainPlan;
import custody.api.DrainProgress.Limit;
import custody.api.RecordType;
import custody.api.Refusal;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** When jobs are stopped: they queue while they run, and leave as soon as they are sealed. */
class PaceTest extends Script {
  private static final int LINK_BYTES_PER_SECOND = 4_000_000;

  private List<String> create(String prefix, int count, int stateBytes) {
    List<String> jobs = IntStream.range(0, count).mapToObj(i -> prefix + i).toList();
    jobs.forEach(
        job -> z1.operator.create(job, "eu", 600_000, PayingJob.FOR_EVER, stateBytes).await());
    seconds(1);
    return jobs;
  }

  private void narrowTheLinkToZ2() {
    network.setRoundTrip("z1", "z2", 100);
    network.setRate("z1", "z2", LINK_BYTES_PER_SECOND);
    seconds(5);
  }

  private void drainIntoZ2(int perMinute) {
    z1.operator.drain(DrainPlan.newBuilder().setId("night").addTo("z2").setPerMinute(perMinute));
  }

  private DrainInfo drain() {
    return z1.operator.getDrain("night").await().getGetDrain().getDrain();
  }

  private long timeOf(String job, RecordType type) {
    return world.lineages.of(job).stream()
        .filter(record -> record.getType() == type)
        .mapToLong(CustodyRecord::getTimeMs)
        .findFirst()
        .orElseThrow();
  }

  private long stoppedMs(String job) {
    return timeOf(job, RecordType.ADMIT) - timeOf(job, RecordType.SEAL);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aDrainFillsANarrowLinkAndNoStoppedJobQueuesForIt(boolean sendsAhead) {
    if (!sendsAhead) {
      stopJobsFirstIn(z1);
    }
    List<String> jobs = create("medium-", 400, 60_000);
    narrowTheLinkToZ2();
    drainIntoZ2(0);

    DrainInfo drain = awaitEnd(z1, "night").getDrain();

    // The states need 6 s. A run crosses in 60 ms, and then travels for 50.
    assertThat(drain.getEndedMs() - drain.getStartedMs()).isBetween(6000L, 6600L);
    assertThat(jobs).allSatisfy(job -> assertThat(stoppedMs(job)).isLessThan(170));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void allSizesOfStateAreSpreadOverTheDrain(boolean sendsAhead) {
    if (!sendsAhead) {
      stopJobsFirstIn(z1);
    }
    List<String> huge = create("huge-", 3, 1 << 20);
    List<String> medium = create("medium-", 600, 20_000);
    List<String> small = create("small-", 1800, 300);
    narrowTheLinkToZ2();
    drainIntoZ2(0);
    awaitEnd(z1, "night");

    List<Long> smallSeals = sealTimes(small);
    List<Long> mediumSeals = sealTimes(medium);
    assertThat(smallSeals.getLast() - smallSeals.getFirst())
        .isGreaterThan((mediumSeals.getLast() - mediumSeals.getFirst()) / 2);
    long mediumBeforeLast = 0;
    for (long hugeSeal : sealTimes(huge)) {
      long mediumBefore = mediumSeals.stream().filter(seal -> seal < hugeSeal).count();
      assertThat(mediumBefore - mediumBeforeLast).isGreaterThan(medium.size() / 8);
      mediumBeforeLast = mediumBefore;
    }
  }

  private List<Long> sealTimes(List<String> jobs) {
    return jobs.stream().map(job -> timeOf(job, RecordType.SEAL)).sorted().toList();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aRequestedMoveDoesNotWaitForTheDrainThatFillsItsLink(boolean sendsAhead) {
    if (!sendsAhead) {
      stopJobsFirstIn(z1);
    }
    List<String> jobs = create("medium-", 200, 60_000);
    narrowTheLinkToZ2();
    drainIntoZ2(0);
    seconds(1);

    String waiting = jobs.reversed().stream().filter(z1.view()::holds).findFirst().orElseThrow();
    Call move = z1.operator.move(waiting, "z2");

    assertThat(move.outcome()).isEqualTo(DONE);
    assertThat(move.await().getMove().getTimes().getWaitingMs()).isZero();
  }

  @Test
  void requestedMovesOfMediumStatesOvertakeADrainInTheLog() {
    stopJobsFirstIn(z1);
    List<String> jobs = create("medium-", 300, 60_000);
    z1.setQuorumDelay(100);
    z1.operator.drain(DrainPlan.newBuilder().setId("night"));
    world.time.runFor(450);

    List<Call> moves =
        jobs.reversed().stream().limit(2).map(job -> z1.operator.move(job, "z2")).toList();

    assertThat(moves)
        .allSatisfy(
            move -> assertThat(move.await().getMove().getTimes().getSealingMs()).isEqualTo(100));
    z1.setQuorumDelay(2);
  }

  @Test
  void aDrainStopsNoJobThatIsAboutToPay() {
    int periodMs = 4000;
    var jobs = new ArrayList<String>();
    for (int i = 0; i < 100; i++) {
      jobs.add("due-" + i);
      z1.operator.create(jobs.getLast(), "eu", periodMs, PayingJob.FOR_EVER);
      world.time.runFor(periodMs / 100);
    }
    network.setRoundTrip("z1", "z2", 340);
    seconds(5);
    drainIntoZ2(0);

    assertThat(awaitEnd(z1, "night").getDrain().getMoved()).isEqualTo(101);

    for (String job : jobs) {
      long createdMs = timeOf(job, RecordType.CREATE);
      long periodsAtSeal = (timeOf(job, RecordType.SEAL) - createdMs) / periodMs;
      assertThat((timeOf(job, RecordType.ADMIT) - createdMs) / periodMs)
          .as(job)
          .isEqualTo(periodsAtSeal);
    }
    assertThat(count(RecordType.REASSIGN)).isZero();
  }

  @Test
  void aJobThatIsAlwaysPayingLeavesToo() {
    network.setRoundTrip("z1", "z2", 340);
    worker(z1).cutFromSink();
    seconds(5);
    drainIntoZ2(0);

    within(1500, () -> holds(z2));
  }

  @Test
  void aWorkerThatDeclinesTooLateIsToldToStopAgain() {
    network.setRoundTrip("z1", "z2", 340);
    worker(z1).cutFromSink();
    worker(z1).setDelay(80);
    seconds(5);
    drainIntoZ2(0);
    until(() -> !holds(z1));

    within(200, () -> worker(z1).epochOf(JOB) == 0);
  }

  @Test
  void routesThatShareAnUplinkKeepOneShortQueueBetweenThem() {
    stopJobsFirstIn(z1);
    List<String> jobs = create("medium-", 400, 60_000);
    network.setRoundTrip("z1", "z2", 100);
    network.setRoundTrip("z1", "z3", 100);
    network.setUplinkRate("z1", LINK_BYTES_PER_SECOND);
    seconds(5);
    z1.operator.drain(DrainPlan.newBuilder().setId("night").addTo("z2").addTo("z3"));

    DrainInfo drain = awaitEnd(z1, "night").getDrain();

    // The states need 6 s. A run crosses in 60 ms, and then travels for 50.
    assertThat(drain.getEndedMs() - drain.getStartedMs()).isBetween(6000L, 6800L);
    assertThat(jobs).allSatisfy(job -> assertThat(stoppedMs(job)).isLessThan(150));
  }

  @Test
  void aStateThatCouldNotGoAheadInTimeCrossesOnlyOnce() {
    var _ = create("big-", 1, 400_000);
    network.setRate("z1", "z2", 10_000);
    drainIntoZ2(0);

    // It needs 40 s, and would be given up after 30.
    seconds(50);
    assertThat(drain().getMoved()).isEqualTo(2);
  }

  @Test
  void aDrainDoesNotBlameTheLinkForItsOwnThread() {
    var _ = create("medium-", 400, 60_000);
    narrowTheLinkToZ2();
    network.fillThreadOf("z1");
    drainIntoZ2(0);
    seconds(4);

    assertThat(drain().getProgress().getLimit()).isEqualTo(Limit.SENDER);
  }

  /** A job whose state goes ahead arrives a round trip later, which lowers the average. */
  @ParameterizedTest
  @CsvSource({"false, 3500000, 2800", "true, 3400000, 3000"})
  void aDrainShowsItsBytesItsRateTheTimeLeftAndItsLimit(
      boolean sendsAhead, long leastRate, long mostLeftMs) {
    if (!sendsAhead) {
      stopJobsFirstIn(z1);
    }
    var _ = create("medium-", 400, 60_000);
    narrowTheLinkToZ2();
    drainIntoZ2(0);
    seconds(4);

    DrainInfo drain = drain();
    assertThat(drain.getTotalBytes()).isBetween(24_000_000L, 24_001_000L);
    assertThat(drain.getProgress().getBytesPerSecond()).isBetween(leastRate, 4_000_000L);
    assertThat(drain.getProgress().getLeftMs()).isBetween(2000L, mostLeftMs);
    assertThat(drain.getProgress().getLimit()).isEqualTo(Limit.LINK);

    z1.replaceLeader();
    DrainInfo ended = awaitEnd(z1, "night").getDrain();
    assertThat(ended.getMovedBytes()).isEqualTo(drain.getTotalBytes());
    assertThat(ended.hasProgress()).isFalse();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aSlowReceiverIsNamedAsTheLimit(boolean sendsAhead) {
    if (!sendsAhead) {
      stopJobsFirstIn(z1);
    }
    var _ = create("medium-", 200, 60_000);
    z2.setQuorumDelay(400);
    narrowTheLinkToZ2();
    drainIntoZ2(0);
    seconds(3);

    assertThat(drain().getProgress().getLimit()).isEqualTo(Limit.DESTINATION);
    z2.setQuorumDelay(2);
  }

  @Test
  void soIsTheDrainsOwnPace() {
    var _ = create("small-", 50, 300);
    drainIntoZ2(600);
    seconds(3);

    assertThat(drain().getProgress().getLimit()).isEqualTo(Limit.PACE);
  }

  @Test
  void aBurstOfSmallRequestsDoesNotWaitForADestinationThatHasYetToAnswer() {
    List<String> jobs = create("small-", 450, 4000);
    narrowTheLinkToZ2();

    jobs.forEach(job -> z1.operator.move(job, "z2"));

    within(90, () -> z1.view().countUnsettledTo("z2") == jobs.size());
  }

  @Test
  void aLineIsBoundedByTheTimeThatItTakes() {
    List<String> jobs = create("small-", 6000, 4000);
    narrowTheLinkToZ2();
    var moves = new ArrayList<Call>();
    // The link carries about 950 a second.
    for (String job : jobs) {
      moves.add(z1.operator.move(job, "z2"));
      world.time.runFor(moves.size() % 2);
    }

    var replies = moves.stream().map(Call::await).toList();
    assertThat(replies).allMatch(reply -> reply.getMove().getTimes().getWaitingMs() < 1500);
    assertThat(replies)
        .filteredOn(reply -> reply.getMove().getOutcome() != DONE)
        .hasSizeBetween(1000, 2500)
        .allMatch(reply -> reply.getRefusal().getCode() == Refusal.Code.RESOURCE_EXHAUSTED);
  }
}
