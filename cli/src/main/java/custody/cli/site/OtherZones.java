package custody.cli.site;

import static java.util.Objects.requireNonNull;
import static java.util.function.Predicate.not;

import com.google.common.collect.Maps;
import custody.api.LinkInfo;
import custody.api.ZoneInfo;
import custody.cli.Exit;
import custody.cli.Failure;
import custody.cli.Sites;
import custody.client.CustodyClient;
import custody.drill.Await;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiPredicate;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** What the write-off of a lost zone needs of the zones that are left. */
record OtherZones(
    String lost,
    List<String> names,
    Function<String, CompletableFuture<ZoneInfo>> ask,
    Duration patience) {
  OtherZones(CustodyClient client, String lost) {
    this(
        lost,
        Sites.zones(client.directory(), null).stream().filter(not(lost::equals)).toList(),
        zone -> client.zone(zone).info(),
        client.timeout());
  }

  /**
   * Before it. A job that has left the lost zone is stranded too, unless the sink has heard of
   * that. A zone that does not answer is passed over, but only if it may be lost as well.
   *
   * @param requireLost fails unless the sink, too, would take that zone for lost
   */
  void requireReady(Consumer<String> requireLost) {
    var answering = new ArrayList<String>();
    Sites.ask(names(), this::infoOrNothing)
        .forEach((zone, info) -> {
          if (link(info).anyMatch(link -> !link.getSilent())) {
            throw Failure.failed("%s is running: %s hears it. Nothing was changed", lost, zone);
          } else if (info.hasSite()) {
            answering.add(zone);
          }
        });
    names().stream().filter(not(answering::contains)).forEach(requireLost);
    awaitConfirmed(
        answering,
        _ -> true,
        "the sink has yet to get the records of %2$s, which may show that jobs left %1$s. Nothing was changed. See `custody status`");
  }

  /**
   * After it. A Seal to the lost zone strands its job only once the sink has it, and its transfer
   * may have settled before that.
   */
  void awaitLastSeals() {
    awaitConfirmed(
        names(),
        info ->
            info.getSinkReachable()
                && link(info).allMatch(link -> link.getWrittenOff() && link.getUnsettled() == 0),
        "the sink has yet to get every Seal to %s from %s. See `custody status`");
  }

  /**
   * Waits until each zone is ready, and then until the sink has all that it had written by then.
   */
  private void awaitConfirmed(List<String> zones, Predicate<ZoneInfo> isReady, String otherwise) {
    Map<String, ZoneInfo> then = await(zones, (_, info) -> isReady.test(info), otherwise);
    var _ =
        await(
            zones,
            (zone, info) -> info.getConfirmedSize() >= requireNonNull(then.get(zone)).getTreeSize(),
            otherwise);
  }

  private Map<String, ZoneInfo> await(
      List<String> zones, BiPredicate<String, ZoneInfo> isDone, String otherwise) {
    Map<String, ZoneInfo> last =
        Await.poll(
            patience,
            Duration.ofMillis(200),
            () -> Sites.ask(zones, ask),
            infos -> late(infos, isDone).isEmpty());
    Set<String> late = late(last, isDone);
    if (!late.isEmpty()) {
      throw new Failure(Exit.FAILED, otherwise.formatted(lost, String.join(", ", late)));
    }
    return last;
  }

  private static Set<String> late(
      Map<String, ZoneInfo> infos, BiPredicate<String, ZoneInfo> isDone) {
    return Maps.filterEntries(infos, zone -> !isDone.test(zone.getKey(), zone.getValue())).keySet();
  }

  private CompletableFuture<ZoneInfo> infoOrNothing(String zone) {
    return ask.apply(zone).exceptionally(_ -> ZoneInfo.getDefaultInstance());
  }

  private Stream<LinkInfo> link(ZoneInfo from) {
    return from.getLinksList().stream().filter(link -> link.getZone().equals(lost));
  }
}
