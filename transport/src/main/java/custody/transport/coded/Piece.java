package custody.transport.coded;

import com.google.protobuf.ByteString;
import custody.api.carrier.Shard;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * A piece that the receiver has yet to confirm. It is sent in rounds: as many shards as the
 * receiver lacks, and then parity.
 */
final class Piece {
  final Message message;

  private final Cut cut;
  private long @Nullable [][] words;
  private long number = -1;
  private int nextIndex;
  private int needed;
  private int sentInRound;
  private int roundShards;
  private long lastSequence;
  private long lastSentAt;
  private boolean isWhole;

  /** A message, whose first piece names it to the receiver. */
  static final class Message {
    final byte[] bytes;
    final long queuedAt;
    private long firstPiece;

    Message(byte[] bytes, long queuedAt) {
      this.bytes = bytes;
      this.queuedAt = queuedAt;
    }
  }

  Piece(Message message, int part) {
    this.message = message;
    cut = new Cut(message.bytes.length, part);
    beginRound(0);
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

  void beginRound(int held) {
    needed = Math.clamp(cut.dataShards() - (long) held, 1, cut.dataShards());
    sentInRound = 0;
    roundShards = Integer.MAX_VALUE;
    if (held == 0) {
      nextIndex = 0; // Data costs neither end any arithmetic.
    }
  }

  Shard nextShard(LossModel losses, double between) {
    int index = nextIndex++ % ReedSolomon.SHARDS;
    if (++sentInRound == needed) {
      roundShards = needed + losses.parityFor(needed, between);
    }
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
    return sentInRound >= roundShards;
  }

  boolean needsRest(LossModel losses) {
    return sentInRound >= needed && losses.restsBefore(sentInRound - needed, needed);
  }

  void onSent(long sequence, long now) {
    lastSequence = sequence;
    lastSentAt = now;
  }

  long lastSequence() {
    return lastSequence;
  }

  long lastSentAt() {
    return lastSentAt;
  }

  int bytes() {
    return cut.bytes();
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
    if (words == null) {
      words = new long[cut.dataShards()][];
      Arrays.setAll(words, i -> cut.toWords(cut.slice(message.bytes, i)));
    }
    return Cut.toBytes(ReedSolomon.parity(words, index, cut.words()));
  }
}
