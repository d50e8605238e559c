package custody.simulator;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Maps;
import custody.api.CloseRequest;
import custody.api.DrainPlan;
import custody.api.DrainPreview;
import custody.api.PeerAnswer;
import custody.api.PeerCall;
import custody.api.Policy;
import custody.api.PreviewDrainRequest;
import custody.api.RecordType;
import custody.api.Request;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** T12: a job that goes to the standby which has its copy is sent with no state. */
final class DrainToStandbysTest extends Script {
  @Test
  void eachJobGoesToItsCopyWithNoStateAndReplaysFromThere() {
    List<String> jobs = createJobs(z1, "eu", 30, 1000);
    protectIn("z2", "z3");
    Map<String, String> standbys = Maps.toMap(jobs, z1.view()::standbyOf);
    var preview =
        Request.newBuilder().setPreviewDrain(PreviewDrainRequest.newBuilder().setPlan(plan()));
    DrainPreview expected = z1.operator.call(preview).await().getPreviewDrain();
    Network.Tap states = statesSent();

    z1.operator.drain(plan()).await();
    assertThat(awaitEnd(z1, "all").getDrain().getMoved()).isEqualTo(31);
    assertThat(states.packets()).isEmpty();
    assertThat(standbys)
        .allSatisfy((job, zone) -> assertThat(world.zone(zone).view().holds(job)).isTrue());
    assertThat(expected.getDestinationsMap()).containsEntry("z2", (long) z2.view().countHeld());
    assertThat(expected.getStateBytes()).isZero();
    jobs.forEach(this::awaitPayment);
  }

  /** The sink must search its ledger for an older step. A million searches hold up all payments. */
  @Test
  void aJobRepeatsNoStepAtTheSinkButItsLast() {
    protectIn("z2");
    network.delay(Packet::isAdvance, 500);
    long paid = world.books.steps(JOB);
    assertThat(requireNonNull(z2.view().copy(JOB)).getStep()).isLessThan(paid - 1);
    Network.Tap writes =
        network.record(packet ->
            packet.from().startsWith("z2") && packet.body() instanceof Request it && it.hasWrite());

    z1.operator.drain(plan()).await();
    until(() -> holds(z2));
    assertPaysIn(z2);

    assertThat(writes.packets())
        .flatMap(packet -> ((Request) packet.body()).getWrite().getWritesList())
        .isNotEmpty()
        .allMatch(write -> write.getStep() >= paid);
  }

  @Test
  void aRepeatOfTheSealNeedsNoStateEither() {
    protectIn("z2");
    Network.Tap states = statesSent();
    Network.Tap verdicts =
        network.hold(packet -> packet.body() instanceof PeerAnswer answer && answer.hasVerdicts());
    z1.operator.drain(plan()).await();
    awaitPacket(verdicts);
    verdicts.remove();
    z1.replaceLeader();

    assertThat(awaitEnd(z1, "all").getDrain().getMoved()).isOne();
    assertThat(states.packets()).isEmpty();
  }

  @Test
  void aStandbyThatHasLostTheCopyAsksForTheState() {
    SimulatedSite.Backup empty = z2.backUp();
    protectIn("z2");
    var _ =
        network.hold(
            packet -> packet.body() instanceof PeerCall call && call.getCopies().hasCheck());
    z2.restoreRunning(empty);
    Network.Tap states = statesSent();

    z1.operator.drain(plan()).await();
    assertThat(awaitEnd(z1, "all").getDrain().getMoved()).isOne();
    assertThat(z2.view().head(JOB).getEpoch()).as("admitted at the first try").isEqualTo(2);
    assertThat(states.packets()).isNotEmpty();
    assertPaysIn(z2);
  }

  @Test
  void aJobWhoseStandbyIsClosedGoesElsewhereWithItsState() {
    protectIn("z2");
    z2.operator.call(Request.newBuilder().setClose(CloseRequest.getDefaultInstance())).await();
    seconds(1);
    z1.operator.drain(plan()).await();
    assertThat(awaitEnd(z1, "all").getDrain().getMoved()).isOne();
    assertPaysIn(z3);
  }

  @Test
  void aStandbyStillChecksItsRulesAndItsAbortErasesNoCopy() {
    protectIn("z2");
    Network.Tap seals =
        network.hold(packet -> packet.body() instanceof PeerCall call && call.hasEnvelopes());
    z1.operator.drain(plan().addTo("z2")).await();
    awaitPacket(seals);
    z2.operator.setPolicy(Policy.newBuilder().setEnter("labels.region == 'us'")).await();
    seals.deliver();

    until(() -> count(RecordType.ABORT) == 1);
    assertThat(z2.view().copy(JOB)).isNotNull();
  }

  @Test
  void aStandbyWithANewWorkerGetsEveryJob() {
    createJobs(z1, "eu", 20, 1000);
    protectIn("z2");

    z1.operator.drain(plan()).await();

    assertThat(awaitEnd(z1, "all").getDrain().getMoved()).isEqualTo(21);
    assertThat(count(RecordType.ABORT)).as("Aborts").isZero();
    assertThat(z2.view().countHeld()).isEqualTo(21);
  }

  @Test
  void evenIfItsCanaryIsSlowToArrive() {
    createJobs(z1, "eu", 20, 1000);
    protectIn("z2");
    Network.Tap late = network.hold(packet -> packet.isEnvelope() && packet.goes("z1", "z2"));
    z1.operator.drain(plan()).await();
    seconds(5);

    late.deliver();

    assertThat(awaitEnd(z1, "all").getDrain().getMoved()).isEqualTo(21);
    assertThat(z2.view().countHeld()).isEqualTo(21);
  }

  @Test
  void aStandbyWhoseWorkerFailsTheKindIsPassedOver() {
    createJobs(z1, "eu", 20, 1000);
    protectIn("z2");
    worker(z2).setJob(WorkersTest.job((_, _) -> null));
    z2.operator.create("first", "eu").await();
    seconds(2);

    z1.operator.drain(plan()).await();

    assertThat(awaitEnd(z1, "all").getDrain().getMoved()).isEqualTo(21);
    assertThat(count(RecordType.ABORT)).as("Aborts").isZero();
    assertThat(z3.view().countHeld()).as("all but the canary").isEqualTo(20);
    worker(z2).kill();
    z2.addWorker();
  }

  @Test
  void aZoneThatHasNamedNoStandbyRefusesSuchADrain() {
    assertThat(z1.operator.drain(plan()).await().getRefusal().getMessage()).contains("no standby");
  }

  private void protectIn(String... standbys) {
    z1.operator.setStandbys(0, standbys).await();
    seconds(10);
  }

  private Network.Tap statesSent() {
    return network.record(packet ->
        packet.body() instanceof PeerCall call && PayingJob.hasStateIn(call.toByteString()));
  }

  private static DrainPlan.Builder plan() {
    return DrainPlan.newBuilder().setId("all").setToStandbys(true);
  }
}
