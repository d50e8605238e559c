package custody.transport;

import custody.api.Caller;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.util.Locale;
import java.util.regex.Pattern;
import javax.security.auth.x500.X500Principal;

/** A certificate's subject: {@code CN=name,OU=role,O=site}. */
public final class Subjects {
  // Nothing in a name needs escaping in a subject, a path, a signed note or a record.
  private static final String NAME = "[A-Za-z0-9][A-Za-z0-9._@-]{0,63}";
  private static final Pattern SUBJECT =
      Pattern.compile(
          "CN=(%s),OU=(peer|worker|operator|auditor|sender),O=(%s)".formatted(NAME, NAME));

  private static final Pattern REPLICA = Pattern.compile("replica-([0-9]{1,9})");

  private Subjects() {}

  public static X500Principal of(Caller caller) {
    return new X500Principal(
        "CN=%s,OU=%s,O=%s".formatted(checkName(caller.name()), caller.role(), caller.site()));
  }

  /** Who the certificate claims to be. Only {@link Trust} says whether to believe it. */
  static Caller claimedBy(X509Certificate certificate) throws CertificateException {
    var subject = SUBJECT.matcher(certificate.getSubjectX500Principal().getName());
    if (!subject.matches()) {
      throw new CertificateException("the certificate's subject is not CN=name,OU=role,O=site");
    }
    var role = Caller.Role.valueOf(subject.group(2).toUpperCase(Locale.ROOT));
    return new Caller(subject.group(3), role, subject.group(1));
  }

  /** Zero, unless it is a replica. */
  static int replicaNumber(Caller caller) {
    var name = REPLICA.matcher(caller.name());
    return caller.role() == Caller.Role.PEER && name.matches()
        ? Integer.parseInt(name.group(1))
        : 0;
  }

  public static String checkName(String name) {
    if (!name.matches(NAME)) {
      throw new IllegalArgumentException(
          "\"%s\" is not a name: use up to 64 letters, digits and . _ @ -, a letter or digit first"
              .formatted(name));
    }
    return name;
  }
}
