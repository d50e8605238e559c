package custody.transport.quic;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import io.netty.channel.ChannelPromise;
import io.netty.channel.socket.DatagramPacket;
import java.net.InetSocketAddress;
import java.util.LinkedHashMap;
import java.util.SequencedMap;

/**
 * Keeps each connection's packets going to the address that its handshake proved. Netty sends them
 * to wherever the last packet that named the connection came from, be it forged or replayed.
 */
@SuppressWarnings("FutureReturnValueIgnored") // The promise is passed on.
final class Recipients extends ChannelOutboundHandlerAdapter {
  /** Far more than a process has at once. Those unused for longest make way. */
  private static final int MOST_CONNECTIONS = 8192;

  private final SequencedMap<Long, InetSocketAddress> byId = new LinkedHashMap<>(16, 0.75f, true);

  @Override
  public void write(ChannelHandlerContext context, Object message, ChannelPromise promise) {
    var packet = (DatagramPacket) message;
    ByteBuf bytes = packet.content();
    InetSocketAddress proved =
        Udp.isOfHandshake(bytes)
            ? null
            // RFC 9000, section 17.3: the far end's id follows the first byte.
            : byId.putIfAbsent(bytes.getLong(bytes.readerIndex() + 1), packet.recipient());
    if (byId.size() > MOST_CONNECTIONS) {
      byId.pollFirstEntry();
    }
    boolean isAstray = proved != null && !proved.equals(packet.recipient());
    context.write(isAstray ? new DatagramPacket(bytes, proved) : packet, promise);
  }
}
