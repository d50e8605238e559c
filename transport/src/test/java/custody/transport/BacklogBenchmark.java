package custody.transport;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import custody.api.CreateJobRequest;
import custody.api.Replies;
import custody.api.Request;
import custody.api.Requests;
import custody.api.SessionGrpc;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Semaphore;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Times 30 MiB over real QUIC and 340 ms. Run it with -Dtest=BacklogBenchmark. */
class BacklogBenchmark {
  private static final int MESSAGES = 120;
  private static final int MOST_SECONDS = 40;

  private final Semaphore connected = new Semaphore(0);
  private final Semaphore answered = new Semaphore(0);

  @ParameterizedTest
  @CsvSource({"0,0", "0,0", "0.01,0", "0.03,0", "0.01,20"})
  void backlog(double loss, int cutSeconds, @TempDir Path home) throws Exception {
    try (var zone = new Fixture(home)) {
      zone.startReplica(3);
      InetSocketAddress proxy = requireNonNull(zone.keep(new BlackHole()).route().proxy());
      UdpRelay relay = zone.keep(new UdpRelay(proxy));
      relay.delayMs = 170;
      var stream = zone.keep(open(zone.dialer("z02/worker", new Route(proxy, false, true))));
      while (stream.health() == null) {
        connected.acquire();
      }
      relay.tamper = cutSeconds > 0 ? _ -> List.of() : List::of;
      Thread feeder = Thread.startVirtualThread(() -> feed(stream));
      Thread.sleep(Duration.ofSeconds(cutSeconds));
      relay.tamper =
          it -> ThreadLocalRandom.current().nextDouble() < loss ? List.of() : List.of(it);
      long began = System.nanoTime();
      boolean ended = answered.tryAcquire(MESSAGES, MOST_SECONDS, TimeUnit.SECONDS);
      System.out.printf(
          "Loss %.2f, after a cut of %d s: %d of %d in %.1f s%n",
          loss,
          cutSeconds,
          ended ? MESSAGES : answered.availablePermits(),
          MESSAGES,
          (System.nanoTime() - began) / 1e9);
      feeder.interrupt();
    }
  }

  private static void feed(LeaderStream<Requests, Replies> stream) {
    var create = CreateJobRequest.newBuilder().setState(ByteString.copyFrom(new byte[256 << 10]));
    var message =
        Requests.newBuilder()
            .addRequests(Request.newBuilder().setId(1).setCreateJob(create))
            .build();
    for (int sent = 0; sent < MESSAGES && !Thread.currentThread().isInterrupted(); ) {
      if (stream.send(message)) {
        sent++;
      } else {
        LockSupport.parkNanos(1_000_000);
      }
    }
  }

  private LeaderStream<Requests, Replies> open(Dialer dialer) {
    var handler =
        new LeaderStream.Handler<Replies>() {
          @Override
          public void onConnected() {
            connected.release();
          }

          @Override
          public void onMessage(Replies message) {
            answered.release();
          }

          @Override
          public void onDisconnected() {}
        };
    var timing = new LeaderStream.Timing(Duration.ZERO, Duration.ofMinutes(5));
    var stream = new LeaderStream<>(dialer, "z01", SessionGrpc.getOpenMethod(), timing, handler);
    stream.start();
    return stream;
  }
}
