package custody.server.postgres;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.util.List;

/** Reads the database with the query that the manual gives. */
final class ManualsReader {
  private ManualsReader() {}

  static String manualsQuery() throws IOException {
    String manual = Files.readString(Path.of("../docs/sink.md"));
    int start = manual.indexOf("WITH page");
    return manual.substring(start, manual.indexOf(';', start)).replaceAll("\\$\\d", "?");
  }

  /** Each payment has one line. */
  static void readOn(PreparedStatement reader, List<Long> seen) throws SQLException {
    for (int parameter : List.of(1, 3)) {
      reader.setLong(parameter, seen.isEmpty() ? 0 : seen.getLast());
    }
    reader.setInt(2, 1);
    try (var rows = reader.executeQuery()) {
      while (rows.next()) {
        seen.add(rows.getLong("sequence"));
      }
    }
  }
}
