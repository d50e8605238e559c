package custody.core.moves;

import static com.google.common.base.Verify.verify;
import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import com.google.common.collect.Lists;
import custody.api.Stop;
import custody.core.Feature;
import custody.core.Sidework;
import custody.core.Store;
import custody.core.log.Checkpoint;
import custody.core.log.Command;
import custody.core.log.SealJobs;
import custody.core.term.Term;
import custody.core.workers.StoppedRun;
import custody.core.workers.Workers;
import custody.core.zone.Applied;
import custody.core.zone.Transfer;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/**
 * Jobs that go to one zone together: one Stop, one log command, one signature and one message. A
 * lone move is a run of one. Each job still gets its own Seal and its own verdict.
 */
public final class Run {
  public static final int MAX_JOBS = 512;
  static final int MAX_BYTES = 256 << 10;

  /** Each of the receiver's replicas decrypts and hashes this much in about 2 ms. */
  private static final int MAX_AHEAD_BYTES = 2 << 20;

  /** In order. A job that cannot go on drops out, and a run with no job left is done. */
  enum Phase {
    /** Unsealed, with its jobs running. */
    WAITING,
    /** The workers have been asked for the states (R7). */
    STOPPING,
    /** The Seals are on their way through the log. */
    SEALING,
    /** A quorum has yet to sign a tree that has them (R9). */
    SIGNING,
    /** Sent to the destination for its verdicts, and to the sink to end the epochs (R2, R6). */
    IN_FLIGHT,
    /** Everyone has been answered. Settlements follow, in later entries. */
    DONE
  }

  final MoveRoute route;
  final Cause cause;
  final Traffic traffic;
  final boolean hasSmallStates;
  final List<Move> moves = new ArrayList<>(1);

  private final Term term;
  private final Map<Phase, Long> enteredMs = new EnumMap<>(Phase.class);
  private Phase phase = Phase.WAITING;
  private boolean timed;
  private boolean filledWindow;
  private long advertVersion;
  private int bytes;
  private int aheadBytes;
  private int unapplied;
  private int undecided;
  private int unanswered;

  /** Its moves that have a transfer. */
  private int unsettled;

  Run(Term term, MoveRoute route, Cause cause, Traffic traffic, boolean hasSmallStates) {
    this.term = term;
    this.route = route;
    this.cause = cause;
    this.traffic = traffic;
    this.hasSmallStates = hasSmallStates;
    enter(Phase.WAITING);
  }

  public String to() {
    return route.zone();
  }

  /** The version of the destination's advert by which its jobs were sent. */
  public long advertVersion() {
    return advertVersion;
  }

  Phase phase() {
    return phase;
  }

  boolean isSealed() {
    return phase.compareTo(Phase.SEALING) > 0;
  }

  long enteredMs(Phase entered) {
    return requireNonNull(enteredMs.get(entered));
  }

  /** Whether this leader started it and has sent it. */
  boolean isTimed() {
    return timed;
  }

  int bytes() {
    return bytes;
  }

  /** A big state that someone is waiting for travels alone. */
  boolean takes(Move move) {
    return moves.isEmpty()
        || (moves.size() < MAX_JOBS
            && bytes + weight(move) <= MAX_BYTES
            && aheadBytes + aheadBytes(move) <= MAX_AHEAD_BYTES
            && (hasSmallStates || cause.isDrain()));
  }

  void add(Move move) {
    move.join(this);
    moves.add(move);
    bytes += weight(move);
    aheadBytes += aheadBytes(move);
  }

  private static int aheadBytes(Move move) {
    return move.ahead == null ? 0 : move.ahead.bytes();
  }

  private int weight(Move move) {
    return move.bytes + cause.reason().length();
  }

  /** Empties a waiting run, so that its moves can be sorted anew. */
  List<Move> takeAll() {
    List<Move> all = List.copyOf(moves);
    moves.clear();
    bytes = 0;
    return all;
  }

  /** Its jobs must have been checked against both zones' policies in this same turn. */
  void start(Workers workers, Moves all) {
    enter(Phase.STOPPING);
    advertVersion = route.neighbour().advertVersion();
    unanswered = moves.size();
    var seals =
        SealJobs.newBuilder()
            .setTo(to())
            .setRequestedBy(cause.requestedBy())
            .setReason(cause.reason())
            .setRequestId(cause.drain())
            .setDrain(cause.drain())
            .setStoppedMs(term.host().wallMs())
            .setPolicyVersion(term.state().policy().getVersion())
            .setPeerPolicyVersion(
                term.state().peers().get(to()).getAdvert().getPolicy().getVersion())
            .build();
    int dueWithinMs = route.pace().lengthOfLongStopMs(bytes);
    workers.stop(
        Lists.transform(moves, move -> move.job),
        index -> stopOf(moves.get(index), dueWithinMs),
        stopped -> onStopped(stopped, seals, all, () -> workers.release(stopped)));
  }

  private static Stop.Builder stopOf(Move move, int dueWithinMs) {
    return Stop.newBuilder()
        .setUnlessDueWithinMs(move.mayBeDeclined ? dueWithinMs : 0)
        .setWithoutState(move.keepsStoredState() || (move.ahead != null && move.isAheadOlder))
        .setKnownStep(move.ahead == null ? 0 : move.ahead.step());
  }

  private void onStopped(StoppedRun stopped, SealJobs shared, Moves all, Runnable release) {
    for (int i = 0; i < moves.size(); i++) {
      moves.get(i).declined = stopped.wasDeclined(i);
    }
    boolean mayLeaveOut =
        cause.isDrain()
            && term.state().format().has(Feature.UNSTORED_SEALS)
            && all.unstored.hasRoom();
    term.sidework()
        .run(
            moves.size() + bytes / Sidework.BYTES_LIKE_A_JOB,
            () -> commands(shared, stopped.takeCheckpoints(), mayLeaveOut),
            commands -> seal(commands, all, release));
  }

  /**
   * States may have grown since they were last stored, and then need several commands. It reads
   * nothing that changes, so any thread may run it.
   */
  private List<SealJobs> commands(
      SealJobs shared, List<Checkpoint> checkpoints, boolean mayLeaveOut) {
    var commands = new ArrayList<SealJobs>(1);
    for (int next = 0; next < moves.size(); ) {
      SealJobs.Builder command = shared.toBuilder();
      for (int size = 0; next < moves.size() && size < MAX_BYTES; next++) {
        if (!moves.get(next).declined) {
          size += addTo(command, moves.get(next), checkpoints.get(next), mayLeaveOut);
        }
      }
      commands.add(command.build());
      // A message remembers its size, which spares the leader's thread a pass over it.
      var _ = commands.getLast().getSerializedSize();
    }
    commands.removeIf(command -> command.getJobsCount() == 0);
    return commands;
  }

  /** Returns the size of the state that it logs. */
  private int addTo(SealJobs.Builder command, Move move, Checkpoint handed, boolean mayLeaveOut) {
    // A job that starts from its copy needs the sink's last step, so it must not start early (R5).
    Checkpoint checkpoint = move.keepsStoredState() ? Checkpoint.getDefaultInstance() : handed;
    checkpoint = move.ahead == null ? checkpoint : move.ahead.toSeal(checkpoint);
    int stateBytes = checkpoint.getState().size();
    // The windows go by a move's expected size, so they do not bound states that have grown much.
    if (mayLeaveOut && stateBytes >= Store.LEAST_LARGE_BYTES && stateBytes <= 2 * move.stateBytes) {
      move.leftOut = checkpoint;
      checkpoint = checkpoint.toBuilder().clearState().setUnstoredBytes(stateBytes).build();
    }
    command.addJobs(move.jobId).addEpochs(move.epoch).addCheckpoints(checkpoint);
    if (!cause.isDrain()) {
      command.addRequestIds(move.requestId);
    }
    return checkpoint.getState().size();
  }

  private void seal(List<SealJobs> commands, Moves all, Runnable release) {
    enter(Phase.SEALING);
    // The jobs took time to stop, and a Seal to a zone written off meanwhile would strand them.
    if (commands.isEmpty() || all.destinations().isWrittenOff(to())) {
      release.run();
      send(all);
      return;
    }
    List<Move> stopped = moves.stream().filter(move -> !move.declined).toList();
    int first = 0;
    for (SealJobs command : commands) {
      List<Move> part = stopped.subList(first, first + command.getJobsCount());
      boolean fits = term.state().room().mayReplace(command.getSerializedSize());
      propose(fits ? command : withoutStates(command), part, all, release);
      first += command.getJobsCount();
    }
  }

  /** These jobs go with their stored states and replay, as when their worker does not answer. */
  private static SealJobs withoutStates(SealJobs command) {
    SealJobs.Builder bare = command.toBuilder();
    for (int i = 0; i < command.getCheckpointsCount(); i++) {
      if (!command.getCheckpoints(i).getState().isEmpty()) {
        bare.setCheckpoints(i, Checkpoint.getDefaultInstance());
      }
    }
    return bare.build();
  }

  private void propose(SealJobs command, List<Move> part, Moves all, Runnable release) {
    unapplied++;
    Consumer<Applied> onApplied =
        applied -> {
          onSealed(command, part, all.takeSealed(applied.leaves().length), all);
          if (--unapplied == 0) {
            release.run();
            send(all);
          }
        };
    boolean isAlone = traffic == Traffic.MEDIUM && route.pace().isOnlyUnsent(this);
    if (traffic != Traffic.BACKLOG && Arrivals.isUrgent(command.getSerializedSize(), isAlone)) {
      term.proposals().submit(Command.newBuilder().setSeal(command), onApplied);
    } else {
      term.proposals().submitBulk(Command.newBuilder().setSeal(command), onApplied);
    }
  }

  /** The log has left out any job that could no longer be sealed. */
  private void onSealed(SealJobs command, List<Move> part, List<Transfer> transfers, Moves all) {
    for (int i = 0, next = 0; next < transfers.size(); i++) {
      if (transfers.get(next).job().equals(part.get(i).jobId)) {
        onSealed(part.get(i), transfers.get(next++), command.getCheckpoints(i), all);
      }
    }
  }

  private void onSealed(Move move, Transfer transfer, Checkpoint logged, Moves all) {
    unsettled++;
    undecided++;
    move.transfer = transfer;
    move.leaf = transfer.leaf();
    Checkpoint handed = requireNonNullElse(move.leftOut, logged);
    long sealedStep = transfer.isUnstored() ? logged.getStep() : transfer.step();
    if (move.ahead != null && move.ahead.step() != sealedStep) {
      // A2: its key would open a state that no Seal names.
      move.forgetAhead();
    }
    if (move.ahead != null) {
      move.unstored = transfer.isUnstored() ? move.ahead.unstored() : null;
    } else if (transfer.isUnstored()) {
      move.parcel = transfer.parcel(handed);
      move.unstored = all.unstored.keep(handed, term.nowMs());
    } else if (handed.getStep() > 0 && handed.getStep() == transfer.step()) {
      move.parcel = transfer.parcel(handed.getState());
    }
  }

  private void send(Moves all) {
    enter(Phase.SIGNING);
    route.onSealed(this);
    for (Move move : moves) {
      move.leftOut = null;
      if (move.transfer == null) {
        move.forgetAhead();
        all.end(move, null);
      }
    }
  }

  /** R4: takes over moves that were sealed before this leader's time. */
  void inherit(long sealedMs) {
    advertVersion = route.neighbour().advertVersion();
    unsettled = (int) moves.stream().filter(move -> move.transfer != null).count();
    phase = Phase.SIGNING;
    enteredMs.put(phase, sealedMs);
  }

  void onSent() {
    if (phase == Phase.SIGNING) {
      enter(Phase.IN_FLIGHT);
      timed = unanswered > 0;
      filledWindow = timed && route.pace().isWindowInUse();
    }
  }

  /** Counts the first verdict on each move. */
  void onVerdict(long nowMs) {
    if (--undecided == 0 && filledWindow) {
      route.pace().onDecided(this, nowMs);
    }
  }

  /** Counts the first answer to each move of a run that this leader started. */
  void onAnswered() {
    if (unanswered > 0 && --unanswered == 0) {
      enter(Phase.DONE);
    }
  }

  boolean isSettled() {
    return unsettled == 0;
  }

  void onSettled() {
    if (--unsettled == 0) {
      route.onSettled(this);
    }
  }

  private void enter(Phase next) {
    phase = next;
    enteredMs.put(next, term.nowMs());
  }

  /** For a run that has started, and that its route has yet to let go. */
  void checkInvariants() {
    verify(
        unsettled == moves.stream().filter(move -> move.transfer != null).count(),
        "a run counts its unsettled moves");
    verify(unsettled > 0 || !isSealed(), "a route lets a settled run go");
  }
}
