package custody.core.moves;

import com.google.protobuf.UnsafeByteOperations;
import custody.core.log.Checkpoint;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;

/**
 * R18: the states that a drain's Seals name, and that only this leader's memory has.
 *
 * <p>They are kept off the heap. Each lives for a round trip, so the collector would promote them
 * all, and then have to clear its old generation every few seconds. Thread-safe, but for each
 * state, so that the copying need not be the leader's.
 */
final class UnstoredStates {
  private static final int PAGE_BYTES = 8 << 10;
  private static final int PAGES_ALLOCATED_AT_ONCE = 32;
  private static final int SPARE_PAGES_LAST_MS = 30_000;

  /** One state, until it is {@linkplain #release released}. */
  final class State {
    /** All of the checkpoint but its state. */
    private final Checkpoint rest;

    private final int bytes;
    private final List<ByteBuffer> pages;

    private State(Checkpoint handed) {
      rest = handed.toBuilder().clearState().build();
      bytes = handed.getState().size();
      pages = take(Math.ceilDiv(bytes, PAGE_BYTES));
      for (int from = 0; from < bytes; from += PAGE_BYTES) {
        handed
            .getState()
            .substring(from, Math.min(bytes, from + PAGE_BYTES))
            .copyTo(pages.get(from / PAGE_BYTES));
      }
    }

    int bytes() {
      return bytes;
    }

    /** Copies it back to the heap. */
    Checkpoint read() {
      var state = new byte[bytes];
      for (int from = 0; from < bytes; from += PAGE_BYTES) {
        pages.get(from / PAGE_BYTES).get(0, state, from, Math.min(PAGE_BYTES, bytes - from));
      }
      return rest.toBuilder().setState(UnsafeByteOperations.unsafeWrap(state)).build();
    }

    void release() {
      giveBack(pages);
      pages.clear();
    }
  }

  private final Deque<ByteBuffer> spare = new ArrayDeque<>();
  private final long mostBytes;
  private long usedBytes;
  private volatile long neededMs;

  /** Once so much waits, as behind a cut, drains log their states. */
  UnstoredStates(long mostBytes) {
    this.mostBytes = mostBytes;
  }

  synchronized boolean hasRoom() {
    return usedBytes < mostBytes;
  }

  State keep(Checkpoint handed, long nowMs) {
    neededMs = nowMs;
    return new State(handed);
  }

  /** Leaves the memory to the collector once a drain is over. */
  synchronized void tick(long nowMs) {
    if (usedBytes == 0 && nowMs - neededMs > SPARE_PAGES_LAST_MS) {
      spare.clear();
    }
  }

  private synchronized List<ByteBuffer> take(int count) {
    var pages = new ArrayList<ByteBuffer>(count);
    while (pages.size() < count) {
      pages.add(takePage());
    }
    return pages;
  }

  private synchronized void giveBack(List<ByteBuffer> pages) {
    pages.forEach(spare::push);
    usedBytes -= (long) pages.size() * PAGE_BYTES;
  }

  private ByteBuffer takePage() {
    if (spare.isEmpty()) {
      var memory = ByteBuffer.allocateDirect(PAGES_ALLOCATED_AT_ONCE * PAGE_BYTES);
      for (int from = 0; from < memory.capacity(); from += PAGE_BYTES) {
        spare.push(memory.slice(from, PAGE_BYTES));
      }
    }
    usedBytes += PAGE_BYTES;
    return spare.pop().clear();
  }
}
