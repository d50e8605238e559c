package custody.core.zone;

import com.google.protobuf.ByteString;
import custody.api.MoveReply;
import custody.api.MoveRequest;
import custody.core.Key;
import custody.core.Store;
import custody.core.log.RefuseMove;
import custody.lineage.Hashes;
import org.jspecify.annotations.Nullable;

/** The requests to move a job that were refused, so that no repeat of one ever seals (R4). */
public final class RefusedMoves {
  private final Store store;

  RefusedMoves(Store store) {
    this.store = store;
  }

  public @Nullable MoveReply find(MoveRequest request) {
    return store.get(key(request), MoveReply.parser());
  }

  void add(RefuseMove command) {
    store.put(key(command.getRequest()), command.getReply());
  }

  /** No name has a line break, and the reason comes last. */
  private static ByteString key(MoveRequest request) {
    String rest = String.join("\n", request.getTo(), request.getRequestId(), request.getReason());
    return Key.of(Keys.REFUSED_MOVES, request.getJob(), request.getEpoch())
        .concat(Hashes.sha256(ByteString.copyFromUtf8(rest)));
  }
}
