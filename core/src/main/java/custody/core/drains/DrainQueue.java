package custody.core.drains;

import com.google.common.collect.Iterables;
import custody.core.moves.Traffic;
import custody.core.zone.ZoneJob;
import java.util.AbstractQueue;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Iterator;
import java.util.List;
import java.util.Queue;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The jobs that a drain has yet to look at, in the order that keeps both the link and the sites
 * busy.
 *
 * <p>A small state costs the sites time, and a bigger one costs the link time. So the sizes take
 * turns, and run out together. A turn is long enough to fill a run. Huge states are spaced as far
 * apart as they can be, since each holds up a log and a link by itself.
 */
final class DrainQueue extends AbstractQueue<ZoneJob> {
  /** Of a turn of small states and a turn of medium ones together. */
  private static final int ROUND_JOBS = 256;

  /**
   * Sorting runs this far ahead of the drain with each job, so it never visits all jobs at once.
   */
  private static final int SORTED_PER_JOB = 64;

  private final Function<ZoneJob, Traffic> sizeOf;
  private final Queue<ZoneJob> unsorted = new ArrayDeque<>();
  private final Queue<ZoneJob> small = new ArrayDeque<>();
  private final Queue<ZoneJob> medium = new ArrayDeque<>();
  private final Queue<ZoneJob> huge = new ArrayDeque<>();
  private final Deque<ZoneJob> round = new ArrayDeque<>();

  private long taken;

  /** The part of a huge state that the rounds since the last one were due to have. */
  private double hugeOwed;

  DrainQueue(Function<ZoneJob, Traffic> sizeOf) {
    this.sizeOf = sizeOf;
  }

  @Override
  public boolean offer(ZoneJob job) {
    return unsorted.add(job);
  }

  void addFirst(ZoneJob job) {
    round.addFirst(job);
  }

  @Override
  public @Nullable ZoneJob peek() {
    return currentRound().peek();
  }

  @Override
  public @Nullable ZoneJob poll() {
    return currentRound().poll();
  }

  private Queue<ZoneJob> currentRound() {
    if (round.isEmpty()) {
      sortSome();
      int ordinary = small.size() + medium.size();
      if (ordinary == 0 || isHugeDue(ordinary)) {
        take(huge, 1);
      }
      if (ordinary > 0) {
        take(small, Math.ceilDiv((long) ROUND_JOBS * small.size(), ordinary));
        take(medium, Math.ceilDiv((long) ROUND_JOBS * medium.size(), ordinary));
      }
    }
    return round;
  }

  /** None goes in the first eighth of the drain, while the links are finding their pace. */
  private boolean isHugeDue(int ordinary) {
    if (7 * taken < ordinary) {
      return false;
    }
    hugeOwed = hugeOwed % 1 + (double) ROUND_JOBS * huge.size() / ordinary;
    return hugeOwed >= 1;
  }

  private void sortSome() {
    for (int i = 0; i < SORTED_PER_JOB * ROUND_JOBS && !unsorted.isEmpty(); i++) {
      ZoneJob job = unsorted.remove();
      Traffic size = sizeOf.apply(job);
      (size == Traffic.SMALL ? small : size == Traffic.MEDIUM ? medium : huge).add(job);
    }
  }

  private void take(Queue<ZoneJob> from, long count) {
    for (int i = 0; i < count && !from.isEmpty(); i++) {
      round.add(from.remove());
      taken++;
    }
  }

  @Override
  public int size() {
    return round.size() + small.size() + medium.size() + huge.size() + unsorted.size();
  }

  @Override
  public void clear() {
    List.of(round, small, medium, huge, unsorted).forEach(Queue::clear);
  }

  @Override
  public Iterator<ZoneJob> iterator() {
    return Iterables.concat(round, small, medium, huge, unsorted).iterator();
  }
}
