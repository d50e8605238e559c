package custody.lineage;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;

/** SHA-256, plain and with RFC 6962's prefixes. */
public final class Hashes {
  public static final int BYTES = 32;
  public static final int SALT_BYTES = 16;

  private static final byte LEAF_PREFIX = 0;
  private static final byte NODE_PREFIX = 1;
  private static final ThreadLocal<Hasher> HASHERS = ThreadLocal.withInitial(Hasher::new);

  private Hashes() {}

  public static ByteString sha256(ByteString data) {
    return HASHERS.get().add(data).finish();
  }

  /** The hash of a job's state. The salt travels only with the state, so nobody can guess it. */
  public static ByteString state(ByteString salt, ByteString state) {
    return HASHERS.get().add(salt).add(state).finish();
  }

  /** The hash of a leaf, which is also a record's hash. */
  public static ByteString leaf(ByteString data) {
    return HASHERS.get().add(LEAF_PREFIX).add(data).finish();
  }

  static ByteString node(ByteString left, ByteString right) {
    return HASHERS.get().add(NODE_PREFIX).add(left).add(right).finish();
  }

  /** Allocates nothing but its result, for inputs the size of a record. */
  private static final class Hasher {
    private final byte[] scratch = new byte[1024];
    private final MessageDigest digest;

    Hasher() {
      try {
        digest = MessageDigest.getInstance("SHA-256");
      } catch (NoSuchAlgorithmException e) {
        throw new AssertionError("every JDK has SHA-256", e);
      }
    }

    Hasher add(byte prefix) {
      digest.update(prefix);
      return this;
    }

    Hasher add(ByteString data) {
      if (data.size() <= scratch.length) {
        data.copyTo(scratch, 0);
        digest.update(scratch, 0, data.size());
      } else {
        data.asReadOnlyByteBufferList().forEach(digest::update);
      }
      return this;
    }

    ByteString finish() {
      return UnsafeByteOperations.unsafeWrap(digest.digest());
    }
  }
}
