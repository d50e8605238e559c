package custody.transport;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import custody.api.Caller;
import custody.api.CreateJobRequest;
import custody.api.Replies;
import custody.api.Request;
import custody.api.Requests;
import custody.api.SessionGrpc;
import custody.api.Site;
import custody.transport.coded.CodedLink.Unsent;
import io.grpc.stub.StreamObserver;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Sends a backlog to four receivers through real packets, beside a hundred small messages a second
 * to each. `lab/benchmarks/bulk-path` runs it.
 */
final class BulkBenchmark {
  private static final int RECEIVERS = 4;
  private static final int WARM_UP_SECONDS = 10;
  private static final int SMALL_EVERY_MS = 10;
  private static final ByteString BIG = ByteString.copyFrom(new byte[500_000]);
  private static final ByteString SMALL = ByteString.copyFrom(new byte[2000]);

  private BulkBenchmark() {}

  /** Takes a folder, and `keys`, `receive N`, or `tcp SECONDS` or `coded SECONDS`. */
  public static void main(String[] args) throws Exception {
    Path home = Path.of(args[0]);
    switch (args[1]) {
      case "keys" -> makeKeys(home);
      case "receive" -> receive(home, Integer.parseInt(args[2]));
      default -> send(home, args[1].equals("tcp"), Integer.parseInt(args[2]));
    }
    System.exit(0);
  }

  private static String address(int zone) {
    return "10.0.0." + (zone == 0 ? 100 : zone) + ":7000";
  }

  private static void makeKeys(Path home) throws GeneralSecurityException, IOException {
    for (int zone = 0; zone <= RECEIVERS + 1; zone++) {
      String name = zone > RECEIVERS ? "sink" : "z0" + zone;
      var issuer = new Issuer();
      var site = Site.newBuilder().setName(name).setVersion(1).setTlsAuthority(issuer.pem());
      site.addReplicasBuilder().setNumber(1).setAddress(address(zone));
      issuer.issue(new Caller(name, Caller.Role.PEER, "replica-1"), home.resolve(name));
      Files.write(home.resolve(zone + ".site"), site.build().toByteArray());
    }
  }

  private static Directory directory(Path home) throws IOException {
    var sites = new ArrayList<Site>();
    for (int zone = 0; zone <= RECEIVERS + 1; zone++) {
      sites.add(Site.parseFrom(Files.readAllBytes(home.resolve(zone + ".site"))));
    }
    return new Directory(FederationFile.of(sites));
  }

  private static void receive(Path home, int zone) throws IOException, InterruptedException {
    var credentials = Credentials.load(home.resolve("z0" + zone));
    try (var _ =
        Listener.start(
            address(zone), credentials, directory(home), List.of(new Answers().bindService()))) {
      Thread.sleep(Long.MAX_VALUE);
    }
  }

  private static void send(Path home, boolean byTcp, int seconds)
      throws IOException, InterruptedException {
    var dialer = new Dialer(Credentials.load(home.resolve("z00")), directory(home), Route.DIRECT);
    var routes = new ArrayList<Sender>();
    for (int zone = 1; zone <= RECEIVERS; zone++) {
      routes.add(new Sender(dialer, "z0" + zone));
    }
    for (Sender route : routes) {
      Fixture.awaitQuic(route.stream);
    }
    long udpNanos = 0;
    long tcpNanos = 0;
    long bytes = 0;
    for (int second = -WARM_UP_SECONDS; second < seconds; second++) {
      if (second == 0) {
        udpNanos = cpuNanos("udp-");
        tcpNanos = cpuNanos("tcp-");
        bytes = 0;
        routes.forEach(route -> route.smallMs.clear());
      }
      for (long end = System.nanoTime() + 1_000_000_000; System.nanoTime() < end; ) {
        routes.forEach(route -> route.send(byTcp));
        Thread.sleep(SMALL_EVERY_MS);
      }
      var line = new StringBuilder("%3d s, Mbit/s of the pace (transit, ms):".formatted(second));
      for (Sender route : routes) {
        long answered = route.answeredBytes.getAndSet(0);
        bytes += answered;
        long pace = requireNonNull(route.stream.unsent()).bytesPerSecond();
        line.append(
            " %4d of %4d (%4d)"
                .formatted(answered / 125_000, pace / 125_000, route.stream.bulkTransitMs()));
      }
      System.out.println(line);
    }
    System.out.printf(
        "%d Mbit/s, ns a byte: UDP %.1f, TCP %.1f, small messages' p99 over their least: %s ms%n",
        bytes / 125_000 / seconds,
        (cpuNanos("udp-") - udpNanos) / (double) bytes,
        (cpuNanos("tcp-") - tcpNanos) / (double) bytes,
        routes.stream().map(Sender::smallP99Ms).toList());
  }

  private static long cpuNanos(String threadPrefix) {
    return Thread.getAllStackTraces().keySet().stream()
        .filter(thread -> thread.getName().startsWith(threadPrefix))
        .mapToLong(it -> ManagementFactory.getThreadMXBean().getThreadCpuTime(it.threadId()))
        .sum();
  }

  /** Keeps as much unanswered as a drain would. */
  private static final class Sender implements LeaderStream.Handler<Replies> {
    final LeaderStream<Requests, Replies> stream;
    final AtomicLong answeredBytes = new AtomicLong();
    final Map<Long, Long> smallMs = new ConcurrentHashMap<>();
    private final Map<Long, ByteString> unanswered = new ConcurrentHashMap<>();
    private final AtomicLong openBytes = new AtomicLong();

    Sender(Dialer dialer, String zone) {
      var timing = new LeaderStream.Timing(Duration.ZERO, Duration.ofMinutes(5));
      stream = new LeaderStream<>(dialer, zone, SessionGrpc.getOpenMethod(), timing, this);
      stream.start();
    }

    void send(boolean byTcp) {
      stream.send(request(SMALL));
      Unsent link = stream.unsent();
      var health = stream.health();
      if (link == null || health == null) {
        return;
      }
      long forMs = Math.max(health.roundTripUs() / 1000, stream.bulkTransitMs()) + 300;
      while (openBytes.get() < link.bytesPerSecond() * forMs / 1000) {
        openBytes.addAndGet(BIG.size());
        var _ = byTcp ? stream.sendInBulk(request(BIG)) : stream.sendInBackground(request(BIG));
      }
    }

    /** Its id is when it was made. */
    private Requests request(ByteString state) {
      long id = System.nanoTime();
      unanswered.put(id, state);
      var create = CreateJobRequest.newBuilder().setState(state);
      return Requests.newBuilder()
          .addRequests(Request.newBuilder().setId(id).setCreateJob(create))
          .build();
    }

    long smallP99Ms() {
      List<Long> sorted = smallMs.values().stream().sorted().toList();
      return sorted.get(sorted.size() * 99 / 100) - sorted.getFirst();
    }

    @Override
    public void onMessage(Replies replies) {
      long id = replies.getReplies(0).getId();
      ByteString state = unanswered.remove(id);
      if (BIG.equals(state)) {
        openBytes.addAndGet(-BIG.size());
        answeredBytes.addAndGet(BIG.size());
      } else if (state != null) {
        smallMs.put(id, (System.nanoTime() - id) / 1_000_000);
      }
    }

    @Override
    public void onConnected() {}

    @Override
    public void onDisconnected() {}
  }

  private static final class Answers extends SessionGrpc.SessionImplBase {
    @Override
    public StreamObserver<Requests> open(StreamObserver<Replies> out) {
      out.onNext(Replies.getDefaultInstance());
      return new StreamObserver<>() {
        @Override
        public void onNext(Requests requests) {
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
