package custody.core.moves;

import com.google.protobuf.ByteString;
import custody.api.AheadKey;
import custody.api.PeerCall;
import custody.api.StatesAhead;
import custody.core.Sidework;
import custody.core.Store;
import custody.core.log.Checkpoint;
import custody.core.term.Term;
import custody.core.workers.Peeks.Peeked;
import custody.lineage.StateCipher;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * States of running jobs that go ahead together: one call, and one command in the receiver's log.
 */
final class AheadBatch {
  /** In order. It may be dropped in any. */
  enum Phase {
    /** Workers are being asked for the states, which are then encrypted. */
    PEEKING,

    /** Its call waits for the stream. */
    ENCRYPTED,
    SENT,

    /** A majority of the destination's replicas have it, so its jobs may be stopped. */
    STORED
  }

  /** One job's state on its way into the call. The supplier may run on any thread. */
  private record Part(Move move, boolean isStored, Supplier<Checkpoint> state, ByteString key) {}

  private record Encrypted(Part part, Checkpoint state, ByteString ciphertext) {}

  final Cause cause;
  final long beganMs;

  /** Those that have not dropped out. */
  final List<Move> moves = new ArrayList<>();

  /** What its states were expected to have. */
  int bytes;

  /** From when it is encrypted until the link takes it. */
  @Nullable PeerCall call;

  Phase phase = Phase.PEEKING;
  long enteredMs;

  private final Term term;
  private final List<Part> parts = new ArrayList<>();
  private int unanswered;

  AheadBatch(Term term, Cause cause) {
    this.term = term;
    this.cause = cause;
    this.beganMs = term.nowMs();
  }

  void enter(Phase next) {
    phase = next;
    enteredMs = term.nowMs();
  }

  void add(Move move) {
    moves.add(move);
    bytes += move.stateBytes;
    unanswered++;
  }

  /** Returns whether every job's worker has now answered. */
  boolean onPeeked(Move move, @Nullable Peeked peeked) {
    if (peeked != null && !moves.isEmpty() && move.job.holds(move.epoch)) {
      ByteString key = term.host().randomBytes(StateCipher.KEY_BYTES);
      parts.add(
          new Part(
              move, peeked.isStored(), peeked.isStored() ? stored(move) : peeked::proved, key));
    }
    return --unanswered == 0;
  }

  private Supplier<Checkpoint> stored(Move move) {
    Checkpoint stored =
        Checkpoint.newBuilder()
            .setState(term.state().jobs().state(move.job))
            .setStep(move.job.step())
            .build();
    return () -> stored;
  }

  /**
   * Hashes and encrypts on another thread. Then each move that can go has its {@link SentAhead},
   * and there is a call unless none can.
   */
  void encrypt(UnstoredStates unstored, Runnable then) {
    List<Part> all = List.copyOf(parts);
    parts.clear();
    Consumer<List<Encrypted>> onEncrypted =
        encrypted -> {
          if (!moves.isEmpty() && !encrypted.isEmpty()) {
            call = pack(encrypted, unstored);
          }
          then.run();
        };
    term.sidework().run(bytes / Sidework.BYTES_LIKE_A_JOB, () -> encrypt(all), onEncrypted);
  }

  private static List<Encrypted> encrypt(List<Part> parts) {
    var encrypted = new ArrayList<Encrypted>(parts.size());
    for (Part part : parts) {
      Checkpoint state = part.state().get();
      int size = state.getState().size();
      // The window goes by a move's expected size, so it does not bound a state that has grown
      // much.
      if (size >= Store.LEAST_LARGE_BYTES && size <= 2 * part.move().stateBytes) {
        encrypted.add(
            new Encrypted(part, state, StateCipher.encrypt(part.key(), state.getState())));
      }
    }
    return encrypted;
  }

  private PeerCall pack(List<Encrypted> encrypted, UnstoredStates unstored) {
    long id = term.host().randomBytes(Long.BYTES).asReadOnlyByteBuffer().getLong();
    var states = StatesAhead.newBuilder().setBatch(id);
    var listed = new HashSet<List<String>>();
    for (Encrypted each : encrypted) {
      Move move = each.part().move();
      int size = each.ciphertext().size();
      move.ahead =
          new SentAhead(
              AheadKey.newBuilder()
                  .setBatch(id)
                  .setIndex(states.getCiphertextsCount())
                  .setKey(each.part().key())
                  .build(),
              size,
              each.state().toBuilder().clearState().setUnstoredBytes(size).build(),
              each.part().isStored() ? null : unstored.keep(each.state(), term.nowMs()));
      states.addCiphertexts(each.ciphertext());
      if (listed.add(List.of(move.job.kind(), move.job.labels()))) {
        states.addKinds(move.job.kind()).addLabels(move.job.labels());
      }
    }
    return PeerCall.newBuilder().setAhead(states).build();
  }
}
