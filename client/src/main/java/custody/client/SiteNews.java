package custody.client;

import com.google.common.collect.Maps;
import custody.api.GetSitesRequest;
import custody.api.Request;
import custody.api.Shards;
import custody.api.Site;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/**
 * R19: keeps a client's descriptions up to date, by asking the sites that it reaches. It asks soon
 * while some site is out of reach, since that may have moved, and otherwise now and then.
 */
final class SiteNews {
  private static final Duration LOOK_EVERY = Duration.ofSeconds(1);
  private static final Duration PATIENCE = Duration.ofSeconds(2);
  private static final Duration PATIENCE_ABOUT_A_SITE = Duration.ofSeconds(5);
  private static final int ASKED_ABOUT_A_SITE = 3;
  private static final int LOOKS_WHILE_ALL_ANSWER = 15;

  private final CustodyClient client;
  private final Map<String, Session> sessions;
  private int turn;

  SiteNews(CustodyClient client, Map<String, Session> sessions) {
    this.client = client;
    this.sessions = sessions;
  }

  /** Goes on until the thread that is returned is interrupted. */
  Thread follow() {
    return Thread.startVirtualThread(() -> {
      try {
        for (long look = 1; ; look++) {
          Thread.sleep(LOOK_EVERY);
          if (look % LOOKS_WHILE_ALL_ANSWER == 0
              || !sessions.values().stream().allMatch(Session::isConnected)) {
            nextToAsk()
                .ifPresent(site -> {
                  var _ = ask(site, PATIENCE);
                });
          }
        }
      } catch (InterruptedException _) {
        // The client has closed.
      }
    });
  }

  /**
   * Any one site may lack the news or hide it, so they take turns. A halted sink knows nothing of
   * its successor, so with no stream to a zone it opens one.
   */
  private Optional<String> nextToAsk() {
    List<String> sites = List.copyOf(Maps.filterValues(sessions, Session::isConnected).keySet());
    if (sites.stream().allMatch(Shards::isSink)) {
      List<String> untried =
          client.directory().versions().keySet().stream()
              .filter(it -> !sessions.containsKey(it) && !client.isWrittenOff(it))
              .sorted()
              .toList();
      sites = untried.isEmpty() ? sites : untried;
    }
    return sites.isEmpty()
        ? Optional.empty()
        : Optional.of(sites.get(Math.floorMod(turn++, sites.size())));
  }

  /** Asks a few other sites. Says whether one had a newer description, as soon as that is known. */
  CompletableFuture<Boolean> askAbout(String site) {
    Site before = client.directory().site(site);
    var isNew = new CompletableFuture<Boolean>();
    Set<String> reached = Set.copyOf(Maps.filterValues(sessions, Session::isConnected).keySet());
    CompletableFuture<?>[] answers =
        client.directory().versions().keySet().stream()
            .filter(it -> !it.equals(site) && !client.isWrittenOff(it))
            .sorted()
            .sorted(Comparator.comparing(it -> !reached.contains(it)))
            .limit(ASKED_ABOUT_A_SITE)
            .map(it ->
                ask(it, PATIENCE_ABOUT_A_SITE)
                    .handle((_, _) ->
                        !Objects.equals(before, client.directory().site(site))
                            && isNew.complete(true)))
            .toArray(CompletableFuture[]::new);
    var _ = CompletableFuture.allOf(answers).thenRun(() -> isNew.complete(false));
    return isNew;
  }

  CompletableFuture<?> ask(String site, Duration timeout) {
    var known = GetSitesRequest.newBuilder().putAllVersions(client.directory().versions());
    return client
        .call(site, Request.newBuilder().setGetSites(known).build(), timeout)
        .thenAcceptAsync(
            reply -> reply.getGetSites().getSitesList().forEach(client.directory()::learnIfSigned),
            Thread::startVirtualThread);
  }
}
