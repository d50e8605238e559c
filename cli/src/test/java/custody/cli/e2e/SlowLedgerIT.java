package custody.cli.e2e;

import static custody.cli.e2e.Cluster.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import custody.drill.LocalPostgres;
import java.sql.DriverManager;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/**
 * A zone gives up on a sink that is silent for a second, so a slow database must not silence it.
 */
@Tag("postgresql")
class SlowLedgerIT {
  private static final String SLOW_EVERY_TRANSACTION =
      """
      CREATE FUNCTION dawdle() RETURNS trigger LANGUAGE plpgsql
        AS 'BEGIN PERFORM pg_sleep(2); RETURN NULL; END';
      CREATE TRIGGER dawdle AFTER UPDATE ON custody.ledger EXECUTE FUNCTION dawdle()
      """;

  @Test
  void jobsAreCreatedMovedAndPaidWhileEachTransactionTakesSeconds() throws Exception {
    try (var postgres = LocalPostgres.create();
        var cluster = Cluster.up("--zones=2", "--set=ledger=" + postgres.url("postgres"));
        var database = DriverManager.getConnection(postgres.url("postgres"));
        var statement = database.createStatement()) {
      cluster.ok("job", "create", "early", "--zone=z01");
      statement.execute(SLOW_EVERY_TRANSACTION);

      cluster.ok("move", "early", "--to=z02", "--timeout=1m");
      cluster.ok("job", "create", "late", "--zone=z01", "--timeout=1m");

      try (var client = cluster.client()) {
        eventually(() -> assertThat(client.sink().payments("late")).isNotEmpty());
      }
    }
  }
}
