package custody.transport.quic;

import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.channel.socket.DatagramPacket;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class InboxTest {
  private final EmbeddedChannel socket = new EmbeddedChannel(new Inbox());
  private final List<Integer> handedOn = new ArrayList<>();
  private final List<ByteBuf> packets =
      IntStream.rangeClosed(0, Inbox.MOST_PACKETS).mapToObj(Unpooled::copyInt).toList();

  @Test
  void aBurstIsHandedOnInOrderAndWhatDoesNotFitIsDropped() {
    socket.writeInbound(packets.toArray());
    while (socket.runScheduledPendingTasks() >= 0) {}

    assertThat(socket.inboundMessages())
        .containsExactlyElementsOf(packets.subList(0, Inbox.MOST_PACKETS));
    assertThat(packets.getLast().refCnt()).isZero();
  }

  @Test
  void packetsThatHaveWaitedGetAsMuchTimeAsTheOtherWorkTook() {
    socket.freezeTime();
    socket
        .pipeline()
        .addLast(
            new ChannelInboundHandlerAdapter() {
              @Override
              public void channelRead(ChannelHandlerContext context, Object packet) {
                socket.advanceTimeBy(10_000, NANOSECONDS);
                context.fireChannelRead(packet);
              }

              @Override
              public void channelReadComplete(ChannelHandlerContext context) {
                handedOn.add(socket.inboundMessages().size());
              }
            });
    packets.forEach(socket.pipeline()::fireChannelRead);
    socket.pipeline().fireChannelReadComplete();
    int before = socket.inboundMessages().size();
    socket.advanceTimeBy(320 * 10_000, NANOSECONDS);
    socket.runScheduledPendingTasks();

    assertThat(handedOn).containsSequence(before, before + 320);
  }

  @Test
  void aHandshakeThatIsUnderWayDoesNotWaitForThoseThatAreYetToBegin() {
    var hellos = Stream.generate(() -> initial(16)).limit(500).toList();
    DatagramPacket answered = initial(Udp.ID_BYTES);
    socket.writeInbound(Stream.concat(hellos.stream(), Stream.of(answered)).toArray());
    while (socket.runScheduledPendingTasks() >= 0) {}

    assertThat(socket.inboundMessages()).hasSize(501).first().isSameAs(answered);
  }

  @Test
  void noneIsBegunForAHelloThatHasWaitedLong() {
    socket.freezeTime();
    DatagramPacket stale = initial(16);
    DatagramPacket fresh = initial(16);
    socket.pipeline().fireChannelRead(stale);
    socket.advanceTimeBy(Inbox.HELLO_LIFE_NANOS + 1, NANOSECONDS);
    socket.writeInbound(fresh);

    assertThat(socket.inboundMessages()).singleElement().isSameAs(fresh);
    assertThat(stale.refCnt()).isZero();
  }

  /** RFC 9000, section 17.2.2. */
  private static DatagramPacket initial(int idBytes) {
    ByteBuf header = Unpooled.buffer().writeByte(0xc0).writeInt(1).writeByte(idBytes);
    return new DatagramPacket(header.writeZero(idBytes), new InetSocketAddress(1));
  }

  @Test
  void whatWaitsIsFreedWhenTheSocketCloses() {
    packets.forEach(socket.pipeline()::fireChannelRead);
    var _ = socket.close();

    assertThat(packets).allMatch(packet -> packet.refCnt() == 0);
  }
}
