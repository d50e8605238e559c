package custody.client.deliver;

import custody.api.DeliverReply;
import custody.api.DeliverRequest;
import custody.api.DeliverRequest.Note;
import custody.api.Reply;
import custody.api.Request;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One turn to deliver. It reads payments, has them posted, and tells the sink what is done. */
final class Turn {
  private static final Logger LOG = LoggerFactory.getLogger(Turn.class);
  private static final int NOTE_EVERY_MS = 200;
  private static final int HEARTBEAT_MS = 500;

  /** A copy that cannot connect, or is not let in, for so long lets another try. */
  private static final int UNREACHABLE_MS = 30_000;

  /** Only a note's reply says that a turn is lost, so one whose notes fail for so long ends. */
  private static final int UNNOTED_MS = 30_000;

  /** While it has no connection to the bank, more payments would only fill the memory. */
  private static final int UNCONNECTED_BYTES = 2 << 20;

  private final Shard shard;
  private final LongSupplier clockMs;
  private final long id;
  private final Notes notes;
  private final Queues queues;
  private final Reader reader;
  private final Poster poster;

  private long serial = 1;
  private boolean isNoting;
  private long notedMs;
  private long refusedSinceMs = Long.MAX_VALUE;
  private String noteProblem = "";
  private boolean isLeaving;
  private boolean isOver;

  Turn(
      Shard shard,
      Bank bank,
      Pace pace,
      LongSupplier clockMs,
      double memoryShare,
      DeliverReply claimed) {
    this.shard = shard;
    this.clockMs = clockMs;
    this.id = claimed.getTurn();
    notes = new Notes(claimed.getThrough());
    queues = new Queues(notes, claimed.getThrough(), memoryShare);
    reader = new Reader(this::call, id, queues, clockMs);
    poster = new Poster(bank, pace, queues, clockMs, this::advance);
    notedMs = clockMs.getAsLong();
    reader.onReleasedSteps(claimed.getReleasedSteps());
  }

  void advance() {
    if (isOver) {
      return;
    }
    isLeaving |= poster.unreachableMs() >= UNREACHABLE_MS;
    if (!isLeaving) {
      queues.wake(clockMs.getAsLong());
      if (poster.isConnected() || queues.bytes() < UNCONNECTED_BYTES) {
        reader.read();
      }
      if (!notes.isBacklogged()) {
        poster.post();
      }
    }
    long quietMs = clockMs.getAsLong() - notedMs;
    if (!isNoting && quietMs >= (notes.hasSealed() ? 0 : NOTE_EVERY_MS)) {
      sendNote(quietMs >= HEARTBEAT_MS);
    }
  }

  private void sendNote(boolean evenIfEmpty) {
    if (!notes.hasSealed()) {
      notes.seal(queues.through(), evenIfEmpty);
    }
    if (!notes.hasSealed()) {
      return;
    }
    isNoting = true;
    notedMs = clockMs.getAsLong();
    boolean leaves = isLeaving && poster.isIdle() && notes.isOnlyOneLeft(queues.through());
    Note.Builder note =
        notes.oldest().toBuilder().setTurn(id).setSerial(serial).setProblem(poster.problem());
    note.setOldestDelayedMs(queues.oldestDelayedMs());
    call(
        Request.newBuilder()
            .setDeliver(DeliverRequest.newBuilder().setNote(note.setLeaves(leaves))),
        reply -> onNoted(reply, leaves));
  }

  private void onNoted(Reply reply, boolean left) {
    isNoting = false;
    String problem = reply.getRefusal().getMessage();
    if (reply.hasRefusal()) {
      if (!problem.equals(noteProblem)) {
        LOG.warn("{} has not logged how far delivery has got: {}", shard.name(), problem);
      }
      long nowMs = clockMs.getAsLong();
      notedMs = nowMs + HEARTBEAT_MS;
      refusedSinceMs = Math.min(refusedSinceMs, nowMs);
      isOver = nowMs - refusedSinceMs >= UNNOTED_MS;
    } else if (left || reply.getDeliver().getTurn() != id) {
      isOver = true;
    } else {
      serial++;
      refusedSinceMs = Long.MAX_VALUE;
      notes.onLogged();
      reader.onReleasedSteps(reply.getDeliver().getReleasedSteps());
    }
    noteProblem = problem;
  }

  private void call(Request.Builder request, Consumer<Reply> done) {
    shard.call(
        request,
        reply -> {
          if (!isOver) {
            done.accept(reply);
            advance();
          }
        });
  }

  void leave() {
    isLeaving = true;
  }

  boolean isLeaving() {
    return isLeaving;
  }

  boolean isOver() {
    return isOver;
  }

  long bytes() {
    return queues.bytes() + notes.bytes();
  }
}
