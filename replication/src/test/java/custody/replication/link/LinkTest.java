package custody.replication.link;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import custody.replication.TrustingPeers;
import custody.replication.proto.Member;
import custody.replication.proto.Message;
import io.grpc.ManagedChannel;
import io.grpc.netty.NettyChannelBuilder;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** How long a dial may go unanswered, in ticks, by a peer that listens and says nothing. */
class LinkTest implements Mesh.Listener {
  @AutoClose
  private final ServerSocket peer = new ServerSocket(0, 10, InetAddress.getLoopbackAddress());

  private final BlockingQueue<Runnable> raftTasks = new LinkedBlockingQueue<>();
  private final List<ManagedChannel> dials = new ArrayList<>();

  @AutoClose
  private final Mesh mesh =
      new Mesh(member(1), new TrustingPeers(_ -> dial()), raftTasks::add, this);

  LinkTest() throws IOException {
    mesh.open();
    mesh.linkTo(Set.of(member(2)));
  }

  @Test
  void afterSilenceFreshDialsFollowQuickly() {
    assertThat(ticksUntilNextDial()).isEqualTo(200);
    assertThat(ticksUntilNextDial()).isEqualTo(50);
  }

  @Test
  void afterAFailureThePeerHasTimeToWarmUp() throws InterruptedException {
    dials.getLast().shutdownNow();
    raftTasks.take().run();

    assertThat(ticksUntilNextDial()).isEqualTo(4);
    assertThat(ticksUntilNextDial()).isEqualTo(200);
  }

  private int ticksUntilNextDial() {
    int ticks = 0;
    for (int before = dials.size(); dials.size() == before && ticks < 1000; ticks++) {
      mesh.tick(0);
    }
    return ticks;
  }

  private ManagedChannel dial() {
    dials.add(NettyChannelBuilder.forAddress(peer.getLocalSocketAddress()).usePlaintext().build());
    return dials.getLast();
  }

  private static Member member(int number) {
    return Member.newBuilder().setNumber(number).build();
  }

  @Override
  public void onMessage(Member from, long startId, Message message) {}

  @Override
  public void onTold(Member from, ByteString message) {}

  @Override
  public void onHeard(Member peer) {}

  @Override
  public void onStarted(Member peer) {}

  @Override
  public void onHungUp(Member peer) {}
}
