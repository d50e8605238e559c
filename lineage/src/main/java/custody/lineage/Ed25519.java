package custody.lineage;

import com.amazon.corretto.crypto.provider.AmazonCorrettoCryptoProvider;
import com.google.protobuf.ByteString;
import java.security.GeneralSecurityException;
import java.security.KeyFactory;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.PrivateKey;
import java.security.Provider;
import java.security.PublicKey;
import java.security.Security;
import java.security.spec.PKCS8EncodedKeySpec;
import java.security.spec.X509EncodedKeySpec;

/** Ed25519 keys and their encodings, through the JDK's provider interface. */
public final class Ed25519 {
  static final String ALGORITHM = "Ed25519";
  static final int KEY_BYTES = 32;
  static final int SIGNATURE_BYTES = 64;

  /** What precedes the raw key in a SubjectPublicKeyInfo (RFC 8410). */
  private static final ByteString X509_PREFIX = ByteString.fromHex("302a300506032b6570032100");

  private Ed25519() {}

  /** AWS-LC where its native library loads, since it verifies 15 times faster; else the JDK's. */
  public static Provider provider() {
    return Fastest.PROVIDER;
  }

  public static KeyPair generate() {
    try {
      return KeyPairGenerator.getInstance(ALGORITHM).generateKeyPair();
    } catch (GeneralSecurityException e) {
      throw new AssertionError("every JDK has Ed25519", e);
    }
  }

  /** Reads the PKCS#8 encoding that {@link PrivateKey#getEncoded} gives. */
  public static PrivateKey privateKey(byte[] pkcs8) {
    try {
      return KeyFactory.getInstance(ALGORITHM).generatePrivate(new PKCS8EncodedKeySpec(pkcs8));
    } catch (GeneralSecurityException e) {
      throw new IllegalArgumentException("not an Ed25519 private key in PKCS#8", e);
    }
  }

  /** Reads the 32 bytes of RFC 8032. */
  public static PublicKey publicKey(ByteString raw) {
    if (raw.size() != KEY_BYTES) {
      throw new IllegalArgumentException("an Ed25519 public key has 32 bytes, not " + raw.size());
    }
    try {
      var encoded = new X509EncodedKeySpec(X509_PREFIX.concat(raw).toByteArray());
      return KeyFactory.getInstance(ALGORITHM).generatePublic(encoded);
    } catch (GeneralSecurityException e) {
      throw new IllegalArgumentException("not an Ed25519 public key", e);
    }
  }

  /** The 32 bytes of RFC 8032. */
  public static ByteString raw(PublicKey key) {
    ByteString encoded = ByteString.copyFrom(key.getEncoded());
    if (!encoded.startsWith(X509_PREFIX) || encoded.size() != X509_PREFIX.size() + KEY_BYTES) {
      throw new IllegalArgumentException("not an Ed25519 public key: " + key.getAlgorithm());
    }
    return encoded.substring(X509_PREFIX.size());
  }

  /** Loads the native library at the first signature, which many commands never reach. */
  private static final class Fastest {
    static final Provider PROVIDER =
        AmazonCorrettoCryptoProvider.INSTANCE.getLoadingError() == null
            ? AmazonCorrettoCryptoProvider.INSTANCE
            : Security.getProvider("SunEC");
  }
}
