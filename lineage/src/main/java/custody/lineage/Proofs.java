package custody.lineage;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;

/** Checks of RFC 6962 proofs, and the shape of the tree that provers and checkers share. */
public final class Proofs {
  static final ByteString EMPTY_ROOT = Hashes.sha256(ByteString.EMPTY);

  private Proofs() {}

  /**
   * Checks that a tree has this leaf at this index.
   *
   * @throws LineageException if the proof does not show it
   */
  public static void checkInclusion(
      ByteString leafHash, long index, long size, ByteString root, List<ByteString> proof) {
    if (index < 0 || index >= size) {
      throw new LineageException("a tree of " + size + " leaves has no leaf " + index);
    }
    requireHashes(leafHash, root);
    Iterator<ByteString> downwards = proof.reversed().iterator();
    if (!rootOver(0, size, index, leafHash, downwards).equals(root) || downwards.hasNext()) {
      throw new LineageException("the inclusion proof does not lead to the checkpoint's root");
    }
  }

  private static ByteString rootOver(
      long start, long end, long index, ByteString leafHash, Iterator<ByteString> proof) {
    if (end - start == 1) {
      return leafHash;
    }
    long split = split(start, end);
    ByteString sibling = next(proof);
    return index < split
        ? Hashes.node(rootOver(start, split, index, leafHash, proof), sibling)
        : Hashes.node(sibling, rootOver(split, end, index, leafHash, proof));
  }

  /**
   * Checks that a tree only added leaves to an older one.
   *
   * @throws LineageException if the proof does not show it
   */
  public static void checkConsistency(
      long oldSize, ByteString oldRoot, long size, ByteString root, List<ByteString> proof) {
    if (oldSize < 0 || oldSize > size) {
      throw new LineageException("a tree of " + size + " cannot extend one of " + oldSize);
    }
    requireHashes(oldRoot, root);
    Iterator<ByteString> downwards = proof.reversed().iterator();
    Roots proven =
        oldSize == 0
            ? new Roots(EMPTY_ROOT, size == 0 ? EMPTY_ROOT : root)
            : rootsOver(0, size, oldSize, oldRoot, downwards);
    if (!proven.equals(new Roots(oldRoot, root)) || downwards.hasNext()) {
      throw new LineageException(
          "the proof does not show that the tree of " + size + " extends that of " + oldSize);
    }
  }

  /** A subtree's hash over the old tree's leaves, and over all of them. */
  private record Roots(ByteString older, ByteString newer) {}

  private static Roots rootsOver(
      long start, long end, long oldSize, ByteString oldRoot, Iterator<ByteString> proof) {
    if (end == oldSize) {
      ByteString shared = start == 0 ? oldRoot : next(proof);
      return new Roots(shared, shared);
    }
    long split = split(start, end);
    ByteString sibling = next(proof);
    if (oldSize <= split) {
      Roots left = rootsOver(start, split, oldSize, oldRoot, proof);
      return new Roots(left.older(), Hashes.node(left.newer(), sibling));
    }
    Roots right = rootsOver(split, end, oldSize, oldRoot, proof);
    return new Roots(Hashes.node(sibling, right.older()), Hashes.node(sibling, right.newer()));
  }

  private static void requireHashes(ByteString one, ByteString other) {
    if (one.size() != Hashes.BYTES || other.size() != Hashes.BYTES) {
      throw new LineageException("a leaf's hash and a root must each have 32 bytes");
    }
  }

  private static ByteString next(Iterator<ByteString> proof) {
    ByteString hash = proof.hasNext() ? proof.next() : ByteString.EMPTY;
    if (hash.size() != Hashes.BYTES) {
      throw new LineageException("the proof lacks a hash of 32 bytes");
    }
    return hash;
  }

  /** The first leaf of the right child of the subtree from {@code start} up to {@code end}. */
  static long split(long start, long end) {
    return start + Long.highestOneBit(end - start - 1);
  }

  static int firstAtLeast(long leaf, long[] ascending, int from, int to) {
    int found = Arrays.binarySearch(ascending, from, to, leaf);
    return found >= 0 ? found : -found - 1;
  }

  /** Whether there is at least one index, and all ascend strictly within a tree of this size. */
  static boolean ascendWithin(long[] indexes, long size) {
    long previous = -1;
    for (long index : indexes) {
      if (index <= previous) {
        return false;
      }
      previous = index;
    }
    return previous >= 0 && previous < size;
  }

  static ByteString hashAt(ByteString concatenated, int offset) {
    return concatenated.substring(offset * Hashes.BYTES, (offset + 1) * Hashes.BYTES);
  }

  static ByteString concatenate(List<ByteString> hashes) {
    var bytes = new byte[hashes.size() * Hashes.BYTES];
    for (int i = 0; i < hashes.size(); i++) {
      hashes.get(i).copyTo(bytes, i * Hashes.BYTES);
    }
    return UnsafeByteOperations.unsafeWrap(bytes);
  }
}
