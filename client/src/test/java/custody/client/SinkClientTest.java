package custody.client;

import static org.assertj.core.api.Assertions.assertThat;

import custody.api.DatabaseInfo;
import custody.api.SinkInfo;
import java.util.List;
import org.junit.jupiter.api.Test;

final class SinkClientTest {
  @Test
  void theTotalHasEveryShardsProblems() {
    SinkInfo troubled =
        SinkInfo.newBuilder()
            .setAwaiting("has restarted")
            .addAwaitedZones("z01")
            .setHalted("restored")
            .setClocksDisagree(true)
            .addStrangers("z02/peer/1")
            .setDatabase(DatabaseInfo.newBuilder().setProblem("it is down"))
            .build();
    SinkInfo well = SinkInfo.getDefaultInstance();

    assertThat(SinkClient.total(List.of(well, troubled, well, troubled))).isEqualTo(troubled);
    assertThat(SinkClient.total(List.of(troubled, well))).isEqualTo(troubled);
  }
}
