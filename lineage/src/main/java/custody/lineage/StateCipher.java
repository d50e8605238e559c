package custody.lineage;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.security.GeneralSecurityException;
import java.security.Provider;
import java.util.Arrays;
import javax.crypto.Cipher;
import javax.crypto.spec.GCMParameterSpec;
import javax.crypto.spec.SecretKeySpec;

/**
 * Hides a state that goes ahead of its Seal, with AES-256-CTR from a counter of 2. So a key must be
 * random, and encrypt nothing else. There is no tag, since the Seal has the state's hash.
 *
 * <p>The JDK's AES is a hundred times slower until the optimizing compiler has reached it, and on a
 * small machine that never runs. AWS-LC offers no CTR. But GCM with a nonce of zeros is exactly
 * this, followed by a tag, which is wiped.
 */
public final class StateCipher {
  public static final int KEY_BYTES = 32;

  private static final String GCM = "AES/GCM/NoPadding";
  private static final int TAG_BYTES = 16;
  private static final GCMParameterSpec ZEROS =
      new GCMParameterSpec(TAG_BYTES * Byte.SIZE, new byte[12]);

  private StateCipher() {}

  public static ByteString encrypt(ByteString key, ByteString state) {
    return crypt(key, state);
  }

  /** A wrong key gives noise, and no error. */
  public static ByteString decrypt(ByteString key, ByteString ciphertext) {
    return crypt(key, ciphertext);
  }

  private static ByteString crypt(ByteString key, ByteString input) {
    var text = new byte[input.size() + TAG_BYTES];
    input.copyTo(text, 0);
    try {
      // A new one each time, since a cipher refuses to use a key and nonce twice in a row.
      Provider fastest = Ed25519.provider();
      Cipher cipher =
          fastest.getService("Cipher", GCM) == null
              ? Cipher.getInstance(GCM)
              : Cipher.getInstance(GCM, fastest);
      cipher.init(Cipher.ENCRYPT_MODE, new SecretKeySpec(key.toByteArray(), "AES"), ZEROS);
      cipher.doFinal(text, 0, input.size(), text, 0);
    } catch (GeneralSecurityException e) {
      throw new IllegalArgumentException("a state's key is not one of AES", e);
    }
    Arrays.fill(text, input.size(), text.length, (byte) 0);
    return UnsafeByteOperations.unsafeWrap(text, 0, input.size());
  }
}
