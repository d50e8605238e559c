package custody.transport;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import custody.api.Site;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.cert.CertificateException;
import java.util.Base64;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class TrustTest {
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

  @Test
  void aRemovedReplicaIsRefusedByOtherSitesAndANewcomerIsNot(@TempDir Path keys) throws Exception {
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
      own.trust().check(third);
    }
  }
}
