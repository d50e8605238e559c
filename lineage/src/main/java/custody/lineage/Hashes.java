package custody.lineage;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.nio.ByteBuffer;
import java.security.DigestException;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.security.Provider;
import org.jspecify.annotations.Nullable;

/** SHA-256, plain and with RFC 6962's prefixes. */
public final class Hashes {
  public static final int BYTES = 32;
  public static final int SALT_BYTES = 16;

  private static final byte LEAF_PREFIX = 0;
  private static final byte NODE_PREFIX = 1;
  private static final ThreadLocal<Hasher> HASHERS = ThreadLocal.withInitial(Hasher::new);
  private static final ThreadLocal<byte[]> PARTS =
      ThreadLocal.withInitial(() -> new byte[32 << 10]);

  private static volatile boolean isAlwaysNative;

  private Hashes() {}

  /**
   * Has AWS-LC hash short inputs too. In a JVM that never optimizes its code that is four to six
   * times as fast, and in any other it is slower.
   */
  public static void alwaysUseNativeCode() {
    isAlwaysNative = true;
  }

  public static ByteString sha256(ByteString data) {
    return HASHERS.get().add(data).finish();
  }

  /** The hash of a job's state. The salt travels only with the state, so nobody can guess it. */
  public static ByteString state(ByteString salt, ByteString state) {
    return HASHERS.get().add(salt).add(state).finish();
  }

  /** The same, of a state that comes in parts. */
  public static final class OfState {
    private final Hasher hasher = new Hasher();

    public OfState(ByteString salt) {
      hasher.add(salt);
    }

    public void add(ByteString part) {
      hasher.add(part);
    }

    public ByteString finish() {
      return hasher.finish();
    }
  }

  /** The hash of a leaf, which is also a record's hash. */
  public static ByteString leaf(ByteString data) {
    return HASHERS.get().add(LEAF_PREFIX).add(data).finish();
  }

  static ByteString node(ByteString left, ByteString right) {
    return HASHERS.get().add(NODE_PREFIX).add(left).add(right).finish();
  }

  /** Hashes two neighbouring hashes of an array into another place in it. */
  static void node(byte[] hashes, int leftAt, int parentAt) {
    HASHERS.get().add(NODE_PREFIX).add(hashes, leftAt, 2 * BYTES).finish(hashes, parentAt);
  }

  /**
   * Gathers inputs the size of a record, so that the digest takes them in one call, and allocates
   * nothing but its result.
   */
  private static final class Hasher {
    private final byte[] gathered = new byte[512];
    private final MessageDigest ofRecords = sha256Of(null);
    private @Nullable MessageDigest ofStates;
    private MessageDigest digest = ofRecords;
    private int size;

    /** Falls back on the JDK's. */
    private static MessageDigest sha256Of(@Nullable Provider provider) {
      try {
        return provider == null || provider.getService("MessageDigest", "SHA-256") == null
            ? MessageDigest.getInstance("SHA-256")
            : MessageDigest.getInstance("SHA-256", provider);
      } catch (NoSuchAlgorithmException e) {
        throw new AssertionError("every JDK has SHA-256", e);
      }
    }

    /** The JDK's uses the processor's SHA instructions only once it has been optimised. */
    private MessageDigest ofStates() {
      if (ofStates == null) {
        ofStates = sha256Of(Ed25519.provider());
      }
      return ofStates;
    }

    Hasher add(byte prefix) {
      gathered[size++] = prefix;
      return this;
    }

    Hasher add(byte[] data, int at, int bytes) {
      System.arraycopy(data, at, gathered, size, bytes);
      size += bytes;
      return this;
    }

    Hasher add(ByteString data) {
      if (data.size() <= gathered.length - size) {
        data.copyTo(gathered, size);
        size += data.size();
      } else {
        digest = ofStates();
        update();
        data.asReadOnlyByteBufferList().forEach(this::addInParts);
      }
      return this;
    }

    /** Given a read-only buffer, the digest would first copy all of it into a new array. */
    private void addInParts(ByteBuffer data) {
      byte[] part = PARTS.get();
      while (data.hasRemaining()) {
        int bytes = Math.min(part.length, data.remaining());
        data.get(part, 0, bytes);
        digest.update(part, 0, bytes);
      }
    }

    ByteString finish() {
      var hash = new byte[BYTES];
      finish(hash, 0);
      return UnsafeByteOperations.unsafeWrap(hash);
    }

    void finish(byte[] into, int at) {
      update();
      try {
        digest.digest(into, at, BYTES);
        digest = ofRecords;
      } catch (DigestException e) {
        throw new AssertionError("there is room for the hash", e);
      }
    }

    private void update() {
      if (isAlwaysNative) {
        digest = ofStates();
      }
      digest.update(gathered, 0, size);
      size = 0;
    }
  }
}
