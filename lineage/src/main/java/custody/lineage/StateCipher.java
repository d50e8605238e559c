package custody.lineage;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.security.GeneralSecurityException;
import javax.crypto.Cipher;
import javax.crypto.spec.IvParameterSpec;
import javax.crypto.spec.SecretKeySpec;

/**
 * Hides a state that goes ahead of its Seal, with AES-256-CTR from a counter of 0. So a key must be
 * random, and encrypt nothing else. There is no tag, since the Seal has the state's hash.
 */
public final class StateCipher {
  public static final int KEY_BYTES = 32;

  /** The JVM uses the processor's AES for whole arrays only once it has seen thousands of calls. */
  private static final int CALL_BYTES = 4 << 10;

  private static final IvParameterSpec ZERO = new IvParameterSpec(new byte[16]);
  private static final ThreadLocal<Cipher> CIPHERS = ThreadLocal.withInitial(StateCipher::create);

  private StateCipher() {}

  public static ByteString encrypt(ByteString key, ByteString state) {
    return crypt(key, state);
  }

  /** A wrong key gives noise, and no error. */
  public static ByteString decrypt(ByteString key, ByteString ciphertext) {
    return crypt(key, ciphertext);
  }

  @SuppressWarnings("deprecation") // Its replacement would copy each part twice.
  private static ByteString crypt(ByteString key, ByteString input) {
    var output = new byte[input.size()];
    // The JDK would copy what it is asked to encrypt in place.
    var part = new byte[CALL_BYTES];
    try {
      Cipher cipher = CIPHERS.get();
      cipher.init(Cipher.ENCRYPT_MODE, new SecretKeySpec(key.toByteArray(), "AES"), ZERO);
      for (int done = 0; done < output.length; done += CALL_BYTES) {
        int bytes = Math.min(CALL_BYTES, output.length - done);
        input.copyTo(part, done, 0, bytes);
        cipher.update(part, 0, bytes, output, done);
      }
    } catch (GeneralSecurityException e) {
      throw new IllegalArgumentException("a state's key is not one of AES", e);
    }
    return UnsafeByteOperations.unsafeWrap(output);
  }

  private static Cipher create() {
    try {
      return Cipher.getInstance("AES/CTR/NoPadding");
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("this Java has no AES", e);
    }
  }
}
