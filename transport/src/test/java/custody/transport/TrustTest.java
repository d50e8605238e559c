package custody.transport;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import custody.api.Caller;
import custody.api.SessionGrpc;
import custody.api.Site;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.cert.CertificateException;
import java.security.cert.CertificateNotYetValidException;
import java.time.Duration;
import java.time.Instant;
import java.util.Base64;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class TrustTest {
  private static final Caller WORKER = new Caller("z01", Caller.Role.WORKER, "worker");
  private static final Caller REPLICA = new Caller("z01", Caller.Role.PEER, "replica-3");

  @Test
  void aCertificateThatIsOutOfDateSaysWhichWay(@TempDir Path home) throws Exception {
    try (var fixture = new Fixture(home)) {
      Trust trust = fixture.directory.trust();
      Issuer issuer = fixture.replaceAuthority("z01");
      issuer.start = Instant.now().plus(Duration.ofDays(3));
      fixture.issue(issuer, WORKER);
      assertThatThrownBy(() -> trust.check(fixture.credentials("z01/worker")))
          .isInstanceOf(CertificateNotYetValidException.class);

      issuer.start = Instant.now().minus(Duration.ofDays(3));
      fixture.issue(issuer, WORKER);
      assertThatThrownBy(() -> trust.check(fixture.credentials("z01/worker")))
          .hasMessageContaining("z01/worker/worker expired at");
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {1000, -1000})
  void aJumpOfTheWallClockChangesNoKnownCertificatesLife(int days, @TempDir Path home)
      throws Exception {
    try (var fixture = new Fixture(home)) {
      fixture.issue(fixture.replaceAuthority("z01"), WORKER);
      Credentials worker = fixture.credentials("z01/worker");
      var wall = new AtomicReference<>(Instant.now());
      var nanos = new AtomicLong();
      var trust = new Trust(fixture.directory::site, null, wall::get, nanos::get);
      trust.check(worker);

      wall.set(Instant.now().plus(Duration.ofDays(days)));
      nanos.set(Duration.ofHours(23).toNanos());
      assertThat(trust.accepts(worker)).isTrue();

      nanos.set(Duration.ofHours(25).toNanos());
      assertThatThrownBy(() -> trust.check(worker)).hasMessageContaining("expired at");
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {3, -3})
  void aRenewalThatIsOutOfDateDoesNotReplaceAGoodCertificate(int days, @TempDir Path home)
      throws Exception {
    var issuer = new Issuer();
    issuer.issue(WORKER, home);
    Credentials credentials = Credentials.load(home);
    var good = credentials.certificate();

    issuer.start = Instant.now().plus(Duration.ofDays(days));
    issuer.issue(WORKER, home);
    assertThat(credentials.certificate()).isEqualTo(good);

    issuer.start = Instant.now().minus(Duration.ofHours(1));
    issuer.issue(WORKER, home);
    assertThat(credentials.certificate()).isNotEqualTo(good);
  }

  @Test
  void aSiteWarnsOfItsOwnHoldersCertificatesUntilTheyAreRenewed(@TempDir Path home)
      throws Exception {
    try (var fixture = new Fixture(home)) {
      Issuer issuer = fixture.replaceAuthority("z01");
      fixture.issue(issuer, WORKER);
      fixture.issue(issuer, REPLICA);
      fixture.startReplica(3);
      var channel = fixture.dialer("z01/worker", Route.DIRECT).dial("z01", fixture.leader);
      var stream = SessionGrpc.newBlockingV2Stub(channel).withDeadlineAfter(60, SECONDS).open();
      stream.read();
      Fixture.firstReply(fixture.dialer("z02/auditor", Route.DIRECT).dial("z01", fixture.leader));
      assertThat(fixture.directory.trust().expiring(fixture.credentials("z01/replica-3")))
          .extracting(Trust.Expiry::holder)
          .containsExactlyInAnyOrder(WORKER, REPLICA);

      fixture.issue(issuer, WORKER);
      // Any news has every connection reviewed.
      fixture.replaceAuthority("sink");
      assertThatThrownBy(stream::read).hasMessageContaining("UNAVAILABLE");
      channel.shutdownNow();
    }
  }

  @Test
  void awsLcTellsAGoodSignatureFromABadOne(@TempDir Path home) throws Exception {
    HeadStart.signatures();
    try (var fixture = new Fixture(home)) {
      Trust trust = fixture.directory.trust();
      Credentials genuine = fixture.credentials("z01/replica-1");
      trust.check(genuine);

      byte[] altered = genuine.certificate().getEncoded();
      altered[altered.length - 1] ^= 1;
      Files.writeString(
          home.resolve("z01/replica-1").resolve(Credentials.CERTIFICATE),
          "-----BEGIN CERTIFICATE-----\n%s\n-----END CERTIFICATE-----\n"
              .formatted(Base64.getMimeEncoder().encodeToString(altered)));

      assertThatThrownBy(() -> trust.check(fixture.credentials("z01/replica-1")))
          .isInstanceOf(CertificateException.class)
          .hasMessageContaining("is not from an authority");
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"z01/operator", "z01/worker", "z01/replica-1", "z02/replica-1"})
  void nobodyIsServedByARemovedReplica(String holder, @TempDir Path keys) throws Exception {
    try (var fixture = new Fixture(keys)) {
      fixture.startReplica(3);
      Credentials caller = fixture.credentials(holder);
      boolean isReplica = caller.caller().role() == Caller.Role.PEER;
      var known =
          new Directory(
              FederationFile.of(fixture.sites), isReplica ? caller.caller().site() : null);
      Dialer dialer = fixture.keep(new Dialer(caller, known, Route.DIRECT));
      var channel = dialer.dial("z01", fixture.leader);
      var open = SessionGrpc.newBlockingV2Stub(channel).withDeadlineAfter(60, SECONDS).open();
      open.read();

      Site site = fixture.sites.getFirst();
      known.learn(site.toBuilder().removeReplicas(2).setHighestNumber(3).setVersion(2).build());

      assertThatThrownBy(() -> Fixture.firstReply(dialer.dial("z01", fixture.leader)))
          .hasStackTraceContaining("was removed");
      if (!holder.equals("z01/replica-1")) {
        assertThatThrownBy(open::read).hasMessageContaining("UNAVAILABLE");
      }
      channel.shutdownNow();
    }
  }

  @Test
  void aReplicaNamesAWorkerThatStillUsesAnOlderAuthority(@TempDir Path keys) throws Exception {
    try (var fixture = new Fixture(keys)) {
      var own = new Directory(FederationFile.of(fixture.sites), "z01");
      Listener replica =
          fixture.keep(
              Listener.start(
                  fixture.leader,
                  fixture.credentials("z01/replica-3"),
                  own,
                  List.of(fixture.echo(fixture.leader).bindService())));
      Dialer worker = fixture.dialer("z01/worker", Route.DIRECT);
      var channel = worker.dial("z01", fixture.leader);
      var old = SessionGrpc.newBlockingV2Stub(channel).withDeadlineAfter(60, SECONDS).open();
      old.read();
      assertThat(replica.outdatedWorkers()).isEmpty();

      var next = new Issuer();
      Site site = fixture.sites.getFirst();
      Site both =
          site.toBuilder()
              .setVersion(2)
              .setTlsAuthority(site.getTlsAuthority() + next.pem())
              .build();
      own.learn(both);
      fixture.directory.learn(both);
      assertThat(replica.outdatedWorkers()).hasSize(1);

      fixture.issue(next, WORKER);
      assertThatThrownBy(old::read).hasMessageContaining("UNAVAILABLE");
      channel.shutdownNow();
      channel = worker.dial("z01", fixture.leader);
      SessionGrpc.newBlockingV2Stub(channel).withDeadlineAfter(60, SECONDS).open().read();
      assertThat(replica.outdatedWorkers()).isEmpty();
      channel.shutdownNow();
    }
  }

  @Test
  void aRemovedReplicaIsRefusedAndANewcomerIsNot(@TempDir Path keys) throws Exception {
    try (var fixture = new Fixture(keys)) {
      Site site = fixture.sites.getFirst();
      var other = new Directory(FederationFile.of(fixture.sites), "z02");
      var own = new Directory(FederationFile.of(fixture.sites), "z01");
      Site onlySecond = site.toBuilder().removeReplicas(2).removeReplicas(0).setVersion(2).build();
      Credentials third = fixture.credentials("z01/replica-3");

      other.learn(onlySecond);
      assertThatThrownBy(() -> other.trust().check(fixture.credentials("z01/replica-1")))
          .hasMessageContaining("was removed");
      other.trust().check(fixture.credentials("z01/replica-2"));
      other.trust().check(third);

      Site afterThird = onlySecond.toBuilder().setHighestNumber(3).setVersion(3).build();
      other.learn(afterThird);
      own.learn(afterThird);
      assertThatThrownBy(() -> other.trust().check(third)).hasMessageContaining("was removed");
      assertThatThrownBy(() -> own.trust().check(third)).hasMessageContaining("was removed");
    }
  }
}
