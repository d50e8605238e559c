package custody.api;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.ByteString;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;

/**
 * The id of a payment, such as {@code 7KQ2M9XH4T1B6D0F-42-1}: its job's tag, its step, and its
 * place in that step from 1. It has at most 35 characters while the step has at most 13 digits.
 *
 * <p>The tag is the start of the hash of the job's Create, which holds a random salt. So it stays
 * the same whatever happens to the job or the sink, and no other job has it, even under the same
 * id. Nothing in an id depends on the ledger's sequence, which a recovery can change.
 */
public final class PaymentIds {
  public static final int TAG_BYTES = 10;

  /** Crockford's, which has no letter that looks like a digit. */
  private static final String DIGITS = "0123456789ABCDEFGHJKMNPQRSTVWXYZ";

  private static final int DIGIT_BITS = 5;
  private static final int TAG_CHARS = TAG_BYTES * Byte.SIZE / DIGIT_BITS;

  private PaymentIds() {}

  public static String of(String tag, long step, int line) {
    return tag + "-" + step + "-" + line;
  }

  /**
   * A job's tag as text.
   *
   * @param stored as the sink keeps it. It keeps none for a job that it took before format 7, whose
   *     tag is the start of the hash of its id.
   */
  public static String tag(String job, ByteString stored) {
    ByteString bytes = stored.isEmpty() ? sha256(job) : stored;
    var text = new char[TAG_CHARS];
    int bits = 0;
    for (int read = 0, written = 0, spare = 0; written < TAG_CHARS; written++) {
      if (spare < DIGIT_BITS) {
        bits = bits << Byte.SIZE | (bytes.byteAt(read++) & 0xff);
        spare += Byte.SIZE;
      }
      spare -= DIGIT_BITS;
      text[written] = DIGITS.charAt(bits >> spare & (DIGITS.length() - 1));
    }
    return new String(text);
  }

  /** What the sink would store for the tag in this id of one of the job's payments. */
  public static ByteString storedTag(String job, String id) {
    if (id.startsWith(tag(job, ByteString.EMPTY))) {
      return ByteString.EMPTY;
    }
    var bytes = new byte[TAG_BYTES];
    int bits = 0;
    for (int read = 0, written = 0, spare = 0; read < TAG_CHARS; read++) {
      int digit = read < id.length() ? DIGITS.indexOf(id.charAt(read)) : -1;
      if (digit < 0) {
        throw new IllegalArgumentException(id + " is not the id of a payment");
      }
      bits = bits << DIGIT_BITS | digit;
      spare += DIGIT_BITS;
      if (spare >= Byte.SIZE) {
        spare -= Byte.SIZE;
        bytes[written++] = (byte) (bits >> spare);
      }
    }
    return ByteString.copyFrom(bytes);
  }

  /** The step as readers get it, with an id for each effect. */
  public static Payment addedTo(Payment stored) {
    if (stored.getEffectsCount() == 0) {
      return stored;
    }
    String tag = tag(stored.getJob(), stored.getJobTag());
    Payment.Builder shown = stored.toBuilder().clearIds();
    for (int line = 1; line <= stored.getEffectsCount(); line++) {
      shown.addIds(of(tag, stored.getStep(), line));
    }
    return shown.build();
  }

  private static ByteString sha256(String job) {
    try {
      return ByteString.copyFrom(MessageDigest.getInstance("SHA-256").digest(job.getBytes(UTF_8)));
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException("every JDK has SHA-256", e);
    }
  }
}
