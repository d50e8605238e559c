package custody.transport.coded;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;

/**
 * Where one piece lies in its message, and the size of its shards. Both ends work it out.
 *
 * @param dataShards how many shards make the piece whole
 */
record Cut(int messageBytes, int part, int pieceBytes, int dataShards, int words) {
  /**
   * With its headers it fits QUIC's least packet, so a handshake proves that shards get through.
   */
  static final int SHARD_BYTES = 1128;

  private static final int PIECE_BYTES = 128 * SHARD_BYTES;

  static Cut of(int messageBytes, int part) {
    int pieceBytes = Math.ceilDiv(messageBytes, parts(messageBytes));
    int shards = Math.ceilDiv(pieceBytes, SHARD_BYTES);
    return new Cut(
        messageBytes, part, pieceBytes, shards, Math.ceilDiv(pieceBytes, Long.BYTES * shards));
  }

  static int parts(int messageBytes) {
    return Math.ceilDiv(messageBytes, PIECE_BYTES);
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

  long[] toWords(ByteString shard) {
    return toWords(shard, new long[words]);
  }

  static long[] toWords(ByteString shard, long[] words) {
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
