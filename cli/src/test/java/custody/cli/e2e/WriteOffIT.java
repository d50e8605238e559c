package custody.cli.e2e;

import static custody.cli.e2e.Cluster.eventually;
import static custody.client.CustodyClient.await;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.gson.JsonObject;
import com.google.protobuf.util.JsonFormat;
import custody.api.SinkJob;
import custody.api.Site;
import custody.cli.Sites;
import custody.drill.Node;
import custody.keys.Rotation;
import custody.keys.SiteKeys;
import custody.lineage.Descriptions;
import custody.transport.FederationFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The runbook's steps for a zone that is lost for good. */
class WriteOffIT {
  @Test
  void aLostZonesJobsAreListedAndPayNoMoreThoughItsWorkerRuns() throws Exception {
    try (var cluster = Cluster.up("--zones=3", "--set=write_off_silence_ms=5000");
        var processes = cluster.processes();
        var client = cluster.client()) {
      for (String job : List.of("held", "gone", "ended")) {
        cluster.ok("job", "create", job, "--zone=z02", "--every=100ms", "--label=desk=fx");
      }
      cluster.ok("move", "gone", "--to=z01");
      cluster.ok("job", "retire", "ended");
      cluster.ok("lineage", "export", "held", "--out=held.jsonl");
      Path old = cluster.home().resolve("old.json");
      Files.copy(cluster.home().resolve("federation.json"), old);
      cluster
          .run("federation", "write-off", "z02", "--accept-risk")
          .exits(1)
          .says("is running", "Nothing was changed");
      assertThatThrownBy(() ->
              await(
                  client
                      .sink()
                      .setSite(Descriptions.writtenOff(Sites.site(client.directory(), "z02")))))
          .hasMessageContaining("cannot write off");
      eventually(() -> assertThat(client.sink().payments("held")).isNotEmpty());

      processes.nodes("z02").stream().filter(Node::isReplica).forEach(processes::kill);
      cluster.run("federation", "write-off", "z02").exits(2).says("--accept-risk");
      cluster
          .run(
              "federation",
              "write-off",
              "z02",
              "--accept-risk",
              "--credentials=.custody/z01/operator")
          .exits(1)
          .says("may not");
      processes.nodes("z03").forEach(processes::pause);
      Result unfinished =
          cluster.run(
              "federation",
              "write-off",
              "z02",
              "--accept-risk",
              "--reason=site closed",
              "--credentials=.custody/sink/operator",
              "--timeout=10s");
      unfinished.exits(3).says("z02 is declared lost at sink", "waits for the records of z03");
      assertThat(unfinished.out()).isEmpty();
      assertThatThrownBy(() -> client.sink().stranded("z02").toList())
          .hasMessageContaining("not final");
      cluster
          .run("status", "z02")
          .exits(1)
          .says(
              "declared lost",
              "Create none of its jobs again",
              "by sink/operator/operator: site closed");
      cluster.run("status", "sink").exits(1).says("its write-off of z02 is not final");
      processes.nodes("z03").forEach(processes::resume);
      List<JsonObject> stranded =
          cluster.ok("federation", "write-off", "z02", "--accept-risk", "--json").jsonLines();

      assertThat(stranded).extracting(row -> row.get("job").getAsString()).containsExactly("held");
      assertThat(stranded.getFirst().get("labels").getAsString()).isEqualTo("desk=fx");
      cluster.ok("move", "gone", "--to=z03");
      long paid = client.sink().payments("gone").count();
      eventually(
          () -> assertThat(client.sink().payments("gone")).hasSizeGreaterThan((int) paid + 20));
      assertThat(client.sink().payments("held"))
          .hasSize(stranded.getFirst().get("last_step").getAsInt());
      assertThat(
              cluster
                  .ok(
                      "federation",
                      "write-off",
                      "z02",
                      "--json",
                      "--credentials=.custody/z01/operator")
                  .jsonLines())
          .isEqualTo(stranded);
      assertThat(client.sink().writeOff("z02", _ -> {}).complete(false))
          .extracting(SinkJob::getJob)
          .containsExactly("held");
      Path unwritable = Files.copy(old, cluster.file("unwritable.json"));
      Files.createDirectory(cluster.file(".unwritable.json.lock"));
      Result unnoted =
          cluster.run("federation", "write-off", "z02", "--json", "--federation", unwritable);
      assertThat(unnoted.exits(3).says("the list is whole").jsonLines()).isEqualTo(stranded);
      Result status = cluster.run("status", "z02", "--federation", old).exits(1);
      assertThat(status.out())
          .contains("written off")
          .containsPattern("Stranded jobs that still owe +1\n")
          .doesNotContain("Start it");
      eventually(() -> cluster.ok("status", "--federation", old).says("z02 is written off"));
      cluster.ok("lineage", "export", "gone", "ended", "--out=gone.jsonl");
      cluster.ok("verify", "gone.jsonl", "--ask-sink");
      cluster.ok("job", "show", "held", "--federation", old).says("stranded", "desk=fx");
      cluster.ok("job", "show", "ended").says("retired");
      cluster.ok("verify", "held.jsonl", "--ask-sink").says("stranded by the write-off of z02");
      cluster.ok("lineage", "show", "held").says("stranded by the write-off of z02");
      cluster.ok("audit", "--federation", old).says("z02 is written off", "has stranded 1 job,");
      assertThat(cluster.ok("job", "list").out()).contains("gone").doesNotContain("held");
      revokeTheLostZonesKeys(cluster);
    }
  }

  private static void revokeTheLostZonesKeys(Cluster cluster) throws IOException {
    Path auditors =
        Files.copy(cluster.home().resolve("federation.json"), cluster.file("auditor.json"));
    Path keys = cluster.home().resolve("z02");
    Site revoking =
        FederationFile.readSite(keys.resolve(SiteKeys.SITE)).toBuilder()
            .addAllRevokedKeys(Rotation.installedRoster(keys).keys())
            .build();
    Files.writeString(keys.resolve(SiteKeys.SITE), JsonFormat.printer().print(revoking));
    cluster.ok("keys", "sign", "z02");
    cluster.ok("federation", "announce", "z02");
    cluster.ok("verify", "gone.jsonl", "--federation", auditors);

    cluster.ok("federation", "refresh", "--federation", auditors).says("z02 has given up");

    cluster.run("verify", "gone.jsonl", "--federation", auditors).exits(1).says("revoked");
  }

  @Test
  void aSinkThatWaitsForTheLostZoneTakesNoWriteOffUntilThatIsExcused() throws Exception {
    try (var cluster =
            Cluster.up("--zones=1", "--set=write_off_silence_ms=2000", "--set=offsite=none");
        var processes = cluster.processes();
        var client = cluster.client()) {
      cluster.ok("job", "create", "held", "--zone=z01", "--every=100ms");
      eventually(() -> assertThat(client.sink().payments("held")).isNotEmpty());
      processes.nodes("z01").forEach(processes::kill);
      processes.nodes("sink").forEach(processes::kill);
      processes.nodes("sink").forEach(processes::start);
      eventually(() -> assertThat(await(client.sink().info()).getAwaiting()).contains("z01"));

      cluster
          .run("federation", "write-off", "z01", "--accept-risk", "--timeout=5s")
          .exits(3)
          .says("federation excuse z01", "Nothing was changed");
      assertThat(await(client.sink().info()).getAwaiting()).contains("z01");

      cluster.ok("federation", "excuse", "z01", "--accept-risk");
      JsonObject listed =
          cluster
              .ok("federation", "write-off", "z01", "--accept-risk", "--json")
              .jsonLines()
              .getFirst();
      assertThat(client.sink().payments("held")).hasSize(listed.get("last_step").getAsInt());
    }
  }
}
