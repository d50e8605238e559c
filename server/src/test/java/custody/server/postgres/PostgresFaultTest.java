package custody.server.postgres;

import static custody.api.RecordType.SEAL;
import static custody.api.Written.Result.PAID;
import static custody.api.Written.Result.REPEATED;
import static custody.api.Written.Result.STALE;
import static custody.server.postgres.Calls.effect;
import static custody.server.postgres.Calls.step;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import custody.api.Payment;
import custody.api.Refusal;
import custody.api.Reply;
import custody.api.Request;
import custody.drill.Await;
import custody.drill.Signals;
import custody.lineage.HashedRecord;
import java.io.ByteArrayOutputStream;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.logging.Level;
import java.util.logging.Logger;
import java.util.logging.SimpleFormatter;
import java.util.logging.StreamHandler;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** What the sink does when its database fails, forgets or is shared. */
@Tag("postgresql")
final class PostgresFaultTest {
  @AutoClose private static final Databases DATABASES = new Databases();

  @AutoClose private final TestSink sink = new TestSink();
  private final Notary z1 = sink.z1;
  // The tests hold commits up on purpose, and no timeout may end that for them.
  private final String url = DATABASES.create("") + "&socketTimeout=0";
  private final Calls first = new Calls(sink.elect(url));
  private final HashedRecord job = first.open(z1, "a");

  @Test
  void everyAnsweredPaymentSurvivesACrashEvenIfTheDatabaseCommitsLazily() {
    sql("ALTER DATABASE " + database() + " SET synchronous_commit = off");
    Calls calls = succeed(first);
    for (long step = 1; step <= 60; step++) {
      assertThat(calls.write(z1, step(job, step, effect(step)))).containsExactly(PAID);
      if (step % 20 == 0) {
        DATABASES.server.kill();
        DATABASES.server.start();
        assertThat(sql("SELECT count(*) FROM custody.payments")).containsExactly("" + step);
      }
    }
    assertThat(calls.payments())
        .extracting(Payment::getSequence)
        .isEqualTo(LongStream.rangeClosed(1, 60).boxed().toList());
  }

  @Test
  void whileTheDatabaseIsDownCallersHearWhyAndAnUnansweredCallWaits() {
    DATABASES.server.kill();
    CompletableFuture<Reply> waiting;
    try {
      waiting = first.writeOnce(z1, step(job, 1));
      Reply refused =
          Await.poll(
              Duration.ofMinutes(1),
              Duration.ofMillis(20),
              () ->
                  first
                      .writeOnce(z1)
                      .completeOnTimeout(Reply.getDefaultInstance(), 1, SECONDS)
                      .join(),
              Reply::hasRefusal);
      assertThat(refused.getRefusal().getCode()).isEqualTo(Refusal.Code.RESOURCE_EXHAUSTED);
      assertThat(refused.getRefusal().getMessage())
          .contains("cannot use its database")
          .doesNotContain("password");
      assertThat(waiting).isNotDone();
    } finally {
      DATABASES.server.start();
    }
    assertThat(Calls.results(waiting.join())).containsExactly(PAID);
  }

  @Test
  void aCommitWhoseAcknowledgementIsLostPaysOnce() {
    interruptCommitThatAwaitsAStandby("pg_terminate_backend");
  }

  @Test
  void aCommitThatNoStandbyConfirmedIsNotAnswered() {
    interruptCommitThatAwaitsAStandby("pg_cancel_backend");
  }

  private void interruptCommitThatAwaitsAStandby(String signal) {
    CompletableFuture<Reply> reply;
    try {
      configure("synchronous_standby_names", "absent");
      reply = first.writeOnce(z1, step(job, 1, effect(5)));
      String pid = awaitBackend("wait_event = 'SyncRep'");
      sql("SELECT " + signal + "(" + pid + ")");
      awaitBackend("wait_event = 'SyncRep' AND pid <> " + pid);
      assertThat(sql("SELECT amount FROM custody.payments")).containsExactly("5");
      assertThat(reply).isNotDone();
    } finally {
      configure("synchronous_standby_names", "");
    }
    assertThat(Calls.results(reply.join())).containsExactly(REPEATED);
    assertThat(first.payments()).hasSize(1);
  }

  @Test
  void aTransactionThatFailsHalfwayLeavesNothing() {
    sql("ALTER TABLE custody.payments ADD CONSTRAINT closed CHECK (false)");
    var reply = first.writeOnce(z1, step(job, 1, effect(5)));
    await(
        "SELECT 1 FROM pg_stat_database WHERE datname = current_database() AND xact_rollback > 0");
    assertThat(
            sql("SELECT last_step FROM custody.jobs UNION ALL SELECT count(*) FROM custody.steps"))
        .containsExactly("0", "0");
    sql("ALTER TABLE custody.payments DROP CONSTRAINT closed");
    assertThat(Calls.results(reply.join())).containsExactly(PAID);
  }

  @Test
  void aLeaderStuckPastItsEpochCheckCannotPayAfterItsSuccessorEndsTheEpoch() throws SQLException {
    CompletableFuture<Reply> late;
    Calls second;
    try (Connection blocker = DriverManager.getConnection(url);
        var statement = blocker.createStatement()) {
      blocker.setAutoCommit(false);
      statement.execute("LOCK custody.payments");
      late = first.writeOnce(z1, step(job, 1, effect(5)));
      awaitBackend("wait_event_type = 'Lock'");
      first.term().cutOff();
      second = new Calls(sink.elect(url));
      assertThat(second.advance(z1, z1.after(job, SEAL, "z02")).getFirst().getLastStep()).isZero();
    }
    awaitRefusal(first, "the leader of term 2 has taken over");
    assertThat(late).isNotDone();
    assertThat(second.write(z1, step(job, 1, effect(5)))).containsExactly(STALE);
    assertThat(second.payments()).isEmpty();
  }

  @Test
  void aDeposedLeaderThatKeptItsConnectionWritesNothing() {
    String role = "successor_" + database();
    sql(
        "CREATE ROLE "
            + role
            + " LOGIN PASSWORD 'test' IN ROLE pg_read_all_data, pg_write_all_data");
    first.term().cutOff();
    var second =
        new Calls(sink.elect(url.replaceFirst("user=.*", "user=" + role + "&password=test")));
    assertThat(second.write(z1, step(job, 1))).containsExactly(PAID);
    awaitBackend("usename = 'custody'");
    var _ = first.writeOnce(z1, step(job, 2));
    awaitRefusal(first, "the leader of term 2 has taken over");
    assertThat(second.payments()).hasSize(1);
  }

  @Test
  void aDatabaseRestoredFromABackupStopsTheSink() {
    first.term().depose();
    String backup = DATABASES.create("TEMPLATE " + database());
    Calls second = succeed(first);
    assertThat(second.write(z1, step(job, 1))).containsExactly(PAID);
    second.term().depose();
    assertStops(sink.elect(backup), "the database has lost commits");
    assertThat(Databases.run(backup, "SELECT term FROM custody.ledger")).containsExactly("1");
  }

  @Test
  void aLeaderNoticesTheLossOfItsOwnLastCommit() {
    sql("UPDATE custody.ledger SET commits = commits - 1");
    var _ = first.writeOnce(z1, step(job, 1));
    assertStops(first.term(), "the database has lost commits");
  }

  @Test
  void anEmptyDatabaseIsNotTakenForTheLedger() {
    first.term().depose();
    assertStops(sink.elect(DATABASES.create("")), "the database has none");
  }

  @Test
  void twoSinksCannotShareALedgerButAnOperatorCanHandOneOn() {
    try (var other = new TestSink()) {
      assertStops(other.elect(url), "the ledger of another sink");
      assertThat(first.write(z1, step(job, 1))).containsExactly(PAID);
      first.term().depose();
      sql("UPDATE custody.ledger SET sink = NULL, term = 0");
      assertThat(new Calls(other.elect(url)).write(z1, step(job, 1), step(job, 2)))
          .containsExactly(REPEATED, PAID);
    }
  }

  @Test
  void aDatabaseThatCouldLosePaymentsIsRefused() {
    try (var other = new TestSink()) {
      assertStops(
          other.elect(DATABASES.create("TEMPLATE template0 ENCODING 'LATIN1'")),
          "encoded in LATIN1");
    }
    try {
      configure("fsync", "off");
      var _ = first.writeOnce(z1, step(job, 1));
      assertStops(first.term(), "fsync off");
    } finally {
      configure("fsync", "on");
    }
    assertThat(sql("SELECT * FROM custody.steps")).isEmpty();
  }

  @Test
  void aWrongSettingIsReportedAtTheStart() {
    assertThatThrownBy(() -> new Connector("postgres://u:secret@db/x"))
        .hasMessageContaining("must look like")
        .hasMessageNotContaining("secret");
    assertThatThrownBy(() -> new Connector(url.replace("password=", "password=secret")).check())
        .hasMessageContaining("password authentication failed")
        .hasMessageNotContaining("secret");
    assertThatThrownBy(() -> new Connector(DATABASES.server.url("absent")).check())
        .hasMessageContaining("\"absent\" does not exist");
  }

  @Test
  void theDriverLogsNoPassword() {
    var log = new ByteArrayOutputStream();
    var handler = new StreamHandler(log, new SimpleFormatter());
    handler.setLevel(Level.ALL);
    Logger driver = Logger.getLogger("org.postgresql");
    driver.setLevel(Level.FINE);
    driver.addHandler(handler);
    try {
      for (String wrong :
          List.of(
              "db?password=secret", "db/a/b?password=secret", "u:secret@db/x", "u:secret@db:1/x")) {
        assertThatThrownBy(() -> new Connector("jdbc:postgresql://" + wrong))
            .hasMessageContaining("must look like");
      }
      new Connector(url + "&sslpassword=secret").check();
    } finally {
      driver.removeHandler(handler);
      driver.setLevel(null);
      handler.close();
    }

    assertThat(log.toString(UTF_8)).contains("127.0.0.1").doesNotContain("secret");
  }

  @Test
  void aWriteToAServerThatHasStoppedReadingTimesOut() {
    try (Sql sql = new Connector(url + "&socketTimeout=5").connect()) {
      long pid = sql.query("SELECT pg_backend_pid()", row -> row.getLong(1)).getFirst();
      ProcessHandle backend = ProcessHandle.of(pid).orElseThrow();
      Signals.pause(backend);
      try {
        var moreThanTcpBuffers = new byte[64 << 20];
        var write =
            CompletableFuture.runAsync(() -> sql.execute("SELECT length(?)", moreThanTcpBuffers));

        assertThatThrownBy(() -> write.get(120, SECONDS)).hasCauseInstanceOf(DatabaseFailure.class);
        assertThat(CompletableFuture.runAsync(sql::close)).succeedsWithin(120, SECONDS);
      } finally {
        Signals.resume(backend);
      }
    }
  }

  @Test
  void aProbeIsAnsweredWhileATransactionWaitsButAFenceIsNot() throws SQLException {
    CompletableFuture<Reply> fence;
    try (Connection blocker = DriverManager.getConnection(url);
        var statement = blocker.createStatement()) {
      blocker.setAutoCommit(false);
      statement.execute("LOCK custody.ledger");

      fence =
          first
              .term()
              .call(Calls.peer(z1), Request.newBuilder().setAdvance(z1.advance().setFence(true)));
      Reply probe = first.call(Calls.peer(z1), Request.newBuilder().setAdvance(z1.advance()));

      assertThat(probe.hasAdvance()).isTrue();
      assertThat(fence).isNotDone();
    }
    assertThat(fence.join().hasAdvance()).isTrue();
  }

  private Calls succeed(Calls leader) {
    leader.term().depose();
    return new Calls(sink.elect(url));
  }

  private static void assertStops(TestSink.Term term, String reason) {
    assertThat(term.failure.orTimeout(120, SECONDS).join()).hasMessageContaining(reason);
  }

  private void awaitRefusal(Calls leader, String reason) {
    Reply reply =
        Await.poll(
            Duration.ofMinutes(1),
            Duration.ofMillis(20),
            () ->
                leader
                    .writeOnce(z1)
                    .completeOnTimeout(Reply.getDefaultInstance(), 1, SECONDS)
                    .join(),
            heard -> heard.getRefusal().getMessage().contains(reason));
    assertThat(reply.getRefusal().getMessage()).contains(reason);
  }

  /** Changes a setting of the whole server. */
  private void configure(String name, String value) {
    sql("ALTER SYSTEM SET %s = '%s'".formatted(name, value));
    sql("SELECT pg_reload_conf()");
    await("SELECT 1 WHERE current_setting('%s') = '%s'".formatted(name, value));
    // The checkpointer is who tells commits about standbys, and it reloads before it checkpoints.
    sql("CHECKPOINT");
  }

  private String awaitBackend(String condition) {
    return await(
        "SELECT pid FROM pg_stat_activity WHERE datname = current_database() AND application_name LIKE 'custody %' AND "
            + condition);
  }

  private String await(String query) {
    return Await.value(
        Duration.ofMinutes(1), Duration.ofMillis(20), () -> sql(query).stream().findFirst(), query);
  }

  private String database() {
    return sql("SELECT current_database()").getFirst();
  }

  private List<String> sql(String statement) {
    return Databases.run(url, statement);
  }
}
