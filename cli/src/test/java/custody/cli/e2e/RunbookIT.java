package custody.cli.e2e;

import static custody.cli.e2e.Cluster.eventually;
import static custody.client.CustodyClient.await;
import static java.util.function.Predicate.not;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.mapping;
import static java.util.stream.Collectors.toList;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.gson.JsonObject;
import com.google.protobuf.ByteString;
import custody.api.Effect;
import custody.api.Federation;
import custody.api.JobInfo;
import custody.api.MoveReply;
import custody.api.MoveRequest;
import custody.api.Request;
import custody.client.CustodyClient;
import custody.client.worker.Job;
import custody.client.worker.Step;
import custody.drill.LocalCluster;
import custody.drill.Node;
import custody.keys.Rotation;
import custody.keys.SiteKeys;
import custody.transport.FederationFile;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Follows the runbook's cures to their ends. Every loan must pay each instalment once. */
class RunbookIT {
  /** Its state is its name, the instalments that it has paid, their total, and its period. */
  public static final class Loan implements Job {
    @Override
    public String kind() {
      return "loan";
    }

    @Override
    public Step step(ByteString state, long number) {
      String[] words = state.toStringUtf8().split(" ", -1);
      long instalment = Long.parseLong(words[1]) + 1;
      var effect = Effect.newBuilder().setPayer(words[0]).setPayee("lender").setCurrency("EUR");
      List<Effect> effects = List.of(effect.setAmount(instalment).build());
      words[1] = Long.toString(instalment);
      return words[1].equals(words[2])
          ? new Step.Finish(effects)
          : new Step.Continue(
              effects,
              ByteString.copyFromUtf8(String.join(" ", words)),
              Duration.ofMillis(Long.parseLong(words[3])));
    }
  }

  /** At one a second, they outlast the test. */
  private static final long MANY = 1500;

  @AutoClose private final Cluster cluster;
  @AutoClose private final CustodyClient client;
  @AutoClose private final LocalCluster processes;
  private final Map<String, Long> totals = new TreeMap<>();

  RunbookIT(@TempDir Path files) throws IOException {
    cluster =
        Cluster.up(
            "--zones=3",
            "--shards=2",
            "--jobs=" + JobJar.of(Loan.class, files.resolve("loan.jar")),
            // So that a job is still sealed to a zone that has just stopped.
            "--set=silent_after_ms=60000",
            "--set=write_off_silence_ms=3000",
            "--set=witness_every_ms=1000");
    client = cluster.client();
    processes = cluster.processes();
  }

  @Test
  void twoZonesAreLostForGood() {
    Map.of("a", "z01", "d", "z01", "b", "z02", "e", "z02", "c", "z03")
        .forEach((loan, zone) -> lend(loan, zone, MANY));
    assertThat(totals.keySet().stream().map(client.directory().shards()::siteOf).distinct())
        .hasSize(2);
    writeOff("z02", "--federation=" + without("z02"), "--timeout=10s")
        .exits(1)
        .says("z02 may be running", "Nothing was changed");

    lend("ends", "z02", 10);
    replicas("z02").forEach(processes::kill);
    sealToZ02("a", "z01");
    sealToZ02("c", "z03");
    replicas("z01").forEach(processes::kill);

    // Its new leader has never heard z02, and so need not wait out silent_after_ms.
    replicas("z03").forEach(processes::kill);
    replicas("z03").forEach(processes::start);
    eventually(() ->
        assertThat(await(client.sink().heads(List.of("ends"))).getFirst().getFinished()).isTrue());

    Result unfinished = writeOff("z02", "--timeout=10s");
    unfinished.exits(3).says("waits for the records of z01", "Create none of its jobs again");
    assertThat(unfinished.out()).isEmpty();
    List<JsonObject> ofZ01 = writeOff("z01").exits(0).jsonLines();
    List<JsonObject> ofZ02 = writeOff("z02").exits(0).jsonLines();
    assertThat(ofZ01).map(row -> text(row, "job")).containsExactly("d");
    assertThat(ofZ02).map(row -> text(row, "job")).containsExactly("a", "b", "e");
    assertThat(await(client.sink().heads(List.of("c"))).getFirst().getHead().getEpoch())
        .as("the epoch of the job that its sender took back")
        .isGreaterThanOrEqualTo(1L << 32);
    assertThat(Instant.parse(text(ofZ01.getFirst(), "next_due")).toEpochMilli())
        .isEqualTo(client.sink().payments("d").toList().getLast().getNextDueMs());

    ofZ01.forEach(this::createAgain);
    ofZ02.forEach(this::createAgain);
    // It pays on at one step a second, which would take too long.
    cluster.ok("job", "retire", "c");
    createAgain("c", String.valueOf(client.sink().payments("c").count()));
    assertEveryLoanPaysItsTotal();
    assertThat(writeOff("z02").exits(0).jsonLines()).isEqualTo(ofZ02);
    eventually(() -> cluster.ok("status"));
  }

  @Test
  void aJobIsDisputed() {
    List.of("moved", "stays", "forked").forEach(loan -> lend(loan, "z01", 40));
    for (String job : List.of("daily", "retired")) {
      create(job, "z01", job + " 0 2 86400000");
      eventually(() -> assertThat(client.sink().payments(job)).isNotEmpty());
    }
    processes.nodes("z01").stream().filter(not(Node::isReplica)).forEach(processes::kill);
    // A confirmation waits up to a second to be logged. Restored without it, the zone would ask the
    // sink again, and dispute the job before it could seal a second branch.
    eventually(() -> assertThat(await(client.zone("z01").info()).getUnconfirmed()).isZero());
    replicas("z01").forEach(processes::kill);
    replicas("z01").forEach(processes::saveDisk);
    replicas("z01").forEach(processes::start);
    cluster.ok("move", "moved", "forked", "daily", "--to=z02", "--timeout=2m");
    cluster.ok("job", "retire", "retired", "--timeout=2m");
    long size = await(client.zone("z01").info()).getTreeSize();
    eventually(() ->
        assertThat(await(client.zone("z03").info()).getLinksList())
            .anyMatch(
                link -> link.getZone().equals("z01") && link.getWitnessed().getSize() == size));
    replicas("z01").forEach(processes::kill);
    replicas("z01").forEach(processes::restoreDisk);
    HiddenRestore.start(cluster, processes, client, "z01");
    eventually(() -> cluster.run("status", "z03").says("ALARM about z01"));
    for (String job : List.of("forked", "daily", "retired")) {
      var second =
          MoveRequest.newBuilder().setJob(job).setEpoch(1).setTo("z03").setRequestId("second");
      assertThat(
              await(client.call("z01", Request.newBuilder().setMove(second).build()))
                  .getMove()
                  .getOutcome())
          .isEqualTo(MoveReply.Outcome.DISPUTED);
    }
    processes.startAll();

    cluster
        .run("lineage", "show", "forked")
        .exits(1)
        .says("seal to z03 (false branch)", "By the sink's head it is", " z02");
    eventually(() ->
        assertThat(cluster.ok("job", "list", "--json").jsonLines())
            .filteredOn(row -> text(row, "job").equals("daily"))
            .map(row -> text(row, "zone") + " " + text(row, "status").toLowerCase(Locale.ROOT))
            .containsExactlyInAnyOrder("z01 disputed", "z02 running", "z03 disputed"));
    cluster.run("audit").exits(1).says("z01");
    for (String zone : List.of("z02", "z03")) {
      cluster.ok("policy", "set", zone, "--leave", "to != \"z01\"");
    }
    var _ = cluster.run("drain", "z01");
    processes.nodes("z01").forEach(processes::kill);
    writeOff("z01", "--force").exits(0).jsonLines().forEach(this::createAgain);

    assertEveryLoanPaysItsTotal();
    eventually(() -> cluster.ok("status"));
    cluster.ok("audit").says("z01 is written off", "second branch that cannot pay: daily, forked");
    revokeKeysOf("z01");
    cluster
        .ok("audit")
        .says(
            "z01 is written off",
            "Only the sink vouches",
            "second branch that cannot pay: daily, forked");
    cluster.ok("up").says("2 zones");
  }

  private void revokeKeysOf(String zone) {
    Path directory = cluster.home().resolve(zone);
    Path file = directory.resolve(SiteKeys.SITE);
    List<String> keys = Rotation.roster(directory).keys();
    FederationFile.writeSite(
        file, FederationFile.readSite(file).toBuilder().addAllRevokedKeys(keys).build());
    cluster.ok("keys", "sign", zone);
    assertThat(FederationFile.read(cluster.home().resolve("federation.json")).getZonesList())
        .anyMatch(site -> site.getRevokedKeysList().containsAll(keys));
  }

  private void lend(String loan, String zone, long instalments) {
    totals.put(loan, instalments);
    create(loan, zone, loan + " 0 " + instalments + " 1000");
    eventually(() -> assertThat(client.sink().payments(loan)).isNotEmpty());
  }

  private void createAgain(JsonObject stranded) {
    createAgain(text(stranded, "job"), text(stranded, "last_step"));
  }

  /** With no pause between its steps, so that it ends soon. */
  private void createAgain(String loan, String lastStep) {
    create(loan + "-again", "z03", loan + " " + lastStep + " " + totals.get(loan) + " 0");
  }

  private void create(String job, String zone, String state) {
    await(client.create(zone, job, "loan", Map.of(), ByteString.copyFromUtf8(state)));
  }

  private void sealToZ02(String job, String from) {
    var _ = client.move(job, "z02", "in flight");
    eventually(() ->
        assertThat(await(client.zone(from).job(job)).getStatus()).isEqualTo(JobInfo.Status.SEALED));
    eventually(() ->
        assertThat(await(client.sink().heads(List.of(job))).getFirst().getHead().getPeer())
            .isEqualTo("z02"));
  }

  private Result writeOff(String zone, String... options) {
    var arguments =
        new ArrayList<>(List.of("federation", "write-off", zone, "--accept-risk", "--json"));
    arguments.addAll(List.of(options));
    return cluster.run(arguments.toArray());
  }

  /** A federation file by which the zone's replicas cannot be asked. */
  private Path without(String zone) {
    Federation.Builder federation = client.directory().federation().toBuilder();
    federation.getZonesBuilderList().stream()
        .filter(site -> site.getName().equals(zone))
        .forEach(site -> site.setTlsAuthority(federation.getZones(0).getTlsAuthority()));
    FederationFile.write(cluster.file("astray.json"), federation.build());
    return cluster.file("astray.json");
  }

  private List<Node> replicas(String zone) {
    return processes.nodes(zone).stream().filter(Node::isReplica).toList();
  }

  private void assertEveryLoanPaysItsTotal() {
    eventually(() -> {
      Map<String, List<Long>> paid =
          client
              .sink()
              .payments("")
              .flatMap(payment -> payment.getEffectsList().stream())
              .collect(groupingBy(Effect::getPayer, mapping(Effect::getAmount, toList())));
      totals.forEach((loan, total) ->
          assertThat(paid.getOrDefault(loan, List.of()).stream().sorted().toList())
              .as(loan)
              .isEqualTo(LongStream.rangeClosed(1, total).boxed().toList()));
    });
  }

  private static String text(JsonObject row, String column) {
    return row.get(column).getAsString();
  }
}
