package custody.server.postgres;

import static custody.api.Written.Result.PAID;
import static custody.server.postgres.Calls.effect;
import static custody.server.postgres.Calls.step;
import static custody.server.postgres.ManualsReader.manualsQuery;
import static custody.server.postgres.ManualsReader.readOn;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.google.protobuf.ByteString;
import custody.api.ArchivePaymentsRequest;
import custody.api.Effect;
import custody.api.Request;
import custody.api.Write;
import custody.core.log.ClockReading;
import custody.core.log.SinkMessage;
import custody.drill.LocalPostgres;
import custody.drill.Signals;
import custody.lineage.HashedRecord;
import custody.server.offsite.OffsiteLocation;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.logging.Level;
import java.util.logging.Logger;
import java.util.logging.SimpleFormatter;
import java.util.logging.StreamHandler;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What the sink does when its database fails, forgets or is shared. */
@Tag("postgresql")
final class PostgresFaultTest {
  private static final Duration PATIENCE = Duration.ofMinutes(2);

  @AutoClose private static final Databases DATABASES = new Databases();

  @AutoClose private final TestSink sink = new TestSink();
  private final Notary z1 = sink.z1;
  // The tests hold commits up on purpose, and no timeout may end that for them.
  private final String url = DATABASES.create("") + "&socketTimeout=0";
  private Calls calls = new Calls(sink.elect(url));
  private final HashedRecord job = calls.open(z1, "a");
  private long steps;

  @Test
  void paymentsGoOnWhileTheDatabaseIsDownAndItCatchesUp() {
    payAndCatchUp(3);
    DATABASES.server.kill();
    try {
      elect(url);
      pay(2500);
      awaitProblem(calls, "refused");
      assertThat(calls.info().getDatabase().getProblem()).doesNotContain("password");
    } finally {
      DATABASES.server.start();
    }
    payAndCatchUp(1);
  }

  /** A leader hands over to a follower that has more equipment. */
  @Test
  void aLeaderThatKeepsFailingToFeedGivesWayButOnlyToAReplicaThatWouldFeed(@TempDir Path archive) {
    payAndCatchUp(1);
    TestSink.Term term = calls.term();
    int well = term.machine.equipment();
    sql("ALTER TABLE custody.payments ADD CONSTRAINT closed CHECK (step < 2)");
    pay(1);
    awaitProblem(calls, "closed");
    term.pass(15_000);
    assertThat(term.machine.equipment()).isEqualTo(well);
    term.pass(15_000);
    int failing = term.machine.equipment();
    assertThat(failing).isLessThan(well);

    sql("ALTER TABLE custody.payments DROP CONSTRAINT closed");
    await().atMost(PATIENCE).until(() -> problem().isEmpty());
    term.pass(0);
    assertThat(term.machine.equipment()).isEqualTo(well);

    sink.archiveIn(archive);
    elect("none");
    assertThat(calls.term().machine.equipment()).isLessThan(failing);
  }

  @Test
  void aReplicaThatCouldNotReachTheDatabaseMayBeTriedAgainOnceItFollows() {
    int well = calls.term().machine.equipment();
    elect(DATABASES.create("") + "&user=nobody");
    awaitProblem(calls, "nobody");
    calls.term().pass(30_000);
    assertThat(calls.term().machine.equipment()).isLessThan(well);

    calls.term().machine.onDeposed();
    assertThat(calls.term().machine.equipment()).isEqualTo(well);
  }

  @Test
  void butNotWhileItsLeaderFailsAndItCannotConnectEither() {
    elect(DATABASES.server.url("later"));
    var follower = calls.term().machine;
    calls.term().depose();
    calls.term().pass(0);
    follower.onDeposed();
    int well = follower.equipment();
    ByteString question =
        SinkMessage.newBuilder()
            .setClock(ClockReading.newBuilder().setFeedFails(true))
            .build()
            .toByteString();

    follower.onMessage(2, question);
    assertThat(follower.equipment()).isLessThan(well);

    sql("CREATE DATABASE later");
    await()
        .atMost(PATIENCE)
        .until(() -> {
          follower.onMessage(2, question);
          return follower.equipment() == well;
        });
  }

  @Test
  void aLeaderThatReachesTheDatabaseFinishesItsBackupBeforeItGivesWay(@TempDir Path offsite)
      throws IOException {
    payAndCatchUp(1);
    sql("ALTER TABLE custody.payments ADD CONSTRAINT closed CHECK (step < 2)");
    pay(1);
    assertThat(OffsiteLocation.of(offsite).initialize("sink")).isTrue();
    sink.offsite = offsite;
    sink.backupsEnd = new CompletableFuture<>();
    elect(url);
    TestSink.Term term = calls.term();
    int well = term.machine.equipment();
    passUntil(term, () -> sink.backupsEnd.getNumberOfDependents() > 0);
    awaitProblem(calls, "closed");

    for (int half = 0; half < 2; half++) {
      term.pass(11_000);
      // A call to the log's storage that was under way must not seem to hang for as long.
      await().atMost(PATIENCE).until(() -> calls.info().getOffsite().getProblem().isEmpty());
    }
    assertThat(term.machine.equipment()).isEqualTo(well);

    sink.backupsEnd.complete(true);
    passUntil(term, () -> term.machine.equipment() < well);
    assertThat(calls.info().getOffsite().getBackupTimeMs()).isPositive();
  }

  private static void passUntil(TestSink.Term term, Callable<Boolean> condition) {
    await()
        .atMost(PATIENCE)
        .until(() -> {
          term.pass(100);
          return condition.call();
        });
  }

  @Test
  void aTransactionThatFailsHalfwayLeavesNothing() {
    payAndCatchUp(1);
    sql("ALTER TABLE custody.payments ADD CONSTRAINT closed CHECK (step < 2)");
    pay(1);
    awaitProblem(calls, "closed");
    assertThat(
            sql("SELECT sequence FROM custody.feed UNION ALL SELECT count(*) FROM custody.steps"))
        .containsExactly("1", "1");
    sql("ALTER TABLE custody.payments DROP CONSTRAINT closed");
    payAndCatchUp(0);
  }

  @Test
  void aLeaderThatHoldsTheCursorsLockIsEvictedByItsSuccessor() throws SQLException {
    payAndCatchUp(1);
    calls.term().depose();
    try (Connection paused = DriverManager.getConnection(url + "&ApplicationName=custody+feed");
        var statement = paused.createStatement()) {
      statement.execute("BEGIN; UPDATE custody.feed SET sequence = 7");
      elect(url);
      payAndCatchUp(1);
    }
  }

  @Test
  void twoLeadersThatFeedAtOnceInsertEachRowOnce() {
    payAndCatchUp(1);
    try (Sql sql = new Connector(url).connect()) {
      var deposed = new SqlTables(sql);
      var cursor = deposed.ends().cursor();
      payAndCatchUp(1);

      assertThatThrownBy(() -> deposed.append(cursor, calls.payments().subList(1, 2), cursor))
          .hasMessage("another process is feeding it");
    }
    payAndCatchUp(1);
  }

  /** A pooler gives each transaction another session, where such a name is unknown or taken. */
  @Test
  void noStatementIsKeptInTheSession() {
    try (Sql sql = new Connector(url).connect()) {
      for (int i = 0; i < 10; i++) {
        sql.begin("test");
        sql.commit();
      }

      assertThat(sql.query("SELECT name FROM pg_prepared_statements", row -> row.getString(1)))
          .isEmpty();
    }
  }

  /** A pooler gives the session to other programs, which rely on its isolation level. */
  @Test
  void theIsolationLevelIsSetForEachTransactionAndNotForTheSession() {
    String strict = url + "&options=-c%20default_transaction_isolation=serializable";
    try (Sql sql = new Connector(strict).connect()) {
      sql.begin("test");
      assertThat(isolation(sql)).containsExactly("read committed");
      sql.commit();

      assertThat(isolation(sql)).containsExactly("serializable");
    }
  }

  private static List<String> isolation(Sql sql) {
    return sql.query("SHOW transaction_isolation", row -> row.getString(1));
  }

  @Test
  void aPreferredPrimaryIsChosenOverAStandbyThatIsListedFirst() {
    try (var standby = LocalPostgres.create()) {
      String password = url.replaceAll(".*password=([^&]*).*", "$1");
      Databases.run(
          standby.url("postgres"),
          "ALTER ROLE custody PASSWORD '%s'; ALTER ROLE custody SET default_transaction_read_only = on"
              .formatted(password));
      String rest = "/postgres?user=custody&targetServerType=preferPrimary&password=" + password;
      String first = "jdbc:postgresql://" + standby.address();

      assertThat(isReadOnly(first + "," + DATABASES.server.address() + rest)).isFalse();
      assertThat(isReadOnly(first + rest)).isTrue();
    }
  }

  private static boolean isReadOnly(String url) {
    try (Sql sql = new Connector(url).connect()) {
      return sql.query("SHOW transaction_read_only", row -> row.getBoolean(1)).getFirst();
    }
  }

  /** Anything else that a feed throws ends its replica. */
  @Test
  void anUncheckedExceptionInACallIsTheDatabasesFailure() {
    try (Sql sql = new Connector(url).connect()) {
      assertThatThrownBy(() -> sql.query("SELECT 'x'", row -> Long.valueOf(row.getString(1))))
          .isInstanceOf(DatabaseFailure.class);
    }
  }

  @Test
  void aBackupOrAnEmptyDatabaseIsFedWhatItLacks() {
    payAndCatchUp(2);
    String backup = backUp();
    elect(url);
    payAndCatchUp(2);

    for (String other : List.of(backup, DATABASES.create(""))) {
      elect(other);
      pay(1);
      Databases.assertCatchesUp(other, calls);
    }
  }

  /**
   * In the order of pg_restore: the keys go, the cursor is loaded, then the rows, then the keys.
   */
  @Test
  void nothingIsAppendedWhileARestoreLoadsOlderRows() {
    payAndCatchUp(3);
    calls.term().depose();
    sql(
        """
        ALTER TABLE custody.payments DROP CONSTRAINT payments_pkey;
        CREATE TABLE dump AS TABLE custody.payments;
        TRUNCATE custody.payments
        """);
    elect(url);
    pay(2);

    await()
        .atMost(PATIENCE)
        .until(() -> calls.info().getDatabase().getSequence() == 5 || !problem().isEmpty());
    assertThat(sql("SELECT sequence FROM custody.payments")).isEmpty();
    assertThat(problem()).contains("restore");

    sql("INSERT INTO custody.payments TABLE dump");
    sql("ALTER TABLE custody.payments ADD PRIMARY KEY (sequence, line)");
    payAndCatchUp(0);
  }

  /** A dump of INSERT statements commits row by row, in the order of the old table's pages. */
  @Test
  void theManualsReaderSkipsNothingWhileARestoreAddsRowsOutOfOrder()
      throws IOException, SQLException {
    payAndCatchUp(3);
    calls.term().depose();
    var seen = new ArrayList<Long>();

    // The server keeps this reader's plan, which must follow the new table.
    try (Connection connection = DriverManager.getConnection(url + "&prepareThreshold=1");
        PreparedStatement reader = connection.prepareStatement(manualsQuery())) {
      readOn(reader, seen);
      assertThat(seen).containsExactly(1L, 2L, 3L);
      seen.clear();
      sql(
          """
          CREATE TABLE dump AS TABLE custody.payments;
          DROP TABLE custody.payments;
          CREATE TABLE custody.payments (LIKE dump)
          """);
      for (int sequence : List.of(1, 3, 2)) {
        sql("INSERT INTO custody.payments SELECT * FROM dump WHERE sequence = " + sequence);
        readOn(reader, seen);
      }
      sql("ALTER TABLE custody.payments ADD PRIMARY KEY (sequence, line)");
      readOn(reader, seen);
    }

    assertThat(seen).containsExactly(1L, 2L, 3L);
  }

  @Test
  void norTheRestOfAStepThatIsPrunedUnderIt() throws IOException, SQLException {
    assertThat(calls.write(z1, step(job, ++steps, effect(1), effect(2)))).containsExactly(PAID);
    payAndCatchUp(1);
    calls.term().depose();
    var seen = new ArrayList<>(List.of(1L));
    try (Connection connection = DriverManager.getConnection(url);
        PreparedStatement reader = connection.prepareStatement(manualsQuery())) {
      for (String table : List.of("payments", "steps")) {
        sql("DELETE FROM custody." + table + " WHERE sequence = 1");
        readOn(reader, seen);
        assertThat(seen).containsExactly(1L);
      }
    }
  }

  @Test
  void theStepsOfAnEarlierReleaseGetTheirCountOfLines() {
    payAndCatchUp(2);
    calls.term().depose();
    sql("ALTER TABLE custody.steps DROP lines");
    elect(url);
    payAndCatchUp(1);
    await()
        .atMost(PATIENCE)
        .until(() -> sql("SELECT sequence FROM custody.steps WHERE lines = 1").size() == 3);
  }

  @Test
  void aNewJobsPaymentIsNeverFedWithoutItsId() throws SQLException {
    payAndCatchUp(2);
    calls.term().depose();
    sql("ALTER TABLE custody.payments DROP id");
    try (Connection dump = DriverManager.getConnection(url);
        var statement = dump.createStatement()) {
      statement.execute("BEGIN; LOCK custody.payments IN ACCESS SHARE MODE");
      elect(url);
      pay(1);
      await()
          .atMost(PATIENCE)
          .until(() -> calls.info().getDatabase().getProblem().contains("needs the column id"));
    }
    await()
        .atMost(PATIENCE)
        .ignoreException(IllegalStateException.class)
        .until(
            () -> sql("SELECT sequence FROM custody.payments WHERE id LIKE '%-3-1'").size() == 1);
  }

  @Test
  void aDumpThatKeepsThatColumnOutHoldsUpNoPayment() throws SQLException {
    payAndCatchUp(2);
    calls.term().depose();
    sql("ALTER TABLE custody.steps DROP lines");
    try (Connection dump = DriverManager.getConnection(url);
        var statement = dump.createStatement()) {
      statement.execute("BEGIN; LOCK custody.steps IN ACCESS SHARE MODE");
      elect(url);
      payAndCatchUp(1);
      await()
          .atMost(PATIENCE)
          .pollInterval(Duration.ofMillis(10))
          .until(() -> !sql("SELECT pid FROM pg_locks WHERE NOT granted").isEmpty());
      payAndCatchUp(1);
    }
    await()
        .atMost(PATIENCE)
        .ignoreException(IllegalStateException.class)
        .until(() -> sql("SELECT sequence FROM custody.steps WHERE lines = 1").size() == 4);
  }

  @Test
  void aLongAutovacuumDoesNotKeepThatColumnOut() {
    payAndCatchUp(2);
    calls.term().depose();
    sql(
        """
        ALTER TABLE custody.steps DROP lines, SET (
          autovacuum_vacuum_cost_delay = 100, autovacuum_vacuum_cost_limit = 1);
        INSERT INTO custody.steps SELECT n, n - 1, n, 1, now(), 'a', 'z', 'w'
          FROM generate_series(3, 300000) AS n;
        DELETE FROM custody.steps WHERE sequence > 2
        """);
    sql("ALTER SYSTEM SET autovacuum_naptime = 1");
    sql("SELECT pg_reload_conf()");
    String vacuums =
        "SELECT pid FROM pg_stat_progress_vacuum WHERE relid = 'custody.steps'::regclass";
    await().atMost(PATIENCE).until(() -> !sql(vacuums).isEmpty());
    sql("ALTER SYSTEM RESET autovacuum_naptime");
    sql("SELECT pg_reload_conf()");

    elect(url);

    await()
        .atMost(PATIENCE)
        .ignoreException(IllegalStateException.class)
        .until(() -> sql("SELECT sequence FROM custody.steps WHERE lines = 1").size() == 2);
  }

  @Test
  void theReaderPassesNoStepOfAnEarlierReleasesDumpUntilItIsCounted()
      throws IOException, SQLException {
    payAndCatchUp(3);
    calls.term().depose();
    sql("UPDATE custody.steps SET lines = NULL; DELETE FROM custody.payments WHERE sequence = 2");
    var seen = new ArrayList<Long>();
    try (Connection connection = DriverManager.getConnection(url);
        PreparedStatement reader = connection.prepareStatement(manualsQuery())) {
      readOn(reader, seen);
      elect(url);
      await()
          .atMost(PATIENCE)
          .pollInSameThread()
          .until(() -> {
            readOn(reader, seen);
            return seen.contains(3L);
          });
    }

    assertThat(seen).containsExactly(1L, 2L, 3L);
  }

  @Test
  void theNewestStepsAreCountedFirst() throws InterruptedException {
    payAndCatchUp(5);
    elect("none");
    var _ = calls.info();
    sql("UPDATE custody.steps SET lines = NULL");
    var database = new Connector(url);
    LineCounter counter = calls.term().counter(database, 2);

    try (Sql sql = database.connect()) {
      for (String counted : List.of("{4,5}", "{2,3,4,5}", "{1,2,3,4,5}")) {
        assertThat(counter.isDue()).isTrue();
        sql.begin("test");
        counter.takeTurn(new SqlTables(sql), 5);
        sql.commit();
        assertThat(
                sql(
                    "SELECT array_agg(sequence ORDER BY sequence) FROM custody.steps WHERE lines = 1"))
            .containsExactly(counted);
      }
    }
  }

  /** Such a restore leaves the keys in place. With several jobs, either table may be first. */
  @ParameterizedTest
  @CsvSource({"payments, steps", "steps, payments"})
  void norWhileItLoadsOnlyData(String first, String second) throws IOException, SQLException {
    payAndCatchUp(3);
    calls.term().depose();
    var seen = new ArrayList<Long>();
    try (Connection connection = DriverManager.getConnection(url);
        PreparedStatement reader = connection.prepareStatement(manualsQuery())) {
      List<String> tables = List.of(first, second);
      for (String table : tables) {
        sql(
            "CREATE TABLE dumped_%1$s AS TABLE custody.%1$s; TRUNCATE custody.%1$s"
                .formatted(table));
      }
      for (String table : tables) {
        for (int sequence : List.of(1, 3, 2)) {
          sql(
              "INSERT INTO custody.%1$s SELECT * FROM dumped_%1$s WHERE sequence = %2$d"
                  .formatted(table, sequence));
          readOn(reader, seen);
        }
      }
    }

    assertThat(seen).containsExactly(1L, 2L, 3L);
  }

  /** Above a certain estimate, PostgreSQL compiles the query at each call, which is slow. */
  @Test
  void theEstimatedCostOfTheManualsQueryDoesNotGrowWithTheTables() throws IOException {
    payAndCatchUp(1);
    calls.term().depose();

    assertThat(costWithSteps(2, 100_000) * 1.2).isGreaterThan(costWithSteps(100_001, 500_000));
  }

  private double costWithSteps(int first, int last) throws IOException {
    sql(
        """
        INSERT INTO custody.steps SELECT n, n - 1, n, 1, now(), 'a', 'z', 'w', 1
          FROM generate_series(%d, %d) AS n;
        INSERT INTO custody.payments SELECT n, n, 5, 1, 'a', 'a', 'b', 'EUR', ''
          FROM generate_series(%1$d, least(%2$d, 100000)) AS n;
        ANALYZE
        """
            .formatted(first, last));
    String plan = sql("EXPLAIN " + manualsQuery().replace("?", "1")).getFirst();
    return Double.parseDouble(plan.replaceAll(".*\\.\\.([0-9.]+) .*", "$1"));
  }

  @ParameterizedTest
  @ValueSource(strings = {"payments", "steps", "payments, custody.steps"})
  void aTableThatARestoreLeftEmptyIsFedFromItsFirstRow(String tables) {
    payAndCatchUp(3);
    sql("TRUNCATE custody." + tables);
    pay(1);
    await().atMost(PATIENCE).until(() -> calls.info().getDatabase().getSequence() == 4);

    for (String table : List.of("steps", "payments")) {
      assertThat(sql("SELECT sequence FROM custody." + table))
          .containsExactlyInAnyOrder("1", "2", "3", "4");
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"payments", "steps"})
  void rowsThatAreDeletedFromTheMiddleAreFedAgain(String table) {
    payAndCatchUp(5);
    sql("DELETE FROM custody." + table + " WHERE sequence IN (2, 3)");
    // The ledger never stands still.
    await()
        .atMost(PATIENCE)
        .pollInSameThread()
        .untilAsserted(() -> {
          pay(1);
          assertThat(sql("SELECT sequence FROM custody." + table)).contains("2", "3");
        });
    payAndCatchUp(0);
  }

  @Test
  void theQuickRoundStartsAgainThoughTheLedgerGrows() throws InterruptedException {
    for (int batch = 0; batch < 10; batch++) {
      var writes = Stream.generate(() -> step(job, ++steps)).limit(1000).toArray(Write[]::new);
      assertThat(calls.write(z1, writes)).containsOnly(PAID);
    }
    payAndCatchUp(1);
    elect("none");
    var _ = calls.info();
    var database = new Connector(url);
    Mender mender = calls.term().mender(database);

    try (Sql sql = database.connect()) {
      for (int turn = 0; turn < 4; turn++) {
        sql.begin("test");
        mender.takeTurn(new SqlTables(sql), 9990 + turn);
        sql.commit();
        if (turn == 0) {
          sql("DELETE FROM custody.steps WHERE sequence IN (500, 4000, 8000)");
        }
      }
    }

    assertThat(sql("SELECT count(*) FROM custody.steps")).containsExactly("10001");
  }

  @Test
  void aBacklogThatIsTooMuchForOneStatementIsFedInSmallerOnes() {
    payAndCatchUp(1);
    sql(
        """
        CREATE FUNCTION give_up() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
          IF (SELECT count(*) FROM added) > 1500 THEN RAISE query_canceled; END IF;
          RETURN NULL;
        END $$;
        CREATE TRIGGER slow AFTER INSERT ON custody.payments REFERENCING NEW TABLE AS added
          EXECUTE FUNCTION give_up()
        """);
    elect(DATABASES.server.url("absent"));
    var payroll = Collections.nCopies(1000, effect(1)).toArray(Effect[]::new);
    for (int i = 0; i < 5; i++) {
      assertThat(calls.write(z1, step(job, ++steps, payroll))).containsExactly(PAID);
    }
    elect(url);
    payAndCatchUp(0);

    sql("DELETE FROM custody.payments WHERE sequence IN (2, 3, 4)");
    await()
        .atMost(PATIENCE)
        .until(() -> sql("SELECT count(*) FROM custody.payments").equals(List.of("5001")));
  }

  @Test
  void aLockedTableLeavesNoConnectionWaiting() throws SQLException {
    payAndCatchUp(1);
    calls.term().depose();
    try (Connection restore = DriverManager.getConnection(url);
        var statement = restore.createStatement()) {
      statement.execute("BEGIN; LOCK custody.feed");
      elect(url + "&socketTimeout=2");
      await().atMost(PATIENCE).until(() -> !problem().isEmpty());

      assertThat(sql("SELECT pid FROM pg_locks WHERE NOT granted")).isEmpty();
    }
    elect(url);
    payAndCatchUp(1);
  }

  @Test
  void eachHostsPasswordIsLookedUpByItself(@TempDir Path home) throws IOException {
    String address = DATABASES.server.address();
    String password = url.replaceAll(".*password=([^&]*).*", "$1");
    Path file = Files.writeString(home.resolve("pgpass"), address + ":*:custody:" + password);
    var connector =
        new Connector("jdbc:postgresql://%1$s,%1$s/postgres?user=custody".formatted(address));
    System.setProperty("org.postgresql.pgpassfile", file.toString());
    try (Sql sql = connector.connect()) {
      assertThat(sql.query("SELECT current_user", row -> row.getString(1)))
          .containsExactly("custody");
    } finally {
      System.clearProperty("org.postgresql.pgpassfile");
    }
  }

  @Test
  void aLeaderWithoutTheSettingSaysSoAndArchivesNothingUntilTheDatabaseIsGivenUp(
      @TempDir Path archive) {
    payAndCatchUp(1);
    sink.archiveIn(archive);
    var all = ArchivePaymentsRequest.newBuilder().setBeforeMs(Long.MAX_VALUE);
    var archiving = Request.newBuilder().setArchivePayments(all);

    elect(null);
    pay(1);
    assertThat(problem()).contains("lacks the setting ledger");
    assertThat(calls.ask(archiving).getArchivePayments().getArchived()).isZero();

    elect("none");
    pay(1);
    elect(null);
    assertThat(calls.info().hasDatabase()).isFalse();
    assertThat(calls.ask(archiving).getArchivePayments().getArchived()).isEqualTo(3);
  }

  @Test
  void aSinkThatIsBehindItsDatabaseHaltsAndLeavesItAlone() {
    payAndCatchUp(1);
    Map<ByteString, ByteString> backup = Map.copyOf(sink.rows.rows());
    payAndCatchUp(2);
    calls.term().depose();
    sink.restore(backup);

    elect(url);

    awaitProblem(calls, "the sink has halted");
    assertThat(calls.info().getHalted()).contains("the database has seen");
    assertThat(calls.writeOnce(z1, step(job, 2)).join().hasRefusal()).isTrue();
    assertThat(sql("SELECT count(*) FROM custody.steps")).containsExactly("3");
  }

  @Test
  void soDoesOneFromBeforeItHadADatabaseAndItPaysNothingUntilThatAnswers() {
    elect("none");
    pay(1);
    Map<ByteString, ByteString> backup = Map.copyOf(sink.rows.rows());
    elect(url);
    payAndCatchUp(1);
    calls.term().depose();
    sink.restore(backup);

    startCold(DATABASES.server.url("absent"));
    assertThat(calls.writeOnce(z1, step(job, 2)).join().hasRefusal()).isTrue();

    elect(url);
    awaitProblem(calls, "the sink has halted");
  }

  @Test
  void afterAColdStartADatabaseThatCanOnlyBeReadLetsPaymentsGoOn() throws SQLException {
    payAndCatchUp(1);
    calls.term().depose();
    try (Connection indexing = DriverManager.getConnection(url);
        var statement = indexing.createStatement()) {
      statement.execute("BEGIN; LOCK custody.payments IN SHARE MODE");
      startCold(url);
      awaitProblem(calls, "lock");
      pay(1);
    }

    startCold(url + "&targetServerType=any&options=-c%20default_transaction_read_only=on");
    awaitProblem(calls, "read-only");
    pay(1);
    elect(url);
    payAndCatchUp(0);
  }

  @Test
  void afterAColdStartAnEmptyDatabaseStandsInForOneThatIsLost() {
    payAndCatchUp(2);
    startCold(DATABASES.server.url("absent"));
    awaitProblem(calls, "does not exist");
    assertThat(calls.info().getAwaiting()).endsWith("from its database");

    String empty = DATABASES.create("");
    startCold(empty);
    Databases.assertCatchesUp(empty, calls);
    pay(1);
    Databases.assertCatchesUp(empty, calls);
  }

  @Test
  void anotherSinksDatabaseIsLeftAloneAndKeepsTheGateShut() {
    payAndCatchUp(1);
    assertAnotherSinkDoesNotFeed(url);
    payAndCatchUp(1);

    String unmarked = backUp();
    Databases.run(unmarked, "DROP TABLE custody.feed");
    assertAnotherSinkDoesNotFeed(unmarked);
    elect(unmarked);
    pay(1);
    Databases.assertCatchesUp(unmarked, calls);
  }

  private void assertAnotherSinkDoesNotFeed(String database) {
    try (var other = new TestSink()) {
      var stranger = new Calls(other.elect(database));
      awaitProblem(stranger, "another ledger");
      assertThat(stranger.info().getAwaiting()).endsWith("from its database");
    }
    assertThat(Databases.run(database, "SELECT DISTINCT job FROM custody.steps"))
        .containsExactly("a");
  }

  @Test
  void aWrongSettingIsReportedWithoutItsPassword() {
    assertThatThrownBy(() -> new Connector("postgres://u:secret@db/x"))
        .hasMessageContaining("must look like")
        .hasMessageNotContaining("secret");
    Map.of(
            url.replace("password=", "password=secret"),
            "password authentication failed",
            DATABASES.server.url("absent"),
            "\"absent\" does not exist",
            DATABASES.create("TEMPLATE template0 ENCODING 'LATIN1'"),
            "encoded in LATIN1")
        .forEach((wrong, reason) -> {
          elect(wrong);
          pay(1);
          awaitProblem(calls, reason);
          assertThat(calls.info().getDatabase().getProblem()).doesNotContain("secret");
        });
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
      new Connector(url + "&sslpassword=secret").connect().close();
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

  private void elect(@Nullable String database) {
    calls.term().depose();
    calls = new Calls(sink.elect(database));
  }

  /** Both zones answer. */
  private void startCold(String database) {
    calls.term().depose();
    sink.forgetProcesses();
    elect(database);
    List.of(z1, sink.z2).forEach(zone -> calls.answerInquiry(zone.zone));
  }

  private void pay(int count) {
    for (int i = 0; i < count; i++) {
      assertThat(calls.write(z1, step(job, ++steps, effect(steps)))).containsExactly(PAID);
    }
  }

  private void payAndCatchUp(int count) {
    pay(count);
    Databases.assertCatchesUp(url, calls);
  }

  /** PostgreSQL waits a few seconds for the deposed leader's connection to end. */
  private String backUp() {
    calls.term().depose();
    return DATABASES.create("TEMPLATE " + sql("SELECT current_database()").getFirst());
  }

  private static void awaitProblem(Calls leader, String reason) {
    await()
        .atMost(PATIENCE)
        .untilAsserted(() -> assertThat(leader.info().getDatabase().getProblem()).contains(reason));
  }

  private String problem() {
    return calls.info().getDatabase().getProblem();
  }

  private List<String> sql(String statement) {
    return Databases.run(url, statement);
  }
}
