package custody.cli.e2e;

import static custody.cli.e2e.Cluster.eventually;
import static custody.client.CustodyClient.await;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toMap;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertAll;

import com.google.protobuf.ByteString;
import custody.api.Payment;
import custody.api.SinkJob;
import custody.client.CustodyClient;
import custody.client.worker.Step;
import custody.drill.LocalCluster;
import custody.drill.Node;
import custody.drill.job.SettlementJob;
import custody.keys.Rotation;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** Restores a zone to before a restart, and runs the commands of "A zone was restored". */
class RecoveredZoneIT {
  private static final List<String> JOBS =
      IntStream.range(0, 500).mapToObj(it -> "job-" + it).toList();

  @AutoClose private final Cluster cluster = Cluster.up("--zones=2", "--set=witness_every_ms=1000");
  @AutoClose private final LocalCluster processes = cluster.processes();
  @AutoClose private final CustodyClient client = cluster.client();

  @Test
  void itsJobsPayAndExportAgainAndItCanBeDrained() throws IOException {
    create(JOBS);
    create(List.of("paused", "retired"));
    stopZone();
    replicas().forEach(processes::saveDisk);
    processes.startAll();
    awaitPayments();
    cluster.ok("move", "job-0", "job-1", "--to=z02", "--timeout=2m");
    cluster.ok("move", "job-1", "--to=z01", "--timeout=2m");
    cluster.ok("job", "pause", "paused", "--timeout=2m");
    cluster.ok("job", "retire", "retired", "--timeout=2m");
    create(List.of("forgotten"));
    cluster.ok("job", "pause", "forgotten", "--timeout=2m");
    // The rule keeps every copy out of the standby, so "forgotten" is lost all the same.
    cluster.ok("policy", "set", "z01", "--leave=false", "--timeout=2m");
    cluster.ok("standby", "set", "z01", "--in=z02", "--timeout=2m");
    long pausedAt = lastStepOf("paused");

    stopZone();
    replicas().forEach(processes::restoreDisk);
    processes.startAll();
    eventually(() -> cluster.run("status").exits(1).says("custody zone recover"));
    cluster.ok("lineage", "show", "job-0");
    cluster.run("zone", "recover", "z02").exits(2).says("no sign that it was restored");
    cluster.run("zone", "recover", "z01").exits(2).says("--accept-risk");
    manual("zone recover").says("needs new signing keys");

    List<String> oldKeys = Rotation.roster(cluster.home().resolve("z01")).keys();
    manual("policy show").exits(0);
    manual("keys add-signing").exits(0);
    eventually(() -> manual("keys rotate-signing").exits(0));
    manual("zone recover").exits(1).says("z01 is recovered", "forgotten", "state of 1 job.");

    awaitPayments();
    cluster.run("status").exits(1).says("a restore has lost the state of 1 job");
    cluster.run("audit").exits(1).says("forgotten", "1 fault");
    assertAll(this::checkLostJobIsListedAsPaused, this::checkDepartures, this::checkStandbyNotes);
    cluster.ok("job", "retire", "forgotten", "--timeout=2m");
    eventually(() -> cluster.ok("status"));
    exportAndVerify();
    cluster.ok("drain", "z01");
    awaitPayments();
    cluster.ok("audit").says("z01 was recovered from a restore");
    assertThat(lastStepOf("paused")).isEqualTo(pausedAt);
    checkEveryStep();
    revokeAndVerifyAgain(oldKeys);
  }

  /** Only the sink has the Seal of job-0, under those keys. */
  private void revokeAndVerifyAgain(List<String> keys) throws IOException {
    manual("keys add-signing").exits(0);
    eventually(() ->
        cluster.ok(
            Stream.concat(
                    Stream.of("keys", "rotate-signing", "z01"),
                    keys.stream().map(key -> "--revoke=" + key))
                .toArray()));

    cluster.ok("lineage", "show", "job-0").says("revoked keys", "Only the sink vouches");
    cluster.ok("audit");
    exportAndVerify();
    Path unconfirmed = cluster.file("unconfirmed.jsonl");
    Files.write(
        unconfirmed,
        Files.readAllLines(cluster.file("lineages.jsonl")).stream()
            .filter(line -> !line.contains("sink_signature"))
            .toList());
    cluster.run("verify", unconfirmed).exits(1).says("only revoked keys certify");
  }

  private void checkLostJobIsListedAsPaused() {
    assertThat(cluster.run("zone", "recover", "z01", "--json").exits(1).jsonLines())
        .singleElement()
        .satisfies(row -> assertThat(row.get("paused")).hasToString("true"));
  }

  /** z01 has forgotten both of its Seals, and its Admit of job-1. It may have signed more. */
  private void checkDepartures() {
    assertAll(
        () ->
            assertThat(departuresFrom("z01", 3))
                .containsExactly("job-0 ADMITTED", "job-1 ADMITTED"),
        () -> assertThat(departuresFrom("z02", 0)).containsExactly("job-1 ADMITTED"));
  }

  private Stream<String> departuresFrom(String zone, int exitCode) {
    return cluster.run("lineage", "departures", zone, "--json").exits(exitCode).jsonLines().stream()
        .map(row -> row.get("job").getAsString() + " " + row.get("outcome").getAsString())
        .sorted();
  }

  private void checkStandbyNotes() {
    Result visits = cluster.run("lineage", "visits", "job-2", "--zone=z02");
    cluster.ok("standby", "clear", "z01", "--timeout=2m");
    assertAll(
        () -> visits.exits(3).says("z01 was restored"),
        () ->
            assertThat(await(client.sink().shard("sink").info()).getStandbyNotesList())
                .containsExactly(await(client.zone("z01").info()).getProtection().getNote()));
  }

  /** Runs the procedure's command that begins so. */
  private Result manual(String start) throws IOException {
    return cluster.run((Object[]) Disasters.command("A zone was restored", start).split(" ", -1));
  }

  private Stream<Node> replicas() {
    return processes.nodes("z01").stream().filter(Node::isReplica);
  }

  private void stopZone() {
    processes.nodes("z01").forEach(processes::kill);
  }

  private void create(List<String> jobs) {
    jobs.stream()
        .map(job ->
            client.create("z01", job, SettlementJob.KIND, Map.of("desk", "fx"), stateOf(job)))
        .toList()
        .forEach(CustodyClient::await);
  }

  private static ByteString stateOf(String job) {
    return SettlementJob.initialState(job, 64, 4000);
  }

  private long lastStepOf(String job) {
    return await(client.sink().heads(List.of(job))).getFirst().getLastStep();
  }

  private void awaitPayments() {
    Map<String, Long> before =
        await(client.sink().heads(JOBS)).stream()
            .collect(toMap(SinkJob::getJob, SinkJob::getLastStep));
    eventually(() ->
        assertThat(await(client.sink().heads(JOBS)))
            .allMatch(it -> it.getLastStep() > before.getOrDefault(it.getJob(), 0L)));
  }

  private void exportAndVerify() {
    Path file = cluster.file("lineages.jsonl");
    cluster.ok(
        Stream.concat(
                Stream.of("lineage", "export", "--out=" + file, "paused", "retired", "forgotten"),
                JOBS.stream())
            .toArray());
    cluster.ok("verify", file);
  }

  private void checkEveryStep() {
    client
        .sink()
        .shard("sink")
        .paymentsAfter(0)
        .collect(groupingBy(Payment::getJob))
        .forEach((job, payments) -> {
          ByteString state = stateOf(job);
          long number = 0;
          for (Payment payment : payments) {
            var step = (Step.Continue) new SettlementJob().step(state, ++number);
            state = step.state();
            assertThat(payment.getStep()).isEqualTo(number);
            assertThat(payment.getEffectsList()).isEqualTo(step.effects());
          }
        });
  }
}
