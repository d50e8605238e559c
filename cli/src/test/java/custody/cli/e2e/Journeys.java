package custody.cli.e2e;

import static custody.client.CustodyClient.await;
import static org.assertj.core.api.Assertions.assertThat;

import custody.api.MoveReply;
import custody.client.CustodyClient;
import custody.drill.job.SettlementJob;
import java.util.List;
import java.util.Map;

/** Sets the scene through the API, which is quicker than a command for each change. */
final class Journeys {
  private Journeys() {}

  /** Creates a settlement job in the first zone, and moves it through the others. */
  static void travel(CustodyClient client, String job, String reason, String... zones) {
    var state = SettlementJob.initialState(job, 64, 60_000);
    assertThat(
            await(client.create(zones[0], job, SettlementJob.KIND, Map.of(), state)).getCreated())
        .isTrue();
    for (int hop = 1; hop < zones.length; hop++) {
      move(client, job, zones[hop], reason);
    }
    Cluster.eventually(() ->
        assertThat(await(client.sink().heads(List.of(job))).getFirst().getHead().getEpoch())
            .isEqualTo(zones.length));
  }

  static void move(CustodyClient client, String job, String to, String reason) {
    assertThat(await(client.move(job, to, reason)).getOutcome()).isEqualTo(MoveReply.Outcome.DONE);
  }
}
