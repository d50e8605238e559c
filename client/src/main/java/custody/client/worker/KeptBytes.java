package custody.client.worker;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.util.ArrayList;

/**
 * Bytes that each step replaces. Small ones are overwritten in place: new ones would all outlive a
 * young collection, whose pause a Stop must wait out.
 */
final class KeptBytes {
  private static final int MOST_COPIED = 16 << 10;
  private static final int PIECE_BYTES = 32 << 10;
  private static final byte[] NONE = {};

  private byte[] small = NONE;
  private ByteString big = ByteString.EMPTY;

  /**
   * A copy that takes what its size says. The original may be part of a far bigger array, and a
   * collector gives a big array whole regions, which may be twice its size.
   */
  static ByteString compact(ByteString bytes) {
    if (bytes.size() <= PIECE_BYTES) {
      return UnsafeByteOperations.unsafeWrap(bytes.toByteArray());
    }
    var pieces = new ArrayList<ByteString>();
    for (int at = 0; at < bytes.size(); at += PIECE_BYTES) {
      byte[] piece = bytes.substring(at, Math.min(at + PIECE_BYTES, bytes.size())).toByteArray();
      pieces.add(UnsafeByteOperations.unsafeWrap(piece));
    }
    return ByteString.copyFrom(pieces);
  }

  /** As {@link #set}, for bytes that may be part of a bigger array. */
  void setToCopyOf(ByteString bytes) {
    set(bytes.size() > MOST_COPIED ? compact(bytes) : bytes);
  }

  /** Big ones are kept as they are, so they must be {@link #compact}. */
  void set(ByteString bytes) {
    boolean isBig = bytes.size() > MOST_COPIED;
    int copied = isBig ? 0 : bytes.size();
    big = isBig ? bytes : ByteString.EMPTY;
    if (small.length != copied) {
      small = new byte[copied];
    }
    if (!isBig) {
      bytes.copyTo(small, 0);
    }
  }

  ByteString get() {
    return small.length == 0 ? big : ByteString.copyFrom(small);
  }

  int size() {
    return small.length + big.size();
  }
}
