package baseline;

import io.etcd.jetcd.api.KVGrpc;
import io.etcd.jetcd.api.MaintenanceGrpc;
import io.etcd.jetcd.api.StatusRequest;
import io.grpc.ManagedChannel;
import io.grpc.StatusRuntimeException;
import io.grpc.netty.shaded.io.grpc.netty.NettyChannelBuilder;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.StringJoiner;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;

/** One zone: three etcd processes on loopback, and connections to their leader. */
final class Zone {
  private static final int MEMBERS = 3;
  private static final String HOST = "127.0.0.1";

  private final Options options;
  private final int index;
  private final List<Process> members = new CopyOnWriteArrayList<>();
  private final List<ManagedChannel> channels = new ArrayList<>();
  private String version = "unknown";

  Zone(Options options, int index) {
    this.options = options;
    this.index = index;
  }

  void start() throws IOException {
    var cluster = new StringJoiner(",");
    for (int m = 0; m < MEMBERS; m++) {
      requireFree(clientPort(m));
      requireFree(peerPort(m));
      cluster.add(name(m) + "=" + url(peerPort(m)));
    }
    for (int m = 0; m < MEMBERS; m++) {
      var command =
          new ArrayList<>(
              List.of(
                  options.etcd,
                  "--name=" + name(m),
                  "--data-dir=" + options.data.resolve(name(m)),
                  "--listen-client-urls=" + url(clientPort(m)),
                  "--advertise-client-urls=" + url(clientPort(m)),
                  "--listen-peer-urls=" + url(peerPort(m)),
                  "--initial-advertise-peer-urls=" + url(peerPort(m)),
                  "--initial-cluster=" + cluster,
                  "--initial-cluster-token=zone" + index,
                  "--logger=zap",
                  "--log-level=error",
                  "--max-txn-ops=20000",
                  "--max-request-bytes=10485760",
                  "--quota-backend-bytes=8589934592"));
      command.addAll(options.etcdFlags);
      var builder =
          new ProcessBuilder(command).redirectErrorStream(true).redirectOutput(log(m).toFile());
      builder.environment().keySet().removeIf(key -> key.startsWith("ETCD_"));
      builder.environment().putIfAbsent("GOGC", "400");
      builder.environment().putIfAbsent("GOMAXPROCS", "4");
      members.add(builder.start());
    }
  }

  /** Waits for an election, then connects to the winner. */
  void connect() throws IOException, InterruptedException {
    long deadline = System.nanoTime() + TimeUnit.SECONDS.toNanos(60);
    for (int m = 0; System.nanoTime() < deadline; m = (m + 1) % MEMBERS) {
      if (!members.get(m).isAlive())
        throw new IOException(name(m) + " exited:\n" + Files.readString(log(m)));
      if (isLeader(m)) {
        for (int c = 0; c < options.connections; c++) channels.add(channel(m));
        return;
      }
      Thread.sleep(30);
    }
    throw new IOException("zone " + index + " elected no leader");
  }

  List<KVGrpc.KVStub> asyncStubs() {
    return channels.stream().map(KVGrpc::newStub).toList();
  }

  KVGrpc.KVBlockingStub blockingStub() {
    return KVGrpc.newBlockingStub(channels.getFirst()).withDeadlineAfter(60, TimeUnit.SECONDS);
  }

  String version() {
    return version;
  }

  double cpuSeconds() {
    return members.stream().mapToDouble(member -> cpuSeconds(member.toHandle())).sum();
  }

  static double cpuSeconds(ProcessHandle process) {
    return process.info().totalCpuDuration().map(Duration::toMillis).orElseThrow() / 1e3;
  }

  void stop() {
    members.forEach(Process::destroyForcibly);
    members.forEach(member -> member.onExit().join());
  }

  private boolean isLeader(int member) {
    var channel = channel(member);
    try {
      var status =
          MaintenanceGrpc.newBlockingStub(channel)
              .withDeadlineAfter(2, TimeUnit.SECONDS)
              .status(StatusRequest.getDefaultInstance());
      version = status.getVersion();
      return status.getLeader() == status.getHeader().getMemberId();
    } catch (StatusRuntimeException notServingYet) {
      return false;
    } finally {
      channel.shutdownNow();
    }
  }

  private ManagedChannel channel(int member) {
    return NettyChannelBuilder.forAddress(
            new InetSocketAddress(InetAddress.getLoopbackAddress(), clientPort(member)))
        .usePlaintext()
        .directExecutor()
        .disableRetry()
        .maxInboundMessageSize(64 << 20)
        .build();
  }

  /** Keeps the driver from ever writing to an etcd that it did not start. */
  private static void requireFree(int port) throws IOException {
    try {
      new ServerSocket(port, 1, InetAddress.getLoopbackAddress()).close();
    } catch (IOException e) {
      throw new IOException("port " + port + " is not free; choose others with --port", e);
    }
  }

  private int clientPort(int member) {
    return options.port + 2 * (index * MEMBERS + member);
  }

  private int peerPort(int member) {
    return clientPort(member) + 1;
  }

  private String name(int member) {
    return "z" + index + "m" + member;
  }

  private Path log(int member) {
    return options.data.resolve(name(member) + ".log");
  }

  private static String url(int port) {
    return "http://" + HOST + ":" + port;
  }
}
