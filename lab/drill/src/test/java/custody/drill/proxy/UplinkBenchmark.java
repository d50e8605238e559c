package custody.drill.proxy;

import com.google.common.io.MoreFiles;
import custody.drill.Parallel;
import custody.drill.record.Relayed;
import custody.transport.RelayedDatagrams;
import io.netty.buffer.Unpooled;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.management.ManagementFactory;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.StandardProtocolFamily;
import java.net.StandardSocketOptions;
import java.nio.ByteBuffer;
import java.nio.channels.DatagramChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.locks.LockSupport;

/**
 * Measures what a capped uplink delivers, and whether the proxy keeps up. One process sends single
 * datagrams to four others in turn, which is the worst case for the proxy. Not a test: run its main
 * method.
 */
final class UplinkBenchmark {
  private static final int PAYLOAD_BYTES = 1200;
  private static final int WIRE_BITS = 8 * (PAYLOAD_BYTES + Cap.IP_AND_UDP_HEADER_BYTES);
  private static final int RECIPIENTS = 4;
  private static final long SECOND_NANOS = 1_000_000_000;
  private static final int MEASURED_SECONDS = 10;

  private final Network network;
  private final DatagramChannel sender = open();
  private final List<DatagramChannel> recipients = new ArrayList<>();
  private final List<ByteBuffer> packets = new ArrayList<>();
  private long arrived;

  private UplinkBenchmark(Network network) throws IOException {
    this.network = network;
    sender.connect(network.gate("z01", "replica-1"));
    for (int i = 1; i <= RECIPIENTS; i++) {
      DatagramChannel recipient = open();
      // The network learns whose a socket is when it first sends.
      recipient.send(packetFor(sender), network.gate("z02", "worker-" + i));
      recipient.configureBlocking(false);
      recipients.add(recipient);
      packets.add(packetFor(recipient));
    }
  }

  static void main() throws IOException {
    Path root = Files.createTempDirectory("uplink");
    try (Network network = Sites.create(root, "127.0.0.1:30").network(1)) {
      var benchmark = new UplinkBenchmark(network);
      // A packet is in the proxy for 340 ms, which is twice as long as on the longest real link.
      network.setLink("z01", "z02", new LinkSettings(680, 0, 0, 0, 0));
      System.out.println("cap offered delivered (Mbit/s) | lost late lag_ms | proxy's cores");
      for (int[] rates : new int[][] {{0, 500}, {150, 300}, {1000, 990}, {1000, 1200}, {0, 1500}}) {
        benchmark.measure(rates[0], rates[1]);
      }
    } finally {
      MoreFiles.deleteRecursively(root);
    }
  }

  private void measure(int capMbit, int offeredMbit) {
    network.setUplink("z01", capMbit, 0, 1);
    network.setUplink("z02", capMbit, 0, 1);
    network.resetCounts();
    long cpuNanos = proxyCpuNanos();
    long beganNanos = System.nanoTime();
    long sendingNanos = (MEASURED_SECONDS + 1) * SECOND_NANOS;
    Parallel.run(
        List.of(
            () -> send(offeredMbit, beganNanos, sendingNanos),
            () -> receive(beganNanos + SECOND_NANOS, beganNanos + sendingNanos)),
        2);
    Relayed counts = network.counts();
    System.out.printf(
        "%4d %4d %7.1f | %d %d %.1f | %.2f%n",
        capMbit,
        offeredMbit,
        arrived * WIRE_BITS / 1e6 / MEASURED_SECONDS,
        counts.getLost(),
        counts.getLate(),
        counts.getLagUsMax() / 1e3,
        (proxyCpuNanos() - cpuNanos) / (double) sendingNanos);
  }

  private void send(int mbitPerSecond, long fromNanos, long forNanos) {
    double gapNanos = WIRE_BITS * 1e3 / mbitPerSecond;
    try {
      for (int sent = 0; sent * gapNanos < forNanos; sent++) {
        LockSupport.parkNanos(fromNanos + (long) (sent * gapNanos) - System.nanoTime());
        sender.write(packets.get(sent % RECIPIENTS).clear());
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Counts the arrivals between two times, and then lets the rest land. */
  private void receive(long fromNanos, long untilNanos) {
    ByteBuffer buffer = ByteBuffer.allocateDirect(2 * PAYLOAD_BYTES);
    arrived = 0;
    try {
      for (long now; (now = System.nanoTime()) < untilNanos + SECOND_NANOS; ) {
        for (DatagramChannel recipient : recipients) {
          while (recipient.receive(buffer.clear()) != null) {
            arrived += now >= fromNanos && now < untilNanos ? 1 : 0;
          }
        }
        LockSupport.parkNanos(200_000);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static DatagramChannel open() throws IOException {
    return DatagramChannel.open(StandardProtocolFamily.INET)
        .setOption(StandardSocketOptions.SO_RCVBUF, 16 << 20)
        .bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0));
  }

  private static ByteBuffer packetFor(DatagramChannel recipient) throws IOException {
    var packet = ByteBuffer.allocateDirect(RelayedDatagrams.HEADER_BYTES + PAYLOAD_BYTES);
    RelayedDatagrams.setFarEnd(
        Unpooled.wrappedBuffer(packet), (InetSocketAddress) recipient.getLocalAddress());
    return packet;
  }

  private static long proxyCpuNanos() {
    var threads = ManagementFactory.getThreadMXBean();
    return Arrays.stream(threads.dumpAllThreads(false, false, 0))
        .filter(thread -> thread.getThreadName().startsWith("packets"))
        .mapToLong(thread -> threads.getThreadCpuTime(thread.getThreadId()))
        .sum();
  }
}
