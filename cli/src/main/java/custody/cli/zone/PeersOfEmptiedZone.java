package custody.cli.zone;

import custody.api.LinkInfo;
import custody.api.RecordType;
import custody.api.SinkJob;
import custody.api.ZoneInfo;
import custody.cli.Exit;
import custody.cli.Failure;
import custody.cli.Sites;
import custody.cli.Text;
import custody.client.CustodyClient;
import custody.client.CustodyException;
import custody.core.Feature;
import custody.core.Format;
import custody.drill.Await;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Gatherers;
import java.util.stream.Stream;

/**
 * Waits until no other zone needs one that a drain has emptied. Its operator may stop it next, and
 * a job that is sealed to it would then run nowhere.
 */
record PeersOfEmptiedZone(CustodyClient client, ZoneInfo emptied) {
  private static final Duration POLL = Duration.ofMillis(200);
  private static final Duration GLANCE = Duration.ofSeconds(5);
  private static final Duration NEWS_PATIENCE = Duration.ofSeconds(10);
  private static final int JOBS_NAMED = 5;

  /** A peer's side of its link to the zone, if it answered. */
  private record Peer(String name, Optional<LinkInfo> link) {}

  /** Fails if, after the client's timeout, it is not yet safe to stop the zone. */
  void await() {
    List<String> needs = Await.poll(client.timeout(), POLL, this::needs, List::isEmpty);
    if (!needs.isEmpty()) {
      throw new Failure(
          Exit.NO_ANSWER,
          ("%1$s is empty, but do not stop it yet: %2$s. A job that is sealed to %1$s pays nothing"
                  + " until %1$s answers. See `custody transfers`, and run this again")
              .formatted(name(), String.join("; ", needs)));
    }
    // Peers that have not heard that it is empty would call its silence a fault.
    if (new Format(emptied.getFormat()).has(Feature.TAKEOVERS)) {
      var _ = Await.poll(NEWS_PATIENCE, POLL, this::haveAllHeard, haveHeard -> haveHeard);
    }
  }

  private String name() {
    return emptied.getSite().getName();
  }

  private List<String> needs() {
    List<Peer> peers = ask(emptied.getLinksList().stream());
    var needs = new ArrayList<String>();
    for (Peer peer : peers) {
      peer.link()
          .flatMap(PeersOfEmptiedZone::need)
          .ifPresent(need -> needs.add(peer.name() + " " + need));
    }
    boolean haveAllAnswered =
        peers.size() == emptied.getLinksList().stream().filter(it -> !it.getWrittenOff()).count()
            && peers.stream().allMatch(peer -> peer.link().isPresent());
    if (needs.isEmpty() && !haveAllAnswered) {
      askSink().ifPresent(needs::add);
    }
    return needs;
  }

  private static Optional<String> need(LinkInfo link) {
    if (link.getUnsettled() > 0) {
      return Optional.of("has sealed " + Text.count(link.getUnsettled(), "job") + " to it");
    }
    return link.getClosed() || link.getSilent() || link.getAdvertVersion() == 0
        ? Optional.empty()
        : Optional.of("has not heard that it is closed");
  }

  /** The sink knows what a zone sealed before it went down. */
  private Optional<String> askSink() {
    try {
      List<String> jobs =
          client.sink().shards().stream()
              .flatMap(shard -> shard.waitingFor(name()))
              .filter(this::isOnItsWayHere)
              .map(SinkJob::getJob)
              .limit(JOBS_NAMED)
              .toList();
      return jobs.isEmpty()
          ? Optional.empty()
          : Optional.of(
              "the sink has jobs that are sealed to it, such as " + String.join(", ", jobs));
    } catch (CustodyException e) {
      return Optional.of(
          "some zone does not answer, and nor does the sink (" + e.getMessage() + ")");
    }
  }

  private boolean isOnItsWayHere(SinkJob job) {
    return job.getStrandedBy().isEmpty()
        && job.getHead().getType() == RecordType.SEAL
        && job.getHead().getPeer().equals(name());
  }

  private boolean haveAllHeard() {
    return ask(emptied.getLinksList().stream().filter(link -> !link.getSilent())).stream()
        .flatMap(peer -> peer.link().stream())
        .noneMatch(link -> link.getAdvertVersion() > 0 && !link.getEmptied());
  }

  private List<Peer> ask(Stream<LinkInfo> links) {
    List<String> names =
        links
            .filter(link -> !link.getWrittenOff())
            .map(LinkInfo::getZone)
            .filter(Sites.zones(client.directory(), null)::contains)
            .toList();
    return names.stream().gather(Gatherers.mapConcurrent(names.size() + 1, this::ask)).toList();
  }

  private Peer ask(String peer) {
    ZoneInfo info = SiteReports.ask(client, Sites.site(client.directory(), peer), GLANCE).zone();
    return new Peer(
        peer,
        Optional.ofNullable(info)
            .map(it ->
                it.getLinksList().stream()
                    .filter(link -> link.getZone().equals(name()))
                    .findAny()
                    .orElse(LinkInfo.getDefaultInstance())));
  }
}
