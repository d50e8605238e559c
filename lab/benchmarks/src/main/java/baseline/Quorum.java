package baseline;

import java.security.SecureRandom;
import java.util.Arrays;
import org.bouncycastle.crypto.params.Ed25519PrivateKeyParameters;
import org.bouncycastle.crypto.params.Ed25519PublicKeyParameters;
import org.bouncycastle.math.ec.rfc8032.Ed25519;

/** The signing work of a zone's 2-of-3 quorum, without the messages between its signers. */
final class Quorum {
  private static final int SIGNERS = 2;

  private final Ed25519PrivateKeyParameters[] privateKeys =
      new Ed25519PrivateKeyParameters[SIGNERS];
  private final Ed25519PublicKeyParameters[] publicKeys = new Ed25519PublicKeyParameters[SIGNERS];

  Quorum() {
    for (int i = 0; i < SIGNERS; i++) {
      privateKeys[i] = new Ed25519PrivateKeyParameters(new SecureRandom());
      publicKeys[i] = privateKeys[i].generatePublicKey();
    }
  }

  /** Returns the record followed by its signatures. */
  byte[] sign(byte[] record) {
    byte[] signed = Arrays.copyOf(record, record.length + SIGNERS * Ed25519.SIGNATURE_SIZE);
    for (int i = 0; i < SIGNERS; i++) {
      int at = record.length + i * Ed25519.SIGNATURE_SIZE;
      privateKeys[i].sign(Ed25519.Algorithm.Ed25519, null, record, 0, record.length, signed, at);
    }
    return signed;
  }

  void verify(byte[] signed) {
    int length = signed.length - SIGNERS * Ed25519.SIGNATURE_SIZE;
    for (int i = 0; i < SIGNERS; i++) {
      int at = length + i * Ed25519.SIGNATURE_SIZE;
      if (!publicKeys[i].verify(Ed25519.Algorithm.Ed25519, null, signed, 0, length, signed, at)) {
        throw new IllegalStateException("bad signature");
      }
    }
  }
}
