package custody.client;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import custody.api.GetZoneRequest;
import custody.api.LinkInfo;
import custody.api.Reply;
import custody.api.Request;
import custody.api.Shards;
import custody.api.Site;
import io.grpc.Status;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/**
 * Spares a read of every zone the wait for one that was emptied and is down, as for maintenance.
 */
public final class StoppedZones {
  private static final Duration PATIENCE = Duration.ofSeconds(3);
  private static final int WITNESSES = 3;

  private StoppedZones() {}

  /** The same call, but it fails after a few seconds if its zone's peers say that it is stopped. */
  public static <T> CompletableFuture<T> failIfStopped(
      CustodyClient client, String zone, CompletableFuture<T> call) {
    if (Shards.isSink(zone) || client.isConnectedTo(zone)) {
      return call;
    }
    CompletableFuture<T> result = call.thenApply(Function.identity());
    CompletableFuture.delayedExecutor(PATIENCE.toMillis(), MILLISECONDS, Thread::startVirtualThread)
        .execute(() -> {
          if (!result.isDone() && isSaidToBeStopped(client, zone) && !client.isConnectedTo(zone)) {
            result.completeExceptionally(
                CustodyException.unanswered(
                    Status.Code.ABORTED, zone + " was emptied, and is stopped"));
          }
        });
    return result;
  }

  /** Whether a call failed for that reason. Only the sink can confirm that the zone has no job. */
  public static boolean isWhy(CustodyException failure) {
    return failure.code() == Status.Code.ABORTED;
  }

  private static boolean isSaidToBeStopped(CustodyClient client, String zone) {
    Request get = Request.newBuilder().setGetZone(GetZoneRequest.getDefaultInstance()).build();
    List<CompletableFuture<Reply>> answers =
        client.directory().zones().stream()
            .map(Site::getName)
            .filter(it -> !it.equals(zone) && !client.isWrittenOff(it))
            .limit(WITNESSES)
            .map(
                it -> client.call(it, get, PATIENCE).exceptionally(_ -> Reply.getDefaultInstance()))
            .toList();
    List<LinkInfo> links =
        answers.stream()
            .flatMap(it -> it.join().getGetZone().getLinksList().stream())
            .filter(it -> it.getZone().equals(zone))
            .toList();
    return !links.isEmpty() && links.stream().allMatch(it -> it.getEmptied() && it.getSilent());
  }
}
