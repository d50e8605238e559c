package custody.core.moves;

import static com.google.common.base.Verify.verify;

import custody.api.Shards;
import custody.core.peers.Neighbour;
import custody.core.peers.SinkLinks;
import custody.core.term.Term;
import java.util.Arrays;

/**
 * Refuses a requested move that would wait for long behind others to the same destination.
 *
 * <p>It counts each move until it is answered, since under overload moves queue at every stage.
 * Once many have been open for half a second, it allows only as many as it answers in a second.
 * Moves that wait for a fault to end are no sign of overload, and do not count.
 */
final class Admission {
  /** Ordinary traffic must outlast a stall without being refused. */
  private static final int LEAST_MOVES = 1024;

  private static final int MOST_MOVES = Waiting.MAX_MOVES_AFTER_FAULT;
  private static final int PERIOD_MS = 500;

  /** Besides the round trip. With half of this, a slow zone refused a rate that it could hold. */
  private static final int WAIT_MS = 1000;

  private final Term term;
  private final Neighbour destination;
  private final SinkLinks sink;

  /** Never negative, and no more in all than the unanswered calls. */
  private final int[] openByShard = new int[Shards.MOST];

  /** Moves that were requested before this have met a silence, and no longer count. */
  private long countedSinceMs = Long.MIN_VALUE;

  private int limit = MOST_MOVES;
  private boolean isBusy;
  private long periodBeganMs;
  private long limitSetMs;
  private int answered;

  Admission(Term term, Neighbour destination, SinkLinks sink) {
    this.term = term;
    this.destination = destination;
    this.sink = sink;
  }

  boolean isFull() {
    return limit < MOST_MOVES && countOpen() >= limit;
  }

  /** Whether the last overload is forgotten. */
  boolean isIdle() {
    return limit == MOST_MOVES && !isBusy;
  }

  void onRequested(Move move) {
    move.isRequested = true;
    count(move, 1);
  }

  void onAnswered(Move move) {
    answered += move.isRequested ? 1 : 0;
    count(move, -1);
  }

  private void count(Move move, int change) {
    if (move.isRequested && move.askedMs > countedSinceMs) {
      openByShard[sink.shards().indexOf(move.jobId)] += change;
    }
  }

  void tick() {
    long nowMs = term.nowMs();
    if (destination.isSilent()) {
      countedSinceMs = nowMs;
      Arrays.fill(openByShard, 0);
    }
    boolean wasBusy = isBusy;
    isBusy = countOpen() >= LEAST_MOVES / 2 && nowMs - destination.liveness().heardMs() < PERIOD_MS;
    if (!isBusy || !wasBusy) {
      beginPeriod();
      if (nowMs - limitSetMs >= PERIOD_MS) {
        setLimit(2L * limit);
      }
    } else if (nowMs - periodBeganMs >= PERIOD_MS) {
      long allowedMs = (long) WAIT_MS + destination.liveness().leastRoundTripMs();
      setLimit(answered * allowedMs / (nowMs - periodBeganMs));
      beginPeriod();
    }
  }

  private void beginPeriod() {
    periodBeganMs = term.nowMs();
    answered = 0;
  }

  private void setLimit(long moves) {
    limit = Math.clamp(moves, LEAST_MOVES, MOST_MOVES);
    limitSetMs = term.nowMs();
  }

  private int countOpen() {
    int open = 0;
    for (int shard = 0; shard < sink.shards().count(); shard++) {
      if (sink.get(shard).isReachable() && sink.get(shard).accepts(destination.zone())) {
        open += openByShard[shard];
      }
    }
    return open;
  }

  /** Whether or not their shards can be reached. */
  int countAll() {
    int open = 0;
    for (int shard = 0; shard < sink.shards().count(); shard++) {
      open += openByShard[shard];
    }
    return open;
  }

  void checkInvariants() {
    for (int shard = 0; shard < sink.shards().count(); shard++) {
      verify(openByShard[shard] >= 0, "no move is answered twice");
    }
  }
}
