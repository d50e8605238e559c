package custody.cli.console;

import static custody.client.CustodyClient.await;

import custody.api.DrainInfo;
import custody.api.GetDrainReply;
import custody.api.GetDrainRequest;
import custody.api.LeftJob;
import custody.api.Request;
import custody.api.ZoneInfo;
import custody.client.CustodyClient;
import custody.client.CustodyException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** Each zone's drains as last seen, so that they stay on the page while it does not answer. */
final class KnownDrains {
  private static final int REASONS_SHOWN = 10;
  private static final int JOBS_SHOWN_PER_REASON = 20;

  /** With the commonest reasons for which it left jobs. */
  record Drain(DrainInfo info, List<Reason> reasons) {}

  /** How many jobs were left for one reason, and the first of them. */
  record Reason(String text, int count, List<String> first) {}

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
                    .filter(it -> it.info().equals(info) && !it.reasons().isEmpty())
                    .findAny()
                    .orElseGet(() -> new Drain(info, leftBy(zone, info))))
            .toList();
    byZone.put(zone, drains);
    return drains;
  }

  /** If the call fails, the next reading makes it again. */
  private List<Reason> leftBy(String zone, DrainInfo drain) {
    if (drain.getLeft() == 0) {
      return List.of();
    }
    var jobsByReason = new LinkedHashMap<String, List<String>>();
    var get = GetDrainRequest.newBuilder().setId(drain.getPlan().getId());
    try {
      do {
        Request request = Request.newBuilder().setGetDrain(get).build();
        GetDrainReply page = await(client.call(zone, request, Overview.PATIENCE)).getGetDrain();
        for (LeftJob job : page.getLeftJobsList()) {
          jobsByReason.computeIfAbsent(job.getReason(), _ -> new ArrayList<>()).add(job.getJob());
        }
        get.setAfter(page.getNext());
      } while (!get.getAfter().isEmpty());
    } catch (CustodyException _) {
      return List.of();
    }
    return jobsByReason.entrySet().stream()
        .map(it -> reason(it.getKey(), it.getValue()))
        .sorted(Comparator.comparingInt(Reason::count).reversed())
        .limit(REASONS_SHOWN)
        .toList();
  }

  private static Reason reason(String text, List<String> jobs) {
    return new Reason(text, jobs.size(), jobs.stream().limit(JOBS_SHOWN_PER_REASON).toList());
  }
}
