package custody.replication.link;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import custody.replication.proto.Frame;
import custody.replication.proto.Hello;
import custody.replication.proto.Member;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ReplicaSocketTest {
  private static final int RECORD_BYTES = 16 << 10;

  private static final class End extends ReplicaSocket {
    final List<Frame> frames = new ArrayList<>();

    @Override
    void onHello(Hello hello) {}

    @Override
    void onFrame(Frame frame) {
      frames.add(frame);
    }

    @Override
    void onClosed(String reason) {
      throw new AssertionError(reason);
    }
  }

  private final End leader = new End();
  private final End follower = new End();
  private final EmbeddedChannel leaders = new EmbeddedChannel(leader);
  private final EmbeddedChannel followers = new EmbeddedChannel(follower);

  @ParameterizedTest
  @ValueSource(ints = {200_000, 3_000_000})
  void bothEndsHearOfEachOtherWhileAFrameCrossesSlowly(int bytes) {
    var hello = Hello.newBuilder().setFrom(Member.newBuilder().setNumber(1));
    leader.send(Frame.newBuilder().setHello(hello).build());
    follower.send(Frame.newBuilder().setHello(hello).build());
    followers.writeInbound(written(leaders));
    leaders.writeInbound(written(followers));
    Frame big = Frame.newBuilder().setTell(ByteString.copyFrom(new byte[bytes])).build();
    leader.send(big);

    ByteBuf wire = written(leaders);
    while (wire.readableBytes() > RECORD_BYTES) {
      var _ = leader.takeHeard();
      follower.frames.clear();
      followers.writeInbound(wire.readRetainedSlice(RECORD_BYTES));
      leaders.writeInbound(written(followers));
      assertThat(leader.takeHeard()).isTrue();
      assertThat(follower.frames).anyMatch(Frame::hasGotPart);
    }
    followers.writeInbound(wire);

    assertThat(follower.frames.contains(big)).isTrue();
  }

  private static ByteBuf written(EmbeddedChannel socket) {
    socket.runPendingTasks();
    ByteBuf all = Unpooled.buffer();
    for (ByteBuf next; (next = socket.readOutbound()) != null; next.release()) {
      all.writeBytes(next);
    }
    return all;
  }
}
