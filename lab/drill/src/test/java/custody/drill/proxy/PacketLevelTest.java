package custody.drill.proxy;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import custody.transport.RelayedDatagrams;
import io.netty.bootstrap.Bootstrap;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.DatagramPacket;
import io.netty.channel.socket.nio.NioDatagramChannel;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Real datagrams between z01's worker, on a port that nobody announced, and a replica of z02. */
class PacketLevelTest {
  private record Arrival(int number, InetSocketAddress sender, long nanos) {}

  private final EventLoopGroup loops =
      new MultiThreadIoEventLoopGroup(1, NioIoHandler.newFactory());
  private final Host worker = new Host();
  private final Host replica = new Host();
  private final Network network;

  PacketLevelTest(@TempDir Path keys) throws IOException {
    Sites sites = Sites.create(keys, "127.0.0.1:" + replica.address().getPort());
    network = sites.network(1, new SitePair("z01", "z02"));
    worker.socket.pipeline().addFirst(new RelayedDatagrams(network.gate("z01", "worker-1")));
    replica.socket.pipeline().addFirst(new RelayedDatagrams(network.gate("z02", "replica-1")));
  }

  @AfterEach
  void close() {
    network.close();
    var _ = loops.shutdownGracefully(0, 5, SECONDS).awaitUninterruptibly();
  }

  @Test
  void aPacketAndItsAnswerAreDelayedAndShowTheirRealSenders() throws InterruptedException {
    network.setLink("z01", "z02", new LinkSettings(100, 0, 0, 0, 0));
    long sentNanos = System.nanoTime();

    worker.send(1, replica.address());
    Arrival there = replica.next();
    replica.send(2, there.sender());
    Arrival back = worker.next();

    assertThat(there.sender()).isEqualTo(worker.address());
    assertThat(back.sender()).isEqualTo(replica.address());
    assertThat(there.nanos() - sentNanos).isGreaterThanOrEqualTo(MILLISECONDS.toNanos(50));
    assertThat(back.nanos() - there.nanos()).isGreaterThanOrEqualTo(MILLISECONDS.toNanos(50));
    assertThat(network.counts().getLost()).isZero();
  }

  @Test
  void jitterReordersPacketsAndDuplicatesArriveTwice() throws InterruptedException {
    network.setLink("z01", "z02", new LinkSettings(0, 400, 0, 1, 0));

    IntStream.range(0, 20).forEach(number -> worker.send(number, replica.address()));

    var numbers = new ArrayList<Integer>();
    while (numbers.size() < 40) {
      numbers.add(replica.next().number());
    }
    List<Integer> inOrder = IntStream.range(0, 40).mapToObj(it -> it / 2).toList();
    assertThat(numbers).containsExactlyInAnyOrderElementsOf(inOrder).isNotEqualTo(inOrder);
  }

  @Test
  void faultsAndSettingsDropPacketsForGood() throws InterruptedException {
    List<Supplier<Fault>> faults =
        List.of(
            () -> network.cut("z01", "z02"),
            () -> network.isolate("z01", "worker-1"),
            () -> network.isolate("z02", "replica-1"),
            () -> network.maroon("z01", "worker-1"),
            () -> network.maroon("z02", "replica-1"),
            () -> set(new LinkSettings(0, 0, 1, 1, 0, 0, true)),
            () -> set(new LinkSettings(0, 0, 0, 1, 0, 0, false)));
    for (Supplier<Fault> begin : faults) {
      Fault fault = begin.get();
      worker.send(1, replica.address());
      network.runFor(0);
      assertThat(replica.arrivals.poll(300, MILLISECONDS)).isNull();
      fault.heal();
      worker.send(2, replica.address());
      assertThat(replica.next().number()).isEqualTo(2);
    }
  }

  @Test
  void aOneWayCutSparesTheOtherWayAndAMaroonedProcessReachesItsOwnSite()
      throws InterruptedException {
    var _ = network.cut("z02", "z01");
    worker.send(1, replica.address());
    assertThat(replica.next().number()).isEqualTo(1);

    var sibling = new Host();
    sibling.socket.pipeline().addFirst(new RelayedDatagrams(network.gate("z02", "worker-1")));
    var _ = network.maroon("z02", "replica-1");
    sibling.send(2, replica.address());
    assertThat(replica.next().number()).isEqualTo(2);
  }

  @Test
  void aSitesUplinkBearsOnBothWaysAndNotOnWhatStaysInside() throws InterruptedException {
    var sibling = new Host();
    sibling.socket.pipeline().addFirst(new RelayedDatagrams(network.gate("z02", "worker-1")));
    // A packet of 32 bytes with its headers then takes 100 ms.
    network.setUplink("z02", 0.00256, 0, 1);
    long sentNanos = System.nanoTime();
    worker.send(1, replica.address());
    Arrival there = replica.next();
    replica.send(2, worker.address());

    assertThat(there.nanos() - sentNanos).isGreaterThanOrEqualTo(MILLISECONDS.toNanos(100));
    assertThat(worker.next().nanos() - there.nanos())
        .isGreaterThanOrEqualTo(MILLISECONDS.toNanos(100));
    network.setUplink("z02", 0, 1, 1);
    sibling.send(3, replica.address());
    assertThat(replica.next().number()).isEqualTo(3);
    assertThat(network.sentBytes("z02")).isEqualTo(32);
    assertThat(network.counts().getPackets()).isEqualTo(3);
  }

  @Test
  void aSpreadDelaysASitesReplicasAndNotItsWorkers() throws InterruptedException {
    var other = new Host();
    other.socket.pipeline().addFirst(new RelayedDatagrams(network.gate("z02", "replica-2")));
    var sibling = new Host();
    sibling.socket.pipeline().addFirst(new RelayedDatagrams(network.gate("z02", "worker-1")));
    network.setSpread("z02", 200);
    long sentNanos = System.nanoTime();
    other.send(1, replica.address());
    assertThat(replica.next().nanos() - sentNanos)
        .isGreaterThanOrEqualTo(MILLISECONDS.toNanos(100));

    network.setSpread("z02", 3_600_000);
    sibling.send(2, replica.address());
    assertThat(replica.next().number()).isEqualTo(2);
  }

  private Fault set(LinkSettings settings) {
    network.setLink("z01", "z02", settings);
    return () -> network.setLink("z01", "z02", LinkSettings.PERFECT);
  }

  private final class Host extends SimpleChannelInboundHandler<DatagramPacket> {
    final BlockingQueue<Arrival> arrivals = new LinkedBlockingQueue<>();
    final Channel socket =
        new Bootstrap()
            .group(loops)
            .channel(NioDatagramChannel.class)
            .handler(this)
            .bind("127.0.0.1", 0)
            .syncUninterruptibly()
            .channel();

    InetSocketAddress address() {
      return (InetSocketAddress) socket.localAddress();
    }

    void send(int number, InetSocketAddress to) {
      var packet = new DatagramPacket(Unpooled.copyInt(number), to);
      var _ = socket.writeAndFlush(packet).syncUninterruptibly();
    }

    Arrival next() throws InterruptedException {
      return requireNonNull(arrivals.poll(60, SECONDS), "nothing arrived");
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, DatagramPacket packet) {
      arrivals.add(new Arrival(packet.content().readInt(), packet.sender(), System.nanoTime()));
    }
  }
}
