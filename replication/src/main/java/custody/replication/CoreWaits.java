package custody.replication;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/** How long one thread has waited for a core, in all. It stays 0 where the kernel does not say. */
public final class CoreWaits implements Closeable {
  private static final Path SCHEDULER = Path.of("/proc/thread-self/schedstat");

  private final ByteBuffer line = ByteBuffer.allocateDirect(64);
  private volatile @Nullable FileChannel scheduler;
  private boolean hasBegun;
  private long nanos;

  /** The file's second number. Call it only on that thread. */
  public long nanos() {
    try {
      if (!hasBegun) {
        hasBegun = true;
        scheduler = FileChannel.open(SCHEDULER);
      }
      FileChannel open = scheduler;
      if (open == null || open.read(line.clear(), 0) <= 0) {
        return nanos;
      }
    } catch (IOException _) {
      return nanos;
    }
    byte[] bytes = new byte[line.flip().remaining()];
    line.get(bytes);
    String text = new String(bytes, US_ASCII);
    nanos = Long.parseLong(text, text.indexOf(' ') + 1, text.lastIndexOf(' '), 10);
    return nanos;
  }

  @Override
  public void close() throws IOException {
    FileChannel open = scheduler;
    if (open != null) {
      open.close();
    }
  }
}
