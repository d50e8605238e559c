package custody.lineage;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.HashFunction;
import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import custody.api.EncryptedInstruction;
import custody.api.InstructionOrigin;
import custody.api.Limits;
import java.security.GeneralSecurityException;
import javax.crypto.Cipher;
import javax.crypto.spec.GCMParameterSpec;
import javax.crypto.spec.SecretKeySpec;

/**
 * Hides a job's instructions from the sink. The key is derived from the job's salt, so it is
 * wherever the state is, backups included, and it stays the same for the life of the job.
 */
public final class InboxKey {
  public static final int NONCE_BYTES = 12;
  public static final int KEY_HASH_BYTES = 16;

  /** How much longer a ciphertext is than its body. */
  public static final int OVERHEAD_BYTES = Limits.INSTRUCTION_OVERHEAD_BYTES;

  private static final int TAG_BYTES = OVERHEAD_BYTES - NONCE_BYTES;

  private final HashFunction hmac;
  private final SecretKeySpec key;

  /** It is another, so that an origin can have the nonce of its body. */
  private final SecretKeySpec originKey;

  public InboxKey(ByteString salt) {
    hmac = Hashing.hmacSha256(salt.toByteArray());
    key = new SecretKeySpec(hmac.hashString("custody-inbox", UTF_8).asBytes(), "AES");
    originKey = new SecretKeySpec(hmac.hashString("custody-origin", UTF_8).asBytes(), "AES");
  }

  /** The nonce must be random. */
  public EncryptedInstruction encrypt(
      String name, String sender, ByteString body, ByteString nonce) {
    byte[] hash = hmac.hashString("custody-key " + name, UTF_8).asBytes();
    ByteString keyHash = ByteString.copyFrom(hash, 0, KEY_HASH_BYTES);
    var origin = InstructionOrigin.newBuilder().setKey(name).setSender(sender).build();
    return EncryptedInstruction.newBuilder()
        .setKeyHash(keyHash)
        .setCiphertext(nonce.concat(crypt(Cipher.ENCRYPT_MODE, key, nonce, keyHash, body)))
        .setOrigin(crypt(Cipher.ENCRYPT_MODE, originKey, nonce, keyHash, origin.toByteString()))
        .setBodyHash(
            hmac.newHasher()
                .putString("custody-body " + name + "\n", UTF_8)
                .putBytes(body.asReadOnlyByteBuffer())
                .hash()
                .asLong())
        .build();
  }

  /**
   * Throws {@link IllegalArgumentException} if this key did not encrypt it with that key's hash.
   */
  public ByteString decrypt(EncryptedInstruction instruction) {
    ByteString text = instruction.getCiphertext();
    return crypt(
        Cipher.DECRYPT_MODE,
        key,
        text.substring(0, NONCE_BYTES),
        instruction.getKeyHash(),
        text.substring(NONCE_BYTES));
  }

  /** Throws like {@link #decrypt}. */
  public InstructionOrigin originOf(EncryptedInstruction instruction) {
    ByteString nonce = instruction.getCiphertext().substring(0, NONCE_BYTES);
    try {
      return InstructionOrigin.parseFrom(
          crypt(
              Cipher.DECRYPT_MODE,
              originKey,
              nonce,
              instruction.getKeyHash(),
              instruction.getOrigin()));
    } catch (InvalidProtocolBufferException e) {
      throw new IllegalArgumentException("an instruction's origin is damaged", e);
    }
  }

  private static ByteString crypt(
      int mode, SecretKeySpec key, ByteString nonce, ByteString keyHash, ByteString input) {
    try {
      Cipher cipher = Cipher.getInstance("AES/GCM/NoPadding");
      cipher.init(mode, key, new GCMParameterSpec(TAG_BYTES * Byte.SIZE, nonce.toByteArray()));
      cipher.updateAAD(keyHash.toByteArray());
      return ByteString.copyFrom(cipher.doFinal(input.toByteArray()));
    } catch (GeneralSecurityException e) {
      throw new IllegalArgumentException("an instruction does not match its job's key", e);
    }
  }
}
