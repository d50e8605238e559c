package custody.core.zone;

import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Jobs by the leaves of their own records that the sink has yet to confirm. Those come and go in
 * runs, so neighbours share a block, and a leaf seldom costs an object or a look-up.
 */
final class Awaited {
  private static final int LEAVES_IN_BLOCK = 32;

  private static final class Block {
    final @Nullable ZoneJob[] jobs = new ZoneJob[LEAVES_IN_BLOCK];
    int count;
  }

  private final Map<Long, Block> blocks = new HashMap<>();
  private long lastNumber = -1;
  private @Nullable Block last;

  /** The leaf may be any number. */
  @Nullable ZoneJob get(long leaf) {
    Block block = block(leaf);
    return block == null ? null : block.jobs[offset(leaf)];
  }

  /** The lowest leaf, or {@code Long.MAX_VALUE} if there is none. */
  long first() {
    if (blocks.isEmpty()) {
      return Long.MAX_VALUE;
    }
    long leaf = Collections.min(blocks.keySet()) * LEAVES_IN_BLOCK;
    while (get(leaf) == null) {
      leaf++;
    }
    return leaf;
  }

  /** A job comes once for each of its leaves. */
  Stream<ZoneJob> jobs() {
    return blocks.values().stream()
        .flatMap(block -> Arrays.stream(block.jobs))
        .filter(Objects::nonNull);
  }

  int size() {
    int size = 0;
    for (Block block : blocks.values()) {
      size += block.count;
    }
    return size;
  }

  void put(long leaf, ZoneJob job) {
    Block block = block(leaf);
    if (block == null) {
      block = new Block();
      blocks.put(lastNumber, block);
      last = block;
    }
    block.count += block.jobs[offset(leaf)] == null ? 1 : 0;
    block.jobs[offset(leaf)] = job;
  }

  void remove(long leaf) {
    Block block = block(leaf);
    if (block != null && block.jobs[offset(leaf)] != null) {
      block.jobs[offset(leaf)] = null;
      if (--block.count == 0) {
        blocks.remove(lastNumber);
        last = null;
      }
    }
  }

  private @Nullable Block block(long leaf) {
    long number = Math.floorDiv(leaf, LEAVES_IN_BLOCK);
    if (number != lastNumber) {
      lastNumber = number;
      last = blocks.get(number);
    }
    return last;
  }

  private static int offset(long leaf) {
    return Math.floorMod(leaf, LEAVES_IN_BLOCK);
  }
}
