package custody.cli.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import custody.api.SinkInfo;
import custody.cli.ConnectionOptions;
import custody.cli.output.Output;
import org.junit.jupiter.api.Test;

final class RecoveryWatchTest {
  private final RecoveryWatch watch =
      new RecoveryWatch(new ConnectionOptions(), "sink", new Output());

  @Test
  void itGoesOnUntilTheShardHasItsLedgerAndKnowsTheTime() {
    SinkInfo.Builder info = SinkInfo.newBuilder();
    info.getRecoveryBuilder().setNumber(1).setUnderWay(true);
    assertThat(watch.reportIfEnded(info.build())).as("without its ledger").isFalse();

    info.getRecoveryBuilder().setUnderWay(false);
    info.setClockProblem("pays nothing, since most of its machines lost count of the time");
    assertThat(watch.reportIfEnded(info.build())).as("without the time").isFalse();

    assertThat(watch.reportIfEnded(info.clearClockProblem().build())).isTrue();
  }
}
