package custody.lineage;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import java.util.Random;
import org.junit.jupiter.api.Test;

class HashesTest {
  @Test
  void smallAndBigStatesInTurnHashAsSha256DoesWhicheverCodeHashesThem() {
    checkSizes();
    Hashes.alwaysUseNativeCode();
    checkSizes();
  }

  private static void checkSizes() {
    var random = new Random(1);
    for (int size : new int[] {0, 496, 497, 1, 512, 513, 100_000, 64, 4 << 20, 0}) {
      var bytes = new byte[Hashes.SALT_BYTES + size];
      random.nextBytes(bytes);
      ByteString all = ByteString.copyFrom(bytes);
      ByteString expected = ByteString.copyFrom(Hashing.sha256().hashBytes(bytes).asBytes());
      ByteString salt = all.substring(0, Hashes.SALT_BYTES);
      ByteString state = all.substring(Hashes.SALT_BYTES);

      assertThat(Hashes.state(salt, state)).as("%d bytes", size).isEqualTo(expected);
      assertThat(Hashes.sha256(salt.concat(state))).as("a rope of %d", size).isEqualTo(expected);
    }
  }
}
