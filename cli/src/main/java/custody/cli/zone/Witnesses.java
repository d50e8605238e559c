package custody.cli.zone;

import static custody.client.CustodyClient.await;

import custody.api.ZoneInfo;
import custody.cli.Exit;
import custody.cli.Failure;
import custody.client.CustodyClient;
import custody.drill.Await;
import java.time.Duration;
import java.util.List;
import java.util.function.Function;

/** A zone's change that only the zone has is lost with it. These wait until other sites know. */
public record Witnesses(CustodyClient client, String zone) {
  private static final Duration POLL = Duration.ofMillis(100);

  void awaitLeaveRule() {
    awaitNone(
        ZoneInfo::getStandbysBehindList,
        "the leave rule is in force in %s, but has not reached %s, which would go by the old one in a takeover");
  }

  public void awaitWithdrawal() {
    awaitNone(
        ZoneInfo::getShardsBehindList,
        "the sender is withdrawn in %s, but that has not reached %s, so a restore of the zone could undo it");
  }

  private void awaitNone(Function<ZoneInfo, List<String>> behind, String problem) {
    List<String> left =
        Await.poll(
            client.timeout(),
            POLL,
            () -> behind.apply(await(client.zone(zone).info())),
            List::isEmpty);
    if (!left.isEmpty()) {
      throw new Failure(
          Exit.NO_ANSWER,
          problem.formatted(zone, String.join(", ", left))
              + ". See `custody status`, and then run this again");
    }
  }
}
