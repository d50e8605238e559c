package custody.drill.run;

import static java.util.stream.Collectors.toCollection;
import static java.util.stream.Collectors.toMap;
import static java.util.stream.Collectors.toSet;

import custody.drill.LocalCluster;
import custody.drill.Node;
import custody.drill.proxy.Fault;
import custody.drill.proxy.LinkSettings;
import custody.drill.proxy.Network;
import custody.drill.proxy.SitePair;
import custody.drill.record.Outage;
import custody.drill.record.Relayed;
import custody.drill.scenario.Op;
import custody.drill.scenario.Scenario;
import custody.transport.Route;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** Puts proxies where a scenario needs them, and nowhere else, since each hop has a cost. */
final class Wiring implements AutoCloseable {
  private static final long SEED = 1;

  private final Network network;
  private final Set<String> sitesWithIsolations;
  private final Set<String> spreadSites;
  private final boolean proxied;

  Wiring(Scenario scenario, LocalCluster cluster) {
    sitesWithIsolations =
        scenario
            .ops(Op.Harm.class)
            .filter(harm -> harm.kind() == Op.Harm.Kind.ISOLATE)
            .flatMap(harm -> harm.sites().stream())
            .collect(toSet());
    spreadSites = sitesWhere(scenario, site -> site.spreadMs() > 0);
    proxied =
        !sitesWithIsolations.isEmpty()
            || scenario.ops(Op.Site.class).findAny().isPresent()
            || scenario.ops(Op.Between.class).findAny().isPresent()
            || scenario.ops(Op.Harm.class).anyMatch(harm -> harm.kind() == Op.Harm.Kind.MAROON);
    Set<SitePair> messageLevel =
        scenario
            .ops(Op.Between.class)
            .filter(Wiring::needsMessages)
            .flatMap(op -> op.ways().stream())
            .map(way -> new SitePair(way.from(), way.to()))
            .collect(toCollection(HashSet::new));
    for (String lossy : sitesWhere(scenario, site -> site.loss() > 0)) {
      cluster.plan().siteNames().forEach(other -> messageLevel.add(new SitePair(lossy, other)));
    }
    network =
        new Network(
            cluster.federation(),
            cluster.plan().siteNames().stream().collect(toMap(it -> it, cluster.layout()::site)),
            messageLevel,
            SEED);
  }

  private static Set<String> sitesWhere(Scenario scenario, Predicate<Op.Site> test) {
    return scenario
        .ops(Op.Site.class)
        .filter(test)
        .flatMap(it -> it.sites().stream())
        .collect(toSet());
  }

  private static boolean needsMessages(Op.Between op) {
    return switch (op) {
      case Op.Link link -> settings(link).needsMessages();
      case Op.Cut cut -> cut.oneWay();
    };
  }

  private static LinkSettings settings(Op.Link link) {
    return new LinkSettings(
        link.rttMs(),
        link.jitterMs(),
        link.loss(),
        link.burst(),
        link.duplicate(),
        link.mbitPerSecond(),
        link.udp());
  }

  Route route(Node node) {
    String site = node.site();
    boolean proxyOwnSite =
        sitesWithIsolations.contains(site) || (node.isReplica() && spreadSites.contains(site));
    return proxied ? network.route(site, node.name(), proxyOwnSite) : Route.DIRECT;
  }

  /** No link lies between a client and its site, but an isolated replica must lose it too. */
  Route clientRoute(String site) {
    return sitesWithIsolations.contains(site)
        ? new Route(network.gate(site, "client"), /* proxyOwnSite= */ true)
        : Route.DIRECT;
  }

  void set(Op.Link link) {
    List<SitePair> pairs =
        link.ways().stream().map(it -> new SitePair(it.from(), it.to())).toList();
    if (link.shared()) {
      network.setSharedLinks(pairs, settings(link));
    } else {
      pairs.forEach(pair -> network.setLink(pair.from(), pair.to(), settings(link)));
    }
  }

  void set(Op.Site op) {
    for (String site : op.sites()) {
      network.setUplink(site, op.uplinkMbitPerSecond(), op.loss(), op.burst());
      network.setSpread(site, op.spreadMs());
    }
  }

  OptionalLong sentBytes(String site) {
    return proxied ? OptionalLong.of(network.sentBytes(site)) : OptionalLong.empty();
  }

  /** The cut is in force on return, and has healed when the result completes. */
  CompletableFuture<Outage.Builder> cut(Op.Cut cut, Span span) {
    var outage = Outage.newBuilder().setBeginUs(Clock.nowUs());
    List<Fault> faults =
        cut.ways().stream()
            .flatMap(way -> cut.oneWay() ? Stream.of(way) : Stream.of(way, way.reversed()))
            .map(way -> network.cut(way.from(), way.to()))
            .toList();
    return CompletableFuture.supplyAsync(
        () -> {
          span.last(outage.getBeginUs());
          outage.setEndUs(Clock.nowUs());
          faults.forEach(Fault::heal);
          return outage;
        },
        Thread::startVirtualThread);
  }

  Fault isolate(Node node) {
    return network.isolate(node.site(), node.name());
  }

  Fault maroon(Node node) {
    return network.maroon(node.site(), node.name());
  }

  /** Set-up is untimed, and may use every core. What the proxies lost in it changes no figure. */
  void endSetUp() {
    network.resetCounts();
  }

  Optional<Relayed> counts() {
    return proxied ? Optional.of(network.counts()) : Optional.empty();
  }

  @Override
  public void close() {
    network.close();
  }
}
