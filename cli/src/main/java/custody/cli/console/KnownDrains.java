package custody.cli.console;

import static custody.client.CustodyClient.await;

import custody.api.DrainInfo;
import custody.api.GetDrainRequest;
import custody.api.LeftJob;
import custody.api.Request;
import custody.api.ZoneInfo;
import custody.client.CustodyClient;
import custody.client.CustodyException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** Each zone's drains as last seen, so that they stay on the page while it does not answer. */
final class KnownDrains {
  private static final int LEFT_JOBS_SHOWN = 50;

  /** With the first of the jobs that it left. */
  record Drain(DrainInfo info, List<LeftJob> leftJobs) {}

  private final CustodyClient client;
  private final Map<String, List<Drain>> byZone = new ConcurrentHashMap<>();

  KnownDrains(CustodyClient client) {
    this.client = client;
  }

  List<Drain> of(String zone, @Nullable ZoneInfo answer) {
    List<Drain> known = byZone.getOrDefault(zone, List.of());
    if (answer == null) {
      return known;
    }
    List<Drain> drains =
        answer.getDrainsList().stream()
            .map(info ->
                known.stream()
                    .filter(it -> it.info().equals(info) && !it.leftJobs().isEmpty())
                    .findAny()
                    .orElseGet(() -> new Drain(info, leftBy(zone, info))))
            .toList();
    byZone.put(zone, drains);
    return drains;
  }

  /** If the call fails, the next reading makes it again. */
  private List<LeftJob> leftBy(String zone, DrainInfo drain) {
    if (drain.getLeft() == 0) {
      return List.of();
    }
    var get = GetDrainRequest.newBuilder().setId(drain.getPlan().getId());
    try {
      var reply =
          await(
              client.call(zone, Request.newBuilder().setGetDrain(get).build(), Overview.PATIENCE));
      return reply.getGetDrain().getLeftJobsList().stream().limit(LEFT_JOBS_SHOWN).toList();
    } catch (CustodyException _) {
      return List.of();
    }
  }
}
