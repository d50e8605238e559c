package custody.drill.proxy;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import custody.api.CreateJobRequest;
import custody.api.Federation;
import custody.api.Replies;
import custody.api.Request;
import custody.api.Requests;
import custody.api.SessionGrpc;
import custody.transport.Credentials;
import custody.transport.Dialer;
import custody.transport.Directory;
import custody.transport.LeaderStream;
import custody.transport.Listener;
import custody.transport.Route;
import custody.transport.quic.Udp;
import io.grpc.stub.StreamObserver;
import io.netty.channel.EventLoopGroup;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicLong;

/** One process of {@link CarrierBenchmark}. */
final class CarrierEnd {
  private static final int SECONDS = Integer.getInteger("seconds", 20);
  private static final int WARM_UP_SECONDS = Integer.getInteger("warmUp", 10);

  /** The code stays compiled, and the rate that the warm-up found is forgotten. */
  private static final int QUIET_SECONDS = 6;

  private static final int QUEUED_MS = 15;
  private static final int SMALL_EVERY_MS = Integer.getInteger("smallEveryMs", 20);
  private static final ByteString BIG = ByteString.copyFrom(new byte[256 << 10]);
  private static final ByteString SMALL = BIG.substring(0, 1700);

  private CarrierEnd() {}

  static void main(String[] args) throws IOException, InterruptedException {
    Path root = Path.of(args[0]);
    String zone = args[1];
    var gate = new InetSocketAddress(InetAddress.getLoopbackAddress(), Integer.parseInt(args[2]));
    var route = new Route(gate, false, true);
    var sites = new Directory(Federation.parseFrom(Files.readAllBytes(root.resolve("federation"))));
    var credentials = Credentials.load(root.resolve(zone).resolve(CarrierBenchmark.REPLICA));
    var dialer = new Dialer(credentials, sites, route);
    if (zone.equals(CarrierBenchmark.SENDER)) {
      var routes = new ArrayList<Sending>();
      for (int i = 6; i < args.length; i++) {
        routes.add(new Sending(dialer, "z%02d".formatted(i - 4), Integer.parseInt(args[i])));
      }
      measure(routes, Double.parseDouble(args[3]));
      System.exit(0);
    }
    Listener.start(
        requireNonNull(sites.site(zone)).getReplicas(0).getAddress(),
        credentials,
        sites,
        List.of(new Echo().bindService()),
        new Listener.Options(route, (EventLoopGroup) dialer.scheduler(), _ -> null, null));
    Thread.sleep(Duration.ofSeconds(60L + SECONDS));
  }

  private static void measure(List<Sending> routes, double uplinkMbit) throws InterruptedException {
    while (!routes.stream().allMatch(it -> it.stream.isOverQuic())) {
      Thread.sleep(100);
    }
    feed(routes, 2, false);
    feed(routes, WARM_UP_SECONDS, true);
    feed(routes, QUIET_SECONDS, false);
    routes.forEach(Sending::clear);
    long bytes = 0;
    long bytesAtHalf = 0;
    long cpuAtHalf = 0;
    System.out.print("Percent of the uplink in each second:");
    for (int second = 1; second <= SECONDS; second++) {
      feed(routes, 1, true);
      long before = bytes;
      bytes = routes.stream().mapToLong(it -> it.arrivedBytes.get()).sum();
      System.out.printf(" %.0f", (bytes - before) * 8e-4 / uplinkMbit);
      if (second == SECONDS / 2) {
        bytesAtHalf = bytes;
        cpuAtHalf = udpCpuNanos();
      }
    }
    System.out.printf(
        "%nIn all %.1f%%. In the second half the sender's UDP thread took %.1f ns a byte%n",
        bytes * 8e-4 / uplinkMbit / SECONDS,
        (udpCpuNanos() - cpuAtHalf) / (double) (bytes - bytesAtHalf));
    for (Sending it : routes) {
      System.out.printf(
          "%3d ms: %3.0f Mbit/s. Over the round trip, p50/p99 in ms: big %s, small %s%n",
          it.tripMs,
          it.arrivedBytes.get() * 8e-6 / SECONDS,
          percentiles(it.bigOverMs),
          percentiles(it.smallOverMs));
    }
  }

  private static void feed(List<Sending> routes, int seconds, boolean withBacklog)
      throws InterruptedException {
    long endMs = nowMs() + 1000L * seconds;
    for (long smallAtMs = nowMs(); nowMs() < endMs; Thread.sleep(2)) {
      if (nowMs() >= smallAtMs) {
        smallAtMs += SMALL_EVERY_MS;
        routes.forEach(it -> it.send(SMALL));
      }
      for (Sending route : routes) {
        while (withBacklog && route.hasRoom()) {
          route.send(BIG);
        }
      }
    }
  }

  private static String percentiles(Collection<Long> values) {
    List<Long> sorted = values.stream().sorted().toList();
    return sorted.isEmpty()
        ? "none"
        : sorted.get(sorted.size() / 2) + "/" + sorted.get(sorted.size() * 99 / 100);
  }

  private static long nowMs() {
    return System.nanoTime() / 1_000_000;
  }

  private static long udpCpuNanos() {
    return Udp.LOOP.submit(CarrierEnd::ownCpuNanos).syncUninterruptibly().getNow();
  }

  private static long ownCpuNanos() {
    return ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
  }

  /** One route. A message's id is the time at which it was sent, and a bit that says it is big. */
  private static final class Sending implements LeaderStream.Handler<Replies> {
    final LeaderStream<Requests, Replies> stream;
    final int tripMs;
    final AtomicLong arrivedBytes = new AtomicLong();
    final Queue<Long> bigOverMs = new ConcurrentLinkedQueue<>();
    final Queue<Long> smallOverMs = new ConcurrentLinkedQueue<>();

    Sending(Dialer dialer, String zone, int tripMs) {
      this.tripMs = tripMs;
      var timing = new LeaderStream.Timing(Duration.ZERO, Duration.ofMinutes(5));
      stream = new LeaderStream<>(dialer, zone, SessionGrpc.getOpenMethod(), timing, this);
      stream.start();
    }

    void clear() {
      arrivedBytes.set(0);
      bigOverMs.clear();
      smallOverMs.clear();
    }

    boolean hasRoom() {
      var unsent = stream.unsent();
      return unsent != null && unsent.bytes() < unsent.bytesPerSecond() * QUEUED_MS / 1000;
    }

    void send(ByteString state) {
      var request =
          Request.newBuilder()
              .setId(2 * nowMs() + (state.size() == BIG.size() ? 1 : 0))
              .setCreateJob(CreateJobRequest.newBuilder().setState(state));
      var _ = stream.send(Requests.newBuilder().addRequests(request).build());
    }

    @Override
    public void onMessage(Replies replies) {
      long id = replies.getReplies(0).getId();
      boolean isBig = id % 2 == 1;
      (isBig ? bigOverMs : smallOverMs).add(nowMs() - id / 2 - tripMs);
      arrivedBytes.addAndGet(isBig ? BIG.size() : 0);
    }

    @Override
    public void onConnected() {}

    @Override
    public void onDisconnected() {}
  }

  /** Answers each request with its id. */
  private static final class Echo extends SessionGrpc.SessionImplBase {
    private static final int METERED_BYTES = 200_000_000;

    private long bytes;
    private long cpuNanos;

    private void meter(Requests requests) {
      bytes += requests.getSerializedSize();
      if (bytes >= METERED_BYTES) {
        if (cpuNanos > 0) {
          System.out.printf(
              " (a receiver: %.1f ns a byte)", (ownCpuNanos() - cpuNanos) / (double) bytes);
        }
        cpuNanos = ownCpuNanos();
        bytes = 0;
      }
    }

    @Override
    public StreamObserver<Requests> open(StreamObserver<Replies> out) {
      out.onNext(Replies.getDefaultInstance());
      return new StreamObserver<>() {
        @Override
        public void onNext(Requests requests) {
          meter(requests);
          var replies = Replies.newBuilder();
          requests.getRequestsList().forEach(it -> replies.addRepliesBuilder().setId(it.getId()));
          out.onNext(replies.build());
        }

        @Override
        public void onError(Throwable failure) {}

        @Override
        public void onCompleted() {}
      };
    }
  }
}
