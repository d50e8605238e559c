package custody.cli.site;

import com.google.common.collect.Maps;
import custody.api.Shards;
import custody.api.Site;
import custody.api.WorkerInfo;
import custody.api.ZoneInfo;
import custody.cli.ConnectionOptions;
import custody.cli.Sites;
import custody.cli.zone.SiteReports;
import custody.client.CustodyClient;
import custody.drill.Await;
import custody.keys.RunningSites;
import custody.lineage.Roster;
import custody.server.health.ReplicaReport;
import custody.transport.Credentials;
import custody.transport.Directory;
import custody.transport.FederationFile;
import custody.transport.Route;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.function.Supplier;

/** The running sites, called as one site's operator where there is no certificate of their own. */
final class CalledSites implements RunningSites, AutoCloseable {
  /** One answer is enough for {@link #has}, so a replica that hangs is not worth the full wait. */
  private static final Duration GLANCE = Duration.ofSeconds(5);

  private static final Duration POLL = Duration.ofMillis(200);

  private final ConnectionOptions connection;
  private final String own;
  private final List<Credentials> credentials;
  private final CustodyClient client;

  CalledSites(ConnectionOptions connection, String own) {
    this.connection = connection;
    this.own = own;
    var directory = new Directory(FederationFile.read(connection.home().federationFile()));
    credentials =
        connection.credentials(directory).stream()
            .sorted(Comparator.comparing(it -> !it.caller().site().equals(own)))
            .toList();
    client = open(directory);
  }

  /** The federation file may be older than some zones. The sink has their descriptions. */
  @Override
  public List<String> names() {
    Directory directory = client.directory();
    List<ZoneInfo> ownZone = Shards.isSink(own) ? List.of() : List.of(zone(own));
    if (Shards.isSink(own)) {
      learnZonesFrom(own);
    } else if (!Sites.unlisted(directory, ownZone).isEmpty()) {
      learnZonesFrom(directory.shards().sites().getFirst());
    }
    Sites.requireListed(directory, ownZone);
    return Sites.names(directory);
  }

  private void learnZonesFrom(String shard) {
    CustodyClient.await(client.sink().shard(shard).info())
        .getFederation()
        .getZonesList()
        .forEach(client.directory()::learn);
  }

  @Override
  public List<Credentials> credentials() {
    return credentials;
  }

  @Override
  public Site description(String site) {
    return Shards.isSink(site)
        ? Sites.site(
            new Directory(CustodyClient.await(client.sink().shard(site).info()).getFederation()),
            site)
        : zone(site).getSite();
  }

  @Override
  public Roster roster(String zone) {
    return open(zone, zone(zone).getRoster());
  }

  @Override
  public List<WorkerInfo> workers(String zone) {
    return zone(zone).getWorkersList();
  }

  @Override
  public List<Roster> rosters(String zone) {
    return CustodyClient.await(client.zone(zone).rosters()).stream()
        .map(note -> open(zone, note))
        .toList();
  }

  @Override
  public void tellItself(Site site) {
    var _ = CustodyClient.await(Announcement.tell(client, site.getName(), site));
    var _ = Federations.add(connection.home().federationPath(), List.of(site));
    client.directory().learn(site);
  }

  @Override
  public void tell(List<String> listeners, Site site) {
    var _ = Announcement.to(listeners, client, site);
  }

  @Override
  public List<String> offer(List<String> listeners, Site site) {
    var stored =
        Maps.toMap(
            listeners,
            it -> Announcement.tell(client, it, site).handle((_, failure) -> failure == null));
    return List.copyOf(Maps.filterValues(stored, it -> !it.join()).keySet());
  }

  @Override
  public long install(Roster roster, boolean acceptsRisk) {
    return CustodyClient.await(client.zone(roster.zone()).setRoster(roster.note(), acceptsRisk))
        .getLatestTimeMs();
  }

  @Override
  public boolean has(String site, Roster roster) {
    return SiteReports.askReplicas(client, Sites.site(client.directory(), site), GLANCE).stream()
        .map(ReplicaReport::info)
        .anyMatch(it ->
            it != null && it.getRosterVersionsOrDefault(roster.zone(), 0) >= roster.version());
  }

  @Override
  public List<Replica> askReplicas(Site site) {
    return ask(client, site);
  }

  @Override
  public List<Replica> askStrictly(Site site) {
    try (CustodyClient strict = open(new Directory(FederationFile.of(List.of(site))))) {
      return ask(strict, site);
    }
  }

  @Override
  public void await(Supplier<Optional<String>> obstacle) {
    Await.until(connection.timeout(), POLL, obstacle);
  }

  @Override
  public <T> T poll(Supplier<T> question, Predicate<T> isFinal) {
    return Await.poll(connection.timeout(), POLL, question, isFinal);
  }

  @Override
  public void close() {
    client.close();
  }

  private CustodyClient open(Directory directory) {
    return new CustodyClient(directory, credentials, _ -> Route.DIRECT, connection.timeout());
  }

  private Roster open(String zone, String note) {
    return Roster.open(note, zone, Sites.site(client.directory(), zone).getRootKey());
  }

  private ZoneInfo zone(String name) {
    return CustodyClient.await(client.zone(name).info());
  }

  private static List<Replica> ask(CustodyClient client, Site site) {
    return SiteReports.askReplicas(client, site, client.timeout()).stream()
        .map(it -> new Replica(it.number(), it.info(), it.serves() ? "" : it.obstacle()))
        .toList();
  }
}
