package custody.core;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Ascii;
import com.google.protobuf.ByteString;
import com.google.protobuf.MessageLite;
import com.google.protobuf.WireFormat;
import java.util.Arrays;

/**
 * Encodes messages field by field, for the few that a drain makes for every job. Generated code
 * would build each first, and copy each of its strings. Given fields in order, this writes what
 * that would.
 */
public final class Fields {
  private static final int MAX_VARINT_BYTES = 10;

  private byte[] bytes = new byte[512];
  private int size;

  /** Begins another message. */
  public Fields clear() {
    size = 0;
    return this;
  }

  public Fields number(int field, long value) {
    if (value != 0) {
      varint(field << 3);
      varint(value);
    }
    return this;
  }

  public Fields text(int field, String value) {
    int before = size;
    int at = begin(field, value.length());
    int allBits = 0;
    for (int i = 0; i < value.length(); i++) {
      allBits |= value.charAt(i);
      bytes[at + i] = (byte) value.charAt(i);
    }
    if (allBits <= Ascii.MAX) {
      return this;
    }
    size = before;
    byte[] encoded = value.getBytes(UTF_8);
    return bytes(field, encoded, 0, encoded.length);
  }

  public Fields bytes(int field, byte[] array, int from, int length) {
    int at = begin(field, length);
    System.arraycopy(array, from, bytes, at, length);
    return this;
  }

  public Fields bytes(int field, ByteString value) {
    int at = begin(field, value.size());
    value.copyTo(bytes, at);
    return this;
  }

  /** An empty message is left out. */
  public Fields message(int field, Fields inner) {
    return bytes(field, inner.bytes, 0, inner.size);
  }

  public Fields message(int field, MessageLite inner) {
    return bytes(field, inner.toByteString());
  }

  public byte[] toByteArray() {
    return Arrays.copyOf(bytes, size);
  }

  public ByteString toByteString() {
    return ByteString.copyFrom(bytes, 0, size);
  }

  /** Returns where the field's bytes go. It may replace the array. */
  private int begin(int field, int length) {
    if (length > 0) {
      varint((field << 3) | WireFormat.WIRETYPE_LENGTH_DELIMITED);
      varint(length);
      makeRoom(length);
      size += length;
    }
    return size - length;
  }

  public Fields varint(long value) {
    makeRoom(MAX_VARINT_BYTES);
    long rest = value;
    for (; (rest & ~0x7f) != 0; rest >>>= 7) {
      bytes[size++] = (byte) (rest | 0x80);
    }
    bytes[size++] = (byte) rest;
    return this;
  }

  private void makeRoom(int more) {
    if (size + more > bytes.length) {
      bytes = Arrays.copyOf(bytes, 2 * (size + more));
    }
  }
}
