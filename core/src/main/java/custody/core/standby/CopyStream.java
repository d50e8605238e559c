package custody.core.standby;

import com.google.common.base.Ascii;
import custody.api.CopyAnswer;
import custody.api.CopyCall;
import custody.api.CopyPosition;
import custody.api.JobCopies;
import custody.api.JobCopy;
import custody.api.Limits;
import custody.api.PeerAnswer;
import custody.api.PeerCall;
import custody.core.peers.Neighbour;
import custody.core.peers.Outbox;
import custody.core.rows.Stay;
import custody.core.term.Lane;
import custody.core.term.Term;
import custody.core.zone.ZoneJob;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedCollection;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Sends copies to one standby, in the background, and hears which it has stored. */
final class CopyStream {
  private static final int CALL_BYTES = 256 << 10;

  /** Unacknowledged copies. */
  private static final int WINDOW_BYTES = 16 << 20;

  private static final int PAUSE_MS = 3000;

  /** Hears how each placement ends. */
  interface Listener {
    void onStored(List<CopyPlacement> placements, CopyPosition position);

    void onGivenUp(CopyPlacement placement);
  }

  private final Term term;
  private final Choices choices;
  private final Listener listener;
  private final Outbox<CopyPlacement, PeerCall, PeerAnswer> outbox;
  private final Set<CopyPlacement> open = new LinkedHashSet<>();
  private long bytes;
  private String problem = "";
  private long pausedUntilMs = Long.MIN_VALUE;

  CopyStream(Term term, Choices choices, Neighbour standby, Listener listener) {
    this.term = term;
    this.choices = choices;
    this.listener = listener;
    this.outbox = new Outbox<>(term.host(), () -> standby.channel(Lane.BACKGROUND), this::pack);
  }

  boolean hasRoom() {
    return bytes < WINDOW_BYTES && term.nowMs() >= pausedUntilMs;
  }

  /** A backlog may fill only half of the window, so that new jobs find room. */
  boolean hasRoomForBacklog() {
    return hasRoom() && bytes < WINDOW_BYTES / 2;
  }

  /** Why the standby has lately said that it can store nothing, or "". */
  String problem() {
    return term.nowMs() - PAUSE_MS < pausedUntilMs ? problem : "";
  }

  void add(CopyPlacement placement) {
    open.add(placement);
    bytes += placement.bytes;
    outbox.add(placement);
  }

  void flush() {
    outbox.flush();
  }

  /** No answer to what has been sent will count. */
  void giveUpAll() {
    List.copyOf(open).forEach(this::giveUp);
  }

  private void giveUp(CopyPlacement placement) {
    if (close(placement)) {
      listener.onGivenUp(placement);
    }
  }

  private boolean close(CopyPlacement placement) {
    boolean wasOpen = open.remove(placement);
    bytes -= wasOpen ? placement.bytes : 0;
    return wasOpen;
  }

  private Outbox.@Nullable Letter<CopyPlacement, PeerCall, PeerAnswer> pack(
      SequencedCollection<CopyPlacement> line) {
    var sent = new ArrayList<CopyPlacement>();
    var copies = JobCopies.newBuilder();
    long turnEndsMs = term.nowMs() + Outbox.TURN_MS;
    int packed = 0;
    while (!line.isEmpty() && packed < CALL_BYTES && term.nowMs() < turnEndsMs) {
      CopyPlacement next = line.removeFirst();
      // The rules may have changed while it waited.
      if (open.contains(next)
          && next.isCurrent()
          && choices.allows(next.job.head(), next.standby)) {
        JobCopy copy = copyOf(term, next.job);
        next.step = copy.getStep();
        copies.addCopies(copy);
        sent.add(next);
        packed += CopyPlacement.bytesOf(next.job);
      } else {
        giveUp(next);
      }
    }
    if (sent.isEmpty()) {
      return null;
    }
    PeerCall call = PeerCall.newBuilder().setCopies(CopyCall.newBuilder().setStore(copies)).build();
    return new Outbox.Letter<>(call, sent, answer -> onAnswer(sent, answer.getCopies()));
  }

  /** Of the job's stored state, which the sink has always confirmed. */
  static JobCopy copyOf(Term term, ZoneJob job) {
    Stay stay = job.stay();
    return JobCopy.newBuilder()
        .setJob(job.id())
        .setEpoch(job.epoch())
        .setStep(stay.getStep())
        .setState(term.state().jobs().state(job))
        .setStateHash(stay.getStateHash())
        .setSalt(stay.getSalt())
        .setDueMs(stay.getDueMs())
        .setFootprintBytes(term.pool().footprints().of(job))
        .build();
  }

  private boolean onAnswer(List<CopyPlacement> sent, CopyAnswer answer) {
    problem = Ascii.truncate(answer.getProblem(), Limits.NAME_CHARS, "");
    if (!problem.isEmpty()) {
      pausedUntilMs = term.nowMs() + PAUSE_MS;
    }
    Set<Integer> places = Set.copyOf(answer.getStoredList());
    var stored = new ArrayList<CopyPlacement>();
    for (int i = 0; i < sent.size(); i++) {
      if (!places.contains(i)) {
        giveUp(sent.get(i));
      } else if (close(sent.get(i))) {
        stored.add(sent.get(i));
      }
    }
    if (!stored.isEmpty()) {
      listener.onStored(stored, answer.getPosition());
    }
    return true;
  }
}
