package custody.core.drains;

import com.google.protobuf.InvalidProtocolBufferException;
import custody.api.DrainedJob;
import custody.api.WatchDrainReply;
import java.util.ArrayList;
import java.util.List;

/**
 * A drain's latest moves, each at a position. They are kept encoded, in blocks: as objects they
 * take four times the memory, and the collector copies each of them many times.
 */
final class DrainedJobs {
  static final int KEPT = 200_000;
  private static final int BLOCK = 250;

  private final List<byte[]> blocks = new ArrayList<>();
  private final List<DrainedJob> newest = new ArrayList<>();
  private long first;

  DrainedJobs(long first) {
    this.first = first;
  }

  /** The position of the oldest move that is kept. */
  long first() {
    return first;
  }

  /** The position that the next move will have. */
  long end() {
    return first + (long) blocks.size() * BLOCK + newest.size();
  }

  void add(DrainedJob job) {
    newest.add(job);
    if (newest.size() == BLOCK) {
      blocks.add(WatchDrainReply.newBuilder().addAllDone(newest).build().toByteArray());
      newest.clear();
      if (blocks.size() > KEPT / BLOCK) {
        blocks.removeFirst();
        first += BLOCK;
      }
    }
  }

  List<DrainedJob> between(long from, long to) {
    var jobs = new ArrayList<DrainedJob>();
    for (long at = from; at < to; at = from + jobs.size()) {
      List<DrainedJob> block = block((int) ((at - first) / BLOCK));
      int start = (int) ((at - first) % BLOCK);
      jobs.addAll(block.subList(start, (int) Math.min(BLOCK, start + to - at)));
    }
    return jobs;
  }

  private List<DrainedJob> block(int number) {
    try {
      return number == blocks.size()
          ? newest
          : WatchDrainReply.parseFrom(blocks.get(number)).getDoneList();
    } catch (InvalidProtocolBufferException e) {
      throw new IllegalStateException("a block of drained jobs cannot be read", e);
    }
  }
}
