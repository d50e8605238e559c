package custody.transport;

import custody.lineage.Authorities;
import java.security.GeneralSecurityException;
import java.security.KeyFactory;
import java.security.PrivateKey;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.security.spec.PKCS8EncodedKeySpec;
import java.util.Base64;
import java.util.List;

/** Keys and certificates as text. The JDK's own PEM classes are still a preview. */
public final class Pem {
  public static final String CERTIFICATE_START = "-----BEGIN CERTIFICATE-----";

  private static final String PRIVATE = "PRIVATE KEY";

  private Pem() {}

  public static String of(PrivateKey key) {
    return block(PRIVATE, key.getEncoded());
  }

  public static String of(X509Certificate certificate) throws CertificateException {
    return block("CERTIFICATE", certificate.getEncoded());
  }

  public static PrivateKey privateKey(String algorithm, String pem)
      throws GeneralSecurityException {
    return KeyFactory.getInstance(algorithm)
        .generatePrivate(new PKCS8EncodedKeySpec(contents(PRIVATE, pem)));
  }

  /** Returns at least one. */
  public static List<X509Certificate> certificates(String pem) throws CertificateException {
    return Authorities.parse(pem);
  }

  /** From a file that has a private key and then its certificate. */
  public static X509Certificate certificateAfterKey(String pem) throws CertificateException {
    return certificates(pem.substring(Math.max(0, pem.indexOf(CERTIFICATE_START)))).getFirst();
  }

  private static String block(String label, byte[] der) {
    String lines = Base64.getMimeEncoder(64, new byte[] {'\n'}).encodeToString(der);
    return "-----BEGIN " + label + "-----\n" + lines + "\n-----END " + label + "-----\n";
  }

  private static byte[] contents(String label, String pem) throws GeneralSecurityException {
    String opening = "-----BEGIN " + label + "-----";
    int begin = pem.indexOf(opening);
    int end = pem.indexOf("-----END " + label + "-----", begin + opening.length());
    if (begin < 0 || end < 0) {
      throw new GeneralSecurityException("it holds no " + label + " block");
    }
    try {
      return Base64.getMimeDecoder().decode(pem.substring(begin + opening.length(), end));
    } catch (IllegalArgumentException e) {
      throw new GeneralSecurityException("its " + label + " block is damaged", e);
    }
  }
}
