package custody.core;

import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import custody.api.JobCopy;
import custody.api.Parcel;
import custody.core.log.Checkpoint;
import custody.core.log.Command;
import custody.core.log.Piece;
import java.util.ArrayList;
import java.util.List;

/**
 * Cuts a command that has a big state into pieces for the log. They are slices of the state itself,
 * so that no replica stalls to copy it, or to hash it all at once.
 */
public final class Cutting {
  /** For a state of 1 MiB, pieces would add about 27 ms to its own move, and spare others less. */
  private static final int WHOLE_BYTES = 1280 << 10;

  static final int PIECE_BYTES = 128 << 10;

  private Cutting() {}

  /** Empty if the command may enter the log whole. */
  public static List<Piece> piecesOf(Command command) {
    List<ByteString> states = statesOf(command);
    if (command.getSerializedSize() <= WHOLE_BYTES || states.isEmpty()) {
      return List.of();
    }
    int biggest = 0;
    for (int i = 1; i < states.size(); i++) {
      biggest = states.get(i).size() > states.get(biggest).size() ? i : biggest;
    }
    Command rest = withState(command, biggest, ByteString.EMPTY);
    boolean isOneState = rest.getSerializedSize() <= WHOLE_BYTES;
    List<Piece.Builder> pieces = slice(isOneState ? states.get(biggest) : command.toByteString());
    if (isOneState) {
      pieces.getLast().setRest(rest).setStateIndex(biggest);
    }
    if (isOneState && command.hasReceive()) {
      pieces.getFirst().setSalt(command.getReceive().getEnvelopes().getParcels(biggest).getSalt());
    }
    return pieces.stream().map(Piece.Builder::build).toList();
  }

  private static List<Piece.Builder> slice(ByteString bytes) {
    var pieces = new ArrayList<Piece.Builder>();
    for (int from = 0; from < bytes.size(); from += PIECE_BYTES) {
      ByteString slice = bytes.substring(from, Math.min(bytes.size(), from + PIECE_BYTES));
      pieces.add(Piece.newBuilder().setNumber(pieces.size()).setBytes(slice));
    }
    pieces.getLast().setLast(true);
    return pieces;
  }

  /** Takes the last piece, and the bytes of them all. */
  public static Command join(Piece last, ByteString bytes) {
    return last.hasRest()
        ? withState(last.getRest(), last.getStateIndex(), bytes)
        : Store.parse(bytes, Command.parser());
  }

  static List<ByteString> statesOf(Command command) {
    return switch (command.getCommandCase()) {
      case PIECE -> List.of(command.getPiece().getBytes());
      case CREATE -> List.of(command.getCreate().getState());
      case CHECKPOINT -> List.of(command.getCheckpoint().getState());
      case SEAL -> Lists.transform(command.getSeal().getCheckpointsList(), Checkpoint::getState);
      case RECEIVE ->
          Lists.transform(command.getReceive().getEnvelopes().getParcelsList(), Parcel::getState);
      case STORE_COPIES ->
          Lists.transform(command.getStoreCopies().getCopiesList(), JobCopy::getState);
      case STORE_AHEAD -> command.getStoreAhead().getCiphertextsList();
      default -> List.of();
    };
  }

  private static Command withState(Command command, int index, ByteString state) {
    Command.Builder changed = command.toBuilder();
    setState(changed, index, state);
    return changed.build();
  }

  static void setState(Command.Builder changed, int index, ByteString state) {
    switch (changed.getCommandCase()) {
      case PIECE -> changed.getPieceBuilder().setBytes(state);
      case CREATE -> changed.getCreateBuilder().setState(state);
      case CHECKPOINT -> changed.getCheckpointBuilder().setState(state);
      case SEAL -> changed.getSealBuilder().getCheckpointsBuilder(index).setState(state);
      case RECEIVE ->
          changed
              .getReceiveBuilder()
              .getEnvelopesBuilder()
              .getParcelsBuilder(index)
              .setState(state);
      case STORE_COPIES -> changed.getStoreCopiesBuilder().getCopiesBuilder(index).setState(state);
      case STORE_AHEAD -> changed.getStoreAheadBuilder().setCiphertexts(index, state);
      default -> throw new IllegalStateException(changed.getCommandCase() + " has no state");
    }
  }
}
