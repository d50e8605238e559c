package custody.core.zone;

import com.google.common.collect.Iterables;
import com.google.protobuf.ByteString;
import com.google.protobuf.BytesValue;
import custody.core.Committed;
import custody.core.Cutting;
import custody.core.Key;
import custody.core.Refused;
import custody.core.Store;
import custody.core.log.Command;
import custody.core.log.Piece;
import custody.lineage.Hashes;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The part that the log has so far of one big command. It is stored only if a batch catches it. */
public final class Pieces {
  private final Store store;
  private final List<ByteString> pieces = new ArrayList<>();
  private int stored;
  private ByteString salt = ByteString.EMPTY;

  /** Of the salt and the pieces so far. It is not stored, and then the whole is hashed at once. */
  private Hashes.@Nullable OfState hash;

  Pieces(Store store) {
    this.store = store;
    store.forEach(
        Key.of(Keys.PIECES), BytesValue.parser(), (_, piece) -> pieces.add(piece.getValue()));
    stored = pieces.size();
    store.holdBack(this::writeHeldBack);
  }

  /** Erases what an earlier leader left unfinished, which may hold a state. */
  public Command.Builder abandon() {
    return Command.newBuilder().setPiece(Piece.getDefaultInstance());
  }

  public boolean isUnfinished() {
    return !pieces.isEmpty();
  }

  /** The big commands that applying this entry would complete. */
  public List<Command> completedBy(Committed entry) {
    var soFar = new ArrayList<>(pieces);
    var whole = new ArrayList<Command>();
    for (Command command : Iterables.filter(entry.commands(), Command::hasPiece)) {
      Piece piece = command.getPiece();
      if (piece.getNumber() == 0) {
        soFar.clear();
      }
      if (piece.getNumber() == soFar.size()) {
        soFar.add(piece.getBytes());
        if (piece.getLast()) {
          whole.add(Cutting.join(piece, ByteString.copyFrom(soFar)));
        }
      }
    }
    return whole;
  }

  /** It copies nothing. */
  private ByteString bytesThrough(Piece last) {
    return ByteString.copyFrom(pieces).concat(last.getBytes());
  }

  /** Returns the command as an entry of its own, once it is whole. */
  @Nullable Committed add(Piece piece, long timeMs) {
    if (piece.getNumber() == 0) {
      erase();
      salt = piece.getSalt();
      hash = piece.hasSalt() ? new Hashes.OfState(salt) : null;
    }
    if (piece.getNumber() != pieces.size()) {
      throw Refused.notNow("a piece of a big command is missing; try again");
    }
    if (hash != null) {
      hash.add(piece.getBytes());
    }
    if (piece.getLast()) {
      return finish(piece, timeMs);
    }
    if (!piece.getBytes().isEmpty()) {
      pieces.add(piece.getBytes());
    }
    return null;
  }

  @SuppressWarnings("ReferenceEquality") // Only these very bytes are known to have that hash.
  private Committed finish(Piece last, long timeMs) {
    ByteString bytes = bytesThrough(last);
    ByteString known = hash == null ? null : hash.finish();
    ByteString knownSalt = salt;
    erase();
    return new Committed(
        Committed.entry(timeMs, List.of(Cutting.join(last, bytes))),
        parcel ->
            known != null && parcel.getState() == bytes && parcel.getSalt().equals(knownSalt)
                ? known
                : Parcels.hashOf(parcel));
  }

  private void erase() {
    for (; stored > 0; stored--) {
      store.delete(Key.of(Keys.PIECES, stored - 1));
    }
    pieces.clear();
    salt = ByteString.EMPTY;
    hash = null;
  }

  private void writeHeldBack() {
    for (; stored < pieces.size(); stored++) {
      store.put(Key.of(Keys.PIECES, stored), BytesValue.of(pieces.get(stored)));
    }
  }
}
