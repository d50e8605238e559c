package custody.keys;

import custody.api.Caller;
import custody.lineage.Authorities;
import custody.transport.Credentials;
import custody.transport.KeyFiles;
import custody.transport.Pem;
import custody.transport.Subjects;
import java.io.IOException;
import java.math.BigInteger;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.PrivateKey;
import java.security.PublicKey;
import java.security.SecureRandom;
import java.security.cert.X509Certificate;
import java.security.spec.ECGenParameterSpec;
import java.time.Duration;
import java.time.Instant;
import java.util.Date;
import java.util.List;
import java.util.stream.Stream;
import javax.security.auth.x500.X500Principal;
import org.bouncycastle.asn1.x509.BasicConstraints;
import org.bouncycastle.asn1.x509.ExtendedKeyUsage;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.asn1.x509.GeneralName;
import org.bouncycastle.asn1.x509.GeneralNames;
import org.bouncycastle.asn1.x509.GeneralSubtree;
import org.bouncycastle.asn1.x509.KeyPurposeId;
import org.bouncycastle.asn1.x509.KeyUsage;
import org.bouncycastle.asn1.x509.NameConstraints;
import org.bouncycastle.cert.X509v3CertificateBuilder;
import org.bouncycastle.cert.jcajce.JcaX509CertificateConverter;
import org.bouncycastle.cert.jcajce.JcaX509ExtensionUtils;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.operator.OperatorCreationException;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;
import org.bouncycastle.util.IPAddress;
import org.jspecify.annotations.Nullable;

/** A site's certificate authority. Only this class loads Bouncy Castle's X.509 code. */
final class Authority {
  private static final Duration AUTHORITY_LIFE = Duration.ofDays(20 * 365);
  private static final Duration CERTIFICATE_LIFE = Duration.ofDays(2 * 365);
  private static final Duration CLOCK_SKEW = Duration.ofDays(1);
  private static final SecureRandom RANDOM = new SecureRandom();

  private final PrivateKey key;
  private final X509Certificate certificate;

  private Authority(PrivateKey key, X509Certificate certificate) {
    this.key = key;
    this.certificate = certificate;
  }

  /** Makes a new authority, and stores its key and certificate in one file. */
  static Authority create(String site, long generation, Path file) {
    try {
      var keys = newKeys();
      var name = Authorities.name(site, generation);
      var draft =
          draft(name, name, keys.getPublic(), AUTHORITY_LIFE)
              .addExtension(Extension.basicConstraints, true, new BasicConstraints(0))
              .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.keyCertSign));
      var certificate = sign(draft, keys.getPrivate());
      KeyFiles.writeSecret(file, Pem.of(keys.getPrivate()) + Pem.of(certificate));
      return new Authority(keys.getPrivate(), certificate);
    } catch (GeneralSecurityException | IOException e) {
      throw new IllegalStateException("cannot make a certificate authority: " + e, e);
    }
  }

  static Authority load(Path file) {
    String pem = KeyFiles.readSecret(file);
    try {
      return new Authority(Pem.privateKey("EC", pem), Pem.certificateAfterKey(pem));
    } catch (GeneralSecurityException e) {
      throw new IllegalArgumentException(
          file + " is damaged; restore it from a backup: " + e.getMessage(), e);
    }
  }

  String pem() {
    try {
      return Pem.of(certificate);
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException(e);
    }
  }

  /** Writes a new key and its certificate. With a host, the certificate is a server's too. */
  void issue(Caller holder, @Nullable String host, Path directory) {
    try {
      var keys = newKeys();
      var issuer = certificate.getSubjectX500Principal();
      var draft =
          draft(issuer, Subjects.of(holder), keys.getPublic(), CERTIFICATE_LIFE)
              .addExtension(Extension.basicConstraints, true, new BasicConstraints(false))
              .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.digitalSignature))
              .addExtension(Extension.extendedKeyUsage, false, purposes(host != null))
              .addExtension(
                  Extension.authorityKeyIdentifier,
                  false,
                  new JcaX509ExtensionUtils()
                      .createAuthorityKeyIdentifier(certificate.getPublicKey()));
      if (host != null) {
        // We check the site and not the host, but curl and Prometheus check the host.
        draft.addExtension(Extension.subjectAlternativeName, false, new GeneralNames(name(host)));
      }
      String issued = Pem.of(sign(draft, key));
      KeyFiles.createDirectory(directory);
      KeyFiles.writeSecret(directory.resolve(Credentials.KEY), Pem.of(keys.getPrivate()) + issued);
      KeyFiles.write(directory.resolve(Credentials.CERTIFICATE), issued);
    } catch (GeneralSecurityException | IOException e) {
      throw new IllegalStateException("cannot issue a certificate to " + holder + ": " + e, e);
    }
  }

  /**
   * Copies of these authorities that vouch only for these hosts, in PEM. They are for a bundle of
   * roots, whose own signatures nobody checks, so any key may sign them.
   */
  static String confine(String authorities, List<String> hosts) {
    // A kind of name that the constraints leave out would be free, so each has one that is
    // nobody's.
    GeneralSubtree[] permitted =
        Stream.concat(Stream.of("invalid", "0.0.0.0"), hosts.stream())
            .distinct()
            .map(host ->
                !IPAddress.isValid(host) ? host : host + (host.contains(":") ? "/128" : "/32"))
            .map(range -> new GeneralSubtree(name(range)))
            .toArray(GeneralSubtree[]::new);
    try {
      var copies = new StringBuilder();
      for (X509Certificate original : Pem.certificates(authorities)) {
        X500Principal name = original.getSubjectX500Principal();
        var draft =
            draft(name, name, original.getPublicKey(), AUTHORITY_LIFE)
                .addExtension(Extension.basicConstraints, true, new BasicConstraints(0))
                .addExtension(
                    Extension.nameConstraints, true, new NameConstraints(permitted, null));
        copies.append(Pem.of(sign(draft, newKeys().getPrivate())));
      }
      return copies.toString();
    } catch (GeneralSecurityException | IOException e) {
      throw new IllegalStateException("cannot copy a certificate authority: " + e, e);
    }
  }

  private static GeneralName name(String host) {
    boolean isAddress = IPAddress.isValid(host) || IPAddress.isValidWithNetMask(host);
    return new GeneralName(isAddress ? GeneralName.iPAddress : GeneralName.dNSName, host);
  }

  private static ExtendedKeyUsage purposes(boolean server) {
    return server
        ? new ExtendedKeyUsage(
            new KeyPurposeId[] {KeyPurposeId.id_kp_clientAuth, KeyPurposeId.id_kp_serverAuth})
        : new ExtendedKeyUsage(KeyPurposeId.id_kp_clientAuth);
  }

  private static KeyPair newKeys() throws GeneralSecurityException {
    var generator = KeyPairGenerator.getInstance("EC");
    generator.initialize(new ECGenParameterSpec("secp256r1"), RANDOM);
    return generator.generateKeyPair();
  }

  private static X509v3CertificateBuilder draft(
      X500Principal issuer, X500Principal subject, PublicKey key, Duration life)
      throws GeneralSecurityException, IOException {
    var now = Instant.now();
    return new JcaX509v3CertificateBuilder(
            issuer,
            new BigInteger(127, RANDOM).add(BigInteger.ONE),
            Date.from(now.minus(CLOCK_SKEW)),
            Date.from(now.plus(life)),
            subject,
            key)
        .addExtension(
            Extension.subjectKeyIdentifier,
            false,
            new JcaX509ExtensionUtils().createSubjectKeyIdentifier(key));
  }

  private static X509Certificate sign(X509v3CertificateBuilder draft, PrivateKey key)
      throws GeneralSecurityException {
    try {
      var signer = new JcaContentSignerBuilder("SHA256withECDSA").build(key);
      return new JcaX509CertificateConverter().getCertificate(draft.build(signer));
    } catch (OperatorCreationException e) {
      throw new GeneralSecurityException(e);
    }
  }
}
