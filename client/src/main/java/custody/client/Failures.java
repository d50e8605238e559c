package custody.client;

import com.google.common.base.Throwables;
import io.grpc.Status;
import java.net.ConnectException;
import java.security.cert.CertificateException;
import javax.net.ssl.SSLException;

/** Puts a failure to reach a replica into words. */
final class Failures {
  private Failures() {}

  /** A bad certificate at either end becomes UNAUTHENTICATED, which waiting will not cure. */
  static Status explain(Status status) {
    Throwable cause = status.getCause();
    if (cause == null) {
      return status;
    }
    for (Throwable link : Throwables.getCausalChain(cause)) {
      if (link instanceof CertificateException) {
        return Status.UNAUTHENTICATED.withDescription(link.getMessage());
      }
    }
    Throwable root = Throwables.getRootCause(cause);
    if (root instanceof SSLException && String.valueOf(root.getMessage()).contains("ALERT")) {
      return Status.UNAUTHENTICATED.withDescription(
          String.valueOf(root.getMessage()).contains("CERTIFICATE_EXPIRED")
              ? "by its clock, our certificate has expired or is not valid yet: check that"
                  + " machine's clock, and renew the certificate if the clock is right"
              : "it does not trust our certificate: renew that, or tell the site of its issuer");
    }
    if (root instanceof ConnectException && String.valueOf(root.getMessage()).contains("refused")) {
      return status.withDescription("connection refused");
    }
    return status.withDescription(
        root.getMessage() == null ? "connection closed" : root.getMessage());
  }

  static boolean isPermanent(Status status) {
    return status.getCode() == Status.Code.UNAUTHENTICATED
        || status.getCode() == Status.Code.PERMISSION_DENIED;
  }
}
