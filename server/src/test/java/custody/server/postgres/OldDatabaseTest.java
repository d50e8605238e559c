package custody.server.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.protobuf.ByteString;
import com.google.protobuf.Empty;
import custody.api.GetHeadsRequest;
import custody.api.GetSinkRequest;
import custody.api.Head;
import custody.api.Payment;
import custody.api.Request;
import custody.api.Site;
import custody.api.Write;
import custody.api.Written;
import custody.core.Committed;
import custody.core.Key;
import custody.core.Store;
import custody.core.migration.LedgerCopy;
import custody.core.sink.Ledger;
import custody.server.RevivedSite;
import custody.transport.FederationFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Takes over a sink that 0.2.0 founded on PostgreSQL. See {@code fixtures/record-postgres}. */
@Tag("postgresql")
final class OldDatabaseTest {
  private record Replica(Store store, LedgerCopy copy) {
    void apply(Committed entry) {
      copy.apply(entry);
    }
  }

  @AutoClose private static final Databases DATABASES = new Databases();
  private static final Map<ByteString, ByteString> ROWS = new HashMap<>();
  private static String dump = "";

  @AutoClose private final TestSink sink = new TestSink();
  private final String url = restoreDump();

  OldDatabaseTest() {
    sink.restore(ROWS);
  }

  @BeforeAll
  static void replayTheReplicasLog(@TempDir Path home) throws IOException {
    RevivedSite.unpack("0.2.0-postgres", home);
    dump = Files.readString(home.resolve("database.sql"));
    try (var site =
        new RevivedSite<>(
            store -> new Replica(store, new LedgerCopy(store, Ledger.TINY_CACHE_BYTES)),
            Replica::apply)) {
      site.start(home, FederationFile.read(home.resolve("federation.json")).getSink());
      site.checkEachReplica(replica -> {
        assertThat(replica.copy().trust().sites())
            .extracting(Site::getName)
            .containsExactly("sink", "z01", "z02");
        for (char table : new char[] {'m', 's'}) {
          replica
              .store()
              .forEach(
                  Key.of(table), Empty.parser(), (key, row) -> ROWS.put(key, row.toByteString()));
        }
      });
    }
  }

  @Test
  void itIsCopiedWholeAndThenFed() {
    List<Payment> old;
    try (Sql sql = new Connector(url).connect()) {
      old = new SqlTables(sql).paymentsAfter(0, Integer.MAX_VALUE);
    }
    Calls calls = startCold(url);

    assertThat(calls.payments()).hasSizeGreaterThan(100).isEqualTo(old);
    assertThat(calls.info().getJobs()).isEqualTo(3);
    assertThat(Databases.run(url, "SELECT format FROM custody.ledger"))
        .as("0.2.0 refuses it")
        .containsExactly("2");
    List<Payment> own = calls.pages("still", 0).getFirst();
    assertThat(own).isEqualTo(old.stream().filter(it -> it.getJob().equals("still")).toList());
    var heads = Request.newBuilder().setGetHeads(GetHeadsRequest.newBuilder().addJobs("still"));
    Head head = calls.ask(heads).getGetHeads().getJobs(0).getHead();
    var write =
        Write.newBuilder()
            .setJob("still")
            .setEpoch(head.getEpoch())
            .setOpening(head.getHash())
            .setStateHash(Calls.STATE_HASH)
            .setPreviousDelayMs(0)
            .addAllEffects(own.getLast().getEffectsList());
    assertThat(
            calls.write(
                sink.z1, write.setStep(own.size()).build(), write.setStep(own.size() + 1).build()))
        .containsExactly(Written.Result.REPEATED, Written.Result.PAID);
    Databases.assertCatchesUp(url, calls);

    calls.term().depose();
    String oldBackup = restoreDump();
    Databases.assertCatchesUp(oldBackup, new Calls(sink.elect(oldBackup)));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          UPDATE custody.ledger SET commits = 5                                | has lost commits
          UPDATE custody.ledger SET sink = 'other'                             | another sink
          DROP SCHEMA custody CASCADE                                          | has no ledger
          DELETE FROM custody.steps WHERE sequence = 7                         | lacks sequence 7
          UPDATE custody.steps SET previous_sequence = 1 WHERE sequence = 50   | does not follow
          UPDATE custody.jobs SET last_step = 1 WHERE job = 'still'            | last step
          DELETE FROM custody.records WHERE job = 'rover' AND position = 1     | lacks a record
          UPDATE custody.records SET hash = '' WHERE job = 'still'             | a job's head
          UPDATE custody.totals SET steps = steps + 1                          | number of steps
          """)
  void itPaysNothingUntilItHasASoundDatabase(String damage, String reason) {
    Databases.run(url, damage);
    assertRefuses(url, reason);

    String sound = restoreDump();
    // As a recovery to the end of the write-ahead log would find it.
    Databases.run(sound, "UPDATE custody.ledger SET term = " + Long.MAX_VALUE);
    Databases.assertCatchesUp(sound, startCold(sound));
  }

  @Test
  void aLeaderThatKeepsFailingToCopyGivesWay() {
    TestSink.Term term = sink.elect(url.replace("?", "_absent?"));
    int well = term.machine.equipment();
    awaitRefusal(term, "and cannot");

    term.pass(30_000);
    assertThat(term.machine.equipment()).isLessThan(well);

    term.machine.onDeposed();
    assertThat(term.machine.equipment()).isEqualTo(well);
  }

  @Test
  void replicasFromBeforeTheUpgradeDoNotBlameTheDatabase() {
    Calls upgraded = startCold(url);
    Databases.assertCatchesUp(url, upgraded);
    upgraded.term().depose();

    sink.restore(ROWS);

    assertRefuses(url, "restored from before their upgrade");
  }

  @Test
  void theLockOfALeaderThatWasPoweredOffIsTakenFromIt() throws SQLException {
    String id = Databases.run(url, "SELECT sink FROM custody.ledger").getFirst();
    String name = "&ApplicationName=custody+" + id + "+0000000000000003";
    try (Connection dead = DriverManager.getConnection(url + name);
        var statement = dead.createStatement()) {
      statement.execute("BEGIN; UPDATE custody.ledger SET commits = commits + 1");

      Databases.assertCatchesUp(url, startCold(url));
    }
  }

  @Test
  void bigPaymentsAreReadOnce() {
    Databases.run(
        url,
        """
        INSERT INTO custody.payments (sequence, line, job, step, payer, payee, amount, currency, reference)
        SELECT sequence, line, job, step, 'a', 'b', 1, 'EUR', repeat('x', 600)
        FROM custody.steps, generate_series(11, 110) AS line
        """);
    long rows = number("SELECT max(sequence) * 100 FROM custody.steps");
    String reads =
        "SELECT seq_tup_read + idx_tup_fetch FROM pg_stat_user_tables WHERE relname = 'payments'";
    Databases.run(url, "ANALYZE");

    new Calls(sink.elect(url)).info();

    await().atMost(Duration.ofMinutes(2)).until(() -> number(reads) >= rows);
    assertThat(number(reads)).isLessThan(2 * rows);
  }

  /** An upgrade is a cold start. */
  private Calls startCold(String database) {
    var calls = new Calls(sink.elect(database));
    List.of("z01", "z02").forEach(calls::answerInquiry);
    return calls;
  }

  private long number(String query) {
    return Long.parseLong(Databases.run(url, query).getFirst());
  }

  @Test
  void withoutTheSettingItSaysSo() {
    assertRefuses(null, "the setting ledger");
  }

  private void assertRefuses(@Nullable String database, String reason) {
    TestSink.Term term = sink.elect(database);
    awaitRefusal(term, reason);
    term.depose();
  }

  private static void awaitRefusal(TestSink.Term term, String reason) {
    var request = Request.newBuilder().setGetSink(GetSinkRequest.getDefaultInstance());
    await()
        .atMost(Duration.ofMinutes(2))
        .untilAsserted(() ->
            assertThat(term.call(Calls.OPERATOR, request).join().getRefusal().getMessage())
                .contains(reason));
  }

  private static String restoreDump() {
    String url = DATABASES.create("");
    Databases.run(url, dump);
    return url;
  }
}
