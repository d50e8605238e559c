package custody.server.postgres;

import custody.drill.LocalPostgres;
import java.sql.DriverManager;
import java.sql.SQLException;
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

  @Override
  public void close() {
    server.close();
  }
}
