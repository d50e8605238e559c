package custody.cli.output;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.Locale;
import java.util.function.Consumer;
import org.apache.commons.csv.CSVFormat;
import picocli.CommandLine.Option;

/** Prints any number of rows as a table, as JSON Lines or as CSV. */
public final class Listing {
  /**
   * A long table is aligned a part at a time, so that it starts at once and needs little memory.
   */
  private static final int TABLE_ROWS = 10_000;

  @Option(names = "--json", description = "Print one JSON object a line.")
  boolean json;

  @Option(names = "--csv", description = "Print CSV, for spreadsheets.")
  boolean csv;

  /** Takes one row at a time, with a cell for each column. */
  public interface Rows {
    void add(Object... cells);
  }

  /**
   * Prints the rows that `source` adds.
   *
   * @param columns their names, separated by spaces
   * @param ifEmpty what to tell a person when there are none
   */
  public void print(String columns, String ifEmpty, Consumer<Rows> source) {
    String[] names = columns.split(" ", -1);
    if (json && csv) {
      throw new IllegalArgumentException("give --json or --csv, not both");
    } else if (json) {
      source.accept(checked(cells -> printJson(names, cells)));
    } else if (csv) {
      printCsv(names);
      source.accept(checked(Listing::printCsv));
    } else {
      var table = new LongTable(names);
      try {
        source.accept(checked(table));
      } finally {
        table.flush();
      }
      if (table.rows == 0) {
        System.err.println(ifEmpty);
      }
    }
  }

  /** A listing whose reader has gone must not go on fetching pages. */
  private static Rows checked(Rows rows) {
    return cells -> {
      rows.add(cells);
      StandardOutput.exitIfBroken();
    };
  }

  private static void printJson(String[] names, Object[] cells) {
    var object = new LinkedHashMap<String, Object>();
    for (int i = 0; i < names.length; i++) {
      object.put(names[i], cells[i]);
    }
    Json.print(object);
  }

  private static void printCsv(Object[] cells) {
    try {
      var line = new StringBuilder();
      CSVFormat.RFC4180.printRecord(line, Arrays.stream(cells).map(Listing::inert).toArray());
      StandardOutput.printForPrograms(line.toString());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static Object inert(Object cell) {
    return cell instanceof Number ? cell : Formulas.escape(cell.toString());
  }

  private static final class LongTable implements Rows {
    private final String[] headings;
    private Table part;
    private long rows;

    LongTable(String[] names) {
      headings =
          Arrays.stream(names)
              .map(name -> name.replace('_', ' ').toUpperCase(Locale.ROOT))
              .toArray(String[]::new);
      part = new Table(headings);
    }

    @Override
    public void add(Object... cells) {
      part.add(cells);
      if (++rows % TABLE_ROWS == 0) {
        flush();
      }
    }

    void flush() {
      if (!part.isEmpty()) {
        part.print();
        part = new Table(headings);
      }
    }
  }
}
