package custody.server.postgres;

import com.google.common.util.concurrent.SimpleTimeLimiter;
import com.google.common.util.concurrent.TimeLimiter;
import com.google.common.util.concurrent.UncheckedExecutionException;
import com.google.protobuf.InvalidProtocolBufferException;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.SQLWarning;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;

/** One connection, always inside a transaction. Every method may throw {@link DatabaseFailure}. */
public final class Sql implements AutoCloseable {
  public interface RowReader<T> {
    T read(ResultSet row) throws SQLException, InvalidProtocolBufferException;
  }

  /**
   * The driver's timeout covers only reads, so a write to a server that has vanished would wait a
   * quarter of an hour for TCP. Interrupting a virtual thread closes the socket that it waits on.
   */
  private static final TimeLimiter LIMITER =
      SimpleTimeLimiter.create(Executors.newVirtualThreadPerTaskExecutor());

  private final Connection connection;
  private final int limitMs;

  Sql(Connection connection) throws SQLException {
    this.connection = connection;
    int timeoutMs = connection.getNetworkTimeout();
    limitMs = timeoutMs == 0 ? Integer.MAX_VALUE : timeoutMs;
    connection.setAutoCommit(false);
  }

  /**
   * Names the transaction, and has the server give a statement up when this end would. The server
   * never times a commit out, so each new connection must {@link #evict} the last. The settings end
   * with the transaction, since a pooler may give the session to another program.
   */
  public void begin(String name) {
    execute(
        """
        SET TRANSACTION ISOLATION LEVEL READ COMMITTED;
        SELECT set_config('application_name', ?, true),
          set_config('statement_timeout', ?, true),
          set_config('client_min_messages', 'warning', true)
        """,
        name,
        String.valueOf(limitMs));
  }

  /**
   * Ends this role's other connections whose names begin so. One that was paused, cut off or
   * powered off in a transaction would hold its locks for hours.
   */
  public void evict(String name) {
    execute(
        """
        SELECT pg_terminate_backend(pid) FROM pg_stat_activity
        WHERE starts_with(application_name, ?) AND datname = current_database()
          AND usename = session_user AND pid <> pg_backend_pid()
        """,
        name);
  }

  public void execute(String statement, Object... parameters) {
    inTime(() -> {
      try (PreparedStatement prepared = prepare(statement, parameters)) {
        return prepared.execute();
      }
    });
  }

  public <T> List<T> query(String statement, RowReader<T> reader, Object... parameters) {
    return inTime(() -> {
      try (PreparedStatement prepared = prepare(statement, parameters);
          ResultSet rows = prepared.executeQuery()) {
        var results = new ArrayList<T>();
        while (rows.next()) {
          results.add(reader.read(rows));
        }
        return results;
      }
    });
  }

  /** Returns only if the transaction is as durable as the server is set up to make it. */
  public void commit() {
    inTime(() -> {
      connection.clearWarnings();
      connection.commit();
      // A cancelled wait for a synchronous standby is reported as a success, with a plain warning.
      SQLWarning doubt = connection.getWarnings();
      if (doubt != null) {
        throw doubt;
      }
      return true;
    });
  }

  @Override
  public void close() {
    inTime(() -> {
      connection.close();
      return true;
    });
  }

  private <T> T inTime(Callable<T> work) {
    try {
      return LIMITER.callUninterruptiblyWithTimeout(work, limitMs, TimeUnit.MILLISECONDS);
    } catch (TimeoutException e) {
      throw new DatabaseFailure("it did not answer within " + limitMs + " ms");
    } catch (ExecutionException e) {
      throw e.getCause() instanceof SQLException cause
          ? new DatabaseFailure(cause)
          : new DatabaseFailure("it has a row that the sink did not write: " + e.getCause());
    } catch (UncheckedExecutionException e) {
      throw new DatabaseFailure("its answer could not be read: " + e.getCause());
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
