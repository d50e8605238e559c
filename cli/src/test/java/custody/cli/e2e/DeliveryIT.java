package custody.cli.e2e;

import static custody.cli.e2e.Cluster.eventually;
import static custody.client.CustodyClient.await;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.net.HostAndPort;
import com.google.gson.JsonObject;
import com.google.protobuf.ByteString;
import custody.api.Member;
import custody.api.SinkInfo;
import custody.client.CustodyClient;
import custody.drill.LocalCluster;
import custody.drill.Node;
import custody.keys.SiteKeys;
import custody.transport.FederationFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/**
 * The example bank rejects, hangs and crashes, while {@code custody deliver} is killed, a zone is
 * drained and then taken over, and the sink is recovered. The example's own checker judges the end.
 */
@Tag("python3")
class DeliveryIT {
  private static final Path EXAMPLE = Custody.ROOT.resolve("examples/bank");
  private static final List<String> PAYROLLS = List.of("wages-1", "wages-2", "wages-3");
  private static final List<String> RENTS = List.of("flat-1", "flat-2", "flat-3", "flat-4");

  @AutoClose private final Cluster cluster = Cluster.up("--zones=2", "--workers=0");
  @AutoClose private final LocalCluster processes = cluster.processes();
  private final List<Custody.Running> started = new ArrayList<>();
  private final List<Custody.Running> copies = new ArrayList<>();
  private final int port = HostAndPort.fromString(processes.freeAddress()).getPort();
  private final String url = "https://127.0.0.1:" + port + "/payments";
  private final Path books = cluster.file("books.jsonl");

  @AfterEach
  void stopAll() {
    started.forEach(Custody.Running::close);
  }

  @Test
  void eachPaymentReachesTheBankOnceAndEachRejectionItsJob() throws IOException {
    startJobs();
    Custody.Running bank = startBank("--fail-job=flat-1");
    cluster.run("deliver", "--to=" + url).exits(2).says("delivery set", "--after");
    cluster.ok("delivery", "set", "--to=" + url, "--after=0");
    cluster.run("deliver", "--to=https://127.0.0.1:1/test").exits(2).says("payments go to " + url);
    startCopy();
    startCopy();
    awaitPayments();
    eventually(() -> cluster.ok("delivery", "delayed").says("flat-1", "does not answer"));
    cluster.run("status", "sink").exits(1).says("Delivered", "custody delivery delayed");
    killBothCopiesInTurn();
    assertThat(books).content().doesNotContain("flat-1");

    bank.close();
    bank = startBank("--hang=0.03", "--crash=0.03");
    drainAndTakeOver();
    killBothCopiesInTurn();
    loseTheSink();
    closeTheStepsInDoubt();
    assertThat(bank.out()).contains("crashed");
    bank.close();
    startBank();

    PAYROLLS.forEach(job -> cluster.ok("job", "send", job, "--key=stop", "--body=stop"));
    RENTS.forEach(job -> cluster.ok("job", "pause", job));
    eventually(() -> {
      SinkInfo sink = sink();
      assertThat(sink.getDelivery().getThrough()).isEqualTo(sink.getPayments());
      assertThat(sink.getDelivery().getDelayedJobs() + sink.getReleasedInDoubt()).isZero();
      assertThat(cluster.ok("delivery", "answers").out()).doesNotContain("wages");
    });
    dismissTheKeptAnswers();
    script("'%s/gather' . %s".formatted(EXAMPLE, String.join(" ", PAYROLLS))).exits(0);
    System.out.print(check().exits(0).says("reached the bank once").out());
    theCheckerFindsEachKindOfError();
  }

  private void startJobs() {
    script(
            "JAVA_HOME='%s' CUSTODY_JARS='%s/cli/target/lib' '%s/build'"
                .formatted(System.getProperty("java.home"), Custody.ROOT, EXAMPLE))
        .exits(0);
    for (String zone : List.of("z01", "z02")) {
      cluster.serve("worker", zone + "/worker", "--jobs=bank-jobs.jar");
    }
    try (CustodyClient client = cluster.client()) {
      for (String job : PAYROLLS) {
        await(client.create("z01", job, "payroll", Map.of(), ByteString.copyFromUtf8("700 0 0")));
      }
      for (String job : RENTS) {
        await(client.create("z01", job, "rent", Map.of(), ByteString.copyFromUtf8("400")));
      }
    }
    eventually(() -> assertThat(sink().getPayments()).isPositive());
  }

  /** It borrows a replica's certificate, and is started again whenever it crashes. */
  private Custody.Running startBank(String... options) throws IOException {
    Files.writeString(
        cluster.file("ca.pem"),
        FederationFile.readSite(cluster.home().resolve("z01", SiteKeys.SITE)).getTlsAuthority());
    String bank =
        "'%s/bank.py' books.jsonl --port=%d --reject=0.2 --client-ca=ca.pem"
                .formatted(EXAMPLE, port)
            + " --cert=.custody/z01/replica-1/tls.crt --key=.custody/z01/replica-1/tls.key "
            + String.join(" ", options);
    String again = "until " + bank + "; do [ $? != 1 ] || echo crashed; sleep 0.2; done";
    started.add(cluster.custody().startScript(again));
    return started.getLast();
  }

  private void startCopy() {
    started.add(
        cluster
            .custody()
            .start(
                "deliver",
                "--to=" + url,
                "--credentials=.custody/sink/operator",
                "--bank-timeout=2s",
                "--bank-ca=ca.pem",
                "--bank-cert=.custody/z01/auditor/tls.crt",
                "--bank-key=.custody/z01/auditor/tls.key"));
    copies.add(started.getLast());
  }

  private void killBothCopiesInTurn() {
    for (int i = 0; i < 2; i++) {
      copies.removeFirst().close();
      startCopy();
      awaitPayments();
    }
  }

  private void drainAndTakeOver() {
    cluster.ok("drain", "z01");
    cluster.ok("zone", "open", "z01");
    awaitPayments();
    cluster.ok("standby", "set", "z02", "--in=z01");
    cluster.ok("standby", "show", "z02", "--wait");
    List<Node> replicas = processes.nodes("z02").stream().filter(Node::isReplica).toList();
    replicas.forEach(processes::kill);
    cluster.ok("takeover", "z02", "--patience=2m");
    awaitPayments();
    replicas.forEach(processes::start);
  }

  private void loseTheSink() throws IOException {
    Path offsite = Files.move(processes.layout().offsite(), cluster.file("offsite"));
    long paid = sink().getPayments();
    eventually(() -> assertThat(sink().getPayments()).isGreaterThan(paid + 30));
    processes.nodes("sink").forEach(processes::kill);
    var claim = List.of("ledger", "recover", "sink", "--from=" + offsite, "--accept-risk");
    cluster.ok(
        Stream.concat(claim.stream(), Stream.generate(processes::freeAddress).limit(3)).toArray());
    cluster.ok("federation", "add", ".custody/sink/site.json");
    try (CustodyClient client = cluster.client()) {
      for (Member member : client.directory().federation().getSink().getReplicasList()) {
        cluster.serve("sink", "sink/replica-" + member.getNumber(), "--set=offsite=" + offsite);
      }
    }
    cluster.ok("ledger", "recover", "sink").says("sink is recovered");
    awaitPayments();
  }

  private void closeTheStepsInDoubt() throws IOException {
    cluster.run("status", "sink").exits(1).says("steps in doubt that are still open");
    eventually(() -> cluster.ok("ledger", "in-doubt").says("replayed"));
    JsonObject first = cluster.ok("ledger", "in-doubt", "--json").jsonLines().getFirst();
    Object job = first.get("job").getAsString();
    cluster.ok("ledger", "settle", job, first.get("step"), "--reason=paid by hand");
    cluster
        .run("ledger", "release", job, first.get("step"), "--reason=again")
        .exits(1)
        .says("sink/operator", "paid by hand");

    Files.writeString(cluster.file("open.jsonl"), cluster.ok("ledger", "in-doubt", "--json").out());
    cluster.run("ledger", "release", "--file=open.jsonl", "--reason=recovery").says("released.");
    cluster.run("ledger", "settle", "--file=open.jsonl", "--reason=unknown").exits(1);
    assertThat(sink().getOpenInDoubt()).isZero();
  }

  private void dismissTheKeptAnswers() throws IOException {
    cluster.run("status", "sink").exits(1).says("that no job could take");
    Files.writeString(
        cluster.file("kept.jsonl"), cluster.ok("delivery", "answers", "--json").out());
    cluster.ok("delivery", "dismiss", "--file=kept.jsonl", "--reason=refunded");
    assertThat(cluster.run("status", "sink").out())
        .doesNotContain("no job could take", "steps in doubt that", "bank");
  }

  private void theCheckerFindsEachKindOfError() throws IOException {
    checkDoctored(books, List::removeFirst, "was made 0 times");
    checkDoctored(books, it -> it.add(it.getLast().replaceFirst("-", "X-")), "was made 2 times");
    checkDoctored(books, it -> it.set(0, it.getFirst().replace("EUR", "USD")), "in the ledger");
    checkDoctored(books, Collections::reverse, "came after step");
    checkDoctored(cluster.file("wages-1.heard"), it -> it.add(it.getLast()), "told 2 times");
    checkDoctored(cluster.file("answers.jsonl"), List::removeFirst, "told 0 times");
  }

  private void checkDoctored(Path file, Consumer<List<String>> change, String finding)
      throws IOException {
    List<String> lines = Files.readAllLines(file);
    var doctored = new ArrayList<>(lines);
    change.accept(doctored);
    Files.write(file, doctored);
    check().exits(1).says(finding);
    Files.write(file, lines);
  }

  private Result check() {
    return script("'%s/check.py' .".formatted(EXAMPLE));
  }

  private Result script(String text) {
    return cluster
        .custody()
        .script("export CUSTODY_LIB='%s/cli/target/lib'\n%s".formatted(Custody.ROOT, text));
  }

  private void awaitPayments() {
    long paid = sink().getPayments();
    eventually(() -> assertThat(sink().getDelivery().getThrough()).isGreaterThan(paid + 20));
  }

  private SinkInfo sink() {
    try (CustodyClient client = cluster.client()) {
      return await(client.sink().shard("sink").info());
    }
  }
}
