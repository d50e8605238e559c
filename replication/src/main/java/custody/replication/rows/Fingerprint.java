package custody.replication.rows;

import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import custody.replication.proto.Span;

/** Sums up consecutive rows, so that two replicas can compare them without sending them. */
final class Fingerprint {
  private static final int HASH_BYTES = 16;

  private final Hasher hasher = Hashing.sha256().newHasher();
  private long bytes;

  void add(byte[] key, byte[] value) {
    hasher.putInt(key.length).putBytes(key).putInt(value.length).putBytes(value);
    bytes += key.length + value.length;
  }

  long bytes() {
    return bytes;
  }

  /** Call it once. */
  Span upTo(ByteString limit) {
    return Span.newBuilder()
        .setLimit(limit)
        .setBytes(bytes)
        .setHash(ByteString.copyFrom(hasher.hash().asBytes(), 0, HASH_BYTES))
        .build();
  }
}
