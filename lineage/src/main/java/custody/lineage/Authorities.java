package custody.lineage;

import static java.nio.charset.StandardCharsets.US_ASCII;

import custody.api.Site;
import java.io.ByteArrayInputStream;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.util.List;
import java.util.OptionalLong;
import java.util.regex.Pattern;
import java.util.stream.LongStream;
import javax.security.auth.x500.X500Principal;

/**
 * A site's TLS authorities. Each is named by its generation, which only rises, and a revocation
 * drops all but the newest. So a description has revoked every generation below those it lists.
 */
public final class Authorities {
  private static final Pattern GENERATION = Pattern.compile("^CN=authority (\\d{1,18}),");

  private Authorities() {}

  public static X500Principal name(String site, long generation) {
    return new X500Principal("CN=authority %s,O=%s".formatted(generation, site));
  }

  /** Whether the later lists an authority that the earlier has revoked. */
  public static boolean revives(Site earlier, Site later) {
    return !earlier.getTlsAuthority().equals(later.getTlsAuthority())
        && oldestGeneration(later).orElse(Long.MAX_VALUE) < oldestGeneration(earlier).orElse(0);
  }

  /** Returns at least one. */
  public static List<X509Certificate> parse(String pem) throws CertificateException {
    var certificates =
        CertificateFactory.getInstance("X.509")
            .generateCertificates(new ByteArrayInputStream(pem.getBytes(US_ASCII)));
    if (certificates.isEmpty()) {
      throw new CertificateException("it holds no certificate");
    }
    return certificates.stream().map(X509Certificate.class::cast).toList();
  }

  /** 0 if none has a generation. */
  public static long newestGeneration(Site site) {
    return generations(site).max().orElse(0);
  }

  /** 0 if it has none. */
  public static long generation(X500Principal authority) {
    return generationIn(authority).findFirst().orElse(0);
  }

  private static LongStream generationIn(X500Principal name) {
    return GENERATION
        .matcher(name.getName())
        .results()
        .mapToLong(it -> Long.parseLong(it.group(1)));
  }

  private static OptionalLong oldestGeneration(Site site) {
    return generations(site).min();
  }

  /** Empty if they cannot be read, and then they vouch for nobody. */
  private static LongStream generations(Site site) {
    try {
      return parse(site.getTlsAuthority()).stream()
          .flatMapToLong(it -> generationIn(it.getSubjectX500Principal()));
    } catch (CertificateException _) {
      return LongStream.empty();
    }
  }
}
