package custody.lineage;

import com.google.protobuf.ByteString;

/** Up to 16 neighbouring hashes of a tree, and every complete subtree above them. */
final class Tile {
  static final int HEIGHT = 4;
  static final int WIDTH = 1 << HEIGHT;

  /** A binary heap of hashes: the root is at 1, and the stored hashes start at WIDTH. */
  private final byte[] nodes = new byte[2 * WIDTH * Hashes.BYTES];

  private int width;

  void add(ByteString hash) {
    int at = WIDTH + width++;
    hash.copyTo(nodes, at * Hashes.BYTES);
    for (; at > 1 && at % 2 == 1; at /= 2) {
      Hashes.node(nodes, (at - 1) * Hashes.BYTES, at / 2 * Hashes.BYTES);
    }
  }

  boolean isFull() {
    return width == WIDTH;
  }

  /** The hash over 2^height stored hashes, of which the first is at {@code offset}. */
  ByteString node(int height, int offset) {
    return ByteString.copyFrom(nodes, ((WIDTH + offset) >> height) * Hashes.BYTES, Hashes.BYTES);
  }

  ByteString hashes() {
    return ByteString.copyFrom(nodes, WIDTH * Hashes.BYTES, width * Hashes.BYTES);
  }
}
