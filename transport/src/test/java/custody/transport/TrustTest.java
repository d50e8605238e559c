package custody.transport;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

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
}
