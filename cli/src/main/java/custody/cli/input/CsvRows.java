package custody.cli.input;

import com.google.common.collect.AbstractIterator;
import com.google.common.collect.Iterators;
import com.google.common.collect.PeekingIterator;
import custody.cli.output.Formulas;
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

  private record Line(long number, List<String> cells) {}

  private final List<@Nullable String> names;
  private final int width;
  private final Notes notes;
  private final RowSink sink;

  private CsvRows(List<@Nullable String> names, String key, List<String> firstRow, RowSink sink) {
    this.names = names;
    this.width = names.size() - (int) names.reversed().stream().takeWhile(""::equals).count();
    this.notes = new Notes(names.indexOf(key), width, firstRow);
    this.sink = sink;
  }

  static void read(String text, Columns columns, RowSink sink) throws IOException {
    Header header = findHeader(text, columns);
    try (CSVParser parser = CSVParser.parse(text.substring(header.offset()), header.format())) {
      PeekingIterator<Line> lines = lines(parser, header.linesBefore(), sink);
      List<String> headings = lines.next().cells();
      List<@Nullable String> names;
      try {
        names = names(headings, columns);
      } catch (IllegalArgumentException e) {
        sink.problem(header.linesBefore() + 1, String.valueOf(e.getMessage()));
        return;
      }
      var rows =
          new CsvRows(
              names, columns.key(), lines.hasNext() ? lines.peek().cells() : List.of(), sink);
      rows.requireTitles(text, header);
      Iterators.filter(lines, line -> !line.cells().equals(headings))
          .forEachRemaining(line -> rows.read(line.number(), line.cells()));
    }
  }

  /** Leaves out empty rows, and the fences of text that was pasted from Markdown. */
  private static PeekingIterator<Line> lines(CSVParser parser, long linesBefore, RowSink sink) {
    Iterator<CSVRecord> records = parser.iterator();
    var all =
        new AbstractIterator<Line>() {
          @Override
          protected @Nullable Line computeNext() {
            long number = linesBefore + parser.getCurrentLineNumber() + 1;
            try {
              return records.hasNext() ? new Line(number, records.next().toList()) : endOfData();
            } catch (UncheckedIOException e) {
              sink.problem(number, "a quoted cell does not end properly. Double each \" inside it");
              return endOfData();
            }
          }
        };
    return Iterators.peekingIterator(
        Iterators.filter(
            all,
            line -> !line.cells().stream().allMatch(cell -> isBlank(cell) || cell.equals("```"))));
  }

  private void requireTitles(String text, Header header) throws IOException {
    CSVFormat lenient = header.format().builder().setLenientEof(true).setTrailingData(true).get();
    try (CSVParser parser = CSVParser.parse(text.substring(0, header.offset()), lenient)) {
      for (PeekingIterator<Line> above = lines(parser, 0, sink); above.hasNext(); ) {
        Line line = above.next();
        long next = above.hasNext() ? above.peek().number() : header.linesBefore() + 1;
        if (!notes.isTitle(line.cells(), next > line.number() + 1)) {
          sink.problem(
              line.number(),
              "it is above the header, and may be a row. Move it below, or remove it");
        }
      }
    }
  }

  private void read(long line, List<String> cells) {
    if (cells.size() == 1 && width > 1) {
      sink.problem(
          line, "it has no separator, so it may be a note. Remove it, or add its other cells");
    } else if (cells.size() < width) {
      sink.problem(
          line,
          "it has %d of %d cells, so it may be cut off. Add the rest, even if they are empty"
              .formatted(cells.size(), width));
    } else if (notes.isDoubtful(cells)) {
      sink.problem(
          line, "it may be a total or a note. Remove it or, if it is a row, use JSON Lines");
    } else {
      readCells(line, cells);
    }
  }

  private void readCells(long line, List<String> cells) {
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
      // No listing has a state, whose bytes must stay as they were written.
      row.put(name, name.equals("state") ? cells.get(i) : Formulas.unescape(cells.get(i)));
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
