package custody.cli.input;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import org.apache.commons.csv.CSVFormat;
import org.apache.commons.csv.CSVParser;
import org.apache.commons.csv.CSVRecord;
import org.jspecify.annotations.Nullable;

/** CSV as spreadsheets save it: any usual separator, titles above the header, empty rows. */
final class CsvRows {
  private static final List<Character> SEPARATORS = List.of(',', ';', '\t', '|');
  private static final int LINES_BEFORE_HEADER = 30;

  private record Header(long linesBefore, int offset, CSVFormat format) {}

  private CsvRows() {}

  static void read(String text, Columns columns, RowSink sink) throws IOException {
    Header header = findHeader(text, columns);
    long line = header.linesBefore() + 1;
    try (CSVParser parser = CSVParser.parse(text.substring(header.offset()), header.format())) {
      Iterator<CSVRecord> records = parser.iterator();
      List<String> headings = records.next().toList();
      List<@Nullable String> names = names(headings, columns);
      while (true) {
        line = header.linesBefore() + parser.getCurrentLineNumber() + 1;
        if (!records.hasNext()) {
          return;
        }
        List<String> cells = records.next().toList();
        if (!cells.equals(headings) && !cells.stream().allMatch(CsvRows::isBlank)) {
          read(line, names, cells, sink);
        }
      }
    } catch (UncheckedIOException e) {
      sink.problem(line, "a quoted cell does not end properly. Double each \" inside it");
    } catch (IllegalArgumentException e) {
      sink.problem(line, String.valueOf(e.getMessage()));
    }
  }

  private static void read(
      long line, List<@Nullable String> names, List<String> cells, RowSink sink) {
    if (cells.size() == 1 && names.size() > 1) {
      sink.problem(
          line, "it has no separator, so it may be a note. Remove it, or add its other cells");
      return;
    }
    Map<String, String> row = new HashMap<>();
    for (int i = 0; i < cells.size(); i++) {
      String name = i < names.size() ? names.get(i) : "";
      if (name == null || isBlank(cells.get(i))) {
        continue;
      } else if (name.isEmpty()) {
        sink.problem(
            line,
            "cell %d has no heading. Name its column, or quote the cell that holds a separator"
                .formatted(i + 1));
        return;
      }
      row.put(name, cells.get(i));
    }
    sink.row(new Row(line, row));
  }

  /** Each column's name: empty if it has none, and null if it is ignored. */
  private static List<@Nullable String> names(List<String> headings, Columns columns) {
    List<@Nullable String> names = new ArrayList<>();
    for (String heading : headings) {
      String name = Columns.nameOf(heading);
      if (!name.isEmpty() && names.contains(name)) {
        throw new IllegalArgumentException("there are two columns \"" + name + "\". Remove one");
      }
      names.add(name.isEmpty() || columns.wants(name) ? name : null);
    }
    return names;
  }

  /** The header is the first line with the key column. It also shows which separator is used. */
  private static Header findHeader(String text, Columns columns) {
    int offset = 0;
    long linesBefore = 0;
    for (String line : text.lines().limit(LINES_BEFORE_HEADER).toList()) {
      for (char separator : SEPARATORS) {
        CSVFormat format =
            CSVFormat.RFC4180
                .builder()
                .setDelimiter(separator)
                .setIgnoreSurroundingSpaces(true)
                .get();
        if (hasColumn(text.substring(offset), format, columns.key())) {
          return new Header(linesBefore, offset, format);
        }
      }
      offset += line.length();
      offset += text.startsWith("\r\n", offset) ? 2 : 1;
      linesBefore++;
    }
    throw new IllegalArgumentException(
        "found no header with a column \"%s\". Start the file with one, such as: %s"
            .formatted(columns.key(), String.join(",", columns.known().subList(0, 2))));
  }

  private static boolean hasColumn(String text, CSVFormat format, String name) {
    try (CSVParser parser = CSVParser.parse(text, format)) {
      return parser.stream()
          .limit(1)
          .flatMap(CSVRecord::stream)
          .anyMatch(heading -> Columns.nameOf(heading).equals(name));
    } catch (IOException | UncheckedIOException e) {
      return false; // Its quotes make no sense with this separator.
    }
  }

  private static boolean isBlank(String cell) {
    return Columns.trim(cell).isEmpty();
  }
}
