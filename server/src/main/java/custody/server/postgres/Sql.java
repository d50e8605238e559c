package custody.server.postgres;

import com.google.protobuf.InvalidProtocolBufferException;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.SQLWarning;
import java.util.ArrayList;
import java.util.List;

/** One connection, always inside a transaction. Every method may throw {@link DatabaseFailure}. */
final class Sql implements AutoCloseable {
  interface RowReader<T> {
    T read(ResultSet row) throws SQLException, InvalidProtocolBufferException;
  }

  private final Connection connection;

  Sql(Connection connection) throws SQLException {
    this.connection = connection;
    connection.setTransactionIsolation(Connection.TRANSACTION_READ_COMMITTED);
    connection.setAutoCommit(false);
  }

  void execute(String statement, Object... parameters) {
    try (PreparedStatement prepared = prepare(statement, parameters)) {
      prepared.execute();
    } catch (SQLException e) {
      throw new DatabaseFailure(e);
    }
  }

  <T> List<T> query(String statement, RowReader<T> reader, Object... parameters) {
    try (PreparedStatement prepared = prepare(statement, parameters);
        ResultSet rows = prepared.executeQuery()) {
      var results = new ArrayList<T>();
      while (rows.next()) {
        results.add(reader.read(rows));
      }
      return results;
    } catch (SQLException e) {
      throw new DatabaseFailure(e);
    } catch (InvalidProtocolBufferException e) {
      throw new IllegalStateException("the ledger has a row that the sink did not write", e);
    }
  }

  /** Returns only if the transaction is as durable as the server is set up to make it. */
  void commit() {
    try {
      connection.clearWarnings();
      connection.commit();
      // A cancelled wait for a synchronous standby is reported as a success, with a plain warning.
      SQLWarning doubt = connection.getWarnings();
      if (doubt != null) {
        throw doubt;
      }
    } catch (SQLException e) {
      throw new DatabaseFailure(e);
    }
  }

  @Override
  public void close() {
    try {
      connection.close();
    } catch (SQLException e) {
      throw new DatabaseFailure(e);
    }
  }

  private PreparedStatement prepare(String statement, Object... parameters) throws SQLException {
    PreparedStatement prepared = connection.prepareStatement(statement);
    for (int i = 0; i < parameters.length; i++) {
      prepared.setObject(i + 1, parameters[i]);
    }
    return prepared;
  }
}
