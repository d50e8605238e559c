package custody.cli.e2e;

import static custody.cli.e2e.Cluster.eventually;
import static custody.client.CustodyClient.await;
import static java.nio.file.StandardCopyOption.REPLACE_EXISTING;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import custody.api.Effect;
import custody.api.Shards;
import custody.cli.local.PaymentCheck;
import custody.client.CustodyClient;
import custody.client.CustodyException;
import custody.client.worker.Job;
import custody.client.worker.Step;
import custody.client.worker.Worker;
import custody.client.worker.WorkerConfig;
import custody.drill.LocalCluster;
import custody.drill.LocalPostgres;
import custody.drill.Node;
import custody.drill.job.SettlementJob;
import io.grpc.Status;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Follows "The sink has halted" in the runbook. */
class RestoredSinkIT {
  private static final ByteString STATE = SettlementJob.initialState("job", 64, 100);
  private static final List<String> LOANS = List.of("a", "b", "c", "d", "e");
  private static final long OWED = 1_000_000;

  @Test
  void itPaysOnOnceAMajorityOfItsTrueDataIsBack() throws IOException {
    try (Cluster cluster = Cluster.up("--zones=2", "--set=offsite=none");
        CustodyClient client = cluster.client();
        LocalCluster processes = cluster.processes()) {
      List<Node> sink = processes.nodes("sink");
      await(client.create("z01", "job", SettlementJob.KIND, Map.of(), STATE));
      awaitPayments(client);
      cluster.ok("lineage", "export", "job", "--out=job.jsonl");
      sink.forEach(processes::saveDisk);
      // This puts a newer mark on z01's disks, which outlasts its processes.
      await(client.create("z01", "newer", SettlementJob.KIND, Map.of(), STATE));
      awaitPayments(client);
      sink.forEach(processes::kill);
      for (Node replica : sink) {
        Files.move(processes.layout().data(replica), trueData(cluster, replica));
        processes.restoreDisk(replica);
      }
      List<Node> zones =
          Stream.of("z01", "z02").flatMap(it -> processes.nodes(it).stream()).toList();
      zones.forEach(processes::kill);
      sink.forEach(processes::start);
      eventually(() -> cluster.run("status", "sink", "--timeout=5s").says("has restarted"));
      for (String command :
          List.of("payments", "payments job", "payments newer", "verify job.jsonl --ask-sink")) {
        Object[] words = List.of((command + " --timeout=2s").split(" ", -1)).toArray();
        eventually(() -> cluster.run(words).exits(3).says("has restarted"));
      }

      zones.forEach(processes::start);
      eventually(() -> cluster.run("status", "sink").says("has halted"));
      cluster.run("payments", "--csv").exits(3).says("has halted");
      cluster.ok("payments", "--csv", "--allow-incomplete").says("job,1,1,z01");
      for (Supplier<Stream<?>> list :
          List.<Supplier<Stream<?>>>of(client.sink()::heads, () -> client.sink().payments(""))) {
        assertThatThrownBy(() -> list.get().toList())
            .isInstanceOfSatisfying(
                CustodyException.class, e -> assertThat(e.code()).isEqualTo(Status.Code.DATA_LOSS));
      }
      cluster.run("lineage", "where", "job", "--at=now").exits(3).says("has halted");
      cluster.run("payments", "newer").exits(3).says("has halted");
      cluster.run("verify", "job.jsonl", "--ask-sink").exits(3).says("has halted");

      processes.nodes("z02").forEach(processes::kill);
      sink.subList(0, 2).forEach(processes::wipe);
      for (Node replica : sink.subList(0, 2)) {
        Files.move(trueData(cluster, replica), processes.layout().data(replica), REPLACE_EXISTING);
      }
      sink.subList(0, 2).forEach(processes::start);
      eventually(() -> cluster.run("status", "sink").says("replica 3 to start with an empty"));
      processes.wipe(sink.getLast());
      processes.start(sink.getLast());

      eventually(() -> cluster.run("status", "sink").says("custody federation excuse z02"));
      cluster.run("federation", "excuse", "z02").exits(2).says("--accept-risk");
      cluster.ok("federation", "excuse", "z02", "--accept-risk").says("sink has excused z02");
      awaitPayments(client);
      processes.nodes("z02").forEach(processes::start);
      eventually(() -> cluster.ok("status"));
      cluster.ok("move", "job", "--to=z02");
      awaitPayments(client);
      PaymentCheck.check(STATE, client.sink().payments("job").toList());
      cluster.ok("audit");
    }
  }

  @Test
  void aCommandThatListedLostStepsIsTheirLastWitness() throws IOException {
    try (Cluster cluster = Cluster.up("--zones=1", "--set=offsite=none");
        CustodyClient client = cluster.client();
        LocalCluster processes = cluster.processes()) {
      await(client.create("z01", "job", SettlementJob.KIND, Map.of(), STATE));
      List<Node> replicas = processes.nodes().stream().filter(Node::isReplica).toList();
      replicas.forEach(processes::saveDisk);
      long saved = await(client.sink().info()).getPayments();
      eventually(() -> assertThat(await(client.sink().info()).getPayments()).isGreaterThan(saved));
      cluster.ok("payments");
      long listed = await(client.sink().info()).getPayments();
      processes.stopAll();
      replicas.forEach(processes::restoreDisk);
      processes.startAll();
      eventually(() -> assertThat(await(client.sink().info()).getPayments()).isGreaterThan(listed));

      Result again = cluster.run("payments", "--csv").exits(3).says("has halted", "the reader");

      assertThat(again.out()).doesNotContain("z01");
    }
  }

  /** The database has the steps that the backup lacks. */
  @Test
  @Tag("postgresql")
  void withoutThatDataItsJobsGoOnInANewFederation() throws Exception {
    try (LocalPostgres database = LocalPostgres.create();
        Cluster cluster = Cluster.up("--zones=2", "--set=ledger=" + database.url("postgres"));
        CustodyClient client = cluster.client()) {
      var lastSteps = new TreeMap<String, Long>();
      try (var _ = worker(cluster);
          LocalCluster processes = cluster.processes()) {
        restoreUnderLoans(cluster, client, processes, "sink");
        lastSteps.putAll(lastSteps(database));
        long restored = client.sink().allowingIncomplete().payments("").count();
        assertThat(lastSteps.values().stream().mapToLong(it -> it).sum()).isGreaterThan(restored);

        assertThat(listLoans(cluster)).isEqualTo(LOANS);
        finishElsewhere(lastSteps);
        assertThat(client.sink().allowingIncomplete().payments("")).hasSize((int) restored);
      }
      assertThat(lastSteps(database)).isEqualTo(lastSteps);
    }
  }

  @Test
  void soDoThoseOfTheShardsThatDidNotHalt() throws Exception {
    try (Cluster cluster = Cluster.up("--zones=2", "--shards=2");
        CustodyClient client = cluster.client();
        LocalCluster processes = cluster.processes();
        var _ = worker(cluster)) {
      Shards shards = client.directory().shards();
      Map<String, Long> books = restoreUnderLoans(cluster, client, processes, shards.site(0));
      List<String> others =
          listLoans(cluster).stream().filter(it -> shards.indexOf(it) == 1).toList();
      assertThat(others).isNotEmpty().hasSizeLessThan(LOANS.size());
      others.forEach(job -> cluster.ok("job", "retire", job));
      others.forEach(job -> books.put(job, client.sink().payments(job).count()));
      cluster.run("payments", "--csv").exits(3).says("has halted");
      cluster.ok("payments", "--csv", "--allow-incomplete").says(LOANS.toArray(String[]::new));

      long paid = client.sink().allowingIncomplete().payments("").count();
      finishElsewhere(books);
      assertThat(client.sink().allowingIncomplete().payments("")).hasSize((int) paid);
    }
  }

  /** Returns each loan's last step as its payee knows it, if its shard is the one restored. */
  private static Map<String, Long> restoreUnderLoans(
      Cluster cluster, CustodyClient client, LocalCluster processes, String shard) {
    for (String loan : LOANS) {
      eventually(
          () -> cluster.ok("job", "create", loan, "--zone=z01", "--kind=loan", "--state=" + OWED));
    }
    eventually(() -> LOANS.forEach(loan -> assertThat(client.sink().payments(loan)).isNotEmpty()));
    List<Node> replicas = processes.nodes(shard);
    replicas.forEach(processes::saveDisk);
    var books = new TreeMap<String, Long>();
    LOANS.forEach(loan -> books.put(loan, client.sink().payments(loan).count()));
    eventually(() ->
        books.forEach((loan, steps) ->
            assertThat(client.sink().payments(loan).count()).isGreaterThan(steps + 10)));
    LOANS.forEach(loan -> books.put(loan, client.sink().payments(loan).count()));
    replicas.forEach(processes::kill);
    replicas.forEach(processes::restoreDisk);
    replicas.forEach(processes::start);
    eventually(() -> cluster.run("status", shard).says("has halted"));
    return books;
  }

  /** The list is whole, but the halted sink cannot say which of them are paused. */
  private static List<String> listLoans(Cluster cluster) {
    assertThat(cluster.ok("job", "list", "--zone=z02", "--json").jsonLines()).isEmpty();
    return cluster.run("job", "list", "--zone=z01", "--json").exits(3).jsonLines().stream()
        .map(row -> row.get("job").getAsString())
        .toList();
  }

  /** Each loan must pay exactly the instalments that it still owed. */
  private static void finishElsewhere(Map<String, Long> lastSteps) throws IOException {
    try (Cluster fresh = Cluster.up("--zones=1");
        CustodyClient client = fresh.client();
        var _ = worker(fresh)) {
      var rows = new StringBuilder("job,state\n");
      lastSteps.forEach(
          (loan, step) -> rows.append("%s,%d at once\n".formatted(loan, OWED - step)));
      Files.writeString(fresh.file("jobs.csv"), rows);
      eventually(() ->
          fresh.ok(
              "job",
              "import",
              "jobs.csv",
              "--zone=z01",
              "--kind=loan",
              "--count=" + lastSteps.size()));
      for (String loan : LOANS) {
        long owed = OWED - requireNonNull(lastSteps.get(loan));
        eventually(() -> fresh.ok("job", "show", loan).says("retired"));
        assertThat(client.sink().payments(loan).mapToLong(it -> it.getEffects(0).getAmount()).sum())
            .isEqualTo(owed);
      }
      fresh.ok("audit");
    }
  }

  private static Map<String, Long> lastSteps(LocalPostgres database) throws SQLException {
    var steps = new TreeMap<String, Long>();
    try (var connection = DriverManager.getConnection(database.url("postgres"));
        var query = connection.createStatement();
        var row = query.executeQuery("SELECT job, max(step) FROM custody.steps GROUP BY job")) {
      while (row.next()) {
        steps.put(row.getString(1), row.getLong(2));
      }
    }
    return steps;
  }

  /** Its state is what it owes. It pays one a step, or all if the state says "at once". */
  private static final class Loan implements Job {
    @Override
    public String kind() {
      return "loan";
    }

    @Override
    public Step step(ByteString state, long number) {
      String[] terms = state.toStringUtf8().split(" ", 2);
      long owed = Long.parseLong(terms[0]);
      var payment = Effect.newBuilder().setPayer("a").setPayee("b").setCurrency("EUR");
      return terms.length > 1
          ? new Step.Finish(List.of(payment.setAmount(owed).build()))
          : new Step.Continue(
              List.of(payment.setAmount(1).build()),
              ByteString.copyFromUtf8(Long.toString(owed - 1)),
              Duration.ofMillis(100));
    }
  }

  private static Worker worker(Cluster cluster) {
    return Worker.start(
        new WorkerConfig(
            cluster.home().resolve("z01/worker"), cluster.home().resolve("federation.json")),
        List.of(new Loan()));
  }

  private static Path trueData(Cluster cluster, Node replica) {
    return cluster.file("true-" + replica.name());
  }

  private static void awaitPayments(CustodyClient client) {
    long before = await(client.sink().info()).getPayments();
    eventually(
        () -> assertThat(await(client.sink().info()).getPayments()).isGreaterThan(before + 5));
  }
}
