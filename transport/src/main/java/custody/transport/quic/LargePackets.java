package custody.transport.quic;

import custody.transport.coded.CodedLink;
import io.netty.channel.Channel;
import io.netty.channel.ChannelException;
import io.netty.channel.unix.IntegerUnixChannelOption;
import io.netty.handler.codec.quic.QuicChannel;
import io.netty.handler.codec.quic.QuicConnectionPathStats;
import java.util.List;
import org.slf4j.LoggerFactory;

/**
 * Finds out whether a connection may use large packets. They carry a backlog with less CPU and
 * fewer headers. QUIC tries the path with one such packet after the handshake.
 */
final class LargePackets {
  /** Releases before 0.5.0 speak only "custody/1", so their handshakes fail. */
  static final String PROTOCOL = "custody/2";

  /** By their level and number in Linux. */
  private static final List<IntegerUnixChannelOption> MTU_DISCOVER =
      List.of(
          new IntegerUnixChannelOption("IP_MTU_DISCOVER", 0, 10),
          new IntegerUnixChannelOption("IPV6_MTU_DISCOVER", 41, 23));

  private static final int PMTUDISC_PROBE = 3;

  private LargePackets() {}

  /** Otherwise the kernel would send a large packet in two, and QUIC would take it to fit. */
  static void forbidFragments(Channel socket) {
    for (IntegerUnixChannelOption option : MTU_DISCOVER) {
      try {
        socket.config().setOption(option, PMTUDISC_PROBE);
      } catch (ChannelException e) {
        // A machine may lack IPv6.
        LoggerFactory.getLogger(LargePackets.class).debug("No {}: {}", option, e.toString());
      }
    }
  }

  /** To be asked on the UDP thread, where QUIC answers at once. */
  static boolean areCarriedBy(Channel connection) {
    if (!(connection instanceof QuicChannel quic) || !quic.isActive()) {
      return false;
    }
    QuicConnectionPathStats path = quic.collectPathStats(0).getNow();
    return path != null && path.pmtu() >= CodedLink.LARGE_PACKET_BYTES;
  }
}
