package custody.cli.zone;

import static custody.client.CustodyClient.await;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.Maps;
import custody.api.DrainInfo;
import custody.api.DrainName;
import custody.api.UndoDrainRequest;
import custody.cli.Sites.LeftOut;
import custody.cli.Text;
import custody.cli.output.Output;
import custody.cli.output.ProgressBar;
import custody.client.CustodyClient;
import custody.client.CustodyException;
import custody.client.Polling;
import custody.client.ZoneClient;
import custody.core.zone.Drains;
import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The drains by which other zones send back the jobs that one drain or takeover brought them. A
 * zone that does not answer holds up no other, and is noted in {@code leftOut}.
 */
record ReturnDrains(CustodyClient client, DrainName undone, List<String> holders, LeftOut leftOut) {
  /** What each zone would send back, if that is anything or the zone is still sending. */
  Map<String, DrainInfo> count() {
    var counts = ask(holders, it -> client.zone(it).undoDrain(request().setDryRun(true).build()));
    counts
        .values()
        .removeIf(drain ->
            drain.getTotal() == 0 && drain.getState() == DrainInfo.State.STATE_UNSPECIFIED);
    return counts;
  }

  static long total(Map<String, DrainInfo> drains) {
    return drains.values().stream().mapToLong(DrainInfo::getTotal).sum();
  }

  void cancel(Output output) {
    var drains = ask(holders, it -> client.zone(it).undoDrain(request().setCancel(true).build()));
    drains.values().removeIf(drain -> !drain.hasPlan());
    output.say(drains, "Cancelled in %s.".formatted(Text.count(drains.size(), "zone")));
  }

  /**
   * Starts or joins the drain in each zone that was counted, and waits for their ends. Each gets
   * the share of the pace that it has of the jobs, so all end together.
   */
  Map<String, DrainInfo> run(Map<String, DrainInfo> counts, @Nullable Integer perMinute) {
    return awaitEnd(
        ask(
            List.copyOf(counts.keySet()),
            it -> {
              UndoDrainRequest.Builder request = request();
              long jobs = requireNonNull(counts.get(it)).getTotal();
              if (perMinute != null && jobs > 0) {
                request.setPerMinute((int) Math.ceilDiv(perMinute * jobs, total(counts)));
              }
              return client.zone(it).undoDrain(request.build());
            }));
  }

  /**
   * A job that was sealed when its drain ended may yet move. It waits no longer than the timeout.
   */
  static DrainInfo onceSettled(ZoneClient source, DrainInfo ended, Duration timeout) {
    return ended.getUnsettled() == 0
        ? ended
        : Polling.until(
            () -> await(source.drain(ended.getPlan().getId())),
            drain -> drain.getUnsettled() == 0,
            timeout);
  }

  /** By zone, how each of these drains ended. */
  SortedMap<String, DrainWatch.Ending> endings(Map<String, DrainInfo> ended, Output output) {
    var endings = new TreeMap<String, DrainWatch.Ending>();
    ended.forEach((name, drain) ->
        endings.put(
            name,
            watch(name, output).ending(onceSettled(client.zone(name), drain, client.timeout()))));
    return endings;
  }

  void print(Map<String, DrainWatch.Ending> endings, Output output) {
    endings.forEach((name, ending) -> watch(name, output).print(ending));
  }

  private DrainWatch watch(String zone, Output output) {
    return new DrainWatch(zone, client.zone(zone), output);
  }

  private UndoDrainRequest.Builder request() {
    return UndoDrainRequest.newBuilder()
        .setDrain(undone)
        .setId("undo-" + UUID.randomUUID().toString().substring(0, 8));
  }

  private Map<String, DrainInfo> ask(
      List<String> zones, Function<String, CompletableFuture<DrainInfo>> call) {
    var answers = new TreeMap<String, DrainInfo>();
    Maps.toMap(zones, call::apply)
        .forEach((name, answer) -> {
          try {
            answers.put(name, await(answer));
          } catch (CustodyException e) {
            leftOut.add(name, e);
          }
        });
    return answers;
  }

  private Map<String, DrainInfo> awaitEnd(Map<String, DrainInfo> drains) {
    try (var progress = new ProgressBar("Refilling " + undone.getZone(), 0)) {
      return Polling.until(
          () -> {
            var now =
                ask(
                    List.copyOf(drains.keySet()),
                    it -> client.zone(it).drain(requireNonNull(drains.get(it)).getPlan().getId()));
            drains.clear();
            drains.putAll(now);
            progress.update(
                now.values().stream().mapToLong(DrainInfo::getMoved).sum(),
                now.values().stream().mapToLong(DrainInfo::getTotal).sum(),
                Maps.filterValues(now, it -> it.getState() == DrainInfo.State.PAUSED)
                    .keySet()
                    .stream()
                    .map(it -> "paused in " + it)
                    .collect(Collectors.joining(", ")));
            return now;
          },
          now -> now.values().stream().allMatch(Drains::hasEnded),
          ChronoUnit.FOREVER.getDuration());
    }
  }
}
