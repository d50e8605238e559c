package custody.core.moves;

import static com.google.common.base.Verify.verify;

import com.google.common.collect.Iterables;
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
import java.util.SequencedSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The runs to one destination: it starts them as there is room, and sends them until answered. */
public final class MoveRoute {
  private final Term term;
  private final Moves all;
  private final Neighbour neighbour;
  private final Pace pace;
  private final Waiting waiting;
  private final Admission admission;
  private final AheadStream ahead;
  private final Durations handoffs = Handoffs.histogram();
  private final Outbox<Move, PeerCall, PeerAnswer> express;
  private final Outbox<Move, PeerCall, PeerAnswer> bulk;

  /** The runs that have unsettled transfers, oldest first, and those of them that are in time. */
  private final SequencedSet<Run> unsettled = new LinkedHashSet<>();

  private final SequencedSet<Run> inTime = new LinkedHashSet<>();

  /** The runs between their Stop and their Seal, and how many jobs they have. */
  private final Set<Run> stopping = new LinkedHashSet<>();

  private int stoppedJobs;

  /** When the last verdict came, or the wait for one began. */
  private long progressMs;

  /** The same of its backlog, which can be stuck while requests overtake it. */
  private long backlogProgressMs;

  MoveRoute(Term term, Moves all, Neighbour neighbour) {
    this.term = term;
    this.all = all;
    this.neighbour = neighbour;
    this.pace = new Pace(term, all, neighbour);
    this.waiting = new Waiting(term, all, this);
    this.admission = new Admission(term, neighbour, all.destinations().sink());
    this.ahead = new AheadStream(term, all.peeks(), all.unstored, neighbour);
    var packer =
        new EnvelopePacker(term, neighbour.zone(), neighbour.room(), all.destinations().sink());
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

  AheadStream ahead() {
    return ahead;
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

  Pace pace() {
    return pace;
  }

  /** What a drain's next run waits for, or null if it may start. */
  public @Nullable Limit drainLimit() {
    Limit limit = isOpen() ? pace.bottleneck(Traffic.BACKLOG) : Limit.DESTINATION;
    limit = limit == null ? ahead.bottleneck() : limit;
    return limit == Limit.LINK && term.host().uplinkQueue().isThreadFull() ? Limit.SENDER : limit;
  }

  /**
   * Whether a drain can send no more until a verdict comes or congestion ends, and has long waited.
   */
  boolean isStalled() {
    long longAgoMs = term.nowMs() - term.setting(Setting.SILENT_AFTER_MS);
    return (progressMs < longAgoMs && pace.undecided().total() > 0 && freeCapacity() <= 0)
        || (backlogProgressMs < longAgoMs
            && (neighbour.room().isCongested() || !pace.destinationHasRoom(Traffic.BACKLOG)));
  }

  /** Takes a move into a run that is about to start. */
  void admit(Run run, Move move) {
    run.add(move);
    stoppedJobs++;
    pace.onStopped(move);
    weigh(move);
  }

  void onStarted(Run run) {
    stopping.add(run);
  }

  private void weigh(Move move) {
    if (pace.undecided().total() == 0) {
      progressMs = term.nowMs();
    }
    if (pace.undecided().of(Traffic.BACKLOG) == 0) {
      backlogProgressMs = term.nowMs();
    }
    move.weighs = true;
    pace.addUndecided(move);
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
      pace.removeUndecided(move);
      neighbour.room().onDecided(move.footprint);
    }
  }

  void onSealed(Run run) {
    stopping.remove(run);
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
    return unsettled.isEmpty()
        && stoppedJobs == 0
        && waiting.count() == 0
        && admission.isIdle()
        && ahead.isIdle();
  }

  void tick() {
    pace.tick();
    admission.tick();
    waiting.tick();
    ahead.tick();
    // Z2: once it is recovered, a restored zone would admit these by what its backup accepts.
    long reclaimBeforeMs =
        neighbour().room().isRestored()
            ? Long.MAX_VALUE
            : term.nowMs() - term.setting(Setting.RECLAIM_AFTER_MS);
    while (!inTime.isEmpty() && sealedMs(inTime.getFirst()) < reclaimBeforeMs) {
      giveUp(inTime.removeFirst());
    }
  }

  void flush() {
    waiting.flush();
    express.flush();
    bulk.flush();
    ahead.flush();
  }

  /** The bytes of the moves between their Stop and their Seal. */
  long stoppingBytes() {
    long bytes = 0;
    for (Run run : stopping) {
      bytes += run.moves.stream().mapToLong(move -> move.bytes).sum();
    }
    return bytes;
  }

  /** What it counts must equal its open moves, or a window would shrink or grow for good. */
  void checkInvariants() {
    waiting.checkInvariants();
    admission.checkInvariants();
    ahead.checkInvariants();
    int stopped = 0;
    int transfers = 0;
    long room = ahead.reservedRoom();
    long undecidedBytes = 0;
    long unsentBytes = 0;
    for (Run run : Iterables.concat(stopping, unsettled)) {
      run.checkInvariants();
      stopped += run.isSealed() ? 0 : run.moves.size();
      for (Move move : run.moves) {
        transfers += move.transfer == null ? 0 : 1;
        room += move.weighs ? move.footprint : 0;
        undecidedBytes += move.weighs ? move.bytes : 0;
        unsentBytes += move.isUnsent ? move.bytes : 0;
      }
    }
    verify(stopped == stoppedJobs, "the stopped jobs equal those of the unsealed runs");
    verify(transfers == term.state().transfers().countTo(zone()), "each transfer has one move");
    verify(room == neighbour.room().onTheWayBytes(), "reserved room equals the undecided moves");
    verify(undecidedBytes == pace.undecided().total(), "the window holds the undecided moves");
    verify(unsentBytes == pace.unsent().total(), "the link's queue holds the unsent moves");
    verify(unsettled.containsAll(inTime), "only an unsettled run waits to be reclaimed");
  }
}
