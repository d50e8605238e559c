package custody.cli.e2e;

import static custody.cli.e2e.Cluster.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.util.concurrent.Uninterruptibles;
import com.google.gson.JsonObject;
import com.google.protobuf.ByteString;
import custody.api.JobInfo;
import custody.api.MoveReply;
import custody.api.Payment;
import custody.cli.local.PaymentCheck;
import custody.client.CustodyClient;
import custody.drill.LocalCluster;
import custody.drill.Node;
import custody.drill.job.SettlementJob;
import java.time.Duration;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

class RestartIT {
  @AutoClose private final Cluster cluster = Cluster.up("--zones", 2);

  @Test
  void everyDoneMoveSurvivesSigkillOfEveryProcess() {
    int jobs = 2000;
    Set<String> done = ConcurrentHashMap.newKeySet();
    try (CustodyClient client = cluster.client();
        LocalCluster processes = cluster.processes()) {
      IntStream.range(0, jobs)
          .mapToObj(
              i -> client.create("z01", "j" + i, SettlementJob.KIND, Map.of(), state("j" + i)))
          .toList()
          .forEach(CustodyClient::await);
      // The kill comes while moves are still being sent and answered.
      for (int i = 0; i < jobs && done.size() < 300; i++) {
        String job = "j" + i;
        var _ =
            client
                .move(job, "z02", "")
                .thenApply(reply -> reply.getOutcome() == MoveReply.Outcome.DONE && done.add(job));
        Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(2));
      }
      eventually(() -> assertThat(done).hasSizeGreaterThanOrEqualTo(300));
      processes.stopAll();
    }
    cluster.run("status").exits(1).says("down", "no leader");
    cluster.run("job", "show", "j0", "--timeout", "1s").exits(3);

    long restartedMs = System.currentTimeMillis();
    cluster.ok("up");

    try (CustodyClient client = cluster.client()) {
      assertThat(client.zone("z02").jobs(Map.of()).map(JobInfo::getJob)).containsAll(done);
      eventually(() ->
          assertThat(
                  client
                      .sink()
                      .payments("")
                      .filter(it -> it.getTimeMs() > restartedMs)
                      .map(Payment::getJob)
                      .distinct())
              .hasSize(jobs));
      client
          .sink()
          .payments("")
          .collect(Collectors.groupingBy(Payment::getJob))
          .forEach((job, payments) -> PaymentCheck.check(state(job), payments));
    }
    cluster.ok("audit");
  }

  @Test
  void aZoneThatLostAReplicaDuringAnOutageWaitsUntilAnOperatorVouches() {
    cluster.ok("job", "create", "kept", "--zone", "z02");
    cluster.ok("move", "kept", "--to", "z01");
    try (LocalCluster processes = cluster.processes()) {
      IntStream.rangeClosed(1, 3).forEach(number -> processes.kill(Node.replica("z01", number)));
      processes.start(Node.replica("z01", 1));
      processes.start(Node.replica("z01", 2));
      eventually(() ->
          cluster
              .run("status", "z01")
              .exits(1)
              .says("replica 1 waits for", "replica 2 waits for", "replica 3 is down"));

      cluster.run("replica", "vouch", "z01", 1).exits(2).says("can be lost", "--accept-risk");
      JsonObject status = cluster.run("status", "z01", "--json").exits(1).json();
      assertThat(status.get("health").getAsString()).isEqualTo("failing");
      assertThat(status.getAsJsonArray("problems"))
          .anyMatch(it -> it.getAsString().startsWith("replica 1 waits for"));
      cluster.ok("replica", "vouch", "z01", 1, "--accept-risk");
      cluster.ok("replica", "vouch", "z01", 2, "--accept-risk");

      cluster.ok("job", "show", "kept").says("z01");
      cluster.ok("move", "kept", "--to", "z02");
      cluster.ok("audit");
    }
  }

  private static ByteString state(String job) {
    return SettlementJob.initialState(job, 64, 5000);
  }
}
