package custody.server.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import custody.api.DatabaseInfo;
import custody.api.Payment;
import custody.drill.LocalPostgres;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/** One real server, and a new database on it for each test. */
final class Databases implements AutoCloseable {
  final LocalPostgres server = LocalPostgres.create();
  private int count;

  String create(String options) {
    String name = "ledger" + ++count;
    run(server.url("postgres"), "CREATE DATABASE " + name + " " + options);
    return server.url(name);
  }

  /** Runs SQL as an administrator would, and returns the first column of any rows. */
  static List<String> run(String url, String sql) {
    try (var connection = DriverManager.getConnection(url);
        var statement = connection.createStatement()) {
      var values = new ArrayList<String>();
      if (statement.execute(sql)) {
        for (var rows = statement.getResultSet(); rows.next(); ) {
          values.add(rows.getString(1));
        }
      }
      return values;
    } catch (SQLException e) {
      throw new IllegalStateException(e);
    }
  }

  /** Waits until the sink reports no lag, and then requires the tables to equal its ledger. */
  static void assertCatchesUp(String url, Calls sink) {
    List<Payment> ledger = sink.payments().stream().map(Databases::asInTables).toList();
    await()
        .atMost(Duration.ofMinutes(2))
        .ignoreException(DatabaseFailure.class)
        .untilAsserted(() -> {
          assertThat(sink.info().getDatabase())
              .isEqualTo(DatabaseInfo.newBuilder().setSequence(ledger.size()).build());
          try (Sql sql = new Connector(url).connect()) {
            assertThat(new SqlTables(sql).paymentsAfter(0, Integer.MAX_VALUE)).isEqualTo(ledger);
          }
        });
  }

  /** But for the ids, the fields after these are for the sink's own rules. */
  private static Payment asInTables(Payment payment) {
    var kept = payment.toBuilder();
    payment.getAllFields().keySet().stream()
        .filter(field -> field.getNumber() > Payment.PREVIOUS_SEQUENCE_FIELD_NUMBER)
        .forEach(kept::clearField);
    return kept.setJobTag(payment.getJobTag()).addAllIds(payment.getIdsList()).build();
  }

  @Override
  public void close() {
    server.close();
  }
}
