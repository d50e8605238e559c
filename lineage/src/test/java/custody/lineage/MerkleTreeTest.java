package custody.lineage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import net.jqwik.api.Example;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;

class MerkleTreeTest {
  /** The inputs and roots that Certificate Transparency's own implementations are tested with. */
  @Test
  void givesThePublishedRoots() {
    var tree = new MerkleTree(new MemoryTiles(), 0);
    String inputs = ",00,10,2021,3031,40414243,5051525354555657,606162636465666768696a6b6c6d6e6f";
    for (String leaf : inputs.split(",", -1)) {
      tree.append(Hashes.leaf(ByteString.fromHex(leaf)));
    }
    assertThat(List.of(tree.root(0), tree.root(1), tree.root(3), tree.root(7), tree.root(8)))
        .containsExactly(
            ByteString.fromHex("e3b0c44298fc1c149afbf4c8996fb92427ae41e4649b934ca495991b7852b855"),
            ByteString.fromHex("6e340b9cffb37a989ca544e6bb780a2c78901d3fb33738768511a30617afa01d"),
            ByteString.fromHex("aeb6bcfe274b70a14fb067a5e5578264db0fa9b51af5e0ba159158f329e06e77"),
            ByteString.fromHex("ddb89be403809e325750d3d263cd78929c2942b7942a34b77e122c9594a74c8c"),
            ByteString.fromHex("5dc9da79a70659a9ad559cb701ded9a2ab9d823aad2f4960cfe370eff4604328"));
  }

  @Test
  void everySmallProofIsTheRfcsAndChecks() {
    List<ByteString> all = leaves(70);
    MerkleTree tree = treeOf(all);
    for (int size = 1; size <= all.size(); size++) {
      List<ByteString> leaves = all.subList(0, size);
      ByteString root = Rfc6962.root(leaves);
      assertThat(tree.root(size)).isEqualTo(root);
      for (int i = 0; i < size; i++) {
        List<ByteString> proof = Rfc6962.consistency(i + 1, leaves);
        assertThat(tree.proveConsistency(i + 1, size)).isEqualTo(proof);
        Proofs.checkConsistency(i + 1, tree.root(i + 1), size, root, proof);
        Proofs.checkInclusion(leaves.get(i), i, size, root, Rfc6962.path(i, leaves));
      }
    }
  }

  @Property(tries = 30, seed = "1")
  void aTreeReopenedAtAnyFlushStillProvesEverySize(@ForAll long seed) {
    var random = new Random(seed);
    List<ByteString> leaves = leaves(1 + random.nextInt(5000));
    var store = new MemoryTiles();
    var tree = new MerkleTree(store, 0);
    for (ByteString leaf : leaves) {
      tree.append(leaf);
      if (random.nextInt(200) == 0) {
        tree.flush();
        tree = new MerkleTree(store, tree.size());
      }
    }
    int size = 1 + random.nextInt(leaves.size());
    int oldSize = 1 + random.nextInt(size);
    assertThat(tree.root(size)).isEqualTo(Rfc6962.root(leaves.subList(0, size)));
    assertThat(tree.proveConsistency(oldSize, size))
        .isEqualTo(Rfc6962.consistency(oldSize, leaves.subList(0, size)));
  }

  @Test
  void unflushedTilesOutliveTheCache() {
    List<ByteString> leaves = leaves(40_000);
    assertThat(treeOf(leaves).proveConsistency(3, leaves.size()))
        .isEqualTo(Rfc6962.consistency(3, leaves));
  }

  @Test
  void aLostTileStopsTheTree() {
    assertThatIllegalStateException()
        .isThrownBy(() -> new MerkleTree(new MemoryTiles(), 5).root(5))
        .withMessageContaining("lost hashes");
  }

  @Property(tries = 1000, seed = "2")
  void aChangedInclusionClaimFails(@ForAll long seed) {
    var random = new Random(seed);
    List<ByteString> leaves = leaves(2 + random.nextInt(100));
    int size = leaves.size();
    int index = random.nextInt(size);
    int other = (index + 1 + random.nextInt(size - 1)) % size;
    ByteString leaf = leaves.get(index);
    ByteString root = Rfc6962.root(leaves);
    List<ByteString> proof = Rfc6962.path(index, leaves);

    assertThat(treeOf(leaves).proveInclusion(index, size)).isEqualTo(proof);
    fails(() -> Proofs.checkInclusion(leaves.get(other), index, size, root, proof));
    fails(() -> Proofs.checkInclusion(leaf, other, size, root, proof));
    fails(() -> Proofs.checkInclusion(leaf, -1, size, root, proof));
    fails(() -> Proofs.checkInclusion(leaf, index, index, root, proof));
    fails(() -> Proofs.checkInclusion(leaf, index, Long.MAX_VALUE, root, proof));
    fails(() -> Proofs.checkInclusion(leaf, index, size, Damage.flipBit(root, random), proof));
    fails(() -> Proofs.checkInclusion(leaf, index, size, root, spoil(proof, random)));
  }

  @Property(tries = 1000, seed = "3")
  void aRewrittenTreeIsNotConsistent(@ForAll long seed) {
    var random = new Random(seed);
    List<ByteString> leaves = leaves(2 + random.nextInt(100));
    int size = leaves.size();
    int old = 1 + random.nextInt(size - 1);
    ByteString oldRoot = Rfc6962.root(leaves.subList(0, old));
    ByteString root = Rfc6962.root(leaves);
    List<ByteString> proof = Rfc6962.consistency(old, leaves);
    var rewritten = new ArrayList<>(leaves);
    rewritten.set(random.nextInt(old), Hashes.leaf(root));
    List<ByteString> bestEffort = Rfc6962.consistency(old, rewritten);

    fails(() -> Proofs.checkConsistency(old, oldRoot, size, Rfc6962.root(rewritten), bestEffort));
    fails(() -> Proofs.checkConsistency(old, oldRoot, size, root, spoil(proof, random)));
    fails(() -> Proofs.checkConsistency(size, root, old, oldRoot, proof));
    fails(() -> Proofs.checkConsistency(size, oldRoot, size, root, List.of()));
    fails(() -> Proofs.checkConsistency(0, oldRoot, size, root, List.of()));
  }

  private static List<ByteString> spoil(List<ByteString> proof, Random random) {
    var spoilt = new ArrayList<>(proof);
    int at = random.nextInt(proof.size());
    switch (random.nextInt(3)) {
      case 0 -> spoilt.remove(at);
      case 1 -> spoilt.add(at, proof.get(at));
      default -> spoilt.set(at, Damage.any(proof.get(at), random));
    }
    return spoilt;
  }

  @Example
  void aHashOfAnotherLengthProvesNothing() {
    ByteString tooShort = ByteString.copyFromUtf8("root");
    fails(() -> Proofs.checkInclusion(ByteString.EMPTY, 0, 1, ByteString.EMPTY, List.of()));
    fails(() -> Proofs.checkConsistency(0, Proofs.EMPTY_ROOT, 5, tooShort, List.of()));
    fails(() -> Proofs.checkConsistency(5, tooShort, 5, tooShort, List.of()));
  }

  private static void fails(Runnable check) {
    assertThatThrownBy(check::run).isInstanceOf(LineageException.class);
  }

  private static List<ByteString> leaves(int count) {
    return IntStream.range(0, count)
        .mapToObj(i -> Hashes.leaf(ByteString.copyFromUtf8("leaf " + i)))
        .toList();
  }

  private static MerkleTree treeOf(List<ByteString> leaves) {
    var tree = new MerkleTree(new MemoryTiles(), 0);
    leaves.forEach(tree::append);
    return tree;
  }
}
