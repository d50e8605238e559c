package custody.cli.evidence;

import static custody.client.CustodyClient.await;

import custody.api.Losses;
import custody.api.SinkInfo;
import custody.cli.Exit;
import custody.cli.Failure;
import custody.client.CustodyClient;
import custody.client.Polling;

/** A shard that may have been restored is no witness that there is nothing later. */
final class WholeLedger {
  private WholeLedger() {}

  /** Waits out a cold start, and throws unless the shard has heard that it lost nothing. */
  static void require(CustodyClient client, String shard) {
    SinkInfo info =
        Polling.until(
            () -> await(client.sink().shard(shard).info()),
            it -> !Losses.mayYetBeCleared(it),
            client.timeout());
    Losses.whyNoWitness(shard, info)
        .ifPresent(why -> {
          throw new Failure(Exit.NO_ANSWER, why);
        });
  }
}
