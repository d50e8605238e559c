package custody.replication;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.grpc.netty.shaded.io.grpc.netty.NettyChannelBuilder;
import io.grpc.netty.shaded.io.grpc.netty.NettyServerBuilder;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.Scanner;
import java.util.TreeMap;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;

/**
 * One process of a {@link Benchmark}. It reads loads from its input, and proposes them if it leads.
 * It times each entry to the leader's apply, and to the first follower's word that it has applied
 * it too, which is when a quorum could have signed.
 */
final class BenchmarkReplica implements StateMachine<ByteString> {
  private final Replica replica;
  private final Semaphore inFlight = new Semaphore(0);
  private final Latencies committed = new Latencies();
  private final Latencies echoed = new Latencies();
  private final int number;
  private volatile long term;
  private long lastEcho;

  private BenchmarkReplica(ReplicaConfig config) {
    number = config.number();
    replica = Replicas.open(config, this);
  }

  public static void main(String[] args) throws Exception {
    var members = new TreeMap<Integer, String>();
    for (int i = 2; i < args.length; i++) {
      members.put(i - 1, args[i]);
    }
    int number = Integer.parseInt(args[1]);
    var self =
        new BenchmarkReplica(
            new ReplicaConfig(
                number,
                members,
                Path.of(args[0]),
                port ->
                    NettyChannelBuilder.forAddress(at(port))
                        .usePlaintext()
                        .directExecutor()
                        .build(),
                Executors.newSingleThreadExecutor(),
                Duration.ofMillis(400),
                32 << 20,
                /* purge= */ true,
                failure -> System.err.println("the replica failed: " + failure)));
    NettyServerBuilder.forAddress(at(args[number + 1]))
        .directExecutor()
        .addService(self.replica.service())
        .build()
        .start();
    self.replica.start();
    for (var in = new Scanner(System.in, UTF_8); in.hasNext(); ) {
      System.out.println(self.run(in.nextInt(), in.nextInt(), in.nextInt()));
    }
    Runtime.getRuntime().halt(0);
  }

  @Override
  public ByteString decode(ByteString entry) {
    return entry.substring(0, Long.BYTES + 1);
  }

  @Override
  public void load(Database database) {}

  @Override
  public void apply(ByteString stamp) {
    if (term == 0) {
      replica.tell(stamp.byteAt(Long.BYTES), stamp);
    } else {
      committed.add(stamp.asReadOnlyByteBuffer().getLong());
      inFlight.release();
    }
  }

  @Override
  public void onLeading(long newTerm) {
    term = newTerm;
  }

  @Override
  public void onDeposed() {
    term = 0;
  }

  @Override
  public void onMessage(int from, ByteString stamp) {
    long proposedNanos = stamp.asReadOnlyByteBuffer().getLong();
    if (proposedNanos > lastEcho) {
      lastEcho = proposedNanos;
      echoed.add(proposedNanos);
    }
  }

  private String run(int rate, int bytes, int seconds) throws InterruptedException {
    long next = System.nanoTime();
    long end = next + SECONDS.toNanos(seconds);
    committed.clear();
    echoed.clear();
    inFlight.drainPermits();
    inFlight.release(Math.abs(rate));
    while (System.nanoTime() < end) {
      if (term == 0 || rate == 0) {
        Thread.sleep(500);
        next = System.nanoTime();
      } else if (rate > 0) {
        next += SECONDS.toNanos(1) / rate;
        LockSupport.parkNanos(next - System.nanoTime());
        propose(bytes);
      } else if (inFlight.tryAcquire(1, SECONDS)) {
        propose(bytes);
      }
    }
    return term == 0
        ? ""
        : "  term %d, %d entries/s; applied %s; echoed %s"
            .formatted(term, committed.count.get() / seconds, committed, echoed);
  }

  private void propose(int bytes) {
    byte[] entry = new byte[bytes];
    ByteBuffer.wrap(entry).putLong(System.nanoTime()).put((byte) number);
    replica.propose(term, UnsafeByteOperations.unsafeWrap(entry));
  }

  private static InetSocketAddress at(String port) {
    return new InetSocketAddress(InetAddress.getLoopbackAddress(), Integer.parseInt(port));
  }

  /** The latest latencies, in a ring. */
  private static final class Latencies {
    private final float[] millis = new float[1 << 18];
    private final AtomicInteger count = new AtomicInteger();

    void add(long sinceNanos) {
      millis[count.getAndIncrement() % millis.length] = (System.nanoTime() - sinceNanos) / 1e6f;
    }

    void clear() {
      count.set(0);
    }

    @Override
    public String toString() {
      float[] sorted = Arrays.copyOf(millis, Math.clamp(count.get(), 1, millis.length));
      Arrays.sort(sorted);
      int n = sorted.length;
      return "p50/p99/p99.9 %.2f/%.2f/%.2f ms"
          .formatted(sorted[n / 2], sorted[n * 99 / 100], sorted[n * 999 / 1000]);
    }
  }
}
