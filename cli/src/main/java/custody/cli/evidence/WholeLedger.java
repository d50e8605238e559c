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

  /**
   * Waits out a cold start, and throws unless the shard has heard that it lost nothing. Returns the
   * sequence of the last payment that it had then.
   */
  static long require(CustodyClient client, String shard) {
    SinkInfo info =
        Polling.until(
            () -> info(client, shard), it -> !Losses.mayYetBeCleared(it), client.timeout());
    judge(shard, info);
    return info.getPayments();
  }

  /** For after a read, of which the end of a wait says nothing: other data may have come back. */
  static void requireNow(CustodyClient client, String shard) {
    judge(shard, info(client, shard));
  }

  /** A backup may have served a page between two checks, neither of which saw it. */
  static void requireListed(String shard, long lastMade, long lastListed) {
    if (lastListed < lastMade) {
      throw new Failure(
          Exit.NO_ANSWER,
          "the list lacks payment %d of %s, which may have been restored meanwhile. Run this again"
              .formatted(lastMade, shard));
    }
  }

  private static SinkInfo info(CustodyClient client, String shard) {
    return await(client.sink().shard(shard).info());
  }

  private static void judge(String shard, SinkInfo info) {
    Losses.whyNoWitness(shard, info)
        .ifPresent(why -> {
          throw new Failure(Exit.NO_ANSWER, why);
        });
  }
}
