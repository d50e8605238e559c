package custody.replication.rows;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;

/**
 * Room for bytes, in chunks that are used again and so cost the collector nothing. A place is a
 * chunk's number above an offset in it, and is never 0.
 */
final class Arena {
  private static final int OFFSET_BITS = 18;

  /** With their headers, four fill one of G1's regions. */
  private static final int CHUNK_BYTES = (1 << OFFSET_BITS) - 32;

  private static final ByteBuffer NONE = ByteBuffer.allocate(0);

  private final Deque<ByteBuffer> spare;
  private final List<ByteBuffer> chunks = new ArrayList<>(List.of(NONE));
  private int current;
  private int used;
  private int bytes;

  /** Arenas that one thread fills and clears may share their spare chunks. */
  Arena(Deque<ByteBuffer> spare) {
    this.spare = spare;
  }

  int bytes() {
    return bytes;
  }

  int allocate(int size) {
    bytes = Math.addExact(bytes, size);
    if (size > CHUNK_BYTES / 2) {
      return place(add(ByteBuffer.allocate(size)), 0);
    }
    if (size > chunks.get(current).capacity() - used) {
      current = add(spare.isEmpty() ? ByteBuffer.allocate(CHUNK_BYTES) : spare.pop());
      used = 0;
    }
    used += size;
    return place(current, used - size);
  }

  ByteBuffer chunk(int place) {
    return chunks.get(place >>> OFFSET_BITS);
  }

  static int offset(int place) {
    return place & ((1 << OFFSET_BITS) - 1);
  }

  /** Its chunks become spare. */
  void clear() {
    chunks.stream().filter(chunk -> chunk.capacity() == CHUNK_BYTES).forEach(spare::push);
    chunks.subList(1, chunks.size()).clear();
    current = 0;
    used = 0;
    bytes = 0;
  }

  private int add(ByteBuffer chunk) {
    chunks.add(chunk);
    return chunks.size() - 1;
  }

  private static int place(int chunk, int offset) {
    return Math.multiplyExact(chunk, 1 << OFFSET_BITS) + offset;
  }
}
