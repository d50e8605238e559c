package custody.replication.disk;

import com.google.protobuf.ByteString;
import com.google.protobuf.MessageLite;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;

/**
 * Encodes a message with no big array. G1 puts big arrays outside the young generation, and at
 * times grows the heap for them until small ones fill that generation and so bring a collection.
 */
public final class Chunks {
  /** Under half of G1's smallest region, with room for an array's header. */
  static final int BYTES = 256 << 10;

  private Chunks() {}

  public static ByteString encode(MessageLite message) {
    if (message.getSerializedSize() <= BYTES) {
      return message.toByteString();
    }
    var cutter = new Cutter();
    try {
      message.writeTo(cutter);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return ByteString.copyFrom(cutter.chunks);
  }

  /** Protobuf's own {@link ByteString.Output} lets its pieces grow without limit. */
  private static final class Cutter extends OutputStream {
    private final List<ByteString> chunks = new ArrayList<>();

    @Override
    public void write(int value) {
      write(new byte[] {(byte) value}, 0, 1);
    }

    @Override
    public void write(byte[] bytes, int from, int length) {
      for (int done = 0; done < length; done += BYTES) {
        chunks.add(ByteString.copyFrom(bytes, from + done, Math.min(BYTES, length - done)));
      }
    }
  }
}
