package custody.core.moves;

import com.google.common.primitives.Ints;
import custody.api.DrainProgress.Limit;
import custody.api.Shards;
import custody.core.peers.Channel;
import custody.core.peers.Neighbour;
import custody.core.peers.SinkLinks;
import custody.core.term.SendQueue;
import custody.core.term.Term;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Says when the next run to one destination may be stopped: once every stage ahead of it has room.
 * So jobs queue while they are running, and a stopped job's state leaves at once.
 *
 * <p>Each kind of {@link Traffic} counts only its own bytes, so that none waits for another.
 */
final class Pace {
  /** A second of 2 Mbit/s. */
  private static final int LEAST_BYTES = 256 << 10;

  private static final int FIRST_BYTES = 1 << 20;

  /** How long after the round trip a verdict may come. */
  private static final int DESTINATION_QUEUE_MS = 150;

  /** By a busy receiver. A full run takes that long with no queue before it. */
  private static final int JOBS_ADMITTED_PER_MS = 2;

  /** Keeps the link busy while one run takes longer than usual to be sealed. */
  private static final int LINK_QUEUE_MS = 30;

  /** A window that has not been measured for so long says nothing of the link as it is now. */
  private static final int WINDOW_LASTS_MS = 5000;

  /** In a {@link Shortage}, a route may start runs for this long at a time. */
  private static final int TURN_MS = 50;

  private final Term term;
  private final Shortage shortage;
  private final Sealing sealing;
  private final UplinkRoom uplink;
  private final Neighbour neighbour;
  private final SinkLinks sink;
  private final Window window = newWindow();

  /** The moves that have been stopped and not yet sent, and those that have no verdict. */
  private final MoveBytes unsent = new MoveBytes();

  private final MoveBytes undecided = new MoveBytes();
  private final MoveBytes[] undecidedByShard =
      Stream.generate(MoveBytes::new).limit(Shards.MOST).toArray(MoveBytes[]::new);

  private long windowMeasuredMs;
  private long turnBeganMs = Long.MIN_VALUE / 2;

  Pace(Term term, Moves all, Neighbour neighbour) {
    this.term = term;
    this.shortage = all.shortage;
    this.sealing = all.sealing;
    this.uplink = all.uplink;
    this.neighbour = neighbour;
    this.sink = all.destinations().sink();
  }

  static Window newWindow() {
    return new Window(LEAST_BYTES, FIRST_BYTES, DESTINATION_QUEUE_MS);
  }

  /** The stage that has no room for another run, or null if it may start. */
  @Nullable Limit bottleneck(Traffic traffic) {
    if (term.nowMs() - windowMeasuredMs > WINDOW_LASTS_MS) {
      window.startOver();
    }
    if (sink.isBehind() || (traffic == Traffic.BACKLOG && neighbour.room().isCongested())) {
      return Limit.SINK;
    } else if (awaitsTurn()) {
      return Limit.SENDER;
    } else if (!linkHasRoom(traffic) && !isTrusted(traffic)) {
      return Limit.LINK;
    } else if (!destinationHasRoom(traffic) && !isTrusted(traffic)) {
      return Limit.DESTINATION;
    }
    // A flood of requests towards one zone leaves the others a run's worth each.
    boolean isModest = traffic == Traffic.SMALL && unsent.of(traffic) < Run.MAX_BYTES;
    return isModest || sealing.hasRoom(traffic) ? null : Limit.SENDER;
  }

  boolean awaitsTurn() {
    long sinceMs = term.nowMs() - turnBeganMs;
    return sinceMs >= TURN_MS && sinceMs < shortage.gapMs();
  }

  /** Whether the link will have sent all that is ahead of a run by the time that it is sealed. */
  private boolean linkHasRoom(Traffic traffic) {
    SendQueue link = neighbour.sendQueue();
    if (traffic == Traffic.BACKLOG && link.isKnown() && !uplink.hasRoom()) {
      return false;
    }
    long aheadBytes = Math.min(unsent.of(traffic) + link.bytes(), undecided.of(traffic));
    return crossingMs(link, aheadBytes) < (sealing.usualMs() + LINK_QUEUE_MS) * traffic.share();
  }

  boolean destinationHasRoom(Traffic traffic) {
    return isBelow(window.bytes(), traffic);
  }

  /** Moves that wait for a shard which the destination lacks take no place from the others. */
  private boolean isBelow(long limit, Traffic traffic) {
    long bytes = undecided.of(traffic);
    if (neighbour.room().uncomparedShards() != 0) {
      for (int shard = 0; shard < sink.shards().count(); shard++) {
        bytes -= neighbour.room().hasNotCompared(shard) ? undecidedByShard[shard].of(traffic) : 0;
      }
    }
    return bytes < limit * traffic.share();
  }

  /**
   * A burst of small requests goes at once, up to a first window's worth, until the destination is
   * heard while a verdict is late.
   */
  private boolean isTrusted(Traffic traffic) {
    return traffic == Traffic.SMALL
        && isBelow(FIRST_BYTES, traffic)
        && !neighbour
            .channel(traffic.lane())
            .isBehindWithNew(
                neighbour.liveness().heardMs() + Channel.BEHIND_MS - DESTINATION_QUEUE_MS);
  }

  /** For how long a run of this size would stop its jobs, or 0 if the link adds little to that. */
  int lengthOfLongStopMs(int runBytes) {
    long linkMs =
        neighbour.liveness().leastRoundTripMs() / 2 + crossingMs(neighbour.sendQueue(), runBytes);
    return linkMs < LINK_QUEUE_MS
        ? 0
        : Ints.saturatedCast(sealing.usualMs() + linkMs + DESTINATION_QUEUE_MS);
  }

  private static long crossingMs(SendQueue link, long bytes) {
    return link.isKnown() ? 1000 * bytes / link.bytesPerSecond() : 0;
  }

  /** Whether no other run of its kind is between its Stop and the link. */
  boolean isOnlyUnsent(Run run) {
    return unsent.of(run.traffic) <= run.bytes();
  }

  MoveBytes undecided() {
    return undecided;
  }

  MoveBytes unsent() {
    return unsent;
  }

  void addUndecided(Move move) {
    move.shard = sink.shards().indexOf(move.jobId);
    undecided.add(move);
    undecidedByShard[move.shard].add(move);
  }

  void removeUndecided(Move move) {
    undecided.remove(move);
    undecidedByShard[move.shard].remove(move);
  }

  /** Verdicts do not wait for the destination's link to the sink, so they overstate its pace. */
  void tick() {
    if (neighbour.room().isCongested()) {
      window.startOver();
    }
  }

  void onStopped(Move move) {
    if (term.nowMs() - turnBeganMs >= Math.max(TURN_MS, shortage.gapMs())) {
      turnBeganMs = term.nowMs();
    }
    sealing.onStopped(move);
    unsent.add(move);
    move.isUnsent = true;
  }

  void onSealed(Run run) {
    if (run.traffic == Traffic.BACKLOG && neighbour.sendQueue().isKnown()) {
      uplink.onSealed(run);
    }
    sealing.onSealed(run, run.enteredMs(Run.Phase.SIGNING) - run.enteredMs(Run.Phase.STOPPING));
  }

  /** The move has been handed to the link, or never will be. */
  void onSent(Move move) {
    if (move.isUnsent) {
      move.isUnsent = false;
      unsent.remove(move);
    }
  }

  boolean isWindowInUse() {
    return window.isInUse(undecided.total());
  }

  /** Takes a run whose last verdict has just come. One that met a cut says nothing of a queue. */
  void onDecided(Run run, long nowMs) {
    long stoppedMs = run.enteredMs(Run.Phase.STOPPING);
    if (stoppedMs >= neighbour.liveness().heardSinceMs()) {
      windowMeasuredMs = nowMs;
      long earliestMs =
          run.enteredMs(Run.Phase.IN_FLIGHT)
              + crossingMs(neighbour.sendQueue(), run.bytes())
              + run.bytes() / Sealing.LOG_BYTES_PER_MS
              + run.moves.size() / JOBS_ADMITTED_PER_MS
              + neighbour.liveness().leastRoundTripMs();
      window.onPassed(run.bytes(), nowMs - stoppedMs, earliestMs - stoppedMs);
    }
  }
}
