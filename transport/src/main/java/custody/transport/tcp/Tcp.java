package custody.transport.tcp;

import custody.transport.Network;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.PooledByteBufAllocator;
import io.netty.channel.EventLoop;

/** The threads and memory that all of a process's bulk sockets share. */
public final class Tcp {
  /** How these sockets introduce themselves to a proxy. */
  public static final String USER_AGENT = "custody-bulk";

  /** Each thread starts when it is first given work. */
  public static final EventLoop SENDING = Network.newLoop("tcp-out");

  public static final EventLoop RECEIVING = Network.newLoop("tcp-in");

  /** Apart from the other sockets', whose callers are dropped when those run short. */
  static final ByteBufAllocator BUFFERS =
      new PooledByteBufAllocator(true, 0, 2, 8192, 9, 0, 0, false);

  /**
   * For the messages that are being sent, and as much for those that are arriving. The JVM allows
   * as much memory for buffers as for its heap.
   */
  static final long MOST_HELD_BYTES = Runtime.getRuntime().maxMemory() / 8;

  private Tcp() {}
}
