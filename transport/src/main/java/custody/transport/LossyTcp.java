package custody.transport;

import static java.nio.charset.StandardCharsets.US_ASCII;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.netty.channel.Channel;
import io.netty.channel.ChannelException;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.epoll.EpollTcpInfo;
import io.netty.channel.unix.RawUnixChannelOption;
import io.netty.util.AttributeKey;
import java.nio.ByteBuffer;

/**
 * Moves a long TCP connection to BBR once it loses packets. At 1% loss CUBIC carries a fortieth of
 * what BBR does, but on a clean link BBR nearly doubles p99.
 */
public final class LossyTcp {
  private static final int IPPROTO_TCP = 6;
  private static final int TCP_CONGESTION = 13;
  private static final byte[] BBR = "bbr".getBytes(US_ASCII);
  private static final RawUnixChannelOption CONGESTION =
      new RawUnixChannelOption("TCP_CONGESTION", IPPROTO_TCP, TCP_CONGESTION, BBR.length);
  private static final AttributeKey<Boolean> ASKED = AttributeKey.valueOf("asked for BBR");
  private static final int LONG_TRIP_US = 10_000;
  private static final int LOSSES = 4;

  private LossyTcp() {}

  /** Returns false if the kernel has no BBR or does not allow it, or if there was no need. */
  static boolean adapt(Channel socket) {
    if (!(socket instanceof EpollSocketChannel tcp) || tcp.hasAttr(ASKED) || !tcp.isActive()) {
      return false;
    }
    try {
      EpollTcpInfo info = tcp.tcpInfo();
      if (info.rtt() < LONG_TRIP_US || info.totalRetrans() < LOSSES) {
        return false;
      }
      return askForBbr(tcp);
    } catch (ChannelException e) {
      return false;
    }
  }

  /** Returns false if the kernel has no BBR, or does not allow it. */
  @CanIgnoreReturnValue
  public static boolean askForBbr(Channel socket) {
    socket.attr(ASKED).set(true);
    try {
      return socket
          .config()
          .setOption(CONGESTION, ByteBuffer.allocateDirect(BBR.length).put(BBR).flip());
    } catch (ChannelException e) {
      return false;
    }
  }
}
