package custody.transport.quic;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.bootstrap.Bootstrap;
import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.epoll.EpollDatagramChannel;
import io.netty.channel.socket.DatagramPacket;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.SocketAddress;
import java.nio.ByteBuffer;
import java.nio.channels.DatagramChannel;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class StripesTest {
  private static final int DEFAULT_BUFFER_BYTES = 212_992;
  private static final int PACKETS_IN_A_MEBIBYTE = 1000;

  private final BlockingQueue<Integer> arrived = new LinkedBlockingQueue<>();
  private final Channel socket =
      bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0))
          .syncUninterruptibly()
          .channel();

  @AfterEach
  void close() {
    socket.close().syncUninterruptibly();
  }

  @Test
  void aMebibyteThatArrivesDuringAStallIsHandedOnWholeAndInOrder() throws Exception {
    settle();
    Udp.LOOP
        .submit(() -> {
          try (var sender = DatagramChannel.open()) {
            sender.send(ByteBuffer.allocate(2), socket.localAddress());
            for (int i = 0; i < PACKETS_IN_A_MEBIBYTE; i++) {
              var packet = ByteBuffer.allocate(1204).putInt(0, i).putInt(1200, 77 + i);
              sender.send(packet, socket.localAddress());
            }
          }
          return true;
        })
        .sync();

    for (int i = 0; i < PACKETS_IN_A_MEBIBYTE; i++) {
      assertThat(arrived.poll(30, SECONDS)).isEqualTo(i);
    }
  }

  @Test
  void thePortIsNobodyElsesUntilItIsClosed() throws Exception {
    settle();
    SocketAddress address = socket.localAddress();
    assertThat(bind(address).await().isSuccess()).isFalse();

    socket.close().sync();
    bind(address).sync().channel().close().sync();
  }

  /** The spare sockets are bound by tasks that the first one's binding sets off. */
  private static void settle() throws InterruptedException {
    for (int turn = 0; turn < 5; turn++) {
      Udp.LOOP.submit(() -> {}).sync();
    }
  }

  private ChannelFuture bind(SocketAddress address) {
    Bootstrap sockets =
        Udp.sockets(ByteBufAllocator.DEFAULT).option(ChannelOption.SO_RCVBUF, DEFAULT_BUFFER_BYTES);
    var reader =
        new SimpleChannelInboundHandler<DatagramPacket>() {
          @Override
          protected void channelRead0(ChannelHandlerContext context, DatagramPacket packet) {
            arrived.add(packet.content().readableBytes() == 1200 ? packet.content().readInt() : -1);
          }
        };
    var handlers =
        new ChannelInitializer<EpollDatagramChannel>() {
          @Override
          protected void initChannel(EpollDatagramChannel first) {
            first.pipeline().addLast(new Stripes(sockets), reader);
          }
        };
    return sockets.clone().handler(handlers).bind(address);
  }
}
