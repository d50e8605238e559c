package custody.core.moves;

import static com.google.common.base.Verify.verify;
import static java.util.Objects.requireNonNull;

import custody.api.DrainProgress.Limit;
import custody.api.PeerAnswer;
import custody.api.PeerCall;
import custody.core.Feature;
import custody.core.Format;
import custody.core.moves.AheadBatch.Phase;
import custody.core.peers.Channel;
import custody.core.peers.Neighbour;
import custody.core.term.Lane;
import custody.core.term.SendQueue;
import custody.core.term.Term;
import custody.core.workers.Peeks;
import java.util.ArrayDeque;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Queue;
import java.util.SequencedSet;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Sends drains' large states to one destination while their jobs run, and hands each move back once
 * the destination has stored its state (A3). Nothing is sealed yet, so any trouble just ends the
 * move, and its drain tries again.
 */
final class AheadStream {
  private static final int LEAST_WINDOW_BYTES = 256 << 10;
  private static final int FIRST_WINDOW_BYTES = 1 << 20;

  /** No job waits in this queue. It keeps the link busy while a worker or a log stalls. */
  private static final int QUEUE_MS = 150;

  /**
   * A batch costs both leaders as much as a run does. It stays below 1 MiB, from where a log cuts
   * it, and the pool of the sockets' buffers has no block for it.
   */
  private static final int MOST_BATCH_BYTES = 960 << 10;

  private static final int BATCHES_IN_WINDOW = 4;
  private static final int BATCHES_AVERAGED = 8;

  /** How long a batch may wait for its stream, or for its Seals. The jobs' states get stale. */
  private static final int PATIENCE_MS = 5000;

  /**
   * Other traffic can keep these calls off a link for good. After this long with no answer, jobs
   * are stopped first for as long again, and then take their turns with that traffic.
   */
  private static final int STARVED_MS = 30_000;

  private final Term term;
  private final Peeks peeks;
  private final UnstoredStates unstored;
  private final Neighbour neighbour;
  private final Window window = new Window(LEAST_WINDOW_BYTES, FIRST_WINDOW_BYTES, QUEUE_MS);

  /** Every batch that has moves left, and those of them that wait for the link or for Seals. */
  private final SequencedSet<AheadBatch> open = new LinkedHashSet<>();

  private final Queue<AheadBatch> unsent = new ArrayDeque<>();
  private final Queue<AheadBatch> stored = new ArrayDeque<>();
  private @Nullable AheadBatch filling;
  private long batchBytes;
  private long openBytes;
  private long closedMs;
  private long starvedUntilMs = Long.MIN_VALUE;

  /** About the most that {@link #lagMs} has lately been, beyond the round trip. */
  private double usualMs = QUEUE_MS;

  /** The policies, this zone's and the destination's, by which the unsent batches were judged. */
  private List<Long> judgedBy = List.of();

  AheadStream(Term term, Peeks peeks, UnstoredStates unstored, Neighbour neighbour) {
    this.term = term;
    this.peeks = peeks;
    this.unstored = unstored;
    this.neighbour = neighbour;
  }

  /** Whether the move should go this way. Memory that other routes keep is not waited for. */
  boolean suits(Move move) {
    return move.mayGoAhead
        && move.ahead == null
        && term.nowMs() >= starvedUntilMs
        && !Traffic.isSmall(move.stateBytes)
        && mayCrossInTime(move)
        && term.state().format().has(Feature.STATES_AHEAD)
        && new Format(term.state().peers().get(neighbour.zone()).getAdvert().getFormat())
            .has(Feature.STATES_AHEAD)
        && (unstored.hasRoom() || !open.isEmpty())
        && peeks.canAsk(move.job);
  }

  /** If not, it would be given up on its way, and then cross a second time. */
  private boolean mayCrossInTime(Move move) {
    SendQueue link = neighbour.sendQueue();
    return !link.isKnown() || 1000L * move.stateBytes / link.bytesPerSecond() < STARVED_MS;
  }

  /** What keeps more states from going, or null. */
  @Nullable Limit bottleneck() {
    if (!isFull()) {
      return null;
    } else if (term.host().hasUnsentAhead(neighbour.zone())) {
      return Limit.LINK;
    }
    long sentBytes =
        open.stream().filter(it -> it.phase == Phase.SENT).mapToLong(it -> it.bytes).sum();
    return 2 * sentBytes >= openBytes ? Limit.DESTINATION : Limit.SENDER;
  }

  /** From a Peek to the acknowledgement. */
  private double lagMs() {
    return neighbour.liveness().leastRoundTripMs() + usualMs;
  }

  private boolean isFull() {
    return openBytes >= limitBytes();
  }

  /** The window hears of a queue a round trip late, and would grow fourfold meanwhile. */
  private long limitBytes() {
    SendQueue link = neighbour.sendQueue();
    long forMs = transitMs() + 2L * QUEUE_MS;
    return link.isKnown()
        ? Math.clamp(link.bytesPerSecond() * forMs / 1000, LEAST_WINDOW_BYTES, window.bytes())
        : window.bytes();
  }

  /** How long a batch takes there and back, where it meets no queue. */
  private int transitMs() {
    return Math.max(
        neighbour.liveness().leastRoundTripMs(), term.host().aheadTransitMs(neighbour.zone()));
  }

  boolean isIdle() {
    return open.isEmpty();
  }

  /** Returns false if there is no room. Call {@link #dispatch} before the turn ends. */
  boolean offer(Cause cause, Move move) {
    if (open.isEmpty() && term.nowMs() - closedMs > PATIENCE_MS) {
      // What an earlier drain found says nothing of the link as it is now.
      window.startOver();
      usualMs = QUEUE_MS;
    }
    if (filling == null || filling.bytes + move.stateBytes > batchBytes) {
      if (isFull() || !channel().isOpen() || !peeks.hasRoom() || !unstored.hasRoom()) {
        return false;
      }
      dropIfJudgedByOldPolicies();
      filling = new AheadBatch(term, cause);
      open.add(filling);
      batchBytes = Math.min(MOST_BATCH_BYTES, limitBytes() / BATCHES_IN_WINDOW);
    }
    AheadBatch batch = filling;
    batch.add(move);
    openBytes += move.stateBytes;
    neighbour.room().onSent(move.footprint);
    // A job that pays before its Stop has sent its state in vain.
    int withinMs = (int) (2 * lagMs()) + QUEUE_MS;
    peeks.ask(
        move.job,
        move.stateBytes,
        withinMs,
        peeked -> {
          if (batch.onPeeked(move, peeked)) {
            batch.encrypt(unstored, () -> onEncrypted(batch));
          }
        });
    return true;
  }

  void dispatch() {
    filling = null;
  }

  private void onEncrypted(AheadBatch batch) {
    withdraw(batch, move -> move.ahead == null);
    if (batch.moves.isEmpty()) {
      close(batch);
    } else {
      batch.enter(Phase.ENCRYPTED);
      unsent.add(batch);
    }
  }

  void flush() {
    if (!unsent.isEmpty()) {
      // A1: no ciphertext leaves after a cancel, or by a rule that has been replaced.
      dropIfJudgedByOldPolicies();
      drop(batch -> !term.state().drains().isRunning(batch.cause.drain()));
    }
    while (!unsent.isEmpty() && channel().isOpen() && send(unsent.element())) {
      unsent.element().call = null;
      unsent.remove().enter(Phase.SENT);
    }
  }

  private boolean send(AheadBatch batch) {
    boolean measuresWindow = window.isInUse(openBytes);
    return channel()
        .send(
            requireNonNull(batch.call),
            new Channel.Outcome<>() {
              @Override
              public void onAnswer(PeerAnswer answer) {
                if (answer.hasRefusal()) {
                  onLost();
                } else if (open.contains(batch)) {
                  onStored(batch, measuresWindow);
                }
              }

              @Override
              public void onLost() {
                window.startOver();
                drop(batch::equals);
              }
            });
  }

  private void onStored(AheadBatch batch, boolean measuresWindow) {
    int roundTripMs = neighbour.liveness().leastRoundTripMs();
    double tookMs = (double) (term.nowMs() - batch.beganMs - roundTripMs);
    usualMs = Math.max(tookMs, usualMs + (tookMs - usualMs) / BATCHES_AVERAGED);
    if (measuresWindow) {
      SendQueue link = neighbour.sendQueue();
      long crossingMs = link.isKnown() ? 1000L * batch.bytes / link.bytesPerSecond() : 0;
      window.onPassed(
          batch.bytes,
          term.nowMs() - batch.enteredMs,
          transitMs() + crossingMs + batch.bytes / Sealing.LOG_BYTES_PER_MS);
    }
    for (Move move : batch.moves) {
      // It is about to be judged again, and must not find its own room taken.
      neighbour.room().onWithdrawn(move.footprint);
      move.leaveStateOut();
      // Until now it has waited as the jobs behind it do, which no handoff counts.
      move.askedMs = term.nowMs();
    }
    batch.enter(Phase.STORED);
    stored.add(batch);
  }

  /**
   * Offers the drain's moves whose states are stored to {@code seal}, until that has no room. A1:
   * those that {@code mayGo} no longer allows end instead.
   */
  void takeStored(Cause cause, Predicate<Move> mayGo, Predicate<Move> seal) {
    for (AheadBatch batch : List.copyOf(stored)) {
      while (batch.cause.equals(cause) && !batch.moves.isEmpty()) {
        if (!mayGo.test(batch.moves.getLast())) {
          batch.moves.removeLast().endAhead();
        } else if (seal.test(batch.moves.getLast())) {
          batch.moves.removeLast();
        } else {
          return;
        }
      }
      if (batch.moves.isEmpty()) {
        close(batch);
      }
    }
  }

  void tick() {
    if (open.isEmpty()) {
      return;
    }
    long longAgoMs = term.nowMs() - PATIENCE_MS;
    boolean isStarved = term.nowMs() - open.getFirst().beganMs > STARVED_MS;
    if (isStarved || neighbour.isSilent()) {
      starvedUntilMs = isStarved ? term.nowMs() + STARVED_MS : starvedUntilMs;
      window.startOver();
      drop(_ -> true);
    }
    drop(batch ->
        (batch.phase == Phase.ENCRYPTED || batch.phase == Phase.STORED)
            && batch.enteredMs < longAgoMs);
  }

  private void dropIfJudgedByOldPolicies() {
    List<Long> policies =
        List.of(
            term.state().policy().getVersion(),
            term.state().peers().get(neighbour.zone()).getAdvert().getPolicy().getVersion());
    if (!policies.equals(judgedBy)) {
      judgedBy = policies;
      drop(batch -> batch.phase == Phase.PEEKING || batch.phase == Phase.ENCRYPTED);
    }
  }

  private void drop(Predicate<AheadBatch> which) {
    for (AheadBatch batch : open.stream().filter(which).toList()) {
      withdraw(batch, _ -> true);
      close(batch);
    }
  }

  private void withdraw(AheadBatch batch, Predicate<Move> which) {
    for (Move move : batch.moves.stream().filter(which).toList()) {
      batch.moves.remove(move);
      if (batch.phase != Phase.STORED) {
        neighbour.room().onWithdrawn(move.footprint);
      }
      move.endAhead();
    }
  }

  private void close(AheadBatch batch) {
    if (open.remove(batch)) {
      closedMs = term.nowMs();
      openBytes -= batch.bytes;
      unsent.remove(batch);
      stored.remove(batch);
    }
  }

  private Channel<PeerCall, PeerAnswer> channel() {
    return neighbour.channel(Lane.AHEAD);
  }

  /** Of the destination's workers. */
  long reservedRoom() {
    return open.stream()
        .filter(batch -> batch.phase != Phase.STORED)
        .flatMap(batch -> batch.moves.stream())
        .mapToLong(Move::footprint)
        .sum();
  }

  void checkInvariants() {
    verify(
        openBytes == open.stream().mapToLong(batch -> batch.bytes).sum(),
        "the window counts exactly the open batches");
  }
}
