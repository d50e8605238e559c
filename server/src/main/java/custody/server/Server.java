package custody.server;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterables;
import custody.api.Caller;
import custody.api.Federation;
import custody.api.Member;
import custody.api.Shards;
import custody.api.Site;
import custody.core.Setting;
import custody.core.sink.Shard;
import custody.keys.SiteDirectory;
import custody.keys.SiteKeys;
import custody.lineage.Descriptions;
import custody.replication.ReplicaConfig;
import custody.server.health.Releases;
import custody.server.http.HttpFront;
import custody.server.migration.MigratingSink;
import custody.server.offsite.RecoveredData;
import custody.transport.Addresses;
import custody.transport.Credentials;
import custody.transport.Dialer;
import custody.transport.Directory;
import custody.transport.FederationFile;
import custody.transport.FederationWatch;
import custody.transport.Listener;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.cert.CertificateException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One running replica, of a zone or of the sink. */
public final class Server implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(Server.class);

  private final CompletableFuture<Throwable> failure = new CompletableFuture<>();

  /** What {@link #close} must undo, the newest first. */
  private final Deque<Runnable> undo = new ArrayDeque<>();

  private final AtomicLong jobBytes = new AtomicLong();

  private volatile @Nullable Front served;

  private Server() {}

  /**
   * Starts the replica that the directory's certificate names.
   *
   * @throws IllegalArgumentException if its files or settings are wrong
   * @throws UncheckedIOException if its port or its data is in use
   */
  public static Server start(ServerConfig config) {
    var server = new Server();
    try {
      server.open(config);
      return server;
    } catch (RuntimeException e) {
      server.close();
      throw e;
    }
  }

  /** Blocks until the replica has failed or been removed, and returns why. It must then exit. */
  public Throwable awaitFailure() {
    return failure.join();
  }

  /** Whether it leads, or follows a leader. */
  public boolean isReady() {
    Front front = served;
    return front != null && front.isReady(front.replica());
  }

  /** Until then it serves as usual, but says that its moves cost more than they will. */
  public void reportWarmingUntil(Future<?> warm) {
    requireNonNull(served).reportWarmingUntil(warm);
  }

  /** See {@link custody.core.Leader#exercise}. Returns at once, with whether it leads. */
  public boolean exercise() {
    return requireNonNull(served).exercise();
  }

  /** See {@link custody.replication.Replica#slowdown}. */
  public double slowdown() {
    return requireNonNull(served).slowdown();
  }

  /** Roughly the heap that a zone's jobs take at rest. */
  public long jobBytes() {
    return jobBytes.get();
  }

  /** Whether it has long done no work, and should be restarted. */
  public boolean isHung() {
    Front front = served;
    return front != null && front.isHung();
  }

  /** Hands over leadership, if this replica has it, and stops. */
  @Override
  public synchronized void close() {
    while (!undo.isEmpty()) {
      undo.pop().run();
    }
  }

  private void open(ServerConfig config) {
    Map<Setting, Integer> settings = Setting.parse(config.settings());
    Cities cities = Cities.of(config.settings());
    Federation federation = FederationFile.read(config.federationFile());
    Credentials credentials = Credentials.load(config.directory());
    Caller self = credentials.caller();
    var directory = new Directory(federation, self.site());
    Member member =
        UnlistedReplica.askSite(config, credentials, directory)
            .orElseGet(() -> find(self, credentials, directory, config.federationFile()));
    String site = self.site();
    requireSigned(site, directory, config.federationFile());
    var members = new HashMap<>(Membership.addresses(requireNonNull(directory.site(site))));
    members.putIfAbsent(member.getNumber(), Addresses.first(member));

    if (self.isOfSink()) {
      RecoveredData.loadIfNew(config.data(), site, SinkSettings.of(config.settings()));
    }
    var loop = new Loop(failure::complete);
    undo.push(loop::close);
    var dialer = new Dialer(credentials, directory, config.route(), loop.thread());
    undo.push(dialer::close);
    var peers = new CertifiedPeers(site, dialer);
    var notary = new Notary(config.directory(), Setting.SIGNATURES_PER_SECOND.in(settings));
    undo.push(notary::close);
    var replication =
        new ReplicaConfig(
            member.getNumber(),
            members,
            config.data(),
            requireNonNull(directory.site(site)).getRootKey(),
            peers,
            loop.thread(),
            loop,
            Duration.ofMillis(Setting.ELECTION_TIMEOUT_MS.in(settings)),
            (long) Setting.CACHE_MIB.in(settings) << 20,
            /* purge= */ !self.isOfSink(),
            failure::complete);
    var stateMachine =
        new SiteStateMachine(
            site,
            replication,
            directory,
            own -> new SiteSurvey(dialer, own).askAll(),
            loop,
            siblings ->
                self.isOfSink()
                    ? sink(
                        Shard.named(site),
                        federation,
                        config.settings(),
                        settings,
                        credentials,
                        siblings)
                    : new ZoneMachine(
                        site,
                        federation,
                        foundingRoster(config.directory()),
                        settings,
                        dialer,
                        notary,
                        siblings,
                        jobBytes::set));
    dialer.patience().follow(stateMachine.replica()::lastingSlowdown);
    var front = new Front(member.getNumber(), config, stateMachine, notary, dialer, cities);
    if (cities.shouldLead()) {
      stateMachine.preferAsLeader();
    }
    String address = config.listeningAddress(member);
    try {
      Listener listener =
          Listener.start(
              address,
              credentials,
              directory,
              new Services(site, stateMachine, front::replicaInFull).all(),
              new Listener.Options(
                  config.route(),
                  loop.thread(),
                  caller -> peers.accept(caller, stateMachine.replica()),
                  dialer));
      undo.push(listener::close);
      front.onListening(listener);
      undo.push(HttpFront.start(address, credentials, directory, front)::close);
    } finally {
      // First to close, since it needs the listener to hand over.
      undo.push(stateMachine.replica()::close);
      undo.push(loop::keepToOneThread);
    }
    stateMachine.replica().start();
    if (LeaderSpread.favours(Shards.sitesIn(federation), site, member.getNumber())) {
      stateMachine.replica().askForTurn();
    }
    served = front;
    LOG.info("Replica {} of {} listens on {}", member.getNumber(), site, address);
    failBesideAnOldRelease(new SiteSurvey(dialer, requireNonNull(directory.site(site))));
    refreshWhileLeaderless(
        stateMachine, new FederationWatch(config.federationFile(), directory, site::equals));
  }

  /** It asks in the background, so that a sibling which is down delays no start. */
  private void failBesideAnOldRelease(SiteSurvey survey) {
    Thread asking =
        Thread.startVirtualThread(() ->
            Releases.objectionToJoining(survey.askAll())
                .ifPresent(why -> failure.complete(new IllegalArgumentException(why))));
    undo.push(asking::interrupt);
  }

  /** A replica that missed its site's new authority trusts no sibling, so cannot fetch the log. */
  private void refreshWhileLeaderless(SiteStateMachine stateMachine, FederationWatch watch) {
    ScheduledExecutorService timer =
        Executors.newSingleThreadScheduledExecutor(
            Thread.ofPlatform().name("federation").daemon().factory());
    undo.push(timer::shutdownNow);
    Runnable check =
        () -> {
          if (stateMachine.replica().status().leader().isEmpty()) {
            watch.refresh();
          }
        };
    var _ = timer.scheduleWithFixedDelay(check, 1, 1, TimeUnit.SECONDS);
  }

  private static Machine sink(
      Shard shard,
      Federation federation,
      Map<String, String> given,
      Map<Setting, Integer> settings,
      Credentials credentials,
      Siblings siblings) {
    long cacheBytes = (long) Setting.JOB_CACHE_MIB.in(settings) << 20;
    var machine =
        new SinkMachine(
            shard,
            federation,
            Math.min(cacheBytes, Runtime.getRuntime().maxMemory() / 3),
            SinkSettings.of(given),
            siblings);
    machine.setWriteOffSilenceMs(Setting.WRITE_OFF_SILENCE_MS.in(settings));
    machine.signWith(credentials);
    return new MigratingSink(machine);
  }

  private static Member find(
      Caller self, Credentials credentials, Directory directory, Path federationFile) {
    Site site = directory.site(self.site());
    List<Member> replicas = site == null ? List.of() : site.getReplicasList();
    Member member =
        replicas.stream()
            .filter(replica ->
                self.role() == Caller.Role.PEER
                    && self.name().equals(SiteDirectory.replicaName(replica.getNumber())))
            .findFirst()
            .orElseThrow(() ->
                new IllegalArgumentException(
                    "%s does not list %s as a replica; give a replica's directory and the newest federation file"
                        .formatted(federationFile, self)));
    try {
      directory.trust().check(credentials);
    } catch (CertificateException e) {
      throw new IllegalArgumentException(
          "%s does not trust this replica's certificate: %s"
              .formatted(federationFile, e.getMessage()),
          e);
    }
    return member;
  }

  /** The file is the only word that a replica takes for its own root key, and for the sink's. */
  private static void requireSigned(String own, Directory directory, Path federationFile) {
    for (String site : Iterables.concat(List.of(own), directory.shards().sites())) {
      if (!Descriptions.isSigned(requireNonNull(directory.site(site)))) {
        throw new IllegalArgumentException(
            "in %s, the description of %2$s is not signed by its root key. Its operator runs `custody keys sign %2$s`, and you add the new site.json. See docs/upgrading.md"
                .formatted(federationFile, site));
      }
    }
  }

  /** A replica that joins later has none, and needs none. */
  private static String foundingRoster(Path directory) {
    Path file = directory.resolve(SiteKeys.ROSTER);
    try {
      return Files.exists(file) ? Files.readString(file) : "";
    } catch (IOException e) {
      throw new UncheckedIOException("cannot read " + file, e);
    }
  }
}
