package custody.transport;

import custody.api.Caller;
import java.math.BigInteger;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.cert.X509Certificate;
import java.security.spec.ECGenParameterSpec;
import java.time.Duration;
import java.time.Instant;
import java.util.Date;
import javax.security.auth.x500.X500Principal;
import org.bouncycastle.cert.jcajce.JcaX509CertificateConverter;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.operator.OperatorCreationException;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;

/** The least that can stand in for a site's authority, which is in a module above this one. */
final class Issuer {
  private static final X500Principal NAME = new X500Principal("CN=authority");

  private final KeyPair keys = newKeys();

  /** When the certificates that it issues next begin. Each lasts two days. */
  Instant start = Instant.now().minus(Duration.ofDays(1));

  Issuer() throws GeneralSecurityException {}

  String pem() throws GeneralSecurityException {
    return Pem.of(sign(NAME, keys));
  }

  void issue(Caller holder, Path directory) throws GeneralSecurityException {
    var its = newKeys();
    KeyFiles.createDirectory(directory);
    KeyFiles.writeSecret(directory.resolve(Credentials.KEY), Pem.of(its.getPrivate()));
    KeyFiles.write(
        directory.resolve(Credentials.CERTIFICATE), Pem.of(sign(Subjects.of(holder), its)));
  }

  private X509Certificate sign(X500Principal subject, KeyPair its) throws GeneralSecurityException {
    var draft =
        new JcaX509v3CertificateBuilder(
            NAME,
            BigInteger.valueOf(System.nanoTime()).abs(),
            Date.from(start),
            Date.from(start.plus(Duration.ofDays(2))),
            subject,
            its.getPublic());
    try {
      var signer = new JcaContentSignerBuilder("SHA256withECDSA").build(keys.getPrivate());
      return new JcaX509CertificateConverter().getCertificate(draft.build(signer));
    } catch (OperatorCreationException e) {
      throw new GeneralSecurityException(e);
    }
  }

  private static KeyPair newKeys() throws GeneralSecurityException {
    var generator = KeyPairGenerator.getInstance("EC");
    generator.initialize(new ECGenParameterSpec("secp256r1"));
    return generator.generateKeyPair();
  }
}
