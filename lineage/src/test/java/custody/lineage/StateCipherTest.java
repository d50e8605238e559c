package custody.lineage;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.security.GeneralSecurityException;
import java.util.Random;
import javax.crypto.Cipher;
import javax.crypto.spec.IvParameterSpec;
import javax.crypto.spec.SecretKeySpec;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class StateCipherTest {
  /** Ciphertexts are stored, so this is part of format 7. A log's pieces make a state of parts. */
  @ParameterizedTest
  @ValueSource(ints = {4096, 4097, 100_003, 4 << 20})
  void itIsPlainAesInCounterModeHoweverTheStateIsCut(int bytes) throws GeneralSecurityException {
    var key = new byte[StateCipher.KEY_BYTES];
    var state = new byte[bytes];
    var random = new Random(bytes);
    random.nextBytes(key);
    random.nextBytes(state);
    Cipher whole = Cipher.getInstance("AES/CTR/NoPadding");
    var counter = new byte[16];
    counter[15] = 2;
    whole.init(Cipher.ENCRYPT_MODE, new SecretKeySpec(key, "AES"), new IvParameterSpec(counter));
    ByteString expected = ByteString.copyFrom(whole.doFinal(state));

    assertThat(StateCipher.encrypt(ByteString.copyFrom(key), ByteString.copyFrom(state)))
        .isEqualTo(expected);
    ByteString inParts = expected.substring(0, 1001).concat(expected.substring(1001));
    assertThat(StateCipher.decrypt(ByteString.copyFrom(key), inParts).toByteArray())
        .isEqualTo(state);
  }
}
