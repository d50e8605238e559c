package custody.drill.run;

import custody.api.Reply;
import custody.client.CustodyClient;
import custody.client.Takeover;
import custody.drill.Await;
import custody.drill.DrillException;
import custody.drill.scenario.Op;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;

/** Orders takeovers, and ends the calls that would wait for ever on a destroyed zone. */
final class LostZones {
  /** A takeover is over once no job has been taken for this long. */
  private static final Duration PATIENCE = Duration.ofSeconds(30);

  private static final Duration POLL_INTERVAL = Duration.ofSeconds(1);

  private final Set<String> destroyed = ConcurrentHashMap.newKeySet();

  /** For each open call, what ends it if its site is destroyed. */
  private final Set<Runnable> openCalls = ConcurrentHashMap.newKeySet();

  void onDisaster(Op.Disaster disaster) {
    destroyed.add(disaster.zone());
    openCalls.forEach(Runnable::run);
    if (disaster.restores()) {
      destroyed.remove(disaster.zone());
    }
  }

  CompletableFuture<Reply> unlessDestroyed(String site, CompletableFuture<Reply> call) {
    Runnable check = () -> endIfDestroyed(call, site);
    openCalls.add(check);
    check.run();
    return call.whenComplete((_, _) -> openCalls.remove(check));
  }

  private void endIfDestroyed(CompletableFuture<Reply> call, String site) {
    if (destroyed.contains(site)) {
      call.completeExceptionally(new DrillException(site + " was destroyed"));
    }
  }

  /** Returns once the zone has no job left, or its standbys take no more. */
  static void takeOver(CustodyClient client, String zone, Runnable onProgress) {
    Takeover takeover = client.sink().takeover(zone, _ -> {});
    takeover.order();
    long before = Long.MAX_VALUE;
    for (long left = takeover.countRemaining(); 0 < left && left < before; ) {
      onProgress.run();
      before = left;
      left = awaitFewer(takeover, before);
    }
  }

  private static long awaitFewer(Takeover takeover, long than) {
    return Await.poll(
        PATIENCE, POLL_INTERVAL, () -> takeover.countRemaining(), left -> left < than);
  }
}
