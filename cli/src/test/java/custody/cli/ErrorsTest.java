package custody.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.security.cert.CertificateException;
import java.security.cert.CertificateExpiredException;
import java.security.cert.CertificateNotYetValidException;
import org.junit.jupiter.api.Test;

class ErrorsTest {
  @Test
  void aCertificateThatAWrongClockWouldRefuseIsWorthARestart() {
    assertThat(exitFor(new CertificateNotYetValidException())).isEqualTo(Exit.FAILED);
    assertThat(exitFor(new CertificateExpiredException())).isEqualTo(Exit.FAILED);
    assertThat(exitFor(new CertificateException())).isEqualTo(Exit.BAD_INPUT);
  }

  private static int exitFor(CertificateException cause) {
    return Errors.explain(new IllegalArgumentException("not trusted", cause)).exitCode();
  }
}
