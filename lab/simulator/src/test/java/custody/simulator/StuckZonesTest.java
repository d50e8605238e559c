package custody.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import custody.api.DrainPlan;
import custody.api.MoveReply;
import custody.api.Policy;
import custody.api.RecordType;
import custody.api.Request;
import custody.core.Setting;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A zone that answers pings and still decides nothing stops no job that could stay or go on. */
final class StuckZonesTest extends Script {
  @Test
  void aMoveWaitsUnsealedWhileItsReceiverCannotSign() {
    assertWaitsUnsealedWhileNobodySignsIn(z2);
  }

  @Test
  void soItDoesWhileItsSenderCannot() {
    assertWaitsUnsealedWhileNobodySignsIn(z1);
  }

  @Test
  void aDrainSaysThatItsDestinationCannotSign() {
    world.settings.put(Setting.DRAIN_PATIENCE_MS, 5000);
    loseKeys(z2);

    z1.operator.drain(DrainPlan.newBuilder().setId("all").addTo("z2")).await();

    assertThat(awaitEnd(z1, "all").getLeftJobsList())
        .singleElement()
        .satisfies(left -> assertThat(left.getReason()).isEqualTo("z2 cannot sign"));
    assertThat(count(RecordType.SEAL)).isZero();
    z2.setCanSign(true);
  }

  @Test
  void jobsThatWaitForOneZonesVerdictsHoldUpNoneThatMayGoElsewhere() {
    world.settings.put(Setting.MAX_UNSETTLED_PER_LINK, 5);
    z2.operator.setPolicy(Policy.newBuilder().setEnter("labels.region == 'eu'")).await();
    z3.operator.setPolicy(Policy.newBuilder().setEnter("labels.region == 'us'")).await();
    createJobs(z1, "eu", 40, 1000);
    List<String> us = createJobs(z1, "us", 40, 1000);
    Network.Tap envelopes = network.hold(it -> it.goes("z1", "z2") && it.isEnvelope());

    z1.operator.drain(DrainPlan.newBuilder().setId("all")).await();

    until(() -> us.stream().allMatch(job -> worker(z3).epochOf(job) > 0));
    envelopes.remove();
    assertThat(awaitEnd(z1, "all").getLeftJobsList()).isEmpty();
  }

  @Test
  void norDoBigOnesThatGetNoVerdictWhileSmallMovesToThatZoneDo() {
    z2.operator.setPolicy(Policy.newBuilder().setEnter("labels.region != 'us'")).await();
    z3.operator.setPolicy(Policy.newBuilder().setEnter("labels.region == 'us'")).await();
    for (int i = 0; i < 12; i++) {
      z1.operator.create("big-" + i, "eu", 20_000, PayingJob.FOR_EVER, 500_000).await();
    }
    List<String> us = createJobs(z1, "us", 40, 1000);
    List<String> small = createJobs(z1, "asia", 15, 1000);
    Network.Tap big =
        network.hold(it -> it.goes("z1", "z2") && it.body().getSerializedSize() > 100_000);

    z1.operator
        .drain(DrainPlan.newBuilder().setId("most").setUnless("labels.region == 'asia'"))
        .await();
    for (String job : small) {
      assertThat(z1.operator.move(job, "z2").outcome()).isEqualTo(MoveReply.Outcome.DONE);
      seconds(1);
    }

    assertThat(us).allMatch(job -> worker(z3).epochOf(job) > 0);
    big.remove();
    assertThat(awaitEnd(z1, "most").getLeftJobsList()).isEmpty();
  }

  @Test
  void norDoThoseForAZoneWhoseAdmitsQueueForTheSink() {
    z2.operator.setPolicy(Policy.newBuilder().setEnter("labels.region == 'eu'")).await();
    z3.operator.setPolicy(Policy.newBuilder().setEnter("labels.region == 'us'")).await();
    createJobs(z1, "eu", 8000, 3_600_000);
    createJobs(z1, "us", 10, 3_600_000);
    Network.Tap queue = network.hold(packet -> packet.goes("z2", SINK) && packet.isAdvance());
    z1.operator.drain(DrainPlan.newBuilder().setId("all").setPerMinute(120_000)).await();
    seconds(10);
    int arrived = z3.view().countHeld();
    queue.deliver();

    assertThat(arrived).isEqualTo(10);
  }

  @Test
  void aZoneThatCannotSignDoesNotEvenOutItsWorkers() {
    List<String> jobs = createJobs(z1, "eu", 40, 1000);
    loseKeys(z1);

    z1.addWorker();
    seconds(20);

    jobs.forEach(this::awaitPayment);
    z1.setCanSign(true);
    until(() -> z1.workers().stream().allMatch(worker -> worker.jobCount() >= 10));
  }

  @Test
  void norDoesOneWhoseWorkersAloneReachTheSink() {
    List<String> jobs = createJobs(z1, "eu", 40, 1000);
    Network.Tap replicasCalls =
        network.hold(it ->
            it.from().equals("z1")
                && !it.to().equals("z1")
                && !(it.body() instanceof Request request && request.hasWrite()));
    seconds(5);

    z1.addWorker();
    seconds(20);

    jobs.forEach(this::awaitPayment);
    replicasCalls.remove();
    until(() -> z1.workers().stream().allMatch(worker -> worker.jobCount() >= 10));
  }

  private void assertWaitsUnsealedWhileNobodySignsIn(SimulatedZone zone) {
    loseKeys(zone);

    Call move = z1.operator.move(JOB, "z2");
    seconds(10);

    assertThat(z1.view().head(JOB).getType()).isEqualTo(RecordType.CREATE);
    assertPaysIn(z1);
    zone.setCanSign(true);
    assertThat(move.await().getMove().getOutcome()).isEqualTo(MoveReply.Outcome.DONE);
  }

  /** It has nothing new to sign meanwhile. */
  private void loseKeys(SimulatedZone zone) {
    seconds(1);
    zone.setCanSign(false);
    seconds(12);
  }
}
