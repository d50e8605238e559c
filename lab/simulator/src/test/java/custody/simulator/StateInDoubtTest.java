package custody.simulator;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import custody.api.Caller;
import custody.api.DrainPlan;
import custody.api.LostZone;
import custody.api.PeerCall;
import custody.api.RecordType;
import custody.api.Request;
import custody.api.WorkerReport;
import custody.api.WriteOffRequest;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * T13: z1 and the sink are both lost. Only z2 has a state of the job, from a step whose hash the
 * sink has lost, and z3 must fetch it.
 */
final class StateInDoubtTest extends Script {
  private final SimulatedSink sink = world.sinks.getFirst();
  private final SinkRecovery recovery = new SinkRecovery(world, sink);
  private SimulatedOffsite offsite;

  @BeforeEach
  void copyAStateThatIsAheadOfTheLog() {
    offsite = sink.setUpOffsiteLog();
    sink.replaceLeader();
    worker(z1).setMistake(StateInDoubtTest::asIfShipped);
    z1.operator.setStandbys(0, "z2").await();
    until(() -> z2.view().copy(JOB) != null);
    var _ =
        network.hold(it -> it.goes("z1", "z3") && it.body() instanceof PeerCall c && c.hasCopies());
    z1.operator.setStandbys(0, "z2", "z3").await();
    within(120_000, () -> world.books.steps(JOB) >= 95);
  }

  /**
   * If z1 outlives the sink, it reports the lost steps. Otherwise the sink has no line for them.
   */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aStandbyOfTheHolderIsBelieved(boolean areStepsReported) {
    loseBoth(areStepsReported, "z2", "z3");

    until(() -> headType() == RecordType.TAKEOVER);
    assertPaysIn(z3);
  }

  @Test
  void anyOtherZonesStateHoldsTheWriteOffUp() {
    loseBoth(/* areStepsReported= */ true, "z3");
    seconds(60);

    assertThat(headType()).isNotEqualTo(RecordType.TAKEOVER);
    List<LostZone> unfinished = recovery.info().getDeclaredLostList();
    assertThat(unfinished).hasSize(1);
    assertThat(unfinished.getFirst().getSavingOrThrow("z3")).contains("cannot check the one in z2");

    world.writeOffs.savable.onGivenUp(List.of("z2", "z3"));
    writeOff(WriteOffRequest.newBuilder().setGiveUp(unfinished.getFirst().getStamp()));
    world.expectForks();
  }

  private void loseBoth(boolean areStepsReported, String... standbys) {
    offsite.fail(100);
    until(() -> requireNonNull(z2.view().copy(JOB)).getStep() == 100);
    z2.operator.drain(DrainPlan.newBuilder().setId("night")).await();
    z1.operator.setStandbys(0, standbys);
    seconds(2);
    if (!areStepsReported) {
      loseZ1();
    }
    recovery.run();
    offsite.heal();
    if (areStepsReported) {
      worker(z1).slowDown(JOB, 600_000);
      until(() -> !recovery.inDoubt().isEmpty());
      loseZ1();
    }
    seconds(5);
    recovery.excuse("z1");
    until(() -> !recovery.info().getRecovery().getUnderWay());
    writeOff(WriteOffRequest.newBuilder().setForce(true));
  }

  private void loseZ1() {
    world.sites().forEach(site -> network.cut("z1", site.name));
    network.cut(worker(z1).id, SINK);
  }

  private void writeOff(WriteOffRequest.Builder request) {
    var call = Request.newBuilder().setWriteOff(request.setZone("z1").setNoWait(true)).build();
    var operator = new Caller(SINK, Caller.Role.OPERATOR, "ada");
    assertThat(new Call(world, sink, operator, call).await().getRefusal().getMessage()).isEmpty();
  }

  private RecordType headType() {
    return requireNonNull(world.books.head(JOB)).getType();
  }

  /** A zone of 0.5.0 stores such states. */
  private static WorkerReport asIfShipped(WorkerReport report) {
    WorkerReport.Builder changed = report.toBuilder();
    changed.getJobsBuilderList().forEach(job -> job.setPosition(1));
    return changed.build();
  }
}
