package custody.lineage;

import com.google.protobuf.ByteString;
import java.security.GeneralSecurityException;
import java.security.InvalidKeyException;
import java.security.PublicKey;
import java.security.Signature;
import java.security.SignatureException;
import java.util.HexFormat;
import org.jspecify.annotations.Nullable;

/** A named Ed25519 public key, written as C2SP's signed-note does: name+id+key. Thread-safe. */
public final class VerifierKey {
  static final int ID_BYTES = 4;

  private static final ByteString ED25519_TYPE = ByteString.fromHex("01");

  private final String name;
  private final ByteString raw;
  private final ByteString id;

  /** Kept between calls, because a provider's import of the key costs as much as a check. */
  private @Nullable Signature verifier;

  private VerifierKey(String name, ByteString raw) {
    if (!SignedNote.isKeyName(name)) {
      throw new LineageException("a key's name must be printable ASCII without spaces or '+'");
    }
    this.name = name;
    this.raw = raw;
    ByteString named = ByteString.copyFromUtf8(name + "\n").concat(ED25519_TYPE).concat(raw);
    id = Hashes.sha256(named).substring(0, ID_BYTES);
  }

  public static VerifierKey of(String name, PublicKey key) {
    return new VerifierKey(name, Ed25519.raw(key));
  }

  /**
   * Reverses {@link #toString}.
   *
   * @throws LineageException if the text is not an Ed25519 verifier key
   */
  public static VerifierKey parse(String text) {
    String[] parts = text.split("\\+", 3);
    ByteString typed = parts.length == 3 ? Base64Text.decode(parts[2]) : ByteString.EMPTY;
    if (typed.size() != 1 + Ed25519.KEY_BYTES || !typed.startsWith(ED25519_TYPE)) {
      throw new LineageException("a verifier key must be name+id+key, with an Ed25519 key");
    }
    var key = new VerifierKey(parts[0], typed.substring(1));
    if (!key.toString().equals(text)) {
      throw new LineageException("the id of the verifier key " + key.name + " does not match it");
    }
    return key;
  }

  public String name() {
    return name;
  }

  public PublicKey publicKey() {
    return Ed25519.publicKey(raw);
  }

  ByteString raw() {
    return raw;
  }

  /** The line that a note carries for this key's signature. */
  SignedNote.Line line(ByteString signature) {
    return new SignedNote.Line(name, id, signature);
  }

  /** Whether the line claims to be by this key. */
  boolean isNamedBy(SignedNote.Line line) {
    return line.name().equals(name) && line.keyId().equals(id);
  }

  synchronized boolean verifies(byte[] message, ByteString signature) {
    if (signature.size() != Ed25519.SIGNATURE_BYTES) {
      return false;
    }
    try {
      if (verifier == null) {
        verifier = Signature.getInstance(Ed25519.ALGORITHM, Ed25519.provider());
        verifier.initVerify(publicKey());
      }
      verifier.update(message);
      return verifier.verify(signature.toByteArray());
    } catch (InvalidKeyException | SignatureException e) {
      // A point off the curve. Providers do not promise to reset themselves after throwing.
      verifier = null;
      return false;
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("the provider cannot check Ed25519 signatures", e);
    }
  }

  @Override
  public String toString() {
    String hexId = HexFormat.of().formatHex(id.toByteArray());
    return name + "+" + hexId + "+" + Base64Text.encode(ED25519_TYPE.concat(raw));
  }
}
