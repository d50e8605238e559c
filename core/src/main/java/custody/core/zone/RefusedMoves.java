package custody.core.zone;

import com.google.protobuf.ByteString;
import custody.api.MoveReply;
import custody.api.MoveRequest;
import custody.core.Key;
import custody.core.Refused;
import custody.core.Store;
import custody.core.log.RefuseMove;
import custody.core.rows.ZoneRow;
import custody.lineage.Hashes;
import org.jspecify.annotations.Nullable;

/**
 * The requests to move a job that were refused, so that no repeat of one ever seals (R4). None is
 * ever forgotten, and a caller can invent any number, so their room grows only with real history.
 */
public final class RefusedMoves {
  /** Both are part of what an entry means. This is about half a million refusals. */
  static final long FIRST_BYTES = 64 << 20;

  static final int BYTES_FOR_EACH_LEAF = 128;

  private final Store store;
  private final ZoneRow.Builder zone;

  RefusedMoves(Store store, ZoneRow.Builder zone) {
    this.store = store;
    this.zone = zone;
  }

  public @Nullable MoveReply find(MoveRequest request) {
    return store.get(key(request), MoveReply.parser());
  }

  /** Without room the request gets no outcome, so it is promised nothing. */
  void add(RefuseMove command, long leaves) {
    ByteString key = key(command.getRequest());
    MoveReply reply = command.getReply();
    if (command.getIfRoom()) {
      long bytes = zone.getRefusalBytes() + key.size() + reply.getSerializedSize();
      if (bytes > FIRST_BYTES + BYTES_FOR_EACH_LEAF * leaves) {
        throw Refused.unavailable(
            "the move would be refused as %s, but this zone has no room to remember more refusals;"
                    .formatted(reply.getOutcome())
                + " stop whatever keeps asking for moves that cannot be made");
      }
      zone.setRefusalBytes(bytes);
    }
    store.put(key, reply);
  }

  /** No name has a line break, and the reason comes last. */
  private static ByteString key(MoveRequest request) {
    String rest = String.join("\n", request.getTo(), request.getRequestId(), request.getReason());
    return Key.of(Keys.REFUSED_MOVES, request.getJob(), request.getEpoch())
        .concat(Hashes.sha256(ByteString.copyFromUtf8(rest)));
  }
}
