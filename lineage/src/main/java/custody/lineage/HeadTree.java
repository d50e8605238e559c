package custody.lineage;

import com.google.protobuf.ByteString;
import custody.api.HeadsConfirmation;
import custody.api.RecordType;
import custody.api.SinkJob;
import java.security.GeneralSecurityException;
import java.security.KeyStore.PrivateKeyEntry;
import java.security.Signature;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The heads of one reply of the sink as a Merkle tree, so that one signature confirms them all. */
public final class HeadTree {
  private final MerkleTree tree = new MerkleTree(new MemoryTiles(), 0);
  private final Map<ByteString, Long> indexes = new HashMap<>();

  /** Leaves out each Abort, since another record may yet take its place (Z1). */
  public HeadTree(List<SinkJob> jobs) {
    for (SinkJob job : jobs) {
      if (job.hasHead() && job.getHead().getType() != RecordType.ABORT) {
        indexes.put(job.getHead().getHash(), tree.append(job.getHead().getHash()));
      }
    }
  }

  /** Signs it with a replica's TLS key. */
  public HeadsConfirmation sign(PrivateKeyEntry key) {
    try {
      ByteString certificate = ByteString.copyFrom(key.getCertificate().getEncoded());
      var signer = Signature.getInstance(Confirmation.ALGORITHM);
      signer.initSign(key.getPrivateKey());
      signer.update(Confirmation.signedBytes(tree.size(), tree.root(tree.size()), certificate));
      return HeadsConfirmation.newBuilder()
          .setCertificate(certificate)
          .setSignature(ByteString.copyFrom(signer.sign()))
          .build();
    } catch (GeneralSecurityException e) {
      return HeadsConfirmation.newBuilder().setProblem("it cannot sign: " + e.getMessage()).build();
    }
  }

  /** One record's share of the tree's signature, or null if that does not cover the record. */
  public @Nullable Confirmation confirmationOf(ByteString recordHash, HeadsConfirmation signed) {
    Long index = indexes.get(recordHash);
    if (index == null || signed.getSignature().isEmpty()) {
      return null;
    }
    return new Confirmation(
        index,
        tree.size(),
        tree.root(tree.size()),
        tree.proveInclusion(index, tree.size()),
        signed.getCertificate(),
        signed.getSignature());
  }
}
