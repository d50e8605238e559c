package custody.core.moves;

import custody.api.MoveTimes;
import custody.core.Durations;
import custody.core.term.Term;
import java.util.stream.IntStream;

/** How long moves take, and where their time goes. */
public final class Handoffs {
  /** A move that takes this long is logged, but only one in this time. */
  private static final int SLOW_MS = 1000;

  private static final int RECENT_MS = 300_000;

  private final Term term;
  private final long[] recentMs = new long[1000];
  private final long[] endedMs = new long[recentMs.length];
  private long count;
  private long notedMs = Long.MIN_VALUE / 2;
  private long unnoted;

  Handoffs(Term term) {
    this.term = term;
  }

  static Durations histogram() {
    return new Durations(10, 25, 50, 100, 200, 300, 400, 500, 750, 1000, 2500, 10_000, 60_000);
  }

  /** Of the recent ones, by nearest rank, so that it never rounds down. */
  public double percentile(int percent) {
    long sinceMs = term.nowMs() - RECENT_MS;
    long[] sorted =
        IntStream.range(0, (int) Math.min(count, recentMs.length))
            .filter(i -> endedMs[i] >= sinceMs)
            .mapToLong(i -> recentMs[i])
            .sorted()
            .toArray();
    return sorted.length == 0 ? 0 : (double) sorted[Math.ceilDiv(sorted.length * percent, 100) - 1];
  }

  void onDone(Move move, long nowMs) {
    long tookMs = nowMs - move.askedMs;
    endedMs[(int) (count % recentMs.length)] = nowMs;
    recentMs[(int) (count++ % recentMs.length)] = tookMs;
    move.run().route.handoffs().add(tookMs);
    if (tookMs >= SLOW_MS && nowMs - notedMs < SLOW_MS) {
      unnoted++;
    } else if (tookMs >= SLOW_MS) {
      term.host()
          .note(
              "the move of %s to %s took %d ms: %s%s"
                  .formatted(
                      move.job.id(),
                      move.run().to(),
                      tookMs,
                      describe(times(move)),
                      unnoted == 0 ? "" : "; " + unnoted + " other slow moves were not logged"));
      notedMs = nowMs;
      unnoted = 0;
    }
  }

  private static String describe(MoveTimes times) {
    return "%d waiting, %d stopping, %d sealing, %d signing, then %d for the verdict and %d for the sink"
        .formatted(
            times.getWaitingMs(),
            times.getStoppingMs(),
            times.getSealingMs(),
            times.getSigningMs(),
            times.getVerdictMs(),
            times.getSinkMs());
  }

  /** Of a move whose run {@linkplain Run#isTimed is timed}. */
  static MoveTimes times(Move move) {
    Run run = move.run();
    long stoppedMs = run.enteredMs(Run.Phase.STOPPING);
    long proposedMs = run.enteredMs(Run.Phase.SEALING);
    long sealedMs = run.enteredMs(Run.Phase.SIGNING);
    long sentMs = run.enteredMs(Run.Phase.IN_FLIGHT);
    return MoveTimes.newBuilder()
        .setWaitingMs(between(move.askedMs, stoppedMs))
        .setStoppingMs(between(stoppedMs, proposedMs))
        .setSealingMs(between(proposedMs, sealedMs))
        .setSigningMs(between(sealedMs, sentMs))
        .setVerdictMs(move.verdict == null ? 0 : between(sentMs, move.verdictMs))
        .setSinkMs(move.fenced ? between(sentMs, move.fencedMs) : 0)
        .build();
  }

  private static int between(long fromMs, long toMs) {
    return Math.clamp(toMs - fromMs, 0, Integer.MAX_VALUE);
  }
}
