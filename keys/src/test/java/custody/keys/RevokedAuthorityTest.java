package custody.keys;

import static org.assertj.core.api.Assertions.assertThat;

import custody.api.Site;
import custody.lineage.Descriptions;
import custody.transport.Credentials;
import custody.transport.Directory;
import custody.transport.FederationFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An operator revokes an authority, and then gets `site.json` back from a backup. */
class RevokedAuthorityTest {
  @TempDir Path home;

  private Path zone;
  private Credentials stolen;
  private Site rotated;
  private Site revoked;

  @BeforeEach
  void revokeAndRestore() throws IOException {
    zone = home.resolve("z01");
    var _ = SiteKeys.create(zone, "z01", addresses(7000));
    stolen = Credentials.load(Files.move(zone.resolve("operator"), home.resolve("stolen")));
    rotated = Rotation.addAuthority(zone);
    Rotation.promoteAuthority(zone);
    var _ = Rotation.renewCertificates(zone);
    String backup = Files.readString(zone.resolve(SiteKeys.SITE));
    revoked = Rotation.dropOldAuthorities(zone);
    Files.writeString(zone.resolve(SiteKeys.SITE), backup);
  }

  @Test
  void aDescriptionThatListsItAgainDoesNotFollow() {
    assertThat(Descriptions.revives(rotated, revoked)).isFalse();
    assertThat(Descriptions.revives(revoked, readdress(2))).isTrue();
  }

  /** A replica reads its federation file first, and its log later. */
  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void aFileThatListsItAgainGivesOnlyItsAddresses(int changes) {
    Site inFile = readdress(changes);
    var directory = new Directory(FederationFile.of(List.of(inFile)), "z01");
    assertThat(directory.trust().accepts(stolen)).isTrue();

    directory.learn(revoked);
    directory.learn(inFile);

    assertThat(directory.trust().accepts(stolen)).isFalse();
    assertThat(directory.trust().accepts(Credentials.load(zone.resolve("replica-1")))).isTrue();
    assertThat(directory.site("z01")).isEqualTo(inFile);
  }

  private Site readdress(int times) {
    Site site = SiteKeys.readdress(zone, addresses(8000 + 10 * times));
    return times == 1 ? site : readdress(times - 1);
  }

  private static List<String> addresses(int port) {
    return List.of("a.invalid:" + port, "b.invalid:" + port, "c.invalid:" + port);
  }
}
