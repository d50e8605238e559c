package custody.client.worker;

import com.google.protobuf.ByteString;

/**
 * Bytes that each step replaces. Small ones are overwritten in place: new ones would all outlive a
 * young collection, whose pause a Stop must wait out.
 */
final class KeptBytes {
  private static final int MOST_COPIED = 16 << 10;
  private static final byte[] NONE = {};

  private byte[] small = NONE;
  private ByteString big = ByteString.EMPTY;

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
