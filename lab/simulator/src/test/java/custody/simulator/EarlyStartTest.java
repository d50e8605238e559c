package custody.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import custody.api.JobReport;
import custody.api.WorkerReport;
import org.junit.jupiter.api.Test;

/** R5: when an admitted job may start before the sink has its Admit. */
final class EarlyStartTest extends Script {
  @Test
  void aStoppedJobStartsWithoutTheSinkAndPaysOnceItsAdmitIsThere() {
    moveWithoutTheSink(z1, z2);
    assertThat(epochIn(z2)).isEqualTo(2);
    assertPaysNothingFor(3);
    network.heal();
    assertPaysIn(z2);
    assertThat(lineage()).doesNotContain("REASSIGN");
  }

  @Test
  void aJobWhoseWorkerWasSilentWaitsForTheSink() {
    z1.workers().getFirst().setDelay(20_000);
    moveWithoutTheSink(z1, z2);
    assertThat(epochIn(z2)).isZero();
  }

  @Test
  void anAnswerThatMayBeToAnEarlierStopIsNotEnough() {
    z1.workers()
        .getFirst()
        .setMistake(report -> {
          WorkerReport.Builder unmarked = report.toBuilder();
          unmarked.getJobsBuilderList().forEach(JobReport.Builder::clearToken);
          return unmarked.build();
        });
    moveWithoutTheSink(z1, z2);
    assertThat(epochIn(z2)).isZero();
  }

  @Test
  void aJobWhoseLastOpeningRecordTheSinkLacksWaitsForIt() {
    moveWithoutTheSink(z1, z2);
    moveWithoutTheSink(z2, z3);
    assertThat(epochIn(z3)).isZero();
  }

  private void moveWithoutTheSink(SimulatedZone from, SimulatedZone to) {
    world.zones().forEach(zone -> network.cut(zone.name, SINK));
    from.operator.move(JOB, to.name);
    until(() -> holds(to));
    world.time.runFor(200);
  }

  private static long epochIn(SimulatedZone zone) {
    return zone.workers().getFirst().epochOf(JOB);
  }
}
