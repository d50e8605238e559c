package custody.lineage;

import com.google.protobuf.ByteString;

/**
 * Where a {@link MerkleTree} keeps its hashes. A tile is up to 16 neighbouring hashes,
 * concatenated; those of tile level n are the roots of subtrees of 16^n leaves.
 */
public interface TileStore {
  /** The tile as last written. The tree asks only for tiles that it has written. */
  ByteString read(int level, long index);

  void write(int level, long index, ByteString hashes);
}
