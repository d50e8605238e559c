package custody.server.postgres;

import static custody.api.Written.Result.PAID;
import static custody.api.Written.Result.REPEATED;
import static custody.server.postgres.Calls.effect;
import static custody.server.postgres.Calls.step;
import static custody.server.postgres.ManualsReader.manualsQuery;
import static custody.server.postgres.ManualsReader.readOn;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import custody.api.Effect;
import custody.api.KnownStep;
import custody.api.ListInDoubtRequest;
import custody.api.Payment;
import custody.api.RecoveringZone.Stage;
import custody.api.ReportStepsRequest;
import custody.api.Request;
import custody.api.SinkInfo;
import custody.core.MemoryStore;
import custody.core.offsite.Storage;
import custody.core.sink.Shard;
import custody.core.sink.restore.LogClaim;
import custody.core.sink.restore.Rebuild;
import custody.lineage.HashedRecord;
import custody.server.offsite.OffsiteLocation;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A shard that is recovered from its off-site log, and its database. It begins with 2 payments. */
@Tag("postgresql")
final class PostgresRecoveryTest {
  @AutoClose private static final Databases DATABASES = new Databases();

  /** One for the class, since a deposed leader's last call to its storage may outlast its test. */
  @TempDir static Path home;

  @AutoClose private final TestSink sink = new TestSink();
  private final String url = DATABASES.create("");
  private final HashedRecord job;
  private Path log = Files.createTempDirectory(home, "log");
  private Calls calls;
  private int recovery;

  PostgresRecoveryTest() throws IOException {
    assertThat(OffsiteLocation.of(log).initialize("sink")).isTrue();
    sink.offsite = log;
    calls = new Calls(sink.elect(url));
    passUntil(info -> info.getOffsite().getBackup() == 1);
    job = calls.open(sink.z1, "a");
    pay(1);
    pay(2);
  }

  @Test
  void aShardThatIsRecoveredFromAnOldCopyOfItsLogHaltsAndPaysNothing() throws IOException {
    Path old = copyTheLog();
    pay(3);

    recoverFrom(old, /* importsDatabase= */ false);

    passUntil(info -> !info.getHalted().isEmpty());
    assertThat(calls.info().getHalted()).contains("the database");
    assertThat(calls.writeOnce(sink.z1, step(job, 3, effect(3))).join().hasRefusal()).isTrue();
    assertThat(calls.info().getPayments()).isEqualTo(2);
  }

  @Test
  void theManualsReaderGoesOnPastAStepInDoubt() throws IOException, SQLException {
    // The sink soon mends a gap in so small a table, so this looks for one at each commit.
    Databases.run(
        url,
        """
        CREATE TABLE gaps (sequence bigint);
        CREATE FUNCTION note_gap() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
          INSERT INTO gaps SELECT NEW.sequence WHERE NEW.sequence > (SELECT count(*) FROM custody.steps);
          RETURN NULL;
        END $$;
        CREATE CONSTRAINT TRIGGER gap AFTER UPDATE ON custody.feed INITIALLY DEFERRED
          FOR EACH ROW EXECUTE FUNCTION note_gap()
        """);
    recoverFrom(log, /* importsDatabase= */ false);
    endTheRecoveryKnowing(3);
    replay(3);
    pay(4);

    var seen = new ArrayList<Long>();
    try (var connection = DriverManager.getConnection(url);
        var reader = connection.prepareStatement(manualsQuery())) {
      readOn(reader, seen);
    }
    assertThat(seen).containsExactly(1L, 2L, 4L);
    assertThat(Databases.run(url, "TABLE gaps")).isEmpty();
  }

  @Test
  void aStepInDoubtThatIsImportedIsStillInDoubt() throws IOException {
    recoverFrom(log, /* importsDatabase= */ false);
    Path old = copyTheLog();
    endTheRecoveryKnowing(3);
    replay(3);
    pay(4);

    recoverFrom(old, /* importsDatabase= */ true);
    endTheRecoveryKnowing(4);

    var list = Request.newBuilder().setListInDoubt(ListInDoubtRequest.getDefaultInstance());
    assertThat(calls.ask(list).getListInDoubt().getStepsList())
        .map(Payment::getStep)
        .containsExactly(3L);
    assertThat(calls.payments())
        .map(Payment::getInDoubt)
        .containsExactly(false, false, true, false);
  }

  @Test
  void theImportWaitsAtAStepThatLacksAnEffect() throws IOException {
    Path old = copyTheLog();
    pay(3);
    pay(4, effect(5));
    calls.term().depose();
    Databases.run(
        url,
        "CREATE TABLE dump AS SELECT * FROM custody.payments WHERE line = 2;"
            + " DELETE FROM custody.payments WHERE line = 2");

    recoverFrom(old, /* importsDatabase= */ true);
    passUntil(info -> info.getPayments() == 4 || !info.getDatabase().getProblem().isEmpty());
    assertThat(calls.info().getPayments()).isEqualTo(3);
    assertThat(calls.info().getDatabase().getProblem()).contains("sequence 4");

    Databases.run(url, "INSERT INTO custody.payments TABLE dump");
    endTheRecoveryKnowing(4);
    assertThat(calls.payments().getLast().getEffectsList()).containsExactly(effect(4), effect(5));
  }

  private void pay(long step, Effect... more) {
    var write = step(job, step, effect(step)).toBuilder().addAllEffects(List.of(more));
    passUntil(_ -> calls.write(sink.z1, write.setPreviousDelayMs(0).build()).contains(PAID));
    passUntil(info -> info.getDatabase().getSequence() == step);
  }

  /** The shard turns away an epoch that goes on past a step in doubt without this. */
  private void replay(long step) {
    var write = step(job, step, effect(step)).toBuilder().setPreviousDelayMs(0).build();
    passUntil(_ -> calls.write(sink.z1, write).contains(REPEATED));
  }

  private Path copyTheLog() throws IOException {
    Path copy = Files.createTempDirectory(home, "copy");
    try (var files = Files.walk(log.resolve("sink"))) {
      for (Path file : files.filter(it -> it.toString().endsWith(".gz")).toList()) {
        Path to = copy.resolve(log.relativize(file));
        Files.createDirectories(requireNonNull(to.getParent()));
        Files.copy(file, to);
      }
    }
    return copy;
  }

  private void recoverFrom(Path from, boolean importsDatabase) throws IOException {
    calls.term().depose();
    sink.offsite = log = from;
    Storage storage = OffsiteLocation.of(from).storage("sink");
    recovery =
        new LogClaim(storage, "sink").take("", 1, Calls.TIME_MS, importsDatabase).getNumber();
    var rows = new MemoryStore();
    var _ = Rebuild.from(storage, Shard.WHOLE, rows);
    sink.restore(rows.rows());
    sink.forgetProcesses();
    calls = new Calls(sink.elect(url));
  }

  /** The job's zone knows that it had paid this step. */
  private void endTheRecoveryKnowing(long step) {
    var report = ReportStepsRequest.newBuilder().setRecovery(recovery).setStage(Stage.DONE);
    var known = report.clone().addSteps(KnownStep.newBuilder().setJob("a").setStep(step));
    passUntil(info -> {
      List.of(sink.z1, sink.z2).forEach(zone -> calls.answerInquiry(zone.zone));
      calls.call(Calls.peer(sink.z1), Request.newBuilder().setReportSteps(known));
      calls.call(Calls.peer(sink.z2), Request.newBuilder().setReportSteps(report));
      return !info.getRecovery().getUnderWay() && info.getAwaiting().isEmpty();
    });
  }

  private void passUntil(Predicate<SinkInfo> condition) {
    await()
        .atMost(Duration.ofMinutes(2))
        .untilAsserted(() -> {
          calls.term().pass(100);
          assertThat(calls.info()).matches(condition);
        });
  }
}
