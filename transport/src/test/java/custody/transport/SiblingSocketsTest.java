package custody.transport;

import static custody.transport.Fixture.next;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Throwables;
import com.google.common.util.concurrent.Uninterruptibles;
import custody.api.Site;
import custody.transport.quic.Methods;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.buffer.UnpooledByteBufAllocator;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.SingleThreadIoEventLoop;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.nio.NioIoHandler;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import java.nio.file.Path;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.LinkedBlockingQueue;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SiblingSocketsTest {
  @AutoClose private final Fixture site;
  private final BlockingQueue<String> heard = new LinkedBlockingQueue<>();
  private volatile boolean wasReached;

  SiblingSocketsTest(@TempDir Path home) throws Exception {
    site = new Fixture(home);
    site.startReplica(
        2,
        caller ->
            caller.site().equals("z01") && caller.name().equals("replica-1") ? new Echo() : null);
  }

  @Test
  void aCallerThatHangsUpAfterItsHelloLeavesNoBuffer() throws Exception {
    SslContext tls = SslContextBuilder.forClient().build();
    var caller = new EmbeddedChannel(tls.newHandler(UnpooledByteBufAllocator.DEFAULT));
    ByteBuf hello = caller.readOutbound();
    Trust nobody = Trust.of(Site.getDefaultInstance());
    var socket =
        new EmbeddedChannel(
            new BareSockets.Sorter(
                tls, nobody, _ -> null, new Methods(), it -> it.close().syncUninterruptibly()));

    socket.pipeline().fireChannelRead(hello);
    socket.finishAndReleaseAll();
    caller.finishAndReleaseAll();

    assertThat(hello.refCnt()).isZero();
  }

  @Test
  void aSocketLastsUntilItsCertificateIsRevoked() throws Exception {
    connect("z01/replica-1", "replica-2", 2);
    assertThat(next(heard)).isEqualTo("hello");
    assertThat(wasReached).isTrue();

    site.replaceAuthority("z01");
    assertThat(next(heard)).isEqualTo("closed");
  }

  @Test
  void aCallerThatTheHostRefusesGetsNothing() throws Exception {
    connect("z01/replica-3", "replica-2", 2);
    assertThat(next(heard)).isNotEqualTo("hello");
  }

  @Test
  void oneReplicaCannotAnswerForAnother() throws Exception {
    connect("z01/replica-1", "replica-3", 2);
    assertThat(next(heard)).contains("answered at the address of replica-3");
  }

  @Test
  void aReplicaThatIsDownIsReported() throws Exception {
    connect("z01/replica-1", "replica-3", 3);
    assertThat(next(heard)).contains("refused");
    assertThat(wasReached).isFalse();
  }

  @Test
  void andSoIsARefusalThatComesBeforeTheDiallingThreadRunsAgain() throws Exception {
    var gone = new CountDownLatch(1);
    var io = Epoll.isAvailable() ? EpollIoHandler.newFactory() : NioIoHandler.newFactory();
    var loop =
        new SingleThreadIoEventLoop(null, Thread.ofPlatform().factory(), io) {
          @Override
          public void execute(Runnable task) {
            super.execute(task);
            if (Thread.currentThread().isVirtual()) {
              Uninterruptibles.awaitUninterruptibly(gone);
            }
          }
        };
    site.keep(() -> loop.shutdownGracefully(0, 0, SECONDS).sync());
    SslContext tls = SslContextBuilder.forClient().build();
    var greeter =
        new Greeter() {
          @Override
          public void channelUnregistered(ChannelHandlerContext socket) {
            heard.add("gone");
            gone.countDown();
          }
        };

    BareSockets.dial(
        BareSockets.SIBLING, loop, tls, site.addresses.getLast(), null, greeter, () -> {});

    assertThat(next(heard)).contains("refused");
  }

  private void connect(String credentials, String name, int number) {
    site.dialer(credentials, Route.DIRECT)
        .connectSibling(
            name, site.addresses.get(number - 1), new Greeter(), () -> wasReached = true);
  }

  private static final class Echo extends SimpleChannelInboundHandler<ByteBuf> {
    @Override
    protected void channelRead0(ChannelHandlerContext socket, ByteBuf bytes) {
      var _ = socket.writeAndFlush(bytes.retain());
    }
  }

  private class Greeter extends SimpleChannelInboundHandler<ByteBuf> {
    @Override
    public void channelActive(ChannelHandlerContext socket) {
      var _ = socket.writeAndFlush(Unpooled.copiedBuffer("hello", UTF_8));
    }

    @Override
    protected void channelRead0(ChannelHandlerContext socket, ByteBuf bytes) {
      heard.add(bytes.toString(UTF_8));
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext socket, Throwable error) {
      heard.add(String.valueOf(Throwables.getRootCause(error).getMessage()));
      var _ = socket.close();
    }

    @Override
    public void channelInactive(ChannelHandlerContext socket) {
      heard.add("closed");
    }
  }
}
