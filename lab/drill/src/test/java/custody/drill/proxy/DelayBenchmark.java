package custody.drill.proxy;

import static java.nio.charset.StandardCharsets.US_ASCII;

import com.google.common.io.MoreFiles;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.nio.channels.SelectionKey;
import java.nio.channels.Selector;
import java.nio.channels.ServerSocketChannel;
import java.nio.channels.SocketChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;

/**
 * Measures how late a link delivers, and what it costs. One spinning thread both sends and
 * receives, so that its own wake-ups are not counted. Not a test: run its main method.
 */
final class DelayBenchmark {
  private static final int CONNECTIONS = 3000;
  private static final int PER_SECOND = 30_000;
  private static final int SECONDS = 10;
  private static final int MESSAGE_BYTES = 256;
  private static final long ONE_WAY_NANOS = 50_000_000;

  private final List<SocketChannel> callers = new ArrayList<>();
  private final Selector callees = Selector.open();

  private DelayBenchmark() throws IOException {}

  static void main() throws IOException {
    Path root = Files.createTempDirectory("delay");
    try (var replica =
        ServerSocketChannel.open()
            .bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0))) {
      String address = "127.0.0.1:" + replica.socket().getLocalPort();
      try (Network network = Sites.create(root, address).network(1)) {
        var benchmark = new DelayBenchmark();
        for (int i = 0; i < CONNECTIONS; i++) {
          benchmark.connect(network.gate("z01", "worker-" + i % 100), address, replica);
        }
        network.setLink("z01", "z02", new LinkSettings(2 * ONE_WAY_NANOS / 1e6, 0, 0, 0, 0));
        for (int round = 0; round < 3; round++) {
          benchmark.measure();
        }
      }
    } finally {
      MoreFiles.deleteRecursively(root);
    }
  }

  private void connect(InetSocketAddress gate, String address, ServerSocketChannel replica)
      throws IOException {
    var caller = SocketChannel.open(gate);
    caller.socket().setTcpNoDelay(true);
    caller.write(US_ASCII.encode("CONNECT " + address + " HTTP/1.1\r\n\r\n"));
    caller.read(ByteBuffer.allocate(100));
    callers.add(caller);
    replica
        .accept()
        .configureBlocking(false)
        .register(callees, SelectionKey.OP_READ, ByteBuffer.allocate(MESSAGE_BYTES));
  }

  private void measure() throws IOException {
    long[] lateNanos = new long[PER_SECOND * SECONDS];
    var random = new Random(1);
    var message = ByteBuffer.allocateDirect(MESSAGE_BYTES);
    var control = CompletableFuture.supplyAsync(DelayBenchmark::oversleepNanos);
    long cpuBefore = proxyCpuNanos();
    long start = System.nanoTime();
    for (int sent = 0, received = 0; received < lateNanos.length; ) {
      if (sent < lateNanos.length && System.nanoTime() - start >= sent * 1e9 / PER_SECOND) {
        callers
            .get(random.nextInt(CONNECTIONS))
            .write(message.clear().putLong(0, System.nanoTime()));
        sent++;
      }
      callees.selectNow();
      for (SelectionKey key : callees.selectedKeys()) {
        var arriving = (ByteBuffer) key.attachment();
        ((SocketChannel) key.channel()).read(arriving);
        if (!arriving.hasRemaining()) {
          lateNanos[received++] = System.nanoTime() - arriving.clear().getLong(0) - ONE_WAY_NANOS;
        }
      }
      callees.selectedKeys().clear();
    }
    System.out.printf(
        "%.2f cores. Late by %s. A plain sleep is late by %s.%n",
        (proxyCpuNanos() - cpuBefore) / 1e9 / SECONDS, spread(lateNanos), spread(control.join()));
  }

  /** What the machine's scheduler adds to any timer meanwhile. */
  private static long[] oversleepNanos() {
    long[] lateNanos = new long[SECONDS * 800];
    for (int i = 0; i < lateNanos.length; i++) {
      long due = System.nanoTime() + 1_000_000;
      LockSupport.parkNanos(1_000_000);
      lateNanos[i] = System.nanoTime() - due;
    }
    return lateNanos;
  }

  private static String spread(long[] nanos) {
    Arrays.sort(nanos);
    return "p50 %.2f ms, p99 %.2f ms"
        .formatted(nanos[nanos.length / 2] / 1e6, nanos[nanos.length / 100 * 99] / 1e6);
  }

  private static long proxyCpuNanos() {
    var threads = ManagementFactory.getThreadMXBean();
    return Thread.getAllStackTraces().keySet().stream()
        .filter(thread -> thread.getName().startsWith("proxy"))
        .mapToLong(thread -> threads.getThreadCpuTime(thread.threadId()))
        .sum();
  }
}
