package custody.lineage;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.util.Base64;

/** Standard, padded base64, with one spelling for each value. */
public final class Base64Text {
  private Base64Text() {}

  public static String encode(ByteString bytes) {
    return Base64.getEncoder().encodeToString(bytes.toByteArray());
  }

  /**
   * Reverses {@link #encode}.
   *
   * @throws LineageException if {@code encode} could not have written the text
   */
  public static ByteString decode(String text) {
    byte[] bytes;
    try {
      bytes = Base64.getDecoder().decode(text);
    } catch (IllegalArgumentException e) {
      throw new LineageException("a value is not base64", e);
    }
    // The JDK ignores missing padding and spare bits, so a changed character could go unnoticed.
    if (!Base64.getEncoder().encodeToString(bytes).equals(text)) {
      throw new LineageException("a value is not canonical base64");
    }
    return UnsafeByteOperations.unsafeWrap(bytes);
  }
}
