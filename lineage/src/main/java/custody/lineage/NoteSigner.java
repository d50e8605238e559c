package custody.lineage;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.security.GeneralSecurityException;
import java.security.PrivateKey;
import java.security.Provider;
import java.security.PublicKey;
import java.security.Signature;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A replica's signing key, or a site's root key. Thread-safe. */
public final class NoteSigner {
  private final VerifierKey verifierKey;
  private final PrivateKey privateKey;
  private final @Nullable Provider provider;
  private @Nullable Signature signer;

  public NoteSigner(String name, PrivateKey privateKey, PublicKey publicKey) {
    this(VerifierKey.of(name, publicKey), privateKey, null);
  }

  /** For a key that only its provider can use, such as one in a PKCS#11 token. */
  public NoteSigner(String name, PrivateKey privateKey, PublicKey publicKey, Provider provider) {
    this(VerifierKey.of(name, publicKey), privateKey, provider);
  }

  private NoteSigner(VerifierKey verifierKey, PrivateKey privateKey, @Nullable Provider provider) {
    this.verifierKey = verifierKey;
    this.privateKey = privateKey;
    this.provider = provider;
  }

  /** The public half, as rosters and the federation file list it. */
  public String verifierKey() {
    return verifierKey.toString();
  }

  /** Whether signing takes only microseconds, and never waits for a device. */
  public boolean isInMemory() {
    return provider == null;
  }

  /** The 64 bytes of a {@code Cosignature}. */
  public ByteString signCheckpoint(String zone, long size, ByteString root) {
    return sign(new Checkpoint(zone, size, root).signedBytes());
  }

  SignedNote signNote(String text) {
    return new SignedNote(text, List.of(verifierKey.line(sign(text.getBytes(UTF_8)))));
  }

  /** Signs once, and says whether the public half accepts that. */
  public boolean isWhole() {
    byte[] message = "custody-key-check/v1\n".getBytes(UTF_8);
    return verifierKey.verifies(message, sign(message));
  }

  synchronized ByteString sign(byte[] message) {
    try {
      if (signer == null) {
        signer =
            Signature.getInstance(
                Ed25519.ALGORITHM, provider == null ? Ed25519.provider() : provider);
        signer.initSign(privateKey);
      }
      signer.update(message);
      return UnsafeByteOperations.unsafeWrap(signer.sign());
    } catch (GeneralSecurityException e) {
      signer = null;
      throw new IllegalStateException(
          "cannot sign with the key " + verifierKey.name() + ": " + e.getMessage(), e);
    }
  }
}
