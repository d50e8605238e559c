package custody.transport.coded;

import com.google.protobuf.ByteString;
import custody.api.carrier.Shard;
import org.jspecify.annotations.Nullable;

/** A piece that the receiver has yet to confirm. It is sent in {@link Round}s. */
final class Piece {
  private static final int MOST_REPAIRED = 64;

  /** What has missed its deadline goes behind what can still meet it. */
  private static final long LATE_US = 1_000_000;

  /** Big messages get longer, or on a narrow link each would be overtaken just before its end. */
  private static final long LATE_US_PER_BYTE = 20;

  final Message message;

  /** It was begun before the report of a piece that the peer waits on. */
  boolean isReply;

  private final Cut cut;
  private long number = -1;
  private int nextIndex;
  private int needed;
  private @Nullable Round round;
  private long lastSequence;
  private long deadline;
  private boolean isWhole;

  /** A message, whose first piece names it to the receiver. */
  static final class Message {
    final byte[] bytes;
    final long topic;
    final long serial;
    final boolean inBackground;
    private long waitingSince;
    private long firstPiece;

    Message(byte[] bytes, long topic, long serial, long queuedAt, boolean inBackground) {
      this.inBackground = inBackground;
      this.topic = topic;
      this.serial = serial;
      this.bytes = bytes;
      waitingSince = queuedAt;
    }

    /** Unless it is small enough to be urgent. */
    Priority priority() {
      return inBackground ? Priority.SPARE : Priority.PROMPT;
    }

    /** Whether it has waited long to be begun, or to be finished since. */
    boolean isLate(long now) {
      return now - waitingSince > LATE_US + LATE_US_PER_BYTE * bytes.length;
    }
  }

  Piece(Message message, boolean isLarge, int part) {
    this.message = message;
    cut = Cut.of(message.bytes.length, isLarge, part);
    needed = cut.dataShards();
  }

  int part() {
    return cut.part();
  }

  /** For its turns on the uplink. It counts from when the piece is first its link's next. */
  long deadline(Turns turns) {
    if (deadline == 0) {
      int bytes = part() > 0 ? bytes() : Math.min(cut.messageBytes(), Cut.LARGE_PIECE_BYTES);
      deadline = turns.deadlineOf(bytes, message.priority(), part() > 0);
    }
    return deadline;
  }

  boolean isBegun() {
    return number >= 0;
  }

  /** The weight that the receiver must have room for, before the piece is begun. */
  int weight() {
    return cut.part() == 0 ? Cut.weight(cut.messageBytes()) : 0;
  }

  void begin(long number, long now) {
    this.number = number;
    if (cut.part() == 0) {
      message.firstPiece = number;
      message.waitingSince = message.isLate(now) ? message.waitingSince : now;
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
        .setLarge(cut.isLarge())
        .setIndex(index)
        .setData(index < cut.dataShards() ? cut.slice(message.bytes, index) : parity(index))
        .build();
  }

  boolean isRoundOver() {
    return round != null && round.isOver();
  }

  /** Returns how long to rest before the next shard. */
  long onSent(long sequence, Path path, boolean isUrgent, boolean isAmongMany, long now) {
    lastSequence = sequence;
    if (round == null) {
      round =
          new Round(needed, cut.parts(), path.odds(needed, isUrgent, now), message.inBackground);
      // It is too late to be saved a second trip, and its parity would only hold up the others.
      if (isAmongMany
          && message.bytes.length <= WaitingPieces.URGENT_BYTES
          && message.isLate(now)) {
        round.leaveOutParity();
      }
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
    return cut.part() + 1 < cut.parts() ? new Piece(message, cut.isLarge(), cut.part() + 1) : null;
  }

  boolean isWhole() {
    return isWhole;
  }

  void confirm() {
    isWhole = true;
  }

  private ByteString parity(int index) {
    return Cut.toBytes(
        ReedSolomon.parity(cut.reader(message.bytes), cut.dataShards(), index, cut.words()));
  }
}
