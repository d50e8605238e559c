package custody.core.drains;

import custody.api.DrainedJob;
import custody.api.MoveTimes;
import custody.core.moves.Move;
import org.jspecify.annotations.Nullable;

/**
 * The latest moves of drains, each at its Seal's place in a ring. They are in columns, since the
 * collector would copy objects that live this long.
 */
final class RecentMoves {
  private static final int PLACES = 1 << 16;
  private static final int TIMED_ONE_IN = 16;

  private final long[] leaves = new long[PLACES];
  private final String[] jobs = new String[PLACES];
  private final String[] destinations = new String[PLACES];
  private final long[] epochs = new long[PLACES];
  private final long[] slotsMs = new long[PLACES];
  private final long[] donesMs = new long[PLACES];
  private final @Nullable MoveTimes[] times = new MoveTimes[PLACES];

  void add(Move move) {
    int at = (int) (move.leaf() % PLACES);
    leaves[at] = move.leaf();
    jobs[at] = move.jobId();
    destinations[at] = move.run().to();
    epochs[at] = move.epoch();
    slotsMs[at] = move.askedMs();
    donesMs[at] = move.doneMs();
    times[at] = at % TIMED_ONE_IN == 0 ? move.times() : null;
  }

  /** Null if the move of that Seal is not among them. */
  DrainedJob.@Nullable Builder describe(long leaf, long toWallMs) {
    int at = (int) (leaf % PLACES);
    if (leaves[at] != leaf) {
      return null;
    }
    DrainedJob.Builder job =
        DrainedJob.newBuilder()
            .setJob(jobs[at])
            .setTo(destinations[at])
            .setEpoch(epochs[at] + 1)
            .setSlotMs(slotsMs[at] + toWallMs)
            .setDoneMs(donesMs[at] + toWallMs);
    MoveTimes timed = times[at];
    return timed == null ? job : job.setTimes(timed);
  }
}
