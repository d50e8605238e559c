package custody.cli.e2e;

import static custody.cli.e2e.Cluster.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.util.concurrent.Uninterruptibles;
import com.google.protobuf.ByteString;
import custody.api.Effect;
import custody.api.Payment;
import custody.client.CustodyClient;
import custody.client.worker.Job;
import custody.client.worker.Step;
import custody.client.worker.Worker;
import custody.client.worker.WorkerConfig;
import custody.transport.Route;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;

@ExtendWith(Cluster.Shared.class)
class BadJobsIT {
  private static final Map<String, String> PROBLEMS =
      Map.of(
          "throws", "step 3 threw java.lang.ArithmeticException: out of balance",
          "recurses", "StackOverflowError",
          "hangs", "step 3 hung",
          "varies", "not deterministic");

  /** One kind for good and bad jobs alike, so that they share threads. The state says which. */
  private static final class Moody implements Job {
    final CountDownLatch mended = new CountDownLatch(1);
    private final AtomicLong calls = new AtomicLong();

    @Override
    public String kind() {
      return "moody";
    }

    @Override
    public Step step(ByteString state, long number) {
      long amount = number;
      switch (mended.getCount() == 0 ? "" : state.toStringUtf8() + " " + number) {
        case "throws 3" -> throw new ArithmeticException("out of balance");
        case "recurses 3" -> amount = step(state, number).effects().size();
        case "hangs 3" -> Uninterruptibles.awaitUninterruptibly(mended);
        case "varies 1" -> amount = calls.incrementAndGet();
        default -> {}
      }
      var payment =
          Effect.newBuilder()
              .setPayer("a")
              .setPayee("b")
              .setCurrency("EUR")
              .setAmount(amount)
              .build();
      return new Step.Continue(List.of(payment), state, Duration.ofMillis(100));
    }
  }

  @Test
  void badJobsAreReportedHarmNoOtherAndResumeOnceMended(Cluster cluster) {
    var job = new Moody();
    try (CustodyClient client = cluster.client()) {
      try (var _ = worker(cluster, job)) {
        create(cluster, "good");
        PROBLEMS.keySet().forEach(mood -> create(cluster, mood));
        PROBLEMS.forEach((mood, problem) ->
            eventually(() -> cluster.ok("job", "show", "moody-" + mood).says("failed", problem)));

        int before = paid(client, "good").size();
        eventually(() -> assertThat(paid(client, "good")).hasSizeGreaterThan(before + 5));
        assertThat(paid(client, "throws")).hasSize(2);
        assertThat(paid(client, "hangs")).hasSize(2);
        assertThat(paid(client, "varies")).isEmpty();
      } finally {
        job.mended.countDown();
      }

      try (var _ = worker(cluster, job)) {
        for (String mood : List.of("good", "throws", "recurses", "hangs", "varies")) {
          eventually(() -> assertThat(paid(client, mood)).hasSizeGreaterThan(3));
          cluster.ok("job", "retire", "moody-" + mood);
          assertThat(paid(client, mood))
              .allMatch(it -> it.getEffects(0).getAmount() == it.getStep());
        }
      }
    }
  }

  private static Worker worker(Cluster cluster, Job job) {
    var config =
        new WorkerConfig(
            cluster.home().resolve("z03/worker"),
            cluster.home().resolve("federation.json"),
            Map.of("step_timeout_ms", "3000"),
            Route.DIRECT);
    return Worker.start(config, List.of(job));
  }

  private static void create(Cluster cluster, String mood) {
    cluster.ok(
        "job", "create", "moody-" + mood, "--zone", "z03", "--kind", "moody", "--state", mood);
  }

  private static List<Payment> paid(CustodyClient client, String mood) {
    return client.sink().payments("moody-" + mood).toList();
  }
}
