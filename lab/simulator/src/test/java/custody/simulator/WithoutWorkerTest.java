package custody.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class WithoutWorkerTest extends Script {
  @Test
  void aZoneWithNoWorkerStillCountsItsJobsAfterAnElection() {
    z1.workers().forEach(SimulatedWorker::kill);
    until(() -> !z1.view().hasWorkers());
    assertThat(withoutWorker()).isEqualTo(1);

    z1.replaceLeader();
    assertThat(withoutWorker()).isEqualTo(1);

    z1.addWorker();
    awaitPayment(JOB);
    assertThat(withoutWorker()).isZero();
  }

  private long withoutWorker() {
    return z1.operator.getZone().await().getGetZone().getWithoutWorker();
  }
}
