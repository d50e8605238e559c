package custody.cli.e2e;

import static custody.cli.e2e.Cluster.eventually;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import custody.api.Payment;
import custody.client.CustodyClient;
import custody.drill.LocalPostgres;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Under traffic, a database is stuck, loses its standby, fails over and back, and is restored. */
@Tag("postgresql")
class DatabaseFailoverIT {
  /** The manual's reader. */
  private static final String READ =
      """
      SELECT sequence, line, job, step, amount FROM custody.payments
      WHERE (sequence, line) > (?, ?)
        AND EXISTS (SELECT FROM pg_index WHERE indrelid = 'custody.payments'::regclass AND indisprimary)
      ORDER BY sequence, line LIMIT 1000
      """;

  private record Row(long sequence, int line, String job, long step, long amount) {}

  @AutoClose private final LocalPostgres primary = LocalPostgres.create();
  @AutoClose private final LocalPostgres standby = primary.backUp(true);
  @AutoClose private final LocalPostgres spare = primary.backUp(true);
  private final List<Row> read = new ArrayList<>();
  private int moves;

  @Test
  void paymentsAndMovesGoOnAndTheTablesAndAReaderEndEqualToTheLedger() throws Exception {
    standby.start();
    spare.start();
    sql(primary, "ALTER SYSTEM SET synchronous_standby_names = '*'", "SELECT pg_reload_conf()");
    String hosts = String.join(",", primary.address(), standby.address(), spare.address());
    String url = primary.url("postgres").replace(primary.address(), hosts);
    try (var cluster = Cluster.up("--zones=2", "--set=ledger=" + url);
        var client = cluster.client()) {
      for (String job : List.of("a", "b", "rover")) {
        cluster.ok("job", "create", job, "--zone=z01", "--every=50ms");
      }
      goesOnAndFeeds(cluster, client, primary);
      awaitReplayed(spare);
      spare.kill();

      try (var stuck = DriverManager.getConnection(primary.url("postgres"));
          var statement = stuck.createStatement()) {
        statement.execute("BEGIN; LOCK custody.payments");
        goesOn(cluster, client);
      }

      // The primary gets rows that its standby never will, and the reader sees them.
      standby.kill();
      goesOnAndFeeds(cluster, client, primary);

      primary.kill();
      goesOn(cluster, client);
      eventually(
          () -> assertThat(cluster.run("status").toString()).contains("cannot feed its database"));

      promote(standby);
      goesOnAndFeeds(cluster, client, standby);

      standby.kill();
      primary.start();
      goesOnAndFeeds(cluster, client, primary);

      // What the spare had when it was stopped is an old backup.
      primary.kill();
      promote(spare);
      goesOnAndFeeds(cluster, client, spare);

      Stream.of("a", "b", "rover").forEach(job -> cluster.ok("job", "retire", job));
      List<Row> ledger = ledger(client);
      eventually(() -> assertThat(follow(spare, read)).isEqualTo(ledger));
      assertThat(follow(spare, new ArrayList<>())).isEqualTo(ledger);
      eventually(() -> cluster.ok("status"));
      cluster.ok("audit");
    }
  }

  private void goesOn(Cluster cluster, CustodyClient client) {
    long before = client.sink().info().join().getPayments();
    cluster.ok("move", "rover", "--to=" + (++moves % 2 == 1 ? "z02" : "z01"), "--timeout=1m");
    eventually(
        () -> assertThat(client.sink().info().join().getPayments()).isGreaterThan(before + 50));
  }

  private void goesOnAndFeeds(Cluster cluster, CustodyClient client, LocalPostgres database)
      throws SQLException {
    follow(database, read);
    goesOn(cluster, client);
    List<Row> ledger = ledger(client);
    eventually(() -> assertThat(follow(database, read)).startsWith(ledger.toArray(Row[]::new)));
  }

  private static List<Row> ledger(CustodyClient client) {
    return client.sink().payments("").flatMap(DatabaseFailoverIT::rows).toList();
  }

  private static Stream<Row> rows(Payment paid) {
    return IntStream.range(0, paid.getEffectsCount())
        .mapToObj(i ->
            new Row(
                paid.getSequence(),
                i + 1,
                paid.getJob(),
                paid.getStep(),
                paid.getEffects(i).getAmount()));
  }

  private static List<Row> follow(LocalPostgres database, List<Row> seen) throws SQLException {
    try (var connection = DriverManager.getConnection(database.url("postgres"));
        var query = connection.prepareStatement(READ)) {
      for (int before = -1; before < seen.size(); ) {
        before = seen.size();
        query.setLong(1, seen.isEmpty() ? 0 : seen.getLast().sequence());
        query.setInt(2, seen.isEmpty() ? 0 : seen.getLast().line());
        try (var row = query.executeQuery()) {
          while (row.next()) {
            seen.add(
                new Row(
                    row.getLong(1),
                    row.getInt(2),
                    row.getString(3),
                    row.getLong(4),
                    row.getLong(5)));
          }
        }
      }
    }
    return seen;
  }

  private static void awaitReplayed(LocalPostgres follower) {
    eventually(() ->
        assertThat(
                catchThrowable(() -> assertThat(follow(follower, new ArrayList<>())).isNotEmpty()))
            .isNull());
  }

  private static void promote(LocalPostgres follower) throws SQLException {
    follower.start();
    sql(follower, "SELECT pg_promote()");
  }

  private static void sql(LocalPostgres database, String... statements) throws SQLException {
    try (var connection = DriverManager.getConnection(database.url("postgres"));
        var statement = connection.createStatement()) {
      for (String each : statements) {
        statement.execute(each);
      }
    }
  }
}
