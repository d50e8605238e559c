package custody.server;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toSet;

import com.google.protobuf.ByteString;
import com.google.protobuf.MessageLite;
import custody.api.Caller;
import custody.api.Calls;
import custody.api.ReplicaInfo;
import custody.api.Reply;
import custody.api.Request;
import custody.api.Site;
import custody.core.Committed;
import custody.core.Format;
import custody.core.KnownSites;
import custody.lineage.OpenBundle;
import custody.replication.Database;
import custody.replication.Replica;
import custody.replication.ReplicaConfig;
import custody.replication.Replicas;
import custody.replication.StateMachine;
import custody.server.health.ReplicaReport;
import custody.server.migration.UnownedData;
import custody.transport.Directory;
import custody.transport.Listener;
import custody.transport.Origin;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** This replica's place in its site. It applies the log, and serves calls while it leads. */
final class SiteStateMachine implements StateMachine<Committed>, Siblings {
  private static final Logger LOG = LoggerFactory.getLogger(SiteStateMachine.class);

  private static final int MAX_STANDBYS = 10_000;

  /** These take about a millisecond to check, which repays waking other threads. */
  private static final int MANY_CERTIFICATES = 8;

  private final String site;
  private final int number;
  private final String address;
  private final Directory directory;
  private final Function<Site, List<ReplicaReport>> survey;
  private final Loop loop;
  private final Machine machine;
  private final Replica replica;
  private final Set<Runnable> standbys = new LinkedHashSet<>();
  private final ReadAhead readAhead = new ReadAhead();
  private @Nullable LeaderTerm leaderTerm;
  private volatile @Nullable KnownSites trust;
  private volatile boolean isInLeadersCity;
  private int sitesRevision;
  private long lastTermLed;

  SiteStateMachine(
      String site,
      ReplicaConfig config,
      Directory directory,
      Function<Site, List<ReplicaReport>> survey,
      Loop loop,
      Function<Siblings, Machine> newMachine) {
    this.site = site;
    this.number = config.number();
    this.address = requireNonNull(config.members().get(number));
    this.directory = directory;
    this.survey = survey;
    this.loop = loop;
    this.machine = newMachine.apply(this);
    this.replica = Replicas.open(config, this);
  }

  Replica replica() {
    return replica;
  }

  Machine machine() {
    return machine;
  }

  Loop loop() {
    return loop;
  }

  ReadAhead readAhead() {
    return readAhead;
  }

  /** Adds what this replica knows of each site. From any thread. */
  void describeKnowledge(ReplicaInfo.Builder info) {
    KnownSites known = trust;
    if (known != null) {
      known.describe(info);
    }
  }

  /** Null unless this replica leads. Only on the loop. */
  @Nullable LeaderTerm leaderTerm() {
    return leaderTerm;
  }

  /** Whether it has won an election, and will lead once it has applied its log. On the loop. */
  boolean isTakingOffice() {
    Replica.Status status = replica.status();
    return status.leaderNumber() == number && status.term() > lastTermLed;
  }

  /** Runs the action when this replica next leads, unless too many are waiting. On the loop. */
  boolean addStandby(Runnable action) {
    return standbys.size() < MAX_STANDBYS && standbys.add(action);
  }

  boolean removeStandby(Runnable action) {
    return standbys.remove(action);
  }

  Throwable notLeader() {
    Replica.Status status = replica.status();
    return Listener.notLeader(status.leading() ? "" : leaderAddress(status));
  }

  String leaderAddress(Replica.Status status) {
    return Membership.present(
        requireNonNull(directory.site(site)), status.leaderNumber(), status.leader());
  }

  /**
   * Makes calls that came together, from any thread. If one may be a late copy, all fail. A change
   * that has not begun when its future is cancelled never does.
   */
  List<CompletableFuture<Reply>> call(Caller caller, Origin origin, List<Request> requests) {
    var results = requests.stream().map(_ -> new CompletableFuture<Reply>()).toList();
    loop.execute(() -> {
      LeaderTerm current = leaderTerm;
      if (current == null
          || (origin.isStale() && requests.stream().anyMatch(Calls::changes))
          || current.answeredCalls().mayHaveLateCopy(requests, origin)) {
        Throwable failure = current == null ? notLeader() : askToRepeat(origin);
        results.forEach(result -> result.completeExceptionally(failure));
        return;
      }
      for (int i = 0; i < requests.size(); i++) {
        CompletableFuture<Reply> result = results.get(i);
        Request request = requests.get(i);
        Consumer<Throwable> fail = result::completeExceptionally;
        current.track(fail);
        var _ = result.whenCompleteAsync((_, _) -> current.forget(fail), loop);
        current.onRequest(
            caller,
            request,
            result::isCancelled,
            current.answeredCalls().watch(request, origin, result::complete));
      }
    });
    return results;
  }

  private Throwable askToRepeat(Origin origin) {
    origin.renew().run();
    return Listener.repeatAt(
        Membership.present(requireNonNull(directory.site(site)), number, address));
  }

  @Override
  public Committed decode(ByteString entry) {
    Committed committed = Committed.parse(entry);
    KnownSites known = trust;
    if (known != null) {
      checkAhead(known, committed.toCertify());
    }
    machine.readAhead(committed);
    return committed;
  }

  /**
   * Every zone's certificates meet at the sink, and in a burst they are more than one core can
   * check. Each zone's stay on one thread, since they share keys and often repeat.
   */
  private static void checkAhead(KnownSites known, List<OpenBundle> bundles) {
    if (bundles.size() < MANY_CERTIFICATES) {
      bundles.forEach(known::checkAhead);
    } else {
      bundles.stream()
          .collect(groupingBy(it -> it.bundle().getCertificate().getZone()))
          .values()
          .parallelStream()
          .forEach(ofZone -> ofZone.forEach(known::checkAhead));
    }
  }

  @Override
  public int newestFormat() {
    return Format.NEWEST.number();
  }

  @Override
  public int formatOf(Committed entry) {
    return entry.format();
  }

  @Override
  public boolean recognises(Database rows, List<ByteString> firstEntries) {
    machine.load(new Rows(rows));
    return UnownedData.belongsTo(
        site, directory.federation(), machine.trust().sites(), firstEntries);
  }

  @Override
  public void load(Database database) {
    machine.load(new Rows(database));
    publishSites();
  }

  @Override
  public void apply(Committed entry) {
    if (leaderTerm == null) {
      machine.follow(entry);
    } else {
      leaderTerm.leader().apply(entry);
    }
    machine.onApplied();
    if (sitesRevision != machine.trust().revision()) {
      publishSites();
    }
  }

  /** Addresses and TLS trust follow the log. */
  private void publishSites() {
    trust = machine.trust();
    sitesRevision = machine.trust().revision();
    machine.trust().sites().forEach(directory::learn);
  }

  @Override
  public void onLeading(long term) {
    LOG.info("Leading {} in term {}", site, term);
    lastTermLed = term;
    var releases =
        new ReleaseCheck(
            () -> requireNonNull(machine.trust().site(site)), replica::members, survey);
    var membership = new Membership(site, replica, machine);
    leaderTerm = new LeaderTerm(term, replica, machine, membership, releases, loop);
    loop.setChores(leaderTerm);
    standbys.forEach(Runnable::run);
    standbys.clear();
  }

  @Override
  public void onTick() {
    loop.tick();
  }

  @Override
  public int equipment() {
    return machine.equipment();
  }

  @Override
  public boolean isInLeadersCity() {
    return isInLeadersCity;
  }

  /** Among replicas that are equally well equipped, this one should lead. */
  void preferAsLeader() {
    isInLeadersCity = true;
  }

  @Override
  public boolean isCondemned() {
    return machine.isCondemned();
  }

  @Override
  public boolean condemns(ByteString entry) {
    return machine.condemns(Committed.parse(entry));
  }

  @Override
  public void onDeposed() {
    if (leaderTerm != null) {
      LOG.info("No longer leading {}", site);
      loop.setChores(null);
      machine.onDeposed();
      leaderTerm.end(notLeader());
      leaderTerm = null;
    }
  }

  @Override
  public void onMessage(int from, ByteString message) {
    machine.onMessage(from, message);
  }

  @Override
  public boolean mayOvertakeEntries(ByteString message) {
    return machine.mayOvertakeEntries(message);
  }

  @Override
  public Set<Integer> others() {
    return replica.members().keySet().stream().filter(member -> member != number).collect(toSet());
  }

  @Override
  public void tell(int member, MessageLite message) {
    if (member == number) {
      loop.execute(() -> onMessage(number, message.toByteString()));
    } else {
      replica.tell(member, message.toByteString());
    }
  }

  @Override
  public void onHeardFrom(String other) {
    replica.onHeardFrom(other);
  }

  @Override
  public Set<Integer> all() {
    return replica.members().keySet();
  }
}
