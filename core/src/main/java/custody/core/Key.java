package custody.core;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.nio.ByteBuffer;

/** Builds row keys that sort by table, then name, then numbers. A name ends with a zero byte. */
public final class Key {
  private static final ByteString ZERO = ByteString.copyFrom(new byte[1]);

  private Key() {}

  public static ByteString of(char table, long... numbers) {
    return finish(ByteBuffer.allocate(1 + Long.BYTES * numbers.length).put((byte) table), numbers);
  }

  public static ByteString of(char table, String name, long... numbers) {
    byte[] text = name.getBytes(UTF_8);
    var key = ByteBuffer.allocate(2 + text.length + Long.BYTES * numbers.length);
    return finish(key.put((byte) table).put(text).put((byte) 0), numbers);
  }

  /** The name in a key that has one. */
  public static String name(ByteString key) {
    int end = 1;
    while (key.byteAt(end) != 0) {
      end++;
    }
    return key.substring(1, end).toStringUtf8();
  }

  /** The least key above this one. */
  static ByteString successor(ByteString key) {
    return key.concat(ZERO);
  }

  @SuppressWarnings("ByteBufferBackingArray") // Both callers allocate it.
  private static ByteString finish(ByteBuffer key, long... numbers) {
    for (long number : numbers) {
      key.putLong(number);
    }
    return UnsafeByteOperations.unsafeWrap(key.array());
  }
}
