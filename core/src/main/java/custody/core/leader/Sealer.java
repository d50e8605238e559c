package custody.core.leader;

import static java.util.Objects.requireNonNull;

import custody.core.Setting;
import custody.core.log.Command;
import custody.core.log.SealJob;
import custody.core.rows.JobRow;
import custody.core.workers.StoppedRun;
import custody.core.workers.Workers;
import custody.core.zone.Applied;
import custody.core.zone.Confirmations;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Takes moves as far as their Seal. A move that must wait is left unsealed, and its job runs. */
final class Sealer {
  private static final int MAX_STOPPED = 8192;
  private static final int MAX_STOPPED_BIG_BYTES = 12 << 20;
  private static final int SWEEP_MS = 100;
  private static final int MAX_PENDING = 50_000;

  /** About a second's work. A longer line would only delay the answer that the zone is full. */
  private static final int MAX_AWAITING_TURN = 12_288;

  /** A move that has no Seal yet. */
  static final class Move {
    final SealJob.Builder seal;
    final long deadlineMs;

    /** Told once whether the Seal was written. */
    final Consumer<Boolean> onEnd;

    private Decisions.Basis basis = new Decisions.Basis(0, 0);
    private int bigBytes;

    Move(SealJob.Builder seal, long deadlineMs, Consumer<Boolean> onEnd) {
      this.seal = seal;
      this.deadlineMs = deadlineMs;
      this.onEnd = onEnd;
    }
  }

  private final Term term;
  private final Links links;
  private final Destinations destinations;
  private final Workers workers;
  private final Map<String, Move> byJob = new HashMap<>();
  private final Map<String, Queue<Move>> awaitingLink = new TreeMap<>();
  private final Queue<Move> awaitingTurn = new ArrayDeque<>();
  private final Queue<Move> awaitingMemory = new ArrayDeque<>();
  private final Queue<Move> awaitingSink = new ArrayDeque<>();
  private final Map<String, Integer> stoppedFor = new HashMap<>();
  private int stopped;
  private long stoppedBigBytes;
  private long sweptMs;

  Sealer(Term term, Links links, Destinations destinations, Workers workers) {
    this.term = term;
    this.links = links;
    this.destinations = destinations;
    this.workers = workers;
    this.sweptMs = term.nowMs();
  }

  @Nullable Move pending(String job) {
    return byJob.get(job);
  }

  boolean isFull() {
    return byJob.size() >= MAX_PENDING || awaitingTurn.size() >= MAX_AWAITING_TURN;
  }

  /** Drains take only half of the room, so that single moves never queue behind them. */
  boolean hasRoomForDrain() {
    return stopped < MAX_STOPPED / 2 && awaitingMemory.isEmpty();
  }

  boolean isOpen(String to) {
    Neighbour neighbour = links.to(to).neighbour();
    return !neighbour.isSilent()
        && !neighbour.hasUnheardPolicy()
        && term.state().transfers().countTo(to) + stoppedFor.getOrDefault(to, 0)
            < term.setting(Setting.MAX_UNSETTLED_PER_LINK);
  }

  void begin(Move move) {
    byJob.put(move.seal.getJob(), move);
    if (stopped >= MAX_STOPPED || !awaitingTurn.isEmpty()) {
      awaitingTurn.add(move);
    } else {
      attempt(move);
    }
  }

  private void attempt(Move move) {
    JobRow row = term.state().jobs().get(move.seal.getJob());
    String to = move.seal.getTo();
    if (isHopeless(move, row)) {
      end(move, false);
    } else if (stopped >= MAX_STOPPED || !isOpen(to)) {
      if (!awaitingLink.containsKey(to)) {
        term.host().hurry(to);
      }
      awaitingLink.computeIfAbsent(to, _ -> new ArrayDeque<>()).add(move);
    } else if (!destinations.couldPay(move.seal.getJob(), to)
        || (!Confirmations.hasRoom(row)
            && !Confirmations.hasRoom(term.jobs().get(move.seal.getJob())))) {
      awaitingSink.add(move);
    } else if (Lane.isBig(row.getStay()) && stoppedBigBytes >= MAX_STOPPED_BIG_BYTES) {
      awaitingMemory.add(move);
    } else {
      stop(move, row);
    }
  }

  private boolean isHopeless(Move move, JobRow row) {
    String drain = move.seal.getDrain();
    return !JobView.holds(row, move.seal.getEpoch())
        || term.nowMs() >= move.deadlineMs
        || !(drain.isEmpty() || term.state().drains().isRunning(drain))
        || destinations.obstacle(row.getHead(), move.seal.getTo()) != null;
  }

  private void stop(Move move, JobRow row) {
    move.bigBytes = Lane.isBig(row.getStay()) ? row.getStay().getStateBytes() : 0;
    move.basis = term.decide().basis(move.seal.getTo());
    count(move, 1);
    term.state().jobs().keepAtHand(move.seal.getJob());
    move.seal.setStoppedMs(term.host().wallMs());
    workers.stop(List.of(move.seal.getJob()), run -> propose(move, run));
  }

  private void propose(Move move, StoppedRun run) {
    Command.Builder command =
        term.decide().seal(move.seal, run.checkpoints().getFirst(), move.basis);
    Consumer<Applied> onApplied =
        applied -> {
          boolean sealed = !applied.leaves().isEmpty();
          count(move, -1);
          workers.release(run);
          end(move, sealed);
        };
    if (move.bigBytes == 0 && move.seal.getDrain().isEmpty()) {
      term.proposals().submit(command, onApplied);
    } else {
      term.proposals().submitBulk(command, onApplied);
    }
  }

  private void count(Move move, int change) {
    stopped += change;
    stoppedBigBytes += (long) change * move.bigBytes;
    stoppedFor.merge(move.seal.getTo(), change, Integer::sum);
  }

  private void end(Move move, boolean sealed) {
    byJob.remove(move.seal.getJob());
    move.onEnd.accept(sealed);
  }

  void tick() {
    long nowMs = term.nowMs();
    if (nowMs - sweptMs >= SWEEP_MS) {
      sweptMs = nowMs;
      retryAll(awaitingSink);
      List.copyOf(awaitingLink.values()).forEach(this::retryAll);
    }
  }

  private void retryAll(Queue<Move> moves) {
    for (int left = moves.size(); left > 0; left--) {
      attempt(moves.remove());
    }
  }

  void flush() {
    while (!awaitingMemory.isEmpty() && stoppedBigBytes < MAX_STOPPED_BIG_BYTES) {
      attempt(awaitingMemory.remove());
    }
    if (!awaitingLink.isEmpty()) {
      retryOpenLinks();
    }
    while (!awaitingTurn.isEmpty() && stopped < MAX_STOPPED) {
      attempt(awaitingTurn.remove());
    }
  }

  private void retryOpenLinks() {
    for (String to : List.copyOf(awaitingLink.keySet())) {
      Queue<Move> moves = requireNonNull(awaitingLink.get(to));
      while (!moves.isEmpty() && stopped < MAX_STOPPED && isOpen(to)) {
        attempt(moves.remove());
      }
    }
    awaitingLink.values().removeIf(Queue::isEmpty);
  }
}
