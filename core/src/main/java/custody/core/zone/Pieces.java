package custody.core.zone;

import com.google.protobuf.ByteString;
import com.google.protobuf.BytesValue;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.UnsafeByteOperations;
import custody.api.Encodings;
import custody.core.Key;
import custody.core.Refused;
import custody.core.Store;
import custody.core.log.Command;
import custody.core.log.Piece;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The part that the log has so far of one big command. It is stored only if a batch catches it. */
public final class Pieces {
  private final Store store;
  private final List<ByteString> pieces = new ArrayList<>();
  private int stored;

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

  /** The command that this piece would complete, if it is the last of one. */
  public @Nullable Command completedBy(Piece piece) {
    if (!piece.getLast() || piece.getNumber() != pieces.size()) {
      return null;
    }
    byte[] whole = ByteString.copyFrom(pieces).concat(piece.getBytes()).toByteArray();
    try {
      return Encodings.parse(UnsafeByteOperations.unsafeWrap(whole), Command.parser());
    } catch (InvalidProtocolBufferException e) {
      throw new IllegalStateException("the log's pieces make no command", e);
    }
  }

  /** Returns the command, once it is whole. */
  @Nullable Command add(Piece piece) {
    if (piece.getNumber() == 0) {
      erase();
    }
    if (piece.getNumber() != pieces.size()) {
      throw Refused.notNow("a piece of a big command is missing; try again");
    }
    Command whole = completedBy(piece);
    if (whole != null) {
      erase();
    } else if (!piece.getBytes().isEmpty()) {
      pieces.add(piece.getBytes());
    }
    return whole;
  }

  private void erase() {
    for (; stored > 0; stored--) {
      store.delete(Key.of(Keys.PIECES, stored - 1));
    }
    pieces.clear();
  }

  private void writeHeldBack() {
    for (; stored < pieces.size(); stored++) {
      store.put(Key.of(Keys.PIECES, stored), BytesValue.of(pieces.get(stored)));
    }
  }
}
