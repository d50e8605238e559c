package custody.server.postgres;

import java.sql.SQLException;
import java.util.Objects;

/** Ends a connection, whose last transaction may or may not have committed. Worth a retry. */
final class DatabaseFailure extends RuntimeException {
  private static final long serialVersionUID = 1;

  DatabaseFailure(String message) {
    super(message);
  }

  DatabaseFailure(SQLException cause) {
    super(cause.getMessage(), cause);
  }

  /** Whether the server was out of reach, starting, stopping or full, rather than refusing. */
  boolean isOutage() {
    return getCause() instanceof SQLException cause
        // 08004 is a refusal: no password, or no TLS.
        && Objects.toString(cause.getSQLState()).matches("(?!08004)(08|53|57)...");
  }

  String reason() {
    return Objects.toString(getMessage());
  }
}
