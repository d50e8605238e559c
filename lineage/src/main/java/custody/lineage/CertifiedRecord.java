package custody.lineage;

import com.google.protobuf.ByteString;
import custody.api.Certificate;
import custody.api.CustodyRecord;
import java.util.List;
import java.util.stream.IntStream;

/** A record that a quorum of its zone is proven to have certified, with the evidence. */
public final class CertifiedRecord {
  private final OpenBundle bundle;
  private final int offset;
  private final Roster roster;
  private final boolean isUnderRevokedKeys;

  private CertifiedRecord(
      OpenBundle bundle, int offset, Roster roster, boolean isUnderRevokedKeys) {
    this.bundle = bundle;
    this.offset = offset;
    this.roster = roster;
    this.isUnderRevokedKeys = isUnderRevokedKeys;
  }

  /**
   * The records of a bundle, once its certificate is checked.
   *
   * @throws LineageException if the roster does not accept the certificate
   */
  public static List<CertifiedRecord> allOf(OpenBundle bundle, Roster roster) {
    roster.check(bundle.bundle().getCertificate());
    return IntStream.range(0, bundle.records().size())
        .mapToObj(offset -> new CertifiedRecord(bundle, offset, roster, false))
        .toList();
  }

  public CertifiedRecord underRevokedKeys() {
    return new CertifiedRecord(bundle, offset, roster, true);
  }

  /**
   * Whether its signers' keys are revoked, and its zone is lost or has forgotten it. It then counts
   * only because the sink has taken it.
   */
  public boolean isUnderRevokedKeys() {
    return isUnderRevokedKeys;
  }

  public HashedRecord hashed() {
    return bundle.records().get(offset);
  }

  public CustodyRecord record() {
    return hashed().record();
  }

  /** Its leaf in its zone's tree. */
  public long index() {
    return bundle.bundle().getIndexes(offset);
  }

  public List<ByteString> inclusionProof() {
    return bundle.inclusionProof(offset);
  }

  public Certificate certificate() {
    return bundle.bundle().getCertificate();
  }

  public Roster roster() {
    return roster;
  }
}
