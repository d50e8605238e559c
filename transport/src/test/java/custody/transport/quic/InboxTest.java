package custody.transport.quic;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class InboxTest {
  private final EmbeddedChannel socket = new EmbeddedChannel(new Inbox());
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
  void whatWaitsIsFreedWhenTheSocketCloses() {
    packets.forEach(socket.pipeline()::fireChannelRead);
    var _ = socket.close();

    assertThat(packets).allMatch(packet -> packet.refCnt() == 0);
  }
}
