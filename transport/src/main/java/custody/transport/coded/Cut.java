package custody.transport.coded;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.LongBuffer;
import java.util.Arrays;
import java.util.function.IntFunction;

/**
 * Where one piece lies in its message, and the size of its shards. Both ends work it out.
 *
 * @param isLarge whether the shards are for large packets
 * @param dataShards how many shards make the piece whole
 */
record Cut(int messageBytes, boolean isLarge, int part, int pieceBytes, int dataShards, int words) {
  /**
   * With its headers it fits QUIC's least packet, so a handshake proves that shards get through.
   */
  static final int SHARD_BYTES = 1128;

  /** With its headers it fits {@link CodedLink#LARGE_PACKET_BYTES}. */
  private static final int LARGE_SHARD_BYTES = 1368;

  static final int PIECE_BYTES = 128 * SHARD_BYTES;

  /** A drain's run is one such piece, which needs less parity than two halves. */
  static final int LARGE_PIECE_BYTES = 200 * LARGE_SHARD_BYTES;

  static Cut of(int messageBytes, boolean isLarge, int part) {
    int pieceBytes = Math.ceilDiv(messageBytes, parts(messageBytes, isLarge));
    int shards = Math.ceilDiv(pieceBytes, isLarge ? LARGE_SHARD_BYTES : SHARD_BYTES);
    int words = Math.ceilDiv(pieceBytes, Long.BYTES * shards);
    return new Cut(messageBytes, isLarge, part, pieceBytes, shards, words);
  }

  static int parts(int messageBytes, boolean isLarge) {
    return Math.ceilDiv(messageBytes, isLarge ? LARGE_PIECE_BYTES : PIECE_BYTES);
  }

  /** How many pieces its message has. */
  int parts() {
    return parts(messageBytes, isLarge);
  }

  /** What a message counts for in a receiver's memory. */
  static int weight(int messageBytes) {
    return messageBytes + 256;
  }

  int bytes() {
    return start(dataShards) - start(0);
  }

  /** A data shard. The last ones may be short, or empty. */
  ByteString slice(byte[] message, int index) {
    return UnsafeByteOperations.unsafeWrap(message, start(index), sizeOf(index));
  }

  void copyInto(byte[] message, int index, ByteString shard) {
    shard.substring(0, sizeOf(index)).copyTo(message, start(index));
  }

  int sizeOf(int index) {
    return index < dataShards ? start(index + 1) - start(index) : words * Long.BYTES;
  }

  /** Gives each data shard as words, which are good until the next is asked for. */
  IntFunction<long[]> reader(byte[] message) {
    var shard = new long[words];
    LongBuffer piece =
        ByteBuffer.wrap(message, start(0), bytes()).order(ByteOrder.LITTLE_ENDIAN).asLongBuffer();
    return index -> {
      if ((index + 1) * words > piece.limit()) {
        return toWords(slice(message, index), shard);
      }
      piece.get(index * words, shard);
      return shard;
    };
  }

  long[] toWords(ByteString shard) {
    return toWords(shard, new long[words]);
  }

  private static long[] toWords(ByteString shard, long[] words) {
    int whole = shard.size() / Long.BYTES;
    Arrays.fill(words, whole, words.length, 0);
    shard.asReadOnlyByteBuffer().order(ByteOrder.LITTLE_ENDIAN).asLongBuffer().get(words, 0, whole);
    for (int i = whole * Long.BYTES; i < shard.size(); i++) {
      words[whole] |= Byte.toUnsignedLong(shard.byteAt(i)) << (i % Long.BYTES * Byte.SIZE);
    }
    return words;
  }

  static ByteString toBytes(long[] words) {
    var bytes = new byte[words.length * Long.BYTES];
    ByteBuffer.wrap(bytes).order(ByteOrder.LITTLE_ENDIAN).asLongBuffer().put(words);
    return UnsafeByteOperations.unsafeWrap(bytes);
  }

  private int start(int index) {
    int offset = Math.min(pieceBytes, index * words * Long.BYTES);
    return Math.min(messageBytes, part * pieceBytes + offset);
  }
}
