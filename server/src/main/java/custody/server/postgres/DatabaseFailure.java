package custody.server.postgres;

import java.sql.SQLException;

/** Ends a connection, whose last transaction may or may not have committed. Worth a retry. */
public final class DatabaseFailure extends RuntimeException {
  private static final long serialVersionUID = 1;

  public DatabaseFailure(String message) {
    super(message);
  }

  DatabaseFailure(SQLException cause) {
    super(cause.getMessage(), cause);
  }
}
