package custody.transport;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.socket.DatagramPacket;
import io.netty.handler.codec.MessageToMessageCodec;
import java.net.Inet4Address;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.UnknownHostException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Sends a UDP socket's datagrams through a relay, as a {@link Route} that relays UDP requires. It
 * goes first in the pipeline, and later handlers see their peers' own addresses.
 *
 * <p>Each datagram, in or out, begins with the header of RFC 1928, section 7, which names the far
 * end by an IPv4 address. So segmentation offload must be off.
 */
public final class RelayedDatagrams extends MessageToMessageCodec<DatagramPacket, DatagramPacket> {
  public static final int HEADER_BYTES = 10;

  /** Two reserved bytes, no fragment, and the address type. */
  private static final int IPV4 = 1;

  private final InetSocketAddress relay;

  public RelayedDatagrams(InetSocketAddress relay) {
    this.relay = relay;
  }

  /** What goes first in the pipeline of each UDP socket of a process that has this route. */
  static List<ChannelHandler> on(Route route) {
    InetSocketAddress relay = route.proxy();
    return relay == null || !route.proxyUdp() ? List.of() : List.of(new RelayedDatagrams(relay));
  }

  /** Writes the header at the start of a datagram's readable bytes. */
  public static void setFarEnd(ByteBuf datagram, InetSocketAddress farEnd) {
    if (!(farEnd.getAddress() instanceof Inet4Address address)) {
      throw new IllegalArgumentException("a UDP relay reaches only IPv4 addresses, not " + farEnd);
    }
    int start = datagram.readerIndex();
    datagram.setInt(start, IPV4).setBytes(start + 4, address.getAddress());
    datagram.setShort(start + 8, farEnd.getPort());
  }

  /** The address in a datagram's header, or null if it has no header. */
  public static @Nullable InetSocketAddress farEnd(ByteBuf datagram) {
    int start = datagram.readerIndex();
    if (datagram.readableBytes() < HEADER_BYTES || datagram.getInt(start) != IPV4) {
      return null;
    }
    byte[] address = new byte[4];
    datagram.getBytes(start + 4, address);
    try {
      return new InetSocketAddress(
          InetAddress.getByAddress(address), datagram.getUnsignedShort(start + 8));
    } catch (UnknownHostException e) {
      throw new AssertionError("any four bytes are an address", e);
    }
  }

  @Override
  protected void encode(ChannelHandlerContext context, DatagramPacket packet, List<Object> out) {
    ByteBuf datagram = context.alloc().ioBuffer(HEADER_BYTES + packet.content().readableBytes());
    out.add(new DatagramPacket(datagram, relay));
    setFarEnd(datagram.writeZero(HEADER_BYTES).writeBytes(packet.content()), packet.recipient());
  }

  @Override
  protected void decode(ChannelHandlerContext context, DatagramPacket packet, List<Object> out) {
    InetSocketAddress sender = farEnd(packet.content());
    if (sender != null) {
      ByteBuf payload = packet.content().skipBytes(HEADER_BYTES).retainedSlice();
      out.add(new DatagramPacket(payload, packet.recipient(), sender));
    }
  }
}
