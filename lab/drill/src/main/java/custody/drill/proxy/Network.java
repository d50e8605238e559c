package custody.drill.proxy;

import static com.google.common.base.Preconditions.checkArgument;

import custody.api.Federation;
import custody.api.Member;
import custody.api.Shards;
import custody.api.Site;
import custody.drill.record.Relayed;
import custody.keys.SiteDirectory;
import custody.transport.Addresses;
import custody.transport.Directory;
import custody.transport.Route;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * The links between a drill's sites. Each process dials and sends through a {@link #gate} of its
 * own, which is how the network knows who is calling. Thread-safe.
 */
public final class Network implements AutoCloseable {
  private record Host(String site, String process) {}

  private record Ends(Host caller, Host callee, InetSocketAddress socket) {}

  private record Target(Host host, InetSocketAddress address, @Nullable Impostor impostor) {}

  /**
   * A site's line to all others, each way.
   *
   * @param spread the link between its own replicas
   */
  private record Premises(Uplink out, Uplink in, Link spread) {}

  private final Map<String, Premises> premises = new HashMap<>();
  private final Set<Host> replicas = new HashSet<>();
  private final Set<SitePair> intercepted = new HashSet<>();
  private final Map<SitePair, Link> links = new HashMap<>();
  private final Map<String, Target> targets = new HashMap<>();
  private final Map<Host, Outage> isolations = new ConcurrentHashMap<>();
  private final Map<Host, Outage> maroonings = new ConcurrentHashMap<>();

  /** Who has each UDP socket: a replica its own port, and anybody those that it has sent from. */
  private final Map<InetSocketAddress, Host> sockets = new ConcurrentHashMap<>();

  private final Map<Ends, Way> packetWays = new ConcurrentHashMap<>();
  private final Map<Host, InetSocketAddress> ports = new ConcurrentHashMap<>();
  private final Gates gates = new Gates();
  private final Disguises disguises;

  /**
   * Starts a network whose links are all perfect.
   *
   * @param siteDirectories each site's keys, by its name; read only for the sites in {@code
   *     messageLevel}
   * @param messageLevel the sites between which messages are ever to be lost, repeated or cut one
   *     way; a pair covers both directions
   */
  public Network(
      Federation federation,
      Map<String, Path> siteDirectories,
      Set<SitePair> messageLevel,
      long seed) {
    disguises = new Disguises(siteDirectories, new Directory(federation));
    List<Site> sites = Shards.sitesIn(federation);
    var siteSeeds = new SplittableRandom(~seed);
    for (Site site : sites) {
      var out = new Uplink(siteSeeds.nextLong());
      var in = new Uplink(siteSeeds.nextLong());
      premises.put(site.getName(), new Premises(out, in, new Link(siteSeeds.nextLong())));
    }
    var seeds = new SplittableRandom(seed);
    for (Site from : sites) {
      for (Site to : sites) {
        var pair = new SitePair(from.getName(), to.getName());
        links.put(pair, newLink(pair, seeds.nextLong()));
      }
    }
    for (SitePair pair : messageLevel) {
      if (!pair.from().equals(pair.to())) {
        intercepted.addAll(List.of(pair, pair.reversed()));
      }
    }
    try {
      for (Site site : sites) {
        addReplicas(site);
      }
    } catch (RuntimeException e) {
      close();
      throw e;
    }
  }

  private Link newLink(SitePair pair, long seed) {
    return pair.from().equals(pair.to())
        ? new Link(seed)
        : new Link(seed, premises(pair.from()).out(), premises(pair.to()).in());
  }

  /** The HTTP CONNECT proxy and UDP relay of one process, such as "replica-2". It never changes. */
  public InetSocketAddress gate(String site, String process) {
    return ports.computeIfAbsent(
        host(site, process),
        caller ->
            gates.open(
                address -> way(caller, address),
                (sender, recipient) -> packetWay(caller, sender, recipient)));
  }

  /** How a process sends through its gate, by TCP and by UDP. */
  public Route route(String site, String process, boolean proxyOwnSite) {
    return new Route(gate(site, process), proxyOwnSite, /* proxyUdp= */ true);
  }

  /** Sets the link between two different sites, both ways. */
  public void setLink(String a, String b, LinkSettings settings) {
    setLink(a, b, settings, new Cap(), new Cap());
  }

  /** As {@link #setLink}, but all these links pass through one cap in each direction. */
  public void setSharedLinks(List<SitePair> pairs, LinkSettings settings) {
    var out = new Cap();
    var back = new Cap();
    pairs.forEach(pair -> setLink(pair.from(), pair.to(), settings, out, back));
  }

  private void setLink(String a, String b, LinkSettings settings, Cap out, Cap back) {
    checkArgument(!a.equals(b), "a link joins two different sites, but both are %s", a);
    checkArgument(
        !settings.needsMessages() || intercepted.contains(new SitePair(a, b)),
        "to lose or repeat messages between %s and %s, name the pair when the network starts",
        a,
        b);
    link(a, b).set(settings, out);
    link(b, a).set(settings, back);
  }

  /** Sets the cap and the loss that all of a site's traffic with other sites meets, each way. */
  public void setUplink(String site, double mbitPerSecond, double loss, double burst) {
    var settings = new LinkSettings(0, 0, loss, burst, 0, mbitPerSecond, true);
    premises(site).out().set(settings);
    premises(site).in().set(settings);
  }

  /** Sets the round trip between a site's replicas, if they send to each other through gates. */
  public void setSpread(String site, double rttMs) {
    premises(site).spread().set(new LinkSettings(rttMs, 0, 0, 0, 0), new Cap());
  }

  /** All that the site has sent to others, with the IP and UDP headers of its packets. */
  public long sentBytes(String site) {
    return premises(site).out().offeredBytes();
  }

  /** Silently drops what one site sends to another. A two-way cut is two of these. */
  public Fault cut(String from, String to) {
    checkArgument(!from.equals(to), "a cut parts two different sites, but both are %s", from);
    return link(from, to).outage().begin();
  }

  /** Silently drops all that passes through any gate to or from a process. */
  public Fault isolate(String site, String process) {
    return isolation(host(site, process)).begin();
  }

  /** The same, but only between the process and other sites. */
  public Fault maroon(String site, String process) {
    return marooning(host(site, process)).begin();
  }

  /** How well the gates have kept up with UDP packets, since the last reset. */
  public Relayed counts() {
    return gates.counts();
  }

  public void resetCounts() {
    gates.resetCounts();
  }

  /**
   * For tests. Waits until the gates have read what they were sent, and then until they have done
   * what falls due in this time, however busy the machine is.
   */
  void runFor(long millis) {
    // A thread looks at its sockets between two timers.
    gates.awaitTimers(1);
    gates.awaitTimers(1);
    gates.awaitTimers(millis);
  }

  @Override
  public void close() {
    gates.close();
    for (Target target : targets.values()) {
      if (target.impostor() != null) {
        target.impostor().close();
      }
    }
    disguises.close();
  }

  private void addReplicas(Site site) {
    String name = site.getName();
    boolean needsImpostors = intercepted.stream().anyMatch(pair -> pair.to().equals(name));
    for (Member member : site.getReplicasList()) {
      var host = new Host(name, SiteDirectory.replicaName(member.getNumber()));
      Impostor impostor = needsImpostors ? new Impostor(name, member, disguises, this::link) : null;
      InetSocketAddress address = Addresses.resolve(member.getAddress());
      targets.put(member.getAddress(), new Target(host, address, impostor));
      sockets.put(address, host);
      replicas.add(host);
    }
  }

  private @Nullable Way way(Host caller, String address) {
    Target target = targets.get(address);
    if (target == null) {
      return null;
    }
    var pair = new SitePair(caller.site(), target.host().site());
    Impostor impostor = intercepted.contains(pair) ? target.impostor() : null;
    return way(
        caller,
        target.host(),
        target.address(),
        impostor == null ? target.address() : impostor.address());
  }

  private @Nullable Way packetWay(Host caller, InetSocketAddress from, InetSocketAddress to) {
    if (!caller.equals(sockets.get(from))) {
      sockets.put(from, caller);
    }
    Host callee = sockets.get(to);
    return callee == null
        ? null
        : packetWays.computeIfAbsent(
            new Ends(caller, callee, to), _ -> way(caller, callee, to, to));
  }

  private Way way(
      Host caller, Host callee, InetSocketAddress recipient, InetSocketAddress destination) {
    List<Outage> ends =
        caller.site().equals(callee.site())
            ? List.of(isolation(caller), isolation(callee))
            : List.of(isolation(caller), isolation(callee), marooning(caller), marooning(callee));
    return new Way(ends, link(caller, callee), link(callee, caller), recipient, destination);
  }

  private Link link(Host from, Host to) {
    return from.site().equals(to.site()) && replicas.contains(from) && replicas.contains(to)
        ? premises(from.site()).spread()
        : link(from.site(), to.site());
  }

  private Premises premises(String site) {
    Premises found = premises.get(site);
    if (found == null) {
      throw new IllegalArgumentException("there is no site " + site);
    }
    return found;
  }

  private Host host(String site, String process) {
    checkArgument(links.containsKey(new SitePair(site, site)), "there is no site %s", site);
    return new Host(site, process);
  }

  private Link link(String from, String to) {
    Link link = links.get(new SitePair(from, to));
    if (link == null) {
      throw new IllegalArgumentException(
          "there is no link from %s to %s: name two sites of the federation".formatted(from, to));
    }
    return link;
  }

  private Outage marooning(Host host) {
    return maroonings.computeIfAbsent(host, _ -> new Outage());
  }

  private Outage isolation(Host host) {
    return isolations.computeIfAbsent(host, _ -> new Outage());
  }
}
