package custody.core.moves;

import custody.api.DrainProgress.Limit;
import custody.api.LinkInfo;
import custody.api.PeerAnswer;
import custody.api.PeerCall;
import custody.core.Durations;
import custody.core.Setting;
import custody.core.peers.Neighbour;
import custody.core.peers.Outbox;
import custody.core.term.Lane;
import custody.core.term.Term;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.SequencedSet;
<<<<<<< HEAD
import java.util.TreeMap;

/** The runs to one destination: it starts them as there is room, and sends them until answered. */
public final class Route {
  /** Of backlogs, to all destinations, between their Stop and their Seal. */
  private static final int STOPPED_BYTES = 3 << 20;

  /** A window that has not been measured for so long says nothing of the link as it is now. */
  private static final int WINDOW_LASTS_MS = 5000;

=======
import org.jspecify.annotations.Nullable;

/** The runs to one destination: it starts them as there is room, and sends them until answered. */
public final class Route {
>>>>>>> d0b71365 (Keep the unreleased work on takeovers, recovery and speed)
  private final Term term;
  private final Moves all;
  private final Neighbour neighbour;
  private final Pace pace;
  private final Waiting waiting;
  private final Admission admission;
  private final Durations handoffs = Handoffs.histogram();
  private final Outbox<Move, PeerCall, PeerAnswer> express;
  private final Outbox<Move, PeerCall, PeerAnswer> bulk;

<<<<<<< HEAD
  /** The moves that have been stopped and have no verdict. */
  private final Load load = new Load();

  private final Map<Integer, Load> loadByShard = new TreeMap<>();

=======
>>>>>>> d0b71365 (Keep the unreleased work on takeovers, recovery and speed)
  /** The runs that have unsettled transfers, oldest first, and those of them that are in time. */
  private final SequencedSet<Run> unsettled = new LinkedHashSet<>();

  private final SequencedSet<Run> inTime = new LinkedHashSet<>();
  private int stoppedJobs;
  private long windowMeasuredMs;

  /** When the last verdict came, or the wait for one began. */
  private long progressMs;

  /** The same of its backlog, which can be stuck while requests overtake it. */
  private long backlogProgressMs;

  Route(Term term, Moves all, Neighbour neighbour) {
    this.term = term;
    this.all = all;
    this.neighbour = neighbour;
    this.pace = new Pace(all.sealing, neighbour, all.destinations().sink());
    this.waiting = new Waiting(term, all, this);
<<<<<<< HEAD
    var packer = new EnvelopePacker(term, neighbour.zone(), neighbour.room());
=======
    this.admission = new Admission(term, neighbour, all.destinations().sink());
    var packer = new EnvelopePacker(term, neighbour.zone());
>>>>>>> d0b71365 (Keep the unreleased work on takeovers, recovery and speed)
    this.express = new Outbox<>(term.host(), () -> neighbour.channel(Lane.EXPRESS), packer);
    this.bulk = new Outbox<>(term.host(), () -> neighbour.channel(Lane.BULK), packer);
  }

  public String zone() {
    return neighbour.zone();
  }

  public Neighbour neighbour() {
    return neighbour;
  }

  Waiting waiting() {
    return waiting;
  }

  Admission admission() {
    return admission;
  }

  /** Whether another job may be sealed to it. */
  public boolean isOpen() {
    return !neighbour.isSilent()
        && neighbour.room().isHeard()
        && !neighbour.hasUnheardPolicy()
        && freeCapacity() > 0;
  }

  int freeCapacity() {
    return term.setting(Setting.MAX_UNSETTLED_PER_LINK)
        - term.state().transfers().countTo(zone())
        - stoppedJobs;
  }

<<<<<<< HEAD
  /** Whether another run may start. A flood towards one zone leaves the rest a run's worth each. */
  boolean hasRoom(Traffic traffic) {
    if (term.nowMs() - windowMeasuredMs > WINDOW_LASTS_MS) {
      window.startOver();
    }
    boolean isModest = traffic == Traffic.SMALL && stoppedJobs < Run.MAX_JOBS;
    return !all.destinations().sink().isBehind()
        && !(traffic == Traffic.BACKLOG && neighbour.room().isCongested())
        && (isModest || all.stopped.isBelow(STOPPED_BYTES, traffic))
        && (isBelow(window.bytes(), traffic) || isTrusted(traffic));
  }

  /**
   * Until the destination shows itself to be behind, no request waits for a window that has yet to
   * open, or that a fault has shrunk.
   */
  private boolean isTrusted(Traffic traffic) {
    boolean isLate = neighbour.channel(traffic.lane()).isBehindWithNew(neighbour.pulse().heardMs());
    return traffic != Traffic.BACKLOG && !isLate && isBelow(Window.FIRST_BYTES, traffic);
=======
  Pace pace() {
    return pace;
  }

  /** What a drain's next run waits for, or null if it may start. */
  public @Nullable Limit drainLimit() {
    return isOpen() ? pace.bottleneck(Traffic.BACKLOG) : Limit.DESTINATION;
>>>>>>> d0b71365 (Keep the unreleased work on takeovers, recovery and speed)
  }

  /**
   * Whether a drain can send no more until a verdict comes or congestion ends, and has long waited.
   */
  boolean isStalled() {
    long longAgoMs = term.nowMs() - term.setting(Setting.SILENT_AFTER_MS);
<<<<<<< HEAD
    return (progressMs < longAgoMs && load.total() > 0 && vacancies() <= 0)
        || (backlogProgressMs < longAgoMs
            && (neighbour.room().isCongested() || !isBelow(window.bytes(), Traffic.BACKLOG)));
  }

  /** Moves that wait for a shard which the destination lacks take no place from the others. */
  private boolean isBelow(long limit, Traffic traffic) {
    long waitingBytes = 0;
    for (var shard : loadByShard.entrySet()) {
      waitingBytes +=
          neighbour.room().hasNotCompared(shard.getKey()) ? shard.getValue().of(traffic) : 0;
    }
    return load.isBelow(limit + waitingBytes / traffic.share(), traffic);
  }

  private Load loadOfShard(Move move) {
    int shard = all.destinations().sink().shards().indexOf(move.jobId);
    return loadByShard.computeIfAbsent(shard, _ -> new Load());
  }

  boolean isWindowInUse() {
    return 2 * load.total() >= window.bytes();
=======
    return (progressMs < longAgoMs && pace.undecided().total() > 0 && freeCapacity() <= 0)
        || (backlogProgressMs < longAgoMs && !pace.destinationHasRoom(Traffic.BACKLOG));
>>>>>>> d0b71365 (Keep the unreleased work on takeovers, recovery and speed)
  }

  /** Takes a move into a run that is about to start. */
  void admit(Run run, Move move) {
    run.add(move);
    stoppedJobs++;
    pace.onStopped(move);
    weigh(move);
  }

  private void weigh(Move move) {
    if (pace.undecided().total() == 0) {
      progressMs = term.nowMs();
    }
    if (pace.undecided().of(Traffic.BACKLOG) == 0) {
      backlogProgressMs = term.nowMs();
    }
    move.weighs = true;
<<<<<<< HEAD
    load.add(move);
    loadOfShard(move).add(move);
=======
    pace.undecided().add(move);
>>>>>>> d0b71365 (Keep the unreleased work on takeovers, recovery and speed)
    neighbour.room().onSent(move.footprint);
  }

  /** The move has its verdict, or will never get one. */
  void release(Move move) {
    if (move.weighs) {
      move.weighs = false;
      pace.onSent(move);
      progressMs = term.nowMs();
      if (move.run().traffic == Traffic.BACKLOG) {
        backlogProgressMs = progressMs;
      }
<<<<<<< HEAD
      load.remove(move);
      loadOfShard(move).remove(move);
=======
      pace.undecided().remove(move);
>>>>>>> d0b71365 (Keep the unreleased work on takeovers, recovery and speed)
      neighbour.room().onDecided(move.footprint);
    }
  }

  void onSealed(Run run) {
    stoppedJobs -= run.moves.size();
    pace.onSealed(run);
    boolean cancelled = all.isCancelled(run.cause);
    for (Move move : run.moves) {
      move.reclaiming |= cancelled;
      outbox(move).add(move);
    }
    track(run);
  }

  /** R4. New runs overtake these. */
  void resume(Run run) {
    for (Move move : run.moves) {
      weigh(move);
      outbox(move).addAgain(move);
    }
    track(run);
  }

  private void track(Run run) {
    if (!run.isSettled()) {
      unsettled.add(run);
      inTime.add(run);
    }
  }

<<<<<<< HEAD
  /** A handoff waits for the destination and the sink at once. */
  void onDone(int bytes, long tookMs) {
    windowMeasuredMs = term.nowMs();
    window.onDone(
        bytes, tookMs, Math.max(neighbour.pulse().leastRoundTripMs(), all.sinkRoundTripMs()));
  }

=======
>>>>>>> d0b71365 (Keep the unreleased work on takeovers, recovery and speed)
  void onSettled(Run run) {
    unsettled.remove(run);
    inTime.remove(run);
  }

  void askAgain(Move move) {
    outbox(move).addLater(move);
  }

  /** R2: this only asks. The reclaim may overtake its envelope. */
  void reclaim(Move move) {
    move.reclaiming = true;
    express.addAgain(move);
  }

  /** Behind a small envelope a reclaim would be only a copy, so it waits for that to be lost. */
  private void giveUp(Run run) {
    for (Move move : run.moves) {
      if (!run.hasSmallStates && !move.reclaiming) {
        reclaim(move);
      }
      move.reclaiming = true;
    }
  }

  void reclaimCancelled() {
    unsettled.stream().filter(run -> all.isCancelled(run.cause)).forEach(this::giveUp);
  }

  /** How many of a drain's jobs are stopped on their way here, with no verdict. */
  long countSealed(String drain) {
    return unsettled.stream()
        .filter(run -> run.cause.drain().equals(drain))
        .flatMap(run -> run.moves.stream())
        .filter(Move::awaitsVerdict)
        .count();
  }

  private Outbox<Move, PeerCall, PeerAnswer> outbox(Move move) {
    return move.run().traffic.lane() == Lane.EXPRESS ? express : bulk;
  }

  public long oldestAgeMs() {
    return unsettled.isEmpty() ? 0 : term.nowMs() - sealedMs(unsettled.getFirst());
  }

  private static long sealedMs(Run run) {
    return run.enteredMs(Run.Phase.SIGNING);
  }

  Durations handoffs() {
    return handoffs;
  }

  public LinkInfo.Builder describe() {
    return LinkInfo.newBuilder()
        .setWaiting(waiting.count())
        .setUnfit(all.destinations().unfitness(zone()))
        .setHandoff(handoffs.describe());
  }

  boolean isIdle() {
    return unsettled.isEmpty() && stoppedJobs == 0 && waiting.count() == 0 && admission.isIdle();
  }

  void tick() {
<<<<<<< HEAD
    if (neighbour.room().isCongested()) {
      window.startOver();
    }
=======
    admission.tick();
>>>>>>> d0b71365 (Keep the unreleased work on takeovers, recovery and speed)
    waiting.tick();
    long reclaimBeforeMs = term.nowMs() - term.setting(Setting.RECLAIM_AFTER_MS);
    while (!inTime.isEmpty() && sealedMs(inTime.getFirst()) < reclaimBeforeMs) {
      giveUp(inTime.removeFirst());
    }
  }

  void flush() {
    waiting.flush();
    express.flush();
    bulk.flush();
  }
}
