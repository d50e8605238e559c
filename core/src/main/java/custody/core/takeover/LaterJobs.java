package custody.core.takeover;

import custody.api.SinkJob;
import custody.core.peers.SinkLink;
import custody.core.sink.ledger.Overdue;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.Queue;
import java.util.TreeMap;

/**
 * The jobs that a big takeover leaves for later, since they have nothing to pay yet. It keeps only
 * their ids, so each costs a second look-up.
 */
final class LaterJobs {
  /** A job that is due within this time is not put off. */
  private static final int SOON_MS = 4000;

  private final SinkLink shard;

  /** By their wait, rounded down to a power of two. Each keeps the order of its rows on disk. */
  private final NavigableMap<Long, Queue<String>> byWait = new TreeMap<>();

  LaterJobs(SinkLink shard) {
    this.shard = shard;
  }

  /** Returns the others, which are due. */
  List<SinkJob> putOffSome(List<SinkJob> jobs) {
    var due = new ArrayList<SinkJob>();
    for (SinkJob job : jobs) {
      long waitMs =
          job.getPaused() || job.getFinished() ? Long.MAX_VALUE : shard.waitMs(Overdue.dueMs(job));
      if (waitMs <= SOON_MS) {
        due.add(job);
      } else {
        byWait
            .computeIfAbsent(Long.highestOneBit(waitMs), _ -> new ArrayDeque<>())
            .add(job.getJob());
      }
    }
    return due;
  }

  boolean isEmpty() {
    return byWait.isEmpty();
  }

  /** Takes up to so many, of those that are due first. */
  List<String> take(int most) {
    var taken = new ArrayList<String>();
    while (taken.size() < most && !byWait.isEmpty()) {
      Queue<String> first = byWait.firstEntry().getValue();
      taken.add(first.remove());
      if (first.isEmpty()) {
        byWait.pollFirstEntry();
      }
    }
    return taken;
  }
}
