package custody.transport.quic;

import static java.util.concurrent.TimeUnit.SECONDS;

import custody.transport.coded.CodedLink;
import custody.transport.coded.Crowd;
import io.netty.bootstrap.Bootstrap;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.ChannelPipeline;
import io.netty.channel.EventLoop;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.WriteBufferWaterMark;
import io.netty.channel.epoll.EpollChannelOption;
import io.netty.channel.epoll.EpollDatagramChannel;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.handler.codec.quic.QuicCodecBuilder;
import io.netty.handler.codec.quic.QuicCongestionControlAlgorithm;
import io.netty.handler.flush.FlushConsolidationHandler;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.net.InetSocketAddress;

/** The thread and settings that all of a process's QUIC connections share. */
public final class Udp {
  /** What each socket asks of the kernel. A default one grants two fifths. */
  public static final int BUFFER_BYTES = (4 << 20) / Stripes.SOCKETS;

  /** Its own, since a default socket buffer overflows if the reader is away for 10 ms. */
  public static final EventLoop LOOP =
      new MultiThreadIoEventLoopGroup(
              1, new DefaultThreadFactory("udp", true), EpollIoHandler.newFactory())
          .next();

  static final Crowd CROWD = new Crowd();

  static final int ID_BYTES = Long.BYTES;
  static final int RECEIVE_BYTES = 1500;

  /** Outlasts the longest cut. */
  private static final int IDLE_SECONDS = 100;

  private static final long START_NANOS = System.nanoTime();

  private static volatile int grantedBytes;

  private static volatile Crowd.UplinkLoad uplinkLoad = CROWD.uplinkLoad(0);

  private Udp() {}

  /** Any thread may call this. */
  public static Crowd.UplinkLoad uplinkLoad() {
    return uplinkLoad;
  }

  static void publishUplinkLoad(long now) {
    uplinkLoad = CROWD.uplinkLoad(now);
  }

  /** What the kernel granted the sockets of the newest port. */
  public static int grantedBytes() {
    return grantedBytes;
  }

  /** Only those have a long header, whose first bit is set. */
  static boolean isOfHandshake(ByteBuf packet) {
    return packet.isReadable() && packet.getByte(packet.readerIndex()) < 0;
  }

  /**
   * RFC 9000, section 17.2: a long header's sixth byte is the length of the receiver's id. A dialer
   * that has had no answer makes one up, which quiche makes longer than ours.
   */
  static boolean isHello(ByteBuf packet) {
    return isOfHandshake(packet)
        && packet.readableBytes() > 5
        && packet.getByte(packet.readerIndex() + 5) != ID_BYTES;
  }

  static long nowUs() {
    return (System.nanoTime() - START_NANOS) / 1000;
  }

  /**
   * QUIC's congestion control would stall at each loss, and Netty does not pace. So the window is
   * fixed open and {@code Pace} takes its place: quiche's BBR never goes below its first window.
   */
  static <B extends QuicCodecBuilder<B>> B configure(B codec) {
    return codec
        .congestionControlAlgorithm(QuicCongestionControlAlgorithm.BBR)
        .initialCongestionWindowPackets(20_000)
        .maxIdleTimeout(IDLE_SECONDS, SECONDS)
        .maxAckDelay(DelayedAcks.SECONDS_AT_MOST + 1, SECONDS)
        .flushStrategy((_, _) -> true)
        .maxSendUdpPayloadSize(CodedLink.LARGE_PACKET_BYTES)
        .discoverPmtu(true)
        .localConnectionIdLength(ID_BYTES)
        .activeMigration(false)
        .datagram(4096, 4096);
  }

  /** The last handler is the QUIC codec. */
  static ChannelFuture bind(
      InetSocketAddress address, ByteBufAllocator buffers, ChannelHandler... handlers) {
    return sockets(buffers)
        .handler(
            new ChannelInitializer<EpollDatagramChannel>() {
              @Override
              protected void initChannel(EpollDatagramChannel socket) {
                // Linux reports twice what it grants.
                grantedBytes = socket.config().getReceiveBufferSize() / 2 * Stripes.SOCKETS;
                LargePackets.forbidFragments(socket);
                ChannelPipeline pipeline = socket.pipeline();
                pipeline.addLast(
                    new Segments(() -> CROWD.allowsRows(nowUs())), new Stripes(sockets(buffers)));
                pipeline.addLast(new FlushConsolidationHandler(Stripes.PACKETS_PER_STRIPE, true));
                pipeline.addLast(handlers);
                pipeline.addBefore(pipeline.lastContext().name(), null, new Inbox());
                pipeline.addBefore(pipeline.lastContext().name(), null, new DelayedAcks());
                pipeline.addBefore(pipeline.lastContext().name(), null, new Recipients());
              }
            })
        .bind(address);
  }

  static Bootstrap sockets(ByteBufAllocator buffers) {
    return new Bootstrap()
        .group(LOOP)
        .channel(EpollDatagramChannel.class)
        .option(ChannelOption.ALLOCATOR, buffers)
        .option(ChannelOption.SO_RCVBUF, BUFFER_BYTES)
        .option(ChannelOption.SO_SNDBUF, BUFFER_BYTES * Stripes.SOCKETS)
        .option(ChannelOption.WRITE_BUFFER_WATER_MARK, new WriteBufferWaterMark(1 << 20, 2 << 20))
        .option(EpollChannelOption.MAX_DATAGRAM_PAYLOAD_SIZE, RECEIVE_BYTES)
        .option(ChannelOption.RECVBUF_ALLOCATOR, new Reads());
  }
}
