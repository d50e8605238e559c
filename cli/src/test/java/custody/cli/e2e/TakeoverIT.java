package custody.cli.e2e;

import static custody.cli.e2e.Cluster.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import com.google.gson.JsonParser;
import custody.api.Member;
import custody.api.Payment;
import custody.client.CustodyClient;
import custody.drill.LocalCluster;
import custody.drill.Node;
import java.io.IOException;
import java.nio.file.Files;
import java.util.List;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** The manual's takeover, on real processes. */
class TakeoverIT {
  @Test
  void aDeadZonesJobPaysOnInItsStandbyAndGoesHomeOnceTheZoneIsRebuilt() throws Exception {
    try (var cluster = Cluster.up("--zones=2");
        var processes = cluster.processes();
        var client = cluster.client()) {
      cluster.ok("job", "create", "loan", "--zone=z02", "--every=100ms");
      cluster.run("takeover", "z02").exits(1).says("no standbys");
      cluster.ok("job", "create", "odd", "--zone=z02", "--kind=rare", "--state=x");
      eventually(() ->
          cluster
              .ok("standby", "set", "z02", "--in=z01")
              .says("Warning: z01 has no worker with the code of rare"));
      eventually(() -> cluster.run("status").says("its standby z01 has no worker with the code"));
      cluster.ok("standby", "show", "z02", "--wait");
      eventually(() -> assertThat(client.sink().payments("loan").count()).isGreaterThan(1));
      assertThat(
              cluster
                  .run("takeover", "z02", "--dry-run", "--json")
                  .exits(1)
                  .says("2 of the 2 jobs")
                  .jsonLines())
          .singleElement()
          .satisfies(row -> {
            assertThat(row.get("problem").getAsString())
                .isEqualTo("z01 has no worker with the code of rare");
            assertThat(row.get("replayed_jobs").getAsInt()).isOne();
          });
      assertThat(
              cluster
                  .run("takeover", "z02", "--dry-run", "--credentials=.custody/sink/auditor")
                  .exits(1)
                  .says("sample of 0")
                  .err())
          .doesNotContain("might not pay");
      List<Node> replicas = processes.nodes("z02").stream().filter(Node::isReplica).toList();
      replicas.forEach(processes::kill);

      eventually(() ->
          cluster
              .run("status", "z02")
              .exits(1)
              .says(
                  "Start here",
                  "It holds 2 jobs, with 1 unpaid",
                  "have copies of up to 2 jobs",
                  "run `custody takeover z02`"));
      cluster.ok("policy", "set", "z01", "--enter", "kind != 'rare'");
      cluster
          .run("takeover", "z02", "--dry-run")
          .exits(1)
          .says("forbidden by the enter rule of z01", "1 of the 2 jobs");
      eventually(() ->
          assertThat(
                  cluster.run("takeover", "z02", "--patience=1s", "--reason=fire").exits(1).out())
              .containsPattern("odd .* forbidden by the enter rule of z01"));
      cluster.ok("policy", "set", "z01", "--enter", "true");
      cluster
          .ok("takeover", "z02", "--patience=2m")
          .says("z02 is absent at sink", "No job is left in z02");
      eventually(
          () -> cluster.run("status", "sink").says("z02 is absent by order of sink/operator"));

      eventually(() ->
          assertThat(client.sink().payments("loan").toList().getLast().getZone()).isEqualTo("z01"));
      eventually(() -> {
        Member leader =
            processes.federation().getSink().getReplicas(processes.leader("sink").number() - 1);
        assertThat(cluster.curl("sink", leader, "/metrics"))
            .containsPattern("sink_zone_absent.*z02.* 1");
      });
      cluster.ok("lineage", "show", "loan").says("fire");
      cluster.run("takeover", "undo", "z02").exits(1).says("can take no job yet");
      cluster.run("status", "z02").says("have taken over all its jobs", "Bring the jobs home");
      List<String> withoutZ02 = confirmedRecords(cluster, "loan");
      cluster.ok("verify", "loan.jsonl", "--ask-sink").says("z01");
      cluster.ok("audit").says("z02 is absent");

      cluster.ok("job", "retire", "odd", "--zone=z01");
      rebuild(cluster, processes, replicas);

      eventually(
          () -> cluster.run("status").says("`custody takeover undo z02` brings its jobs home"));
      cluster.run("status", "z02").exits(1).says("has forgotten the standbys");
      cluster.run("takeover", "undo", "z02").exits(1).says("would come home unprotected");
      cluster.ok("standby", "set", "z02", "--in=z01");
      cluster.ok("takeover", "undo", "z02").says("1 job home");
      assertThat(CustodyClient.await(client.locate("loan")).getZone()).isEqualTo("z02");
      assertThat(cluster.ok("audit").out()).doesNotContain("absent");
      assertThat(confirmedRecords(cluster, "loan")).startsWith(withoutZ02.toArray(String[]::new));
      List<Long> steps = client.sink().payments("loan").map(Payment::getStep).toList();
      assertThat(steps).isEqualTo(LongStream.rangeClosed(1, steps.size()).boxed().toList());
    }
  }

  /** As the manual does for a zone whose machines are gone, keys and all. */
  private static void rebuild(Cluster cluster, LocalCluster processes, List<Node> replicas)
      throws IOException {
    for (Node replica : replicas) {
      MoreFiles.deleteRecursively(
          processes.layout().home(replica), RecursiveDeleteOption.ALLOW_INSECURE);
    }
    cluster.ok("keys", "renew-tls", "z02");
    cluster.ok(
        Stream.concat(
                Stream.of("keys", "add-signing"), replicas.stream().map(processes.layout()::home))
            .toArray());
    replicas.forEach(processes::start);
    eventually(() -> cluster.run("status", "z02").says("`custody replica vouch z02 NUMBER"));
    replicas.forEach(it -> cluster.ok("replica", "vouch", "z02", it.number(), "--accept-risk"));
    eventually(() -> cluster.run("status", "z02").says("Rebuild a destroyed zone"));
    cluster.ok("keys", "rotate-signing", "z02", "--accept-risk");
    cluster.ok("zone", "recover", "z02", "--accept-risk").says("No job is lost");
  }

  static List<String> confirmedRecords(Cluster cluster, String job) throws IOException {
    String file = job + ".jsonl";
    eventually(() -> {
      cluster.ok("lineage", "export", job, "--out=" + file);
      cluster.ok("verify", file).says("The sink confirmed");
    });
    return Files.readAllLines(cluster.file(file)).stream()
        .map(line -> JsonParser.parseString(line).getAsJsonObject())
        .filter(line -> line.has("record"))
        .map(line -> line.get("record").getAsString())
        .toList();
  }
}
