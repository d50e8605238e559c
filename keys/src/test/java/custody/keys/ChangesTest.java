package custody.keys;

import static java.nio.file.StandardCopyOption.COPY_ATTRIBUTES;
import static java.nio.file.StandardCopyOption.REPLACE_EXISTING;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import com.google.common.io.MoreFiles;
import custody.api.Caller;
import custody.api.Member;
import custody.api.Site;
import custody.lineage.Descriptions;
import custody.lineage.Roster;
import custody.transport.Credentials;
import custody.transport.KeyFiles;
import custody.transport.Trust;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.io.TempDir;

/** Changes to a site's directory, also after one that was cut short. */
class ChangesTest {
  private static final List<String> ADDRESSES = List.of("a:1", "b:1", "c:1");

  @TempDir Path home;
  private Path zone;

  @BeforeEach
  void found() {
    zone = home.resolve("z01");
    SiteKeys.create(zone, "z01", ADDRESSES);
  }

  @Test
  void aCertificateFromAnUnfinishedRotationIsRevokedByTheNext() {
    rotate();
    Path laptop = home.resolve("laptop");
    SiteKeys.issue(zone, Caller.Role.OPERATOR, "alice", laptop);
    rotate();

    Site site = Rotation.dropOldAuthorities(zone);

    assertThat(accepts(site, laptop)).isFalse();
    assertThat(accepts(site, zone.resolve("operator"))).isTrue();
    assertThat(Rotation.dropOldAuthorities(zone)).isEqualTo(site);
  }

  @Test
  void aRootFromBeforeARotationNamesTheCure() throws IOException {
    rotate();
    Rotation.dropOldAuthorities(zone);
    Files.delete(new SiteDirectory(zone).authorityFiles().getLast());
    Path laptop = home.resolve("laptop");
    assertRefused(() -> SiteKeys.issue(zone, Caller.Role.OPERATOR, "alice", laptop), "rotate-tls");

    rotate();
    SiteKeys.issue(zone, Caller.Role.OPERATOR, "alice", laptop);
    assertThat(accepts(Rotation.dropOldAuthorities(zone), laptop)).isTrue();
  }

  @Test
  void anAuthorityIssuesNothingUntilItIsPromotedAndNothingIsRevokedUntilAllAreRenewed() {
    Site before = new SiteDirectory(zone).site();
    Site added = Rotation.addAuthority(zone);
    assertThat(Rotation.addAuthority(zone)).isEqualTo(added);
    Rotation.renewCertificates(zone);
    assertThat(accepts(before, zone.resolve("operator"))).isTrue();
    assertRefused(() -> Rotation.dropOldAuthorities(zone), "did not finish");

    Rotation.promoteAuthority(zone);
    assertRefused(() -> Rotation.dropOldAuthorities(zone), "did not finish");
  }

  @Test
  void aRenewalThatEndsBetweenKeyAndCertificateLeavesAWorkingPair() throws IOException {
    Path certificate = zone.resolve("operator/tls.crt");
    Path old = Files.copy(certificate, home.resolve("old.crt"));
    rotate();
    Site site = Rotation.dropOldAuthorities(zone);
    Files.copy(old, certificate, REPLACE_EXISTING);

    assertThat(accepts(site, zone.resolve("operator"))).isTrue();
  }

  @Test
  void aRunningProcessTakesNoRenewalFromAnEarlierAuthority() throws IOException {
    Path holder = zone.resolve("operator");
    Path oldKey = Files.copy(holder.resolve("tls.key"), home.resolve("old.key"), COPY_ATTRIBUTES);
    Path oldCertificate = Files.copy(holder.resolve("tls.crt"), home.resolve("old.crt"));
    rotate();
    Site site = Rotation.dropOldAuthorities(zone);
    Credentials running = Credentials.load(holder);

    Files.move(oldKey, holder.resolve("tls.key"), REPLACE_EXISTING);
    Files.move(oldCertificate, holder.resolve("tls.crt"), REPLACE_EXISTING);

    assertThat(accepts(site, holder)).isFalse();
    assertThat(Trust.of(site).accepts(running)).isTrue();
  }

  @Test
  void aNumberIsNeverUsedTwiceAndAnAdditionCanBeRepeated() throws IOException {
    assertThat(add("d:1")).isEqualTo(4);
    assertThat(add("d:1")).isEqualTo(4);
    Files.move(zone.resolve("replica-4"), home.resolve("machine"));
    Site removed = SiteKeys.removeReplicas(zone, Set.of(4));
    assertThat(SiteKeys.removeReplicas(zone, Set.of(4))).isEqualTo(removed);
    assertThat(removed.getHighestNumber()).isEqualTo(4);

    assertThat(add("d:1")).isEqualTo(5);
    assertRefused(() -> add("a:1"), "collide");
  }

  @Test
  void whereRemovedReplicasHadMovedOutlivesAnAuthority() {
    List<Member> moved =
        SiteKeys.readdress(zone, List.of("x:1", "[::1]:1", "c:1")).getReplicasList();
    SiteKeys.addReplicas(zone, List.of("d:1"));
    SiteKeys.removeReplicas(zone, Set.of(1, 2, 3));
    rotate();

    Site site = Rotation.dropOldAuthorities(zone);

    assertThat(Descriptions.located(site))
        .containsExactlyInAnyOrder(site.getReplicas(0), moved.get(0), moved.get(1));
    assertThat(Descriptions.isSigned(site)).isTrue();
    assertThat(accepts(site, zone.resolve("operator"))).isTrue();
    assertThat(Rotation.dropOldAuthorities(zone)).isEqualTo(site);
  }

  @Test
  void aFoundingThatNeverPublishedCanBeRepeated() throws IOException {
    Files.delete(zone.resolve(SiteKeys.SITE));
    assertRefused(() -> SiteKeys.create(zone, "z01", ADDRESSES), "never overwritten");
    Files.createDirectory(zone.resolve(".unfinished"));

    Site site = SiteKeys.create(zone, "z01", ADDRESSES);

    assertThat(Descriptions.isSigned(site)).isTrue();
    assertThat(accepts(site, zone.resolve("replica-1"))).isTrue();
    assertThat(Rotation.roster(zone).keys())
        .contains(SigningKeys.list(zone.resolve("replica-1")).getLast());
    assertThat(zone.resolve(".unfinished")).doesNotExist();
  }

  @Test
  void aDescriptionThatWasEditedIsNotSignedInPassing() throws IOException {
    Path file = zone.resolve(SiteKeys.SITE);
    Files.writeString(file, Files.readString(file).replace("c:1", "elsewhere:1"));
    assertRefused(() -> Rotation.addAuthority(zone), "not signed");
  }

  @Test
  void aReplicaDeletesARetiredKeyOnlyIfItHasTheOneInForce() throws IOException {
    Path renewed = zone.resolve("replica-1");
    Path other = zone.resolve("replica-2");
    Roster first = Rotation.roster(zone);
    String inForce = SigningKeys.add(renewed);
    String unused = SigningKeys.add(renewed);
    String lost = SigningKeys.add(other);
    Files.delete(other.resolve("signing/0002.key"));
    Roster second = Rotation.nextRoster(zone, 1, List.of(inForce, lost, first.keys().get(2)));

    SigningKeys.deleteRetired(renewed, second, List.of(first.note()));
    SigningKeys.deleteRetired(other, second, List.of(first.note()));

    assertThat(SigningKeys.list(renewed)).containsExactly(inForce, unused);
    assertThat(SigningKeys.list(other)).containsExactly(first.keys().get(1));
  }

  @Test
  void aSigningKeyWhoseHalvesDisagreeIsNoticed() {
    Path file = zone.resolve("replica-1/signing/0001.key");
    String other = KeyFiles.read(zone.resolve("replica-2/signing/0001.key"));
    KeyFiles.writeSecret(
        file,
        KeyFiles.read(file).lines().toList().getFirst() + other.substring(other.indexOf('\n')));
    assertRefused(() -> SigningKeys.load(zone.resolve("replica-1")), "does not match");
  }

  @Test
  @EnabledIfSystemProperty(named = "user.name", matches = "root")
  void aKeyThatRootAddsBelongsToTheReplicasUser() throws IOException {
    Path replica = zone.resolve("replica-1");
    MoreFiles.deleteRecursively(replica.resolve("signing"));
    Files.setAttribute(replica, "unix:uid", 4321);

    SigningKeys.add(replica);

    assertThat(List.of("signing", "signing/0001.key"))
        .allSatisfy(
            it -> assertThat(Files.getAttribute(replica.resolve(it), "unix:uid")).isEqualTo(4321));
  }

  private void rotate() {
    Rotation.addAuthority(zone);
    Rotation.promoteAuthority(zone);
    Rotation.renewCertificates(zone);
  }

  private int add(String address) {
    Member added = SiteKeys.addReplicas(zone, List.of(address)).getFirst();
    return added.getNumber();
  }

  private static boolean accepts(Site site, Path holder) {
    return Trust.of(site).accepts(Credentials.load(holder));
  }

  private static void assertRefused(Runnable change, String cause) {
    assertThatIllegalArgumentException().isThrownBy(change::run).withMessageContaining(cause);
  }

  @Test
  void aRootFromABackupGivesOutNoNumberAndNoRosterVersionTwice() throws IOException {
    var keys = new SiteDirectory(zone);
    String backup = Files.readString(keys.lastNumberFile());
    SiteKeys.addReplicas(zone, List.of("d:1"));
    SiteKeys.removeReplicas(zone, Set.of(4));
    Files.move(keys.replica(4), home.resolve("removed"));
    Files.writeString(keys.lastNumberFile(), backup);

    assertThat(SiteKeys.addReplicas(zone, List.of("e:1")).getFirst().getNumber()).isEqualTo(5);
    assertThat(Rotation.nextRoster(zone, 3, Rotation.roster(zone).keys()).version()).isEqualTo(4);
  }
}
