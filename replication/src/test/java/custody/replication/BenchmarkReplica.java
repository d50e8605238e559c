package custody.replication;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.netty.channel.EventLoop;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.List;
import java.util.Queue;
import java.util.Scanner;
import java.util.TreeMap;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;

/**
 * One process of a {@link Benchmark}. It reads loads from its input, and proposes them if it leads.
 * As a zone's leader asks for signatures, it asks the others to echo each entry that it has
 * applied, and they do once they have applied it too.
 */
final class BenchmarkReplica implements StateMachine<ByteString> {
  private final Replica replica;
  private final Semaphore inFlight = new Semaphore(0);
  private final Latencies committed = new Latencies();
  private final Latencies echoed = new Latencies();
  private final Queue<ByteString> asked = new ArrayDeque<>();
  private final List<Integer> others;
  private ByteString applied = ByteString.copyFrom(new byte[Long.BYTES]);
  private int asker;
  private volatile long term;
  private long lastEcho;

  private BenchmarkReplica(ReplicaConfig config) {
    others = config.members().keySet().stream().filter(n -> n != config.number()).toList();
    replica = Replicas.open(config, this);
  }

  public static void main(String[] args) throws Exception {
    var members = new TreeMap<Integer, String>();
    for (int i = 2; i < args.length; i++) {
      members.put(i - 1, args[i]);
    }
    int number = Integer.parseInt(args[1]);
    EventLoop thread = TrustingPeers.newThread();
    // Nobody falls so far behind as to need a copy.
    var peers = new TrustingPeers(thread, Integer::parseInt, _ -> 0, _ -> true);
    var self =
        new BenchmarkReplica(
            new ReplicaConfig(
                number,
                members,
                Path.of(args[0]),
                "",
                peers,
                thread,
                thread,
                Duration.ofMillis(400),
                32 << 20,
                /* purge= */ true,
                failure -> System.err.println("the replica failed: " + failure)));
    peers.listen(Integer.parseInt(args[number + 1]), self.replica);
    self.replica.start();
    for (var in = new Scanner(System.in, UTF_8); in.hasNext(); ) {
      System.out.println(self.run(in.nextInt(), in.nextInt(), in.nextInt()));
    }
    Runtime.getRuntime().halt(0);
  }

  @Override
  public ByteString decode(ByteString entry) {
    return entry.substring(0, Long.BYTES);
  }

  @Override
  public void load(Database database) {}

  @Override
  public void apply(ByteString stamp) {
    applied = stamp;
    if (term == 0) {
      echoIfAsked();
    } else {
      committed.add(nanos(stamp));
      inFlight.release();
      others.forEach(other -> replica.tell(other, stamp));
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
    if (term == 0) {
      asker = from;
      asked.add(stamp);
      echoIfAsked();
    } else if (nanos(stamp) > lastEcho) {
      lastEcho = nanos(stamp);
      echoed.add(lastEcho);
    }
  }

  private void echoIfAsked() {
    while (!asked.isEmpty() && nanos(asked.element()) <= nanos(applied)) {
      replica.tell(asker, asked.remove());
    }
  }

  private static long nanos(ByteString stamp) {
    return stamp.asReadOnlyByteBuffer().getLong();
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
    ByteBuffer.wrap(entry).putLong(System.nanoTime());
    replica.propose(term, UnsafeByteOperations.unsafeWrap(entry));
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
