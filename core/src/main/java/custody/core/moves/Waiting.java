package custody.core.moves;

import static com.google.common.base.Verify.verify;
import static java.util.Objects.requireNonNull;

import custody.api.Shards;
import custody.core.peers.Outbox;
import custody.core.peers.SinkLinks;
import custody.core.term.Term;
import custody.core.zone.Confirmations;
import custody.core.zone.ZoneJob;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.EnumMap;
import java.util.Map;
import java.util.Queue;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The requested runs that have yet to start towards one destination. Their jobs are running. */
final class Waiting {
  /** Moves that wait out a cut or an election are no sign of overload. */
  static final int MAX_MOVES_AFTER_FAULT = 50_000;

  /** A burst of about a second's work on a few cores. {@link Admission} bounds a lasting flood. */
  private static final int MAX_MOVES = 12_288;

  private static final int LOOK_EVERY_MS = 100;

  /** A long line is looked over less often, so that waiting costs other moves little. */
  private static final int LOOKS_PER_MS = 5;

  private final Term term;
  private final Moves all;
  private final MoveRoute route;
  private final Map<Traffic, Deque<Run>> lines = new EnumMap<>(Traffic.class);

  /** Runs that the sink holds up, which must not hold up the rest. */
  private final Deque<Run> forSink = new ArrayDeque<>();

  private final Queue<Run> toLookAt = new ArrayDeque<>();
  private long lookedMs = Long.MIN_VALUE / 2;

  /** The moves in the lines and {@link #forSink} that have not ended. */
  private int count;

  /** By shard, the moves that are no part of a backlog. */
  private final int[] prompt = new int[Shards.MOST];

  Waiting(Term term, Moves all, MoveRoute route) {
    this.term = term;
    this.all = all;
    this.route = route;
  }

  int count() {
    return count;
  }

  boolean isFullFor(String job) {
    return count >= MAX_MOVES_AFTER_FAULT
        || (count >= MAX_MOVES && countAheadOf(job) >= MAX_MOVES && !route.neighbour().isSilent());
  }

  /** Moves that wait for their shard take no place from one whose shard is ready. */
  private int countAheadOf(String job) {
    SinkLinks sink = all.destinations().sink();
    boolean isReady = sink.of(job).accepts(route.zone());
    return IntStream.range(0, sink.shards().count())
        .filter(shard -> !isReady || sink.get(shard).accepts(route.zone()))
        .map(shard -> prompt[shard])
        .sum();
  }

  /** What piles up behind a fault later goes as a drain does, and new requests overtake it. */
  void add(Cause cause, Move move) {
    move.measure(term.pool().footprints());
    Traffic traffic = Traffic.of(move.stateBytes);
    boolean isSilent = route.neighbour().isSilent();
    if (isSilent && count == 0) {
      term.host().hurry(route.zone());
    } else if (isSilent && count >= Run.MAX_JOBS && traffic == Traffic.SMALL) {
      traffic = Traffic.BACKLOG;
    }
    append(line(traffic), cause, traffic, move);
    count(move, 1);
  }

  private void count(Move move, int change) {
    count += change;
    if (move.run().traffic != Traffic.BACKLOG) {
      prompt[all.destinations().sink().shards().indexOf(move.jobId)] += change;
    }
  }

  private Deque<Run> line(Traffic traffic) {
    return lines.computeIfAbsent(traffic, _ -> new ArrayDeque<>());
  }

  private void append(Deque<Run> line, Cause cause, Traffic traffic, Move move) {
    Run last = line.peekLast();
    if (last == null || !last.cause.equals(cause) || last.traffic != traffic || !last.takes(move)) {
      last = new Run(term, route, cause, traffic, Traffic.isSmall(move.stateBytes));
      line.add(last);
    }
    last.add(move);
  }

  /** Ends a move that is still in one of these runs. */
  void drop(Move move) {
    count(move, -1);
    all.end(move, null);
  }

  /** What a waiting move waits for. */
  String reason(ZoneJob job) {
    String zone = route.zone();
    if (route.neighbour().isSilent()) {
      return zone + ", which is silent";
    }
    String sink = awaitedToPay(job);
    if (sink != null) {
      return sink;
    } else if (all.destinations().sink().isBehind()) {
      return "the sink, which is behind with earlier moves";
    } else if (route.neighbour().hasUnheardPolicy()) {
      return zone + "'s new policy";
    } else if (route.pace().awaitsTurn()) {
      return "its turn, since this zone is short of CPU and other moves have stalled";
    }
    return "earlier moves to " + zone;
  }

  private @Nullable String awaitedToPay(ZoneJob job) {
    if (!job.hasRoom() && !Confirmations.hasRoom(term.jobs().row(job))) {
      return "the sink, which has not confirmed the job's last records";
    } else if (term.jobs().isRetiring(job.id())) {
      return "the sink, since the job is being retired";
    }
    String notYet = all.destinations().whyNotYet(job.head(), route.zone());
    return notYet == null ? null : route.zone() + " to be able to pay: " + notYet;
  }

  /** While commands gather, so do moves: their jobs pay on, and then share a Stop's message. */
  void flush() {
    if (count >= Run.MAX_JOBS || (count > 0 && !term.proposals().isNextEntryFarOff())) {
      lines.forEach(this::startFrom);
    }
  }

  /** Each job is judged again as it starts, and under a new rule that can take 13 ms. */
  private void startFrom(Traffic traffic, Deque<Run> line) {
    long turnEndsMs = term.nowMs() + Outbox.TURN_MS;
    while (!line.isEmpty() && route.isOpen() && route.pace().bottleneck(traffic) == null) {
      start(line.remove(), line, turnEndsMs);
      if (!line.isEmpty() && term.nowMs() >= turnEndsMs) {
        term.host().askForTurn();
        return;
      }
    }
  }

  private void start(Run run, Deque<Run> line, long turnEndsMs) {
    var rest = new Run(term, route, run.cause, run.traffic, run.hasSmallStates);
    int freeCapacity = route.freeCapacity();
    boolean isFirst = true;
    for (Move move : run.takeAll()) {
      boolean hasTime = isFirst || term.nowMs() < turnEndsMs;
      isFirst = false;
      if (hasEnded(move, hasTime)) {
        continue;
      }
      if (!hasTime) {
        rest.add(move);
      } else if (awaitedToPay(move.job) != null) {
        append(forSink, run.cause, run.traffic, move);
      } else if (requireNonNull(move.listener).hasExpired()) {
        // Only now, so that a repeat that comes meanwhile keeps its place and its patience.
        drop(move);
      } else if (freeCapacity-- > 0) {
        count(move, -1);
        move.measure(term.pool().footprints());
        route.admit(run, move);
      } else {
        rest.add(move);
      }
    }
    if (!rest.moves.isEmpty()) {
      line.addFirst(rest);
    }
    all.start(run);
  }

  /** Ends the move if it has run out of time, or could no longer be sealed. */
  private boolean hasEnded(Move move, boolean hasTimeForRules) {
    if (move.listener != null
        && (!move.job.holds(move.epoch)
            || term.nowMs() >= move.deadlineMs
            || (hasTimeForRules
                && all.destinations().obstacle(move.job.head(), route.zone()) != null))) {
      drop(move);
    }
    return move.listener == null;
  }

  /** Looks over a run's worth of moves at a time, since the lines may be long. */
  void tick() {
    if (toLookAt.isEmpty()
        && term.nowMs() - lookedMs >= Math.max(LOOK_EVERY_MS, count / LOOKS_PER_MS)) {
      lookedMs = term.nowMs();
      for (Deque<Run> line : lines.values()) {
        line.removeIf(run -> run.moves.isEmpty());
        toLookAt.addAll(line);
      }
    }
    long turnEndsMs = term.nowMs() + Outbox.TURN_MS;
    for (int left = Run.MAX_JOBS; left > 0 && !toLookAt.isEmpty(); ) {
      Run run = toLookAt.remove();
      if (run.phase() == Run.Phase.WAITING) {
        left -= run.moves.size();
        run.takeAll().stream()
            .filter(move -> !hasEnded(move, term.nowMs() < turnEndsMs))
            .forEach(run::add);
      }
    }
    for (int left = Run.MAX_JOBS; left > 0 && hasRested(forSink.peek()); ) {
      Run run = forSink.remove();
      left -= run.moves.size();
      line(run.traffic).add(run);
    }
  }

  private boolean hasRested(@Nullable Run run) {
    return run != null && term.nowMs() - run.enteredMs(Run.Phase.WAITING) >= LOOK_EVERY_MS;
  }

  void checkInvariants() {
    long open = countOpen(forSink);
    for (Deque<Run> line : lines.values()) {
      open += countOpen(line);
    }
    verify(open == count, "the waiting count equals the moves in line");
  }

  private static long countOpen(Deque<Run> line) {
    long open = 0;
    for (Run run : line) {
      open += run.moves.stream().filter(move -> move.listener != null).count();
    }
    return open;
  }
}
