package custody.lineage;

import com.google.protobuf.ByteString;
import custody.api.Bundle;
import custody.api.Certificate;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;

/**
 * A bundle whose records are proven to lie under its certificate's root. Whether a quorum signed
 * that root is for {@link Roster#check} to say. Immutable.
 */
public final class OpenBundle {
  /** The part of the tree that the bundle reveals, kept so that smaller proofs need no hashing. */
  private sealed interface Subtree {
    ByteString hash();
  }

  /** A record, or a hash from the proof. */
  private record Tip(ByteString hash) implements Subtree {}

  private record Branch(ByteString hash, long split, Subtree left, Subtree right)
      implements Subtree {}

  private final Bundle bundle;
  private final List<HashedRecord> records;
  private final long[] indexes;
  private final Subtree tree;
  private int proofHashesUsed;

  /**
   * Parses and hashes a bundle's records, and follows its proof.
   *
   * @throws LineageException if a record is malformed or another zone's, or the proof fails
   */
  public static OpenBundle open(Bundle bundle) {
    return new OpenBundle(bundle);
  }

  private OpenBundle(Bundle bundle) {
    Certificate certificate = bundle.getCertificate();
    this.bundle = bundle;
    indexes = new long[bundle.getIndexesCount()];
    Arrays.setAll(indexes, bundle::getIndexes);
    if (indexes.length != bundle.getRecordsCount()
        || !Proofs.ascendWithin(indexes, certificate.getSize())) {
      throw new LineageException(
          "a bundle needs records, each with an index, ascending within its checkpoint's tree");
    }
    records = parseRecords(bundle);
    tree = build(0, certificate.getSize(), 0, indexes.length);
    if (!tree.hash().equals(certificate.getRoot())
        || proofHashesUsed * Hashes.BYTES != bundle.getProof().size()) {
      throw new LineageException("the bundle's proof does not lead to its checkpoint's root");
    }
  }

  public Bundle bundle() {
    return bundle;
  }

  /** In the bundle's order. An offset is a place in this list. */
  public List<HashedRecord> records() {
    return records;
  }

  /** A bundle of just these records, under the same certificate. */
  public Bundle select(int[] ascendingOffsets) {
    var chosen = new long[ascendingOffsets.length];
    Arrays.setAll(chosen, i -> indexes[ascendingOffsets[i]]);
    if (!Proofs.ascendWithin(chosen, bundle.getCertificate().getSize())) {
      throw new IllegalArgumentException("select at least one offset, in ascending order");
    }
    if (chosen.length == indexes.length) {
      return bundle;
    }
    Bundle.Builder part = Bundle.newBuilder().setCertificate(bundle.getCertificate());
    for (int offset : ascendingOffsets) {
      part.addIndexes(indexes[offset]).addRecords(bundle.getRecords(offset));
    }
    var proof = new ArrayList<ByteString>();
    prove(tree, chosen, 0, chosen.length, proof);
    return part.setProof(Proofs.concatenate(proof)).build();
  }

  /** One record's ordinary RFC 6962 proof, from the leaf upwards. */
  public List<ByteString> inclusionProof(int offset) {
    var downwards = new ArrayList<ByteString>();
    Subtree subtree = tree;
    while (subtree instanceof Branch branch) {
      boolean goLeft = indexes[offset] < branch.split();
      downwards.add((goLeft ? branch.right() : branch.left()).hash());
      subtree = goLeft ? branch.left() : branch.right();
    }
    return List.copyOf(downwards.reversed());
  }

  private static List<HashedRecord> parseRecords(Bundle bundle) {
    String zone = bundle.getCertificate().getZone();
    var records = new ArrayList<HashedRecord>(bundle.getRecordsCount());
    for (ByteString bytes : bundle.getRecordsList()) {
      HashedRecord parsed = HashedRecord.parse(bytes);
      parsed.checkWrittenBy(zone);
      records.add(parsed);
    }
    return Collections.unmodifiableList(records);
  }

  /** The subtree over the leaves [start, end), which hold the records [from, to). */
  private Subtree build(long start, long end, int from, int to) {
    if (from == to) {
      if (proofHashesUsed == bundle.getProof().size() / Hashes.BYTES) {
        throw new LineageException("the bundle's proof is too short");
      }
      return new Tip(Proofs.hashAt(bundle.getProof(), proofHashesUsed++));
    }
    if (end - start == 1) {
      return new Tip(records.get(from).hash());
    }
    long split = Proofs.split(start, end);
    int middle = Proofs.firstAtLeast(split, indexes, from, to);
    Subtree left = build(start, split, from, middle);
    Subtree right = build(split, end, middle, to);
    return new Branch(Hashes.node(left.hash(), right.hash()), split, left, right);
  }

  private static void prove(Subtree tree, long[] chosen, int from, int to, List<ByteString> out) {
    if (from == to) {
      out.add(tree.hash());
    } else if (tree instanceof Branch branch) {
      int middle = Proofs.firstAtLeast(branch.split(), chosen, from, to);
      prove(branch.left(), chosen, from, middle, out);
      prove(branch.right(), chosen, middle, to, out);
    }
  }
}
