package custody.cli.e2e;

import static custody.cli.e2e.Cluster.eventually;
import static custody.client.CustodyClient.await;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.util.concurrent.Uninterruptibles;
import com.google.protobuf.ByteString;
import custody.api.Federation;
import custody.api.MoveReply;
import custody.api.Shards;
import custody.cli.local.PaymentCheck;
import custody.client.CustodyClient;
import custody.drill.job.SettlementJob;
import custody.transport.FederationFile;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;

/** Jobs that pay, and move between zones without a break, while a test changes the cluster. */
final class Traffic implements AutoCloseable {
  private static final int JOBS = 12;
  private static final int STEP_MS = 300;
  private static final List<String> ZONES = List.of("z01", "z02", "z03");

  private final Cluster cluster;
  private final CustodyClient client;
  private final List<String> jobs;
  private final Map<String, MoveReply> lastMoves = new ConcurrentHashMap<>();
  private final AtomicLong rounds = new AtomicLong();
  private final CompletableFuture<Void> moving;
  private volatile boolean stopping;

  Traffic(Cluster cluster, String prefix) {
    this(cluster, prefix, cluster.client());
  }

  /** Closes the client at the end. */
  Traffic(Cluster cluster, String prefix, CustodyClient client) {
    this.cluster = cluster;
    this.client = client;
    this.jobs = IntStream.range(0, JOBS).mapToObj(i -> prefix + "-" + i).toList();
    for (int i = 0; i < JOBS; i++) {
      String job = jobs.get(i);
      var reply = await(client.create(zone(i), job, SettlementJob.KIND, Map.of(), state(job)));
      assertThat(reply.getCreated()).isTrue();
    }
    this.moving = CompletableFuture.runAsync(this::move, Thread::startVirtualThread);
    awaitMore();
  }

  private void move() {
    while (!stopping) {
      Federation federation = FederationFile.read(cluster.home().resolve("federation.json"));
      Shards.sitesIn(federation).forEach(client.directory()::learn);
      var replies = new HashMap<String, CompletableFuture<MoveReply>>();
      for (int i = 0; i < JOBS; i++) {
        replies.put(jobs.get(i), client.move(jobs.get(i), zone(i + rounds.get() + 1), "traffic"));
      }
      replies.forEach((job, reply) -> {
        assertThat(await(reply).getOutcome())
            .as("%s: %s", job, await(reply))
            .isIn(
                MoveReply.Outcome.DONE,
                MoveReply.Outcome.RETURNED,
                MoveReply.Outcome.ALREADY_THERE);
        lastMoves.put(job, await(reply));
      });
      rounds.incrementAndGet();
      Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(50));
    }
  }

  /** Waits until every job has been moved three more times. */
  void awaitMore() {
    long goal = rounds.get() + 4;
    eventually(() -> assertThat(moving.isDone() || rounds.get() >= goal).isTrue());
    if (moving.isDone()) {
      await(moving);
    }
  }

  /** Checks that each job is where its last move said, still pays, and has paid each step once. */
  @Override
  public void close() {
    try (client) {
      awaitMore();
      stopping = true;
      await(moving);
      lastMoves.forEach(this::check);
      cluster.ok("audit");
      jobs.forEach(job -> await(client.retire(job, "")));
    } finally {
      stopping = true;
    }
  }

  private void check(String job, MoveReply lastMove) {
    assertThat(await(client.locate(job)).getZone()).isEqualTo(lastMove.getZone());
    eventually(() ->
        assertThat(client.sink().payments(job))
            .anyMatch(payment -> payment.getEpoch() >= lastMove.getEpoch()));
    PaymentCheck.check(state(job), client.sink().payments(job).toList());
  }

  private static String zone(long turn) {
    return ZONES.get((int) (turn % ZONES.size()));
  }

  private static ByteString state(String job) {
    return SettlementJob.initialState(job, 64, STEP_MS);
  }
}
