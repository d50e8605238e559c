package custody.lineage;

import com.google.protobuf.ByteString;
import java.util.Arrays;

/** Up to 16 neighbouring hashes of a tree, and every complete subtree above them. */
final class Tile {
  static final int HEIGHT = 4;
  static final int WIDTH = 1 << HEIGHT;

  /** A binary heap: the root is at 1, and the stored hashes start at WIDTH. */
  private final ByteString[] nodes = new ByteString[2 * WIDTH];

  private int width;

  void add(ByteString hash) {
    int at = WIDTH + width++;
    nodes[at] = hash;
    for (; at > 1 && at % 2 == 1; at /= 2) {
      nodes[at / 2] = Hashes.node(nodes[at - 1], nodes[at]);
    }
  }

  boolean isFull() {
    return width == WIDTH;
  }

  /** The hash over 2^height stored hashes, of which the first is at {@code offset}. */
  ByteString node(int height, int offset) {
    return nodes[(WIDTH + offset) >> height];
  }

  ByteString hashes() {
    return Proofs.concatenate(Arrays.asList(nodes).subList(WIDTH, WIDTH + width));
  }
}
