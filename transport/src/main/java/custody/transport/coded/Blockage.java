package custody.transport.coded;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedOutputStream;
import custody.api.carrier.Datagram;
import org.jspecify.annotations.Nullable;

/**
 * Keeps small datagrams from vouching for a path that drops big ones, as after a fall in its MTU.
 * While the oldest piece gets no further, every datagram is padded to full size. On such a path the
 * link then falls silent, and its callers turn to gRPC. On any other it only wastes a few bytes.
 */
final class Blockage {
  private static final long STUCK_US = 2_000_000;

  /** A piece that has only waited for its turn is not stuck. */
  private static final int STUCK_SHARDS = 8;

  private static final ByteString ZEROS = ByteString.copyFrom(new byte[2 * Cut.SHARD_BYTES]);

  private @Nullable Piece oldest;
  private int held;
  private int shardsSince;
  private long since;
  private boolean isStuck;
  private int largestBytes;

  void onSent(Piece piece) {
    shardsSince += piece == oldest ? 1 : 0;
  }

  /** One whose shards are as big has got through, so the oldest has only been unlucky. */
  void onConfirmed(Piece piece) {
    if (oldest != null && piece.shardBytes() >= oldest.shardBytes()) {
      oldest = null;
    }
  }

  /** A report has news, and says how many shards have arrived of the oldest unconfirmed piece. */
  void onReport(@Nullable Piece piece, int nowHeld, boolean wasCut, long now) {
    if (piece != oldest || nowHeld > held || (wasCut && !isStuck)) {
      oldest = piece;
      held = nowHeld;
      shardsSince = 0;
      since = now;
    }
    isStuck = shardsSince >= STUCK_SHARDS && now - since > STUCK_US;
  }

  Datagram finish(Datagram.Builder content) {
    Datagram datagram = content.build();
    largestBytes = Math.max(largestBytes, datagram.getSerializedSize());
    // The padding's tag takes a byte, and its length one or two.
    int spare = largestBytes - datagram.getSerializedSize() - 1;
    return isStuck && spare > 1
        ? content
            .setPadding(ZEROS.substring(0, spare - CodedOutputStream.computeUInt32SizeNoTag(spare)))
            .build()
        : datagram;
  }
}
