package custody.cli.e2e;

import static custody.cli.e2e.Cluster.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import custody.api.Member;
import custody.api.Site;
import custody.drill.job.SettlementJob;
import custody.lineage.Descriptions;
import custody.transport.FederationFile;
import java.nio.file.Files;
import java.util.Base64;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** The HTTPS port as curl sees it, which checks host names and chains for itself. */
@Tag("curl")
class HttpIT {
  @AutoClose private static final Cluster CLUSTER = Cluster.up();

  @Test
  void theLargestJobIsCreatedAndMovedOnceThroughAnyReplica() throws Exception {
    String state =
        Base64.getEncoder()
            .encodeToString(SettlementJob.initialState("big", 4 << 20, 1000).toByteArray());
    String create =
        "{\"job\":\"big\",\"kind\":\"settlement\",\"request_id\":\"a\",\"state\":\"%s\"}"
            .formatted(state);
    String move = "{\"job\":\"big\",\"to\":\"z02\",\"epoch\":1,\"request_id\":\"b\"}";
    for (Member replica : site("z01").getReplicasList()) {
      assertThat(post(replica, "CreateJob", create)).contains("\"created\":true");
    }
    for (Member replica : site("z01").getReplicasList()) {
      assertThat(post(replica, "Move", move))
          .contains("{\"outcome\":\"DONE\",\"zone\":\"z02\",\"epoch\":\"2\"");
      assertThat(post(replica, "GetDrain", "{\"id\":\"none\"}")).contains("\"code\":\"not_found\"");
    }
    CLUSTER.ok("lineage", "show", "big").says("Verified", "3 records");
    eventually(() ->
        assertThat(onEveryReplica("z01", "/metrics"))
            .containsOnlyOnce("custody_replica_leading{site=\"z01\"} 1.0")
            .contains("custody_moves_admitted_total{peer=\"z02\""));
    eventually(() ->
        assertThat(onEveryReplica("sink", "/metrics"))
            .containsPattern("custody_sink_payments_total\\S+ [1-9]"));
    CLUSTER.ok("job", "retire", "big");
  }

  @Test
  void aBatchGetsEachCallsOwnAnswerOrRefusal() throws Exception {
    String batch =
        """
        {"requests": [{"id": 7, "get_job": {"job": "a"}}, {"id": 8, "retire_job": {"job": "a"}}]}
        """;
    try (var auditor = new Holder(CLUSTER, "z01/auditor", "z01")) {
      assertThat(auditor.post("custody.v1.Session/Open", batch).body())
          .containsSubsequence(
              "\"id\":\"7\",\"get_job\"", "\"id\":\"8\",\"refusal\"", "PERMISSION_DENIED");
    }
  }

  @Test
  void thePortTakesUpRotatedCertificatesUnderTraffic() throws Exception {
    try (var traffic = new Traffic(CLUSTER, "busy")) {
      String before = Descriptions.authorities(site("z03"));
      assertThat(onEveryReplica("z03", "/healthz")).contains("\"number\":3");
      CLUSTER.ok("keys", "rotate-tls", "z03");
      CLUSTER.ok("keys", "revoke-old-tls", "z03");
      assertThat(site("z03").getTlsAuthority()).doesNotContain(before);
      assertThat(onEveryReplica("z03", "/healthz")).contains("\"number\":3");
      traffic.awaitMore();
      eventually(() -> assertThat(onEveryReplica("z03", "/readyz", "--fail")).contains("LEADER"));
    }
  }

  private static String post(Member replica, String method, String json) throws Exception {
    Files.writeString(CLUSTER.file("body.json"), json);
    return CLUSTER.curl(
        "z01",
        replica,
        "/custody.v1.Zone/" + method,
        "--location",
        "--retry",
        "10",
        "--json",
        "@body.json");
  }

  private static String onEveryReplica(String site, String path, String... options)
      throws Exception {
    var answers = new StringBuilder();
    for (Member replica : site(site).getReplicasList()) {
      answers.append(CLUSTER.curl(site, replica, path, options));
    }
    return answers.toString();
  }

  private static Site site(String name) {
    return FederationFile.readSite(CLUSTER.home().resolve(name + "/site.json"));
  }
}
