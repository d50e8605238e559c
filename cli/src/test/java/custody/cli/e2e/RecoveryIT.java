package custody.cli.e2e;

import static custody.cli.e2e.Cluster.eventually;
import static custody.client.CustodyClient.await;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toMap;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Splitter;
import com.google.protobuf.ByteString;
import custody.api.ImportedPayments;
import custody.api.Payment;
import custody.api.SinkJob;
import custody.client.CustodyClient;
import custody.client.worker.Step;
import custody.core.sink.restore.LogClaim;
import custody.drill.LocalCluster;
import custody.drill.LocalPostgres;
import custody.drill.Node;
import custody.drill.job.SettlementJob;
import custody.server.offsite.OffsiteLocation;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/**
 * Loses the sink four times over, and each time runs the commands of "The sink is lost" as the
 * manual has them. Its storage is first taken away from it, so that it dies with steps and moves
 * unshipped.
 */
@Tag("postgresql")
class RecoveryIT {
  private static final List<String> JOBS =
      IntStream.range(0, 30).mapToObj(it -> "job-" + it).toList();

  @AutoClose private final LocalPostgres database = LocalPostgres.create();
  private final String ledgerSetting = "--set=ledger=" + database.url("postgres");
  @AutoClose private final Cluster cluster = Cluster.up("--zones=2", ledgerSetting);
  @AutoClose private final LocalCluster processes = cluster.processes();
  private final List<Custody.Running> started = new ArrayList<>();
  private final List<Payment> read = new ArrayList<>();
  private List<ProcessHandle> replicas =
      processes.nodes("sink").stream().flatMap(it -> processes.process(it).stream()).toList();
  private Path offsite = processes.layout().offsite();

  @AfterEach
  void stopTheNewReplicas() {
    started.forEach(Custody.Running::close);
  }

  @Test
  void everyJobPaysOnAndEachStepIsReleasedOnceOrListedInDoubt() throws Exception {
    try (CustodyClient client = cluster.client()) {
      for (String job : JOBS) {
        var labels = Map.of("half", JOBS.indexOf(job) % 2 == 0 ? "leaves" : "stays");
        await(client.create("z01", job, SettlementJob.KIND, labels, stateOf(job)));
      }
    }
    awaitPayments(JOBS);
    cluster.ok("ledger", "backup").says("backup 2");
    cluster
        .ok("ledger", "check-backup", offsite)
        .says("Backup 2 and the log after it rebuild the live rows");
    cluster.run(manual("ledger recover sink --from")).exits(2).says("sink is running");
    cluster.run("ledger", "recover", "sink").exits(2).says("no recovery of sink has begun");

    Path description = cluster.home().resolve("sink/site.json");
    String oldDescription = Files.readString(description);
    Path oldFile = runWorkersOnACopyOfTheFile();
    try (var bystander = CustodyClient.open(oldFile, cluster.home().resolve("z01/auditor"))) {
      destroyItInADrain();
      assertThat(await(bystander.sink().heads(JOBS))).hasSameSizeAs(JOBS);
    }
    assertThat(
            cluster
                .run("status", "--federation", oldFile)
                .exits(1)
                .says("`custody federation refresh`")
                .out())
        .doesNotContain("no leader");
    cluster.ok("ledger", "recover", "sink", "--federation", oldFile).says("sink is recovered");
    // The next recovery begins from a backup of the operator's files.
    Files.writeString(description, oldDescription);
    Files.writeString(cluster.home().resolve("federation.json"), Files.readString(oldFile));
    cutItOffAndLetItRunOn();
    destroyItWhileAZoneIsDown();
    destroyItWithTheEndOfItsLog();

    cluster.ok(manual("ledger in-doubt")).says("job-1,", "replayed");
    cluster.run("status").exits(1).says("steps in doubt that are still open");
    eventually(() -> {
      Files.writeString(cluster.file("open"), cluster.ok("ledger", "in-doubt", "--json").out());
      cluster.ok("ledger", "settle", "--file=open", "--reason=paid by hand");
      cluster.ok("status");
    });
    cluster.ok("federation", "refresh", "--federation", oldFile).says("of sink");
    eventually(() -> cluster.ok("status", "--federation", oldFile));
    cluster.ok("audit");
    cluster.ok("ledger", "check-backup", offsite);
    cluster.ok("payments", "job-1").says("in doubt", "custody ledger in-doubt");
    checkEveryStep();
  }

  /** Nothing updates that copy until the end, as if no zone's operator were awake. */
  private Path runWorkersOnACopyOfTheFile() throws IOException {
    Path copy = Files.copy(cluster.home().resolve("federation.json"), cluster.file("old.json"));
    for (String zone : List.of("z01", "z02")) {
      started.add(
          cluster.custody().serve("worker", cluster.home().resolve(zone).resolve("worker"), copy));
      processes.stop(Node.worker(zone, 1));
    }
    awaitPayments(JOBS);
    return copy;
  }

  private void destroyItInADrain() throws IOException {
    cutOffItsStorage();
    Custody.Running drain =
        cluster.custody().start("drain", "z01", "--label=half=leaves", "--per-minute=120");
    started.add(drain);
    eventually(() -> assertThat(jobsIn("z02")).hasSizeGreaterThan(1));
    killReplicas();
    checkThatAnUnusableKeyClaimsNothing();

    beginRecovery();
    cluster.ok(manual("ledger recover sink\n")).says("sink is recovered", "steps in doubt");

    awaitPayments(JOBS);
    eventually(() -> assertThat(jobsIn("z02")).hasSize(JOBS.size() / 2));
  }

  private void checkThatAnUnusableKeyClaimsNothing() throws IOException {
    Path key = cluster.home().resolve("sink/root/root.key");
    var permissions = Files.getPosixFilePermissions(key);
    Files.setPosixFilePermissions(key, PosixFilePermissions.fromString("rw-r--r--"));

    cluster.run(manual("ledger recover sink --from")).exits(2).says("root.key");

    assertThat(new LogClaim(OffsiteLocation.of(offsite).storage("sink"), "sink").pending())
        .isNull();
    Files.setPosixFilePermissions(key, permissions);
  }

  private void cutItOffAndLetItRunOn() throws IOException {
    cutOffItsStorage();
    List<ProcessHandle> old = replicas;
    // The operator cannot reach it. The zones and workers can, until they hear of the new replicas.
    signal(old, "STOP");
    claim();
    signal(old, "CONT");
    startNewReplicas();
    cluster.ok(manual("ledger recover sink\n")).says("sink is recovered");

    awaitPayments(JOBS);
    old.forEach(ProcessHandle::destroyForcibly);
  }

  private void destroyItWhileAZoneIsDown() throws IOException {
    cutOffItsStorage();
    List<String> ofZ01 = jobsIn("z01");
    List<Node> down = processes.nodes("z02").stream().filter(Node::isReplica).toList();
    down.forEach(processes::kill);
    killReplicas();

    beginRecovery();
    try (Custody.Running interrupted = cluster.custody().start(manual("ledger recover sink\n"))) {
      eventually(() -> assertThat(interrupted.errFile()).content().contains("heard from z02."));
    }
    cluster.ok(manual("federation excuse"));
    cluster.ok(manual("ledger recover sink\n")).says("sink is recovered", "z02 was excused");
    awaitPayments(ofZ01);

    down.forEach(processes::start);
    awaitPayments(JOBS);
  }

  private void destroyItWithTheEndOfItsLog() throws IOException {
    // So that every step in doubt is shipped.
    readOn();
    Path copy = cluster.file("old-copy");
    signal(replicas, "STOP");
    cluster.custody().script("cp -r '%s' '%s'".formatted(offsite, copy)).exits(0);
    signal(replicas, "CONT");
    awaitPayments(JOBS);
    readOn();
    eventually(() ->
        assertThat(fedThrough(read.size()))
            .endsWith(read.getLast().getJob() + " " + read.getLast().getStep()));
    killReplicas();
    offsite = copy;
    eventually(() ->
        cluster
            .run("ledger", "recover", "sink", "a:1", "b:1", "c:1", "--from", copy)
            .exits(2)
            .says("shipped more than this log has"));
    cluster.ok(manual("ledger recover sink --lost-end"));
    startNewReplicas();
    cluster.run(manual("ledger recover sink\n")).exits(1).says("has halted", "the database");

    killReplicas();
    cluster.ok(manual("ledger recover sink --import-database"));
    startNewReplicas();
    cluster
        .ok(manual("ledger recover sink\n"))
        .says("sink is recovered", "payments from its database");
    awaitPayments(JOBS);
  }

  private void cutOffItsStorage() throws IOException {
    readOn();
    offsite = Files.move(offsite, cluster.file("offsite-" + started.size()));
    awaitPayments(JOBS);
  }

  private void killReplicas() {
    replicas.forEach(ProcessHandle::destroyForcibly);
    replicas.forEach(it -> it.onExit().join());
  }

  private void signal(List<ProcessHandle> targets, String signal) {
    targets.forEach(
        it -> cluster.custody().script("kill -%s %d".formatted(signal, it.pid())).exits(0));
  }

  private void beginRecovery() throws IOException {
    claim();
    startNewReplicas();
  }

  private void claim() throws IOException {
    Object[] command = manual("ledger recover sink --from");
    String first = cluster.ok(command).says("Claimed the off-site log").out();
    assertThat(cluster.ok(command).out()).as("a repeat changes nothing").isEqualTo(first);
  }

  private void startNewReplicas() throws IOException {
    replicas = new ArrayList<>();
    try (CustodyClient client = cluster.client()) {
      for (var member : client.directory().federation().getSink().getReplicasList()) {
        var words = new ArrayList<Object>();
        for (Object word : manual("sink --dir")) {
          words.add(word.toString().replace("replica-4", "replica-" + member.getNumber()));
        }
        words.add(ledgerSetting);
        started.add(cluster.custody().start(words.toArray()));
        replicas.add(started.getLast().process().toHandle());
      }
    }
  }

  /** The arguments of the procedure's command that begins so, with this cluster's paths. */
  private Object[] manual(String start) throws IOException {
    String line = Disasters.command("The sink is lost", start);
    line =
        Pattern.compile("\\S+\\.example:7000")
            .matcher(line)
            .replaceAll(_ -> processes.freeAddress());
    return Splitter.on(' ').splitToList(line.replace("/mnt/offsite", offsite.toString())).toArray();
  }

  private List<SinkJob> heads(List<String> jobs) {
    try (CustodyClient client = cluster.client()) {
      return await(client.sink().heads(jobs));
    }
  }

  private List<String> jobsIn(String zone) {
    return heads(JOBS).stream()
        .filter(it -> it.getHead().getZone().equals(zone))
        .map(SinkJob::getJob)
        .toList();
  }

  private void awaitPayments(List<String> jobs) {
    Map<String, Long> before =
        heads(jobs).stream().collect(toMap(SinkJob::getJob, SinkJob::getLastStep));
    eventually(() ->
        assertThat(heads(jobs))
            .allMatch(it -> it.getLastStep() > before.getOrDefault(it.getJob(), 0L) + 1));
  }

  /** A reader of {@code ListPayments} that keeps its place through every recovery. */
  private void readOn() {
    try (CustodyClient client = cluster.client()) {
      read.addAll(client.sink().shard("sink").paymentsAfter(read.size()).toList());
    }
  }

  private void checkEveryStep() {
    List<Payment> inDoubt;
    try (CustodyClient client = cluster.client()) {
      eventually(() -> {
        readOn();
        assertThat(read.stream().collect(groupingBy(Payment::getJob)).values())
            .hasSameSizeAs(JOBS)
            .noneMatch(steps -> steps.getLast().getInDoubt());
      });
      ImportedPayments imported =
          await(client.sink().shard("sink").info()).getRecovery().getImported(0);
      assertThat(imported.getThrough() - imported.getAfter()).isGreaterThan(JOBS.size());
      assertThat(client.sink().shard("sink").paymentsAfter(0).limit(read.size()))
          .isEqualTo(read.stream().map(it -> asKept(it, imported)).toList());
      inDoubt = client.sink().shard("sink").stepsInDoubt().toList();
    }
    Map<Long, Payment> listed = inDoubt.stream().collect(toMap(Payment::getSequence, it -> it));
    assertThat(listed).hasSizeGreaterThan(6 * JOBS.size());
    read.stream()
        .collect(groupingBy(Payment::getJob))
        .forEach((job, steps) -> checkSteps(job, steps, listed));
    List<String> paid =
        read.stream()
            .map(it -> it.getJob() + " " + it.getStep() + (it.getInDoubt() ? " in doubt" : ""))
            .toList();
    eventually(() -> assertThat(fedThrough(read.size())).isEqualTo(paid));
  }

  private static Payment asKept(Payment paid, ImportedPayments imported) {
    return paid.getSequence() > imported.getAfter() && paid.getSequence() <= imported.getThrough()
        ? paid.toBuilder().clearStateHash().clearNextDueMs().build()
        : paid;
  }

  private static void checkSteps(String job, List<Payment> steps, Map<Long, Payment> listed) {
    ByteString state = stateOf(job);
    long number = 0;
    for (Payment line : steps) {
      var step = (Step.Continue) new SettlementJob().step(state, ++number);
      state = step.state();
      Payment doubted = listed.get(line.getSequence());
      assertThat(line.getStep()).isEqualTo(number);
      assertThat(line.getInDoubt()).isEqualTo(doubted != null);
      assertThat(line.getEffectsList()).isEqualTo(doubted == null ? step.effects() : List.of());
      if (doubted != null && !doubted.getStateHash().isEmpty()) {
        assertThat(doubted.getEffectsList()).isEqualTo(step.effects());
      }
    }
  }

  private List<String> fedThrough(long sequence) throws SQLException {
    var steps = new ArrayList<String>();
    try (var connection = DriverManager.getConnection(database.url("postgres"));
        var query =
            connection.prepareStatement(
                "SELECT job, step, worker = '' AND lines = 0 FROM custody.steps WHERE sequence <= ? ORDER BY sequence")) {
      query.setLong(1, sequence);
      try (var rows = query.executeQuery()) {
        while (rows.next()) {
          steps.add(
              rows.getString(1) + " " + rows.getLong(2) + (rows.getBoolean(3) ? " in doubt" : ""));
        }
      }
    }
    return steps;
  }

  private static ByteString stateOf(String job) {
    return SettlementJob.initialState(job, 64, 500);
  }
}
