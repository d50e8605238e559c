package custody.lineage;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.ByteString;
import custody.api.Federation;
import custody.api.Shards;
import custody.api.Site;
import java.security.GeneralSecurityException;
import java.security.Signature;
import java.security.cert.Certificate;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.util.List;
import javax.security.auth.x500.X500Principal;

/**
 * T11: the sink's signed word that one record is in its job's chain for good. A replica signs a
 * tree of many such records with its TLS key, and the proof leads from this one to the root.
 */
public record Confirmation(
    long index,
    long size,
    ByteString root,
    List<ByteString> proof,
    ByteString certificate,
    ByteString signature) {
  static final String ALGORITHM = "SHA256withECDSA";

  /** All that TLS 1.3 signs begins with 64 spaces, so no handshake can yield this signature. */
  static byte[] signedBytes(long size, ByteString root, ByteString certificate) {
    return "custody-confirmation/v1\n%s\n%s\n%s\n"
        .formatted(size, Base64Text.encode(root), Base64Text.encode(certificate))
        .getBytes(UTF_8);
  }

  /**
   * Says whether a present replica of the job's shard signed it. One that has since been removed,
   * or whose certificate has been revoked, may have lost its key.
   *
   * @throws LineageException if it is damaged, or is of another record
   */
  boolean confirms(HashedRecord record, Federation federation) {
    try {
      Proofs.checkInclusion(record.hash(), index, size, root, proof);
    } catch (LineageException e) {
      throw new LineageException("the sink's confirmation is not of the last record", e);
    }
    try {
      var signer = (X509Certificate) factory().generateCertificate(certificate.newInput());
      var check = Signature.getInstance(ALGORITHM);
      check.initVerify(signer.getPublicKey());
      check.update(signedBytes(size, root, certificate));
      if (!check.verify(signature.toByteArray())) {
        throw new GeneralSecurityException("it does not match");
      }
      String shard = Shards.of(federation).siteOf(record.record().getJob());
      for (Site site : Shards.sinksIn(federation)) {
        if (site.getName().equals(shard)) {
          return namesReplica(signer, site) && isIssuedBy(signer, site);
        }
      }
      return false;
    } catch (GeneralSecurityException e) {
      throw new LineageException("the signature of the sink's confirmation is wrong", e);
    }
  }

  private static boolean namesReplica(X509Certificate signer, Site shard) {
    return shard.getReplicasList().stream()
        .map(it -> "CN=replica-%s,OU=peer,O=%s".formatted(it.getNumber(), shard.getName()))
        .map(X500Principal::new)
        .anyMatch(signer.getSubjectX500Principal()::equals);
  }

  /** Dates are not checked, since an export outlives the certificate. */
  private static boolean isIssuedBy(X509Certificate signer, Site shard)
      throws CertificateException {
    return factory()
        .generateCertificates(ByteString.copyFromUtf8(shard.getTlsAuthority()).newInput())
        .stream()
        .anyMatch(authority -> hasSigned(authority, signer));
  }

  private static boolean hasSigned(Certificate authority, X509Certificate issued) {
    try {
      issued.verify(authority.getPublicKey());
      return true;
    } catch (GeneralSecurityException _) {
      return false;
    }
  }

  private static CertificateFactory factory() throws CertificateException {
    return CertificateFactory.getInstance("X.509");
  }
}
