package custody.lineage;

import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import java.util.List;
import java.util.stream.Stream;

/** The definitions in section 2.1 of the RFC, over leaf hashes, sharing no code with the tree. */
final class Rfc6962 {
  private Rfc6962() {}

  static ByteString root(List<ByteString> leaves) {
    if (leaves.size() <= 1) {
      return leaves.isEmpty() ? sha256(ByteString.EMPTY) : leaves.getFirst();
    }
    return sha256(ByteString.fromHex("01").concat(root(left(leaves))).concat(root(right(leaves))));
  }

  static List<ByteString> path(int index, List<ByteString> leaves) {
    if (leaves.size() == 1) {
      return List.of();
    }
    int k = left(leaves).size();
    return index < k
        ? then(path(index, left(leaves)), right(leaves))
        : then(path(index - k, right(leaves)), left(leaves));
  }

  static List<ByteString> consistency(int oldSize, List<ByteString> leaves) {
    return subproof(oldSize, leaves, true);
  }

  private static List<ByteString> subproof(int oldSize, List<ByteString> leaves, boolean known) {
    if (oldSize == leaves.size()) {
      return known ? List.of() : List.of(root(leaves));
    }
    int k = left(leaves).size();
    return oldSize <= k
        ? then(subproof(oldSize, left(leaves), known), right(leaves))
        : then(subproof(oldSize - k, right(leaves), false), left(leaves));
  }

  private static List<ByteString> left(List<ByteString> leaves) {
    int k = 1;
    while (2 * k < leaves.size()) {
      k *= 2;
    }
    return leaves.subList(0, k);
  }

  private static List<ByteString> right(List<ByteString> leaves) {
    return leaves.subList(left(leaves).size(), leaves.size());
  }

  private static List<ByteString> then(List<ByteString> proof, List<ByteString> subtree) {
    return Stream.concat(proof.stream(), Stream.of(root(subtree))).toList();
  }

  private static ByteString sha256(ByteString data) {
    return ByteString.copyFrom(Hashing.sha256().hashBytes(data.toByteArray()).asBytes());
  }
}
