package custody.cli.e2e;

import static custody.client.CustodyClient.await;
import static org.assertj.core.api.Assertions.assertThat;

import custody.api.DrainPlan;
import custody.api.MoveReply;
import custody.client.CustodyClient;
import custody.drill.ClusterPlan;
import custody.drill.job.SettlementJob;
import java.time.Duration;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/**
 * Times the console on 40 real zones with a job of 5,000 hops, and takes the manual's screenshot.
 * It runs only when named, and at that size needs a machine to itself: -Dzones and -Dhops shrink
 * it.
 */
class ConsoleBenchmark {
  private static final int ZONES = Integer.getInteger("zones", 40);
  private static final int HOPS = Integer.getInteger("hops", 5000);
  private static final String DRAINED = ClusterPlan.zoneName(ZONES);
  private static final int JOBS = 20_000;
  private static final int DRAINED_JOBS = 2500;
  // The slowest of ten redraws, layout included. An event for the same address only redraws.
  private static final String REDRAW =
      """
      return Math.max(...Array.from({length: 10}, () => {
        document.querySelector("main").replaceChildren();
        const start = performance.now();
        dispatchEvent(new Event("hashchange"));
        document.body.getBoundingClientRect();
        return Math.round(performance.now() - start);
      }));
      """;
  private static final String LAST_FETCH =
      """
      const last = performance.getEntriesByType("resource").findLast(it => it.name.includes(arguments[0]));
      return `${Math.round(last.duration)} ms, ${last.decodedBodySize} bytes`;
      """;

  private final Random random = new Random(1);

  @Test
  void printTimes() throws Exception {
    try (var cluster = Cluster.up("--zones=" + ZONES, "--set=election_timeout_ms=3000");
        var client = cluster.client();
        var console = cluster.custody().start("console", "--no-browser");
        var browser = new Browser();
        var mover = Executors.newSingleThreadScheduledExecutor()) {
      populate(client);
      // Begun early, so that each zone's percentiles have forgotten its cold start.
      var _ = mover.scheduleAtFixedRate(() -> moveOne(client), 0, 5, TimeUnit.MILLISECONDS);
      for (int hop = 1; hop <= HOPS; hop++) {
        var reply = await(client.move("traveller", ClusterPlan.zoneName(hop % 4 + 1), "rebalance"));
        assertThat(reply.getOutcome()).isEqualTo(MoveReply.Outcome.DONE);
      }
      browser.driver.get(Browser.linkOf(console));
      Thread.sleep(Duration.ofSeconds(15));
      var plan =
          DrainPlan.newBuilder().setId("night").setPerMinute(3000).setReason("Storage maintenance");
      await(client.zone(DRAINED).startDrain(plan.build()));
      Thread.sleep(Duration.ofSeconds(25));
      browser.screenshot("console");
      report(browser, "overview");
      for (int run = 0; run < 3; run++) {
        browser.trace("traveller");
        browser.awaitText(".verdict", "Verified", "Hops: %,d.".formatted(HOPS));
        report(browser, "lineage");
      }
      assertThat(browser.errors()).isEmpty();
    }
  }

  private static void report(Browser browser, String page) {
    System.out.printf(
        "%s: fetched in %s; drawn in %s ms%n",
        page,
        browser.driver.executeScript(LAST_FETCH, "/api/" + page),
        browser.driver.executeScript(REDRAW));
    browser.driver.executeScript("performance.clearResourceTimings()");
  }

  private void populate(CustodyClient client) {
    var _ = await(create(client, "z01", "traveller"));
    IntStream.range(0, JOBS + DRAINED_JOBS)
        .mapToObj(i -> create(client, i < JOBS ? skewedZone() : DRAINED, "job-" + i))
        .toList()
        .forEach(CustodyClient::await);
  }

  private static CompletableFuture<?> create(CustodyClient client, String zone, String job) {
    return client.create(
        zone, job, SettlementJob.KIND, Map.of(), SettlementJob.initialState(job, 256, 60_000));
  }

  private void moveOne(CustodyClient client) {
    var _ = client.move("job-" + random.nextInt(JOBS), skewedZone(), "");
  }

  // A few busy zones, spread around the console's ring.
  private String skewedZone() {
    int rank = (int) Math.pow(ZONES + 1, random.nextDouble()) - 1;
    return ClusterPlan.zoneName(rank * 11 % ZONES + 1);
  }
}
