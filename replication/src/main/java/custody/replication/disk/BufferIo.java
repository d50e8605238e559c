package custody.replication.disk;

import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;

/** Reads and writes whole buffers at an offset in a file, a limited part at a time. */
public final class BufferIo {
  /** The JDK keeps a native buffer for each thread, as big as its biggest transfer. */
  public static final int BYTES = 256 << 10;

  private BufferIo() {}

  /**
   * Fills the buffer.
   *
   * @throws EOFException if the file ends first
   */
  public static void read(FileChannel file, ByteBuffer buffer, long offset) throws IOException {
    for (long at = offset; buffer.hasRemaining(); ) {
      int count = file.read(nextPart(buffer), at);
      if (count < 0) {
        throw new EOFException();
      }
      buffer.position(buffer.position() + count);
      at += count;
    }
  }

  public static void write(FileChannel file, ByteBuffer buffer, long offset) throws IOException {
    for (long at = offset; buffer.hasRemaining(); ) {
      int count = file.write(nextPart(buffer), at);
      buffer.position(buffer.position() + count);
      at += count;
    }
  }

  private static ByteBuffer nextPart(ByteBuffer buffer) {
    return buffer.slice(buffer.position(), Math.min(BYTES, buffer.remaining()));
  }
}
