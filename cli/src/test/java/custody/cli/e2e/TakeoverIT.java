package custody.cli.e2e;

import static custody.cli.e2e.Cluster.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.gson.JsonParser;
import custody.api.Member;
import custody.api.Payment;
import custody.drill.Node;
import java.io.IOException;
import java.nio.file.Files;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** The manual's takeover, on real processes. */
class TakeoverIT {
  @Test
  void aDeadZonesJobPaysOnInItsStandbyAndTheZoneRejoins() throws Exception {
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
      List<Node> replicas = processes.nodes("z02").stream().filter(Node::isReplica).toList();
      replicas.forEach(processes::kill);

      cluster.ok("policy", "set", "z01", "--enter", "kind != 'rare'");
      eventually(() ->
          assertThat(cluster.run("takeover", "z02", "--patience=1s").exits(1).out())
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
      List<String> withoutZ02 = confirmedRecords(cluster);
      cluster.ok("verify", "loan.jsonl", "--ask-sink").says("z01");
      cluster.ok("audit").says("z02 is absent");

      replicas.forEach(processes::start);
      eventually(() -> cluster.ok("move", "loan", "--to=z02"));
      assertThat(cluster.ok("audit").out()).doesNotContain("absent");
      assertThat(confirmedRecords(cluster)).startsWith(withoutZ02.toArray(String[]::new));
      List<Long> steps = client.sink().payments("loan").map(Payment::getStep).toList();
      assertThat(steps).isEqualTo(LongStream.rangeClosed(1, steps.size()).boxed().toList());
    }
  }

  private static List<String> confirmedRecords(Cluster cluster) throws IOException {
    eventually(() -> {
      cluster.ok("lineage", "export", "loan", "--out=loan.jsonl");
      cluster.ok("verify", "loan.jsonl").says("The sink confirmed");
    });
    return Files.readAllLines(cluster.file("loan.jsonl")).stream()
        .map(line -> JsonParser.parseString(line).getAsJsonObject())
        .filter(line -> line.has("record"))
        .map(line -> line.get("record").getAsString())
        .toList();
  }
}
