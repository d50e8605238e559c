package custody.simulator;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import custody.api.RecordType;
import custody.api.SinkJob;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** S2 and S9: nobody relies on what the off-site log lacks. The storage is away in each story. */
final class UnshippedFactsTest extends Script {
  private static final String LOAN = "loan";

  private final SimulatedSink sink = world.sinks.getFirst();
  private final SinkRecovery recovery = new SinkRecovery(world, sink);
  private SimulatedOffsite offsite;

  @BeforeEach
  void ship() {
    offsite = sink.setUpOffsiteLog();
    sink.replaceLeader();
    seconds(3);
  }

  @Test
  void aFinalPaymentOutlastsTheSinkAndItsWorker() {
    z1.operator.create(LOAN, "eu", 3000, 2).await();
    until(() -> world.books.steps(LOAN) == 1);
    seconds(1);
    offsite.fail(100);
    until(() -> world.books.steps(LOAN) == 2);
    seconds(5);
    assertThat(count(RecordType.RETIRE)).isZero();
    worker(z1).kill();
    z1.addWorker();
    seconds(20);

    recover();

    until(() -> row(LOAN).getHead().getType() == RecordType.RETIRE);
    assertThat(row(LOAN).getLastStep()).isEqualTo(2);
    assertThat(recovery.inDoubt()).noneMatch(step -> step.getJob().equals(LOAN));
  }

  private void recover() {
    recovery.run();
    offsite.heal();
    seconds(15);
  }

  private SinkJob row(String job) {
    return requireNonNull(sink.ledger().job(job));
  }
}
