package custody.server;

import com.google.common.base.Ticker;
import custody.api.Caller;
import custody.api.ExpiringCertificate;
import custody.api.Fitness;
import custody.api.ReplicaInfo;
import custody.api.Reply;
import custody.api.Request;
import custody.api.Site;
import custody.core.Format;
import custody.keys.SigningKeys;
import custody.replication.Replica;
import custody.server.health.ReplicaReport;
import custody.server.http.Backend;
import custody.transport.Dialer;
import custody.transport.Listener;
import custody.transport.Origin;
import custody.transport.Protocol;
import custody.transport.Trust;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import org.jspecify.annotations.Nullable;

/** The replica as callers see it: its calls, and its account of itself. Any thread may use it. */
final class Front implements Backend {
  private static final String RELEASE =
      Objects.requireNonNullElse(Front.class.getPackage().getImplementationVersion(), "unreleased");

  private final int number;
  private final Path directory;
  private final KeyCheck keyCheck = new KeyCheck(Ticker.systemTicker());
  private final SiteStateMachine stateMachine;
  private final Notary notary;
  private final Dialer dialer;
  private final Caller self;
  private final Cities cities;
  private final DiskUse disk;
  private volatile @Nullable Listener listener;
  private volatile Future<?> warm = CompletableFuture.completedFuture(null);

  Front(
      int number,
      ServerConfig config,
      SiteStateMachine stateMachine,
      Notary notary,
      Dialer dialer,
      Cities cities) {
    this.cities = cities;
    this.number = number;
    this.directory = config.directory();
    this.stateMachine = stateMachine;
    this.notary = notary;
    this.dialer = dialer;
    this.self = dialer.credentials().caller();
    this.disk = new DiskUse(config.data());
  }

  void reportWarmingUntil(Future<?> then) {
    warm = then;
  }

  boolean exercise() {
    stateMachine
        .loop()
        .execute(() ->
            Optional.ofNullable(stateMachine.leaderTerm()).ifPresent(it -> it.leader().exercise()));
    return stateMachine.replica().status().leading();
  }

  double slowdown() {
    return stateMachine.replica().slowdown();
  }

  void onListening(Listener started) {
    listener = started;
  }

  @Override
  public List<CompletableFuture<Reply>> call(Caller caller, Origin origin, List<Request> requests) {
    return stateMachine.call(caller, origin, requests);
  }

  @Override
  public ReplicaInfo replica() {
    Replica.Status status = stateMachine.replica().status();
    ReplicaInfo.Role role = status.leading() ? ReplicaInfo.Role.LEADER : ReplicaInfo.Role.FOLLOWER;
    var info = ReplicaInfo.newBuilder();
    dialer.carriers().describe(info);
    return info.setSite(self.site())
        .setNumber(number)
        .setRole(status.waitingFor().isEmpty() ? role : ReplicaInfo.Role.WAITING)
        .setWaitingFor(status.waitingFor())
        .setLeader(stateMachine.leaderAddress(status))
        .setTerm(status.term())
        .setAppliedIndex(status.appliedIndex())
        .addAllSuspended(status.suspended())
        .addAllStragglers(status.stragglers())
        .addAllUnheard(status.unheard())
        .setUnnoted(stateMachine.machine().isUnnoted())
        .setWarming(!warm.isDone())
        .setTimeMs(System.currentTimeMillis())
        .setProtocol(Protocol.VERSION)
        .setRelease(RELEASE)
        .setCity(cities.own())
        .setLeaderCity(cities.ofLeader())
        .setNewestFormat(Format.NEWEST.number())
        .setSignatures(notary.signatures())
        .build();
  }

  @Override
  public boolean isHung() {
    return stateMachine.loop().isHung();
  }

  @Override
  public Site site() {
    return Objects.requireNonNull(dialer.directory().site(self.site()));
  }

  @Override
  public List<ReplicaReport> survey(ReplicaInfo own) {
    return new SiteSurvey(dialer, site()).ask(own);
  }

  /** Only the leader can tell whether a replica that this one does not hear is running. */
  @Override
  public boolean isReady(ReplicaInfo own) {
    if (!Backend.super.isReady(own)) {
      return false;
    } else if (own.getRole() == ReplicaInfo.Role.LEADER || own.getUnheardCount() == 0) {
      return true;
    }
    ReplicaInfo leader = new SiteSurvey(dialer, site()).askLeaderOf(own);
    return leader == null || !Fitness.isCutOff(own, leader, site());
  }

  @Override
  public ReplicaInfo replicaInFull() {
    var info = replica().toBuilder();
    stateMachine.describeKnowledge(info);
    disk.describe(info);
    Optional.ofNullable(listener)
        .map(Listener::outdatedWorkers)
        .ifPresent(info::addAllOutdatedWorkers);
    for (Trust.Expiry expiry : dialer.directory().trust().expiring(dialer.credentials())) {
      info.addExpiring(
          ExpiringCertificate.newBuilder()
              .setHolder(expiry.holder().toString())
              .setExpiryMs(expiry.time().toEpochMilli()));
    }
    try {
      keyCheck.describe(SigningKeys.load(directory), info);
    } catch (RuntimeException e) {
      info.setSigningProblem(String.valueOf(e.getMessage()));
    }
    return info.build();
  }
}
