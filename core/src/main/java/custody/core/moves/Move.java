package custody.core.moves;

import static java.util.Objects.requireNonNull;

import custody.api.AbortCause;
import custody.api.Footprint;
import custody.api.MoveReply;
import custody.api.MoveTimes;
import custody.api.Parcel;
import custody.api.RecordType;
import custody.core.log.Checkpoint;
import custody.core.workers.Footprints;
import custody.core.zone.Transfer;
import custody.core.zone.ZoneJob;
import org.jspecify.annotations.Nullable;

/** One job's place in a {@link Run}. */
public final class Move {
  /** What a Seal and its proof add to a state, roughly. */
  private static final int BYTES_BESIDE_STATE = 250;

  /** Hears once how a move ended. */
  public interface Listener {
    /** The outcome is null if the move ended with no Seal. */
    void onEnd(Move move, @Nullable MoveReply outcome);

    /** Whether nobody waits for the move any longer, so that it must not begin. */
    default boolean hasExpired() {
      return false;
    }

    /** The usual end, for a listener that can spare the reply. */
    default void onDone(Move move) {
      onEnd(move, Outcomes.done(move.run().to(), move.epoch));
    }
  }

  final ZoneJob job;
  final String jobId;
  final long epoch;
  final String requestId;
  long askedMs;
  long deadlineMs;

  /** The most that its state is expected to have, and what that makes on the way. */
  int stateBytes;

  int bytes;

  /** The room that the job will take. */
  long footprint;

  /** Null once it has been told, or if nobody has asked. */
  @Nullable Listener listener;

  /** The job can come back, and leave again, before an earlier move is settled (R3). */
  @Nullable Move earlier;

  /** From the Seal until its settlement. */
  @Nullable Transfer transfer;

  /** Made as the job was sealed, if its state was at hand, and kept until it is first sent. */
  @Nullable Parcel parcel;

  /** R18: what its worker handed back, from the Stop to the Seal, if the log is not to have it. */
  @Nullable Checkpoint leftOut;

  /** The same from the Seal on, while this leader may have to send or to store it. */
  UnstoredStates.@Nullable State unstored;

  /** From when its state is encrypted, for as long as its Seal may name that state (A2). */
  @Nullable SentAhead ahead;

  /** S10: the worker's state was past the sink's off-site log, so the stored one went ahead. */
  boolean isAheadOlder;

  /** Whether its state may go ahead, and whether trying that has ended the move. */
  boolean mayGoAhead;

  private boolean missedAhead;

  /** The last that took it, until its verdict. */
  Shipment shipment = Shipment.NONE;

  /** A certified verdict, which the log may not have yet. */
  @Nullable RecordType verdict;

  /** What the destination said beside an Abort. */
  AbortCause abortCause = AbortCause.ABORT_CAUSE_UNSPECIFIED;

  /** Whether a caller asked this leader for it, so that {@link Admission} counts it. */
  boolean isRequested;

  /** Whether the sink has ended the epoch. */
  boolean fenced;

  /** Whether the sink may still lack records before its Seal. */
  boolean followsUnconfirmed = true;

  /** Whether the log is about to close its transfer as stranded, whatever verdict may yet come. */
  boolean stranded;

  /** Whether a drain took it after it had failed, so that it has nothing to lose. */
  boolean hadFailed;

  /** T12: it is sealed with the stored state that its destination has, and not the latest. */
  boolean usesCopy;

  /** It is sealed with its stored state, so that its next worker replays the steps since. */
  boolean isReplayed;

  /** The destination lacks its copy, or the state that was sent ahead. */
  boolean needsState;

  /** Whether its worker may keep the job if that is about to pay, and whether it has. */
  boolean mayBeDeclined;

  boolean declined;

  boolean reclaiming;
  boolean answered;

  /** Whether it counts towards its route's load. */
  boolean weighs;

  /** Its job's shard of the sink, from when it first weighs. */
  int shard;

  /** From its Stop until the link first takes it. */
  boolean isUnsent;

  long leaf;
  long verdictMs;
  long fencedMs;
  private @Nullable Run run;

  /** A request's move may wait unsealed until its deadline. */
  public Move(ZoneJob job, String requestId, long askedMs, long deadlineMs, Listener listener) {
    this(job, job.epoch(), job.stateBytes(), requestId, askedMs, deadlineMs);
    this.listener = listener;
    this.followsUnconfirmed = !job.unconfirmed().isEmpty();
  }

  Move(ZoneJob job, long epoch, int stateBytes, String requestId, long askedMs, long deadlineMs) {
    this.job = job;
    this.jobId = job.id();
    this.epoch = epoch;
    this.requestId = requestId;
    this.askedMs = askedMs;
    this.deadlineMs = deadlineMs;
    this.stateBytes = stateBytes;
    this.bytes = bytes(job.labels(), stateBytes);
    this.footprint = Footprint.of(stateBytes);
  }

  /** Call it before the move is in a run, and only for one to the zone that has the job's copy. */
  public void useCopy() {
    usesCopy = true;
    leaveStateOut();
  }

  /** Call it before the move is in a run. */
  public void setReplayed(boolean replayed) {
    isReplayed = replayed;
  }

  boolean keepsStoredState() {
    return usesCopy || isReplayed;
  }

  void leaveStateOut() {
    stateBytes = 0;
    bytes = bytes(job.labels(), 0);
  }

  /** Goes by the job's present size. Call it only while the move is in no run. */
  void measure(Footprints footprints) {
    footprint = footprints.of(job);
    if (!usesCopy && ahead == null && footprint > Footprint.of(stateBytes)) {
      stateBytes = (int) footprint - Footprint.JOB_BYTES;
      bytes = bytes(job.labels(), stateBytes);
    }
  }

  static int bytes(String labels, int stateBytes) {
    return BYTES_BESIDE_STATE + labels.length() + stateBytes;
  }

  /** Lets the move end unsealed if its job is about to pay. */
  public void allowDecline() {
    mayBeDeclined = true;
  }

  /** Lets a large state go ahead. The move may then end unsealed, and be in no run. */
  public void allowAhead(boolean may) {
    mayGoAhead = may;
  }

  public boolean hasMissedAhead() {
    return missedAhead;
  }

  void endAhead() {
    missedAhead = true;
    releaseState();
    requireNonNull(listener).onEnd(this, null);
  }

  /** Whether the destination need only be sent the key to its state. */
  boolean isAhead() {
    return ahead != null && !needsState;
  }

  public boolean wasDeclined() {
    return declined;
  }

  public AbortCause abortCause() {
    return abortCause;
  }

  public ZoneJob job() {
    return job;
  }

  public String jobId() {
    return jobId;
  }

  public long epoch() {
    return epoch;
  }

  public long footprint() {
    return footprint;
  }

  /** When the later of its two answers came. */
  public long doneMs() {
    return Math.max(verdictMs, fencedMs);
  }

  /** Null unless this leader has both stopped and sent it. */
  public @Nullable MoveTimes times() {
    return run().isTimed() ? Handoffs.times(this) : null;
  }

  /** Of its Seal, or 0 if an earlier leader made that. */
  public long leaf() {
    return leaf;
  }

  public long askedMs() {
    return askedMs;
  }

  public Run run() {
    return requireNonNull(run);
  }

  void join(Run next) {
    run = next;
  }

  void forgetAhead() {
    if (ahead != null) {
      ahead.release();
      ahead = null;
    }
  }

  void releaseState() {
    parcel = null;
    forgetAhead();
    if (unstored != null) {
      unstored.release();
      unstored = null;
    }
  }

  boolean awaitsVerdict() {
    return transfer != null && verdict == null;
  }

  void addListener(Listener next) {
    Listener first = listener;
    listener =
        first == null
            ? next
            : (move, outcome) -> {
              first.onEnd(move, outcome);
              next.onEnd(move, outcome);
            };
  }
}
