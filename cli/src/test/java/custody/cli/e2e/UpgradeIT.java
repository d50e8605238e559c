package custody.cli.e2e;

import static custody.api.RecordType.ABORT;
import static custody.api.RecordType.ADMIT;
import static custody.api.RecordType.CREATE;
import static custody.api.RecordType.REASSIGN;
import static custody.api.RecordType.RETURN;
import static custody.api.RecordType.SEAL;
import static custody.cli.e2e.Cluster.eventually;
import static custody.client.CustodyClient.await;
import static org.assertj.core.api.Assertions.assertThat;

import custody.api.DrainInfo;
import custody.api.JobInfo;
import custody.api.RecordType;
import custody.client.CustodyClient;
import custody.client.audit.Auditor;
import custody.core.Format;
import java.io.IOException;
import java.nio.file.Files;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Starts an {@link OldCluster}. Each part of its story has a busy loan and an idle one. */
class UpgradeIT {
  private static final int INSTALMENTS = 150;
  private static final long CRASHED_BY_MS = Instant.parse("2025-01-02T00:00:00Z").toEpochMilli();
  private static final List<String> IN_FLIGHT = List.of("admitted", "sealed", "drained");

  /** Where each part may end. A Seal that has waited so long may be reclaimed. */
  private static final Map<String, List<String>> ZONES =
      Map.of(
          "early", List.of("z02"),
          "aborted", List.of("z01"),
          "refused", List.of("z01"),
          "stays", List.of("z01"),
          "admitted", List.of("z02"),
          "sealed", List.of("z01", "z02"),
          "drained", List.of("z02"));

  @ParameterizedTest
  @ValueSource(strings = "0.2.0")
  void aKilledClusterOpensWholeSettlesAndPaysNothingEarly(String release) throws IOException {
    try (OldCluster old = OldCluster.unpack(release)) {
      Cluster cluster = old.cluster();
      cluster.ok("up").says("`custody finalize z01 z02 sink`");
      try (CustodyClient client = cluster.client()) {
        eventually(() -> ZONES.forEach((part, zones) -> checkSettled(client, part, zones)));
        checkOrders(cluster, client);
        checkHistory(client);
        cluster
            .ok("finalize", "z01", "z02", "sink")
            .says("z01 has gone from format 3 to " + Format.NEWEST.number());
        cluster.ok("move", "idle-early", "--to", "z01");
        eventually(() -> assertThat(runners(client, "idle-early")).containsExactly("z01"));
        cluster.ok("audit");
        ZONES.keySet().forEach(part -> checkPayments(client, part));
        checkSeenPayments(cluster, client);
      }
      // A replica that cannot read its data would be rebuilt from the others, and so pass.
      try (var paths = Files.find(cluster.home(), 4, (path, _) -> path.endsWith("damaged"))) {
        assertThat(paths).isEmpty();
      }
      eventually(() -> cluster.ok("status"));
      checkHistoryOutlivesZ01(cluster);
    }
  }

  /** Z8: z01 has written every Create, and the sink had only their hashes. */
  private static void checkHistoryOutlivesZ01(Cluster cluster) {
    try (var processes = cluster.processes()) {
      processes.nodes("z01").forEach(processes::kill);
      cluster.ok("federation", "write-off", "z01", "--accept-risk", "--force");
      eventually(() -> cluster.ok("audit"));
    }
  }

  private static void checkSettled(CustodyClient client, String part, List<String> zones) {
    assertThat(runners(client, "idle-" + part)).as(part).hasSize(1).isSubsetOf(zones);
    assertThat(client.sink().payments("busy-" + part)).as(part).hasSize(INSTALMENTS);
    assertThat(await(client.zone("z01").info()).getUnsettled()).isZero();
  }

  private static Stream<String> runners(CustodyClient client, String job) {
    return Stream.of("z01", "z02")
        .filter(zone -> await(client.zone(zone).job(job)).getStatus() == JobInfo.Status.RUNNING);
  }

  private static void checkOrders(Cluster cluster, CustodyClient client) {
    cluster.ok("policy", "show", "z01").says("kind == \"loan\"").says("!= \"stays\"");
    cluster.ok("policy", "show", "z02").says("!= \"refused\"");
    cluster.run("move", "idle-stays", "--to", "z02").exits(1);
    eventually(() ->
        assertThat(await(client.zone("z01").drain("night")).getState())
            .isEqualTo(DrainInfo.State.FINISHED));
  }

  private static void checkHistory(CustodyClient client) {
    assertThat(types(client, "idle-aborted")).startsWith(CREATE, SEAL, ABORT, RETURN, REASSIGN);
    assertThat(types(client, "idle-refused")).startsWith(CREATE, REASSIGN, SEAL, ABORT, RETURN);
    for (String part : IN_FLIGHT) {
      assertThat(types(client, "idle-" + part)).startsWith(CREATE, REASSIGN, SEAL);
    }
    assertThat(types(client, "idle-admitted")).startsWith(CREATE, REASSIGN, SEAL, ADMIT);
  }

  private static Stream<RecordType> types(CustodyClient client, String job) {
    var auditor = new Auditor(client::call, client.directory().federation(), client.timeout());
    return auditor.lineage(job).records().stream().map(it -> it.record().getType());
  }

  private static void checkPayments(CustodyClient client, String part) {
    assertThat(client.sink().payments("busy-" + part).map(it -> it.getEffects(0).getAmount()))
        .containsExactlyElementsOf(
            LongStream.range(0, INSTALMENTS).mapToObj(paid -> INSTALMENTS - paid).toList());
    assertThat(client.sink().payments("idle-" + part).filter(it -> it.getTimeMs() > CRASHED_BY_MS))
        .as("payments of idle-%s, a century early", part)
        .isEmpty();
  }

  private static void checkSeenPayments(Cluster cluster, CustodyClient client) throws IOException {
    List<String> seen = Files.readAllLines(cluster.home().resolve("seen.csv"));
    List<String> kept =
        client
            .sink()
            .payments("")
            .filter(it -> it.getTimeMs() < CRASHED_BY_MS)
            .map(it ->
                String.join(",", it.getJob(), "" + it.getStep(), "" + it.getEpoch(), it.getZone()))
            .toList();
    assertThat(seen.stream().skip(1).map(row -> row.replaceFirst(",2025-.*", "")))
        .hasSizeGreaterThan(INSTALMENTS)
        .isSubsetOf(kept);
  }
}
