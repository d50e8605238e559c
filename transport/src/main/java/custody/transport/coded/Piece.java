package custody.transport.coded;

import com.google.protobuf.ByteString;
import custody.api.carrier.Shard;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** A piece that the receiver has yet to confirm. It is sent in {@link Round}s. */
final class Piece {
  private static final int MOST_REPAIRED = 64;

  final Message message;

  /** It was begun before the report of a piece that the peer waits on. */
  boolean isReply;

  private final Cut cut;
  private long number = -1;
  private int nextIndex;
  private int needed;
  private @Nullable Round round;
  private long lastSequence;
  private boolean isWhole;

  /** A message, whose first piece names it to the receiver. */
  static final class Message {
    final byte[] bytes;
    final long topic;
    final long serial;
    final long queuedAt;
    private long firstPiece;

    Message(byte[] bytes, long topic, long serial, long queuedAt) {
      this.topic = topic;
      this.serial = serial;
      this.bytes = bytes;
      this.queuedAt = queuedAt;
    }
  }

  Piece(Message message, int part) {
    this.message = message;
    cut = Cut.of(message.bytes.length, part);
    needed = cut.dataShards();
  }

  int part() {
    return cut.part();
  }

  boolean isBegun() {
    return number >= 0;
  }

  /** The weight that the receiver must have room for, before the piece is begun. */
  int weight() {
    return cut.part() == 0 ? Cut.weight(cut.messageBytes()) : 0;
  }

  void begin(long number) {
    this.number = number;
    if (cut.part() == 0) {
      message.firstPiece = number;
    }
  }

  void topUp(int held) {
    needed = Math.clamp(cut.dataShards() - (long) held, 1, cut.dataShards());
    round = null;
    isReply = false;
    if (held == 0 || needed > MOST_REPAIRED) {
      // Data costs neither end any arithmetic, and repairs hold up all that arrives behind them.
      nextIndex = 0;
      needed = cut.dataShards();
    } else if (nextIndex + needed > ReedSolomon.SHARDS) {
      // The indexes come round again, and the receiver may hold any of them already.
      needed = cut.dataShards();
    }
  }

  Shard nextShard() {
    // The parity of a lone shard may as well be a copy.
    int index = cut.dataShards() == 1 ? 0 : nextIndex++ % ReedSolomon.SHARDS;
    return Shard.newBuilder()
        .setPiece(number)
        .setPart(cut.part())
        .setSinceFirst(number - message.firstPiece)
        .setMessageBytes(cut.messageBytes())
        .setIndex(index)
        .setData(index < cut.dataShards() ? cut.slice(message.bytes, index) : parity(index))
        .build();
  }

  boolean isRoundOver() {
    return round != null && round.isOver();
  }

  /** Returns how long to rest before the next shard. */
  long onSent(long sequence, LossModel losses, boolean mayOverflow) {
    lastSequence = sequence;
    if (round == null) {
      round = new Round(needed, losses.odds(needed, mayOverflow));
    }
    return round.onSent(sequence);
  }

  long lastSequence() {
    return lastSequence;
  }

  int bytes() {
    return cut.bytes();
  }

  int shardBytes() {
    return cut.sizeOf(0);
  }

  /** The message's next piece, if it has more. */
  @Nullable Piece next() {
    return cut.part() + 1 < Cut.parts(cut.messageBytes())
        ? new Piece(message, cut.part() + 1)
        : null;
  }

  boolean isWhole() {
    return isWhole;
  }

  void confirm() {
    isWhole = true;
  }

  private ByteString parity(int index) {
    var words = new long[cut.words()];
    IntFunction<long[]> data = i -> Cut.toWords(cut.slice(message.bytes, i), words);
    return Cut.toBytes(ReedSolomon.parity(data, cut.dataShards(), index, words.length));
  }
}
