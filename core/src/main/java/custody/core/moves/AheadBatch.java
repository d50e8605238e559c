package custody.core.moves;

import static java.util.Objects.requireNonNullElse;

import com.google.protobuf.ByteString;
import custody.api.AheadKey;
import custody.api.PeerCall;
import custody.api.StatesAhead;
import custody.core.Store;
import custody.core.log.Checkpoint;
import custody.core.term.Term;
import custody.core.workers.Peeks.Peeked;
import custody.core.zone.LaterState;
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

  /** One job's state on its way into the call. */
  private record Part(
      Move move, Supplier<Checkpoint> state, @Nullable LaterState stored, ByteString key) {}

  /** The checkpoint has no state. That is {@code unstored}, unless the zone has stored it. */
  private record Encrypted(
      Part part, Checkpoint named, UnstoredStates.@Nullable State unstored, ByteString ciphertext) {
    boolean isStale() {
      LaterState stored = part.stored();
      return stored != null && !stored.isUnchanged().getAsBoolean();
    }
  }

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
    move.isAheadOlder = peeked != null && peeked.isAheadOfLog();
    if (peeked != null && !moves.isEmpty() && move.job.holds(move.epoch)) {
      ByteString key = term.host().randomBytes(StateCipher.KEY_BYTES);
      parts.add(peeked.isStored() ? stored(move, key) : new Part(move, peeked::proved, null, key));
    }
    return --unanswered == 0;
  }

  private Part stored(Move move, ByteString key) {
    LaterState stored = term.state().jobs().stateLater(move.job);
    long step = move.job.step();
    Supplier<Checkpoint> read =
        () ->
            Checkpoint.newBuilder()
                .setState(requireNonNullElse(stored.read().get(), ByteString.EMPTY))
                .setStep(step)
                .build();
    return new Part(move, read, stored, key);
  }

  /**
   * Reads, hashes and encrypts on another thread. Then each move that can go has its {@link
   * SentAhead}, and there is a call unless none can.
   */
  void encrypt(UnstoredStates unstored, Runnable then) {
    List<Part> all = List.copyOf(parts);
    parts.clear();
    long nowMs = term.nowMs();
    Consumer<List<Encrypted>> onEncrypted =
        encrypted -> {
          var wanted = new ArrayList<Encrypted>(encrypted.size());
          for (Encrypted each : encrypted) {
            if (!moves.isEmpty() && !each.isStale()) {
              wanted.add(each);
            } else if (each.unstored() != null) {
              each.unstored().release();
            }
          }
          call = wanted.isEmpty() ? null : pack(wanted);
          then.run();
        };
    term.sidework().encrypt(bytes, () -> encrypt(all, unstored, nowMs), onEncrypted);
  }

  private static List<Encrypted> encrypt(List<Part> parts, UnstoredStates unstored, long nowMs) {
    var encrypted = new ArrayList<Encrypted>(parts.size());
    for (Part part : parts) {
      Checkpoint state = part.state().get();
      int size = state.getState().size();
      // The window goes by a move's expected size, so it does not bound a state that has grown
      // much.
      if (size >= Store.LEAST_LARGE_BYTES && size <= 2 * part.move().stateBytes) {
        encrypted.add(
            new Encrypted(
                part,
                state.toBuilder().clearState().setUnstoredBytes(size).build(),
                part.stored() == null ? unstored.keep(state, nowMs) : null,
                StateCipher.encrypt(part.key(), state.getState())));
      }
    }
    return encrypted;
  }

  private PeerCall pack(List<Encrypted> encrypted) {
    long id = term.host().randomBytes(Long.BYTES).asReadOnlyByteBuffer().getLong();
    var states = StatesAhead.newBuilder().setBatch(id);
    var listed = new HashSet<List<String>>();
    for (Encrypted each : encrypted) {
      Move move = each.part().move();
      move.ahead =
          new SentAhead(
              AheadKey.newBuilder()
                  .setBatch(id)
                  .setIndex(states.getCiphertextsCount())
                  .setKey(each.part().key())
                  .build(),
              each.ciphertext().size(),
              each.named(),
              each.unstored());
      states.addCiphertexts(each.ciphertext());
      if (listed.add(List.of(move.job.kind(), move.job.labels()))) {
        states.addKinds(move.job.kind()).addLabels(move.job.labels());
      }
    }
    return PeerCall.newBuilder().setAhead(states).build();
  }
}
