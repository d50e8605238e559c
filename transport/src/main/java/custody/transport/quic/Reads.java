package custody.transport.quic;

import io.netty.channel.DefaultMaxMessagesRecvByteBufAllocator;
import io.netty.util.UncheckedBooleanSupplier;

/**
 * How much a socket reads at once. Most wake-ups find a packet or two, and Netty would prepare for
 * many, and then do so again to find that there are no more.
 */
final class Reads extends DefaultMaxMessagesRecvByteBufAllocator {
  private static final int FEW_PACKETS = 3;

  /** Their buffer must stay within the 32 KiB that the allocator caches for a thread. */
  private static final int MANY_PACKETS = 20;

  private static final int MOST_IN_A_TURN = 256;

  Reads() {
    super(MOST_IN_A_TURN);
  }

  @Override
  public ExtendedHandle newHandle() {
    return new MaxMessageHandle() {
      private boolean wasFull;

      @Override
      public int guess() {
        return (wasFull ? MANY_PACKETS : FEW_PACKETS) * Udp.RECEIVE_BYTES;
      }

      @Override
      public boolean continueReading(UncheckedBooleanSupplier mayHaveMore) {
        wasFull = lastBytesRead() == attemptedBytesRead();
        return wasFull && super.continueReading(mayHaveMore);
      }
    };
  }
}
