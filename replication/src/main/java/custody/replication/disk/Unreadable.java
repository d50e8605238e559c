package custody.replication.disk;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;

/** Tells a bad sector, which is how some disks report any damage, from a fault that has passed. */
public final class Unreadable {
  private static final int STEP_BYTES = 64 << 10;

  private Unreadable() {}

  /** Whether the file opens, and some of these bytes still cannot be read. */
  public static boolean isAt(Path file, long offset, long length) {
    try (var channel = FileChannel.open(file)) {
      return fails(channel, offset, offset + length);
    } catch (IOException _) {
      return false;
    }
  }

  private static boolean fails(FileChannel channel, long from, long to) {
    try {
      for (long at = from; at < to; ) {
        int count = channel.read(ByteBuffer.allocate((int) Math.min(STEP_BYTES, to - at)), at);
        at = count < 0 ? to : at + count;
      }
      return false;
    } catch (IOException _) {
      return channel.isOpen();
    }
  }
}
