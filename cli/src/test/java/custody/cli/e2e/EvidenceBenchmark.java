package custody.cli.e2e;

import static custody.client.CustodyClient.await;

import com.google.protobuf.ByteString;
import custody.api.MoveReply;
import custody.api.MoveRequest;
import custody.api.Request;
import custody.client.CustodyClient;
import custody.drill.ClusterPlan;
import java.io.IOException;
import java.nio.file.Files;
import java.util.List;
import java.util.Map;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;

/**
 * Times the auditor's commands, start-up included, on a cluster of real processes with no workers.
 * The arguments are the numbers of zones and of jobs. Every fourth job is moved once.
 */
final class EvidenceBenchmark {
  private static final int HOPS = 1000;
  private static final int CALLS_IN_FLIGHT = 8000;

  private EvidenceBenchmark() {}

  public static void main(String[] args) throws IOException {
    int zones = Integer.parseInt(args[0]);
    int jobs = Integer.parseInt(args[1]);
    try (Cluster cluster = Cluster.up("--zones", zones, "--workers", 0);
        CustodyClient client = cluster.client()) {
      Journeys.travel(
          client,
          "rover",
          "",
          IntStream.rangeClosed(0, HOPS).mapToObj(hop -> zone(hop, zones)).toArray(String[]::new));
      time(cluster, "lineage", "export", "rover", "--out", "rover.jsonl");
      System.out.printf("the export has %,d bytes%n", Files.size(cluster.file("rover.jsonl")));
      time(cluster, "verify", "rover.jsonl");

      long startNanos = System.nanoTime();
      IntStream.range(0, jobs)
          .boxed()
          .gather(Gatherers.mapConcurrent(CALLS_IN_FLIGHT, job -> populate(client, job, zones)))
          .forEach(_ -> {});
      System.out.printf("populated in %,d ms%n", (System.nanoTime() - startNanos) / 1_000_000);
      time(cluster, "audit");
      time(cluster, "audit", "--zone", "z01");
    }
  }

  private static String populate(CustodyClient client, int number, int zones) {
    // Scattered, as real ids are, so that a page of jobs is spread over every zone's whole tree.
    String job = "job-" + Integer.toHexString(number * 0x9E3779B1);
    var _ = await(client.create(zone(number, zones), job, "idle", Map.of(), ByteString.EMPTY));
    if (number / zones % 4 == 0) {
      var move = MoveRequest.newBuilder().setJob(job).setEpoch(1).setRequestId(job);
      var request = Request.newBuilder().setMove(move.setTo(zone(number + 1, zones))).build();
      MoveReply reply = await(client.call(zone(number, zones), request)).getMove();
      if (reply.getOutcome() != MoveReply.Outcome.DONE) {
        throw new IllegalStateException(job + " did not move: " + reply);
      }
    }
    return job;
  }

  private static String zone(int number, int zones) {
    return ClusterPlan.zoneName(1 + number % zones);
  }

  private static void time(Cluster cluster, Object... command) {
    for (int run = 0; run < 3; run++) {
      long startNanos = System.nanoTime();
      String said = cluster.ok(command).out().lines().findFirst().orElse("");
      long tookMs = (System.nanoTime() - startNanos) / 1_000_000;
      System.out.printf("%s: %,d ms. %s%n", List.of(command), tookMs, said);
    }
  }
}
