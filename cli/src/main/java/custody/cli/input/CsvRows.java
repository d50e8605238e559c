package custody.cli.input;

import com.google.common.base.CharMatcher;
import custody.cli.input.CsvLines.Line;
import custody.cli.output.Formulas;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.LongConsumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.commons.csv.CSVFormat;
import org.apache.commons.csv.CSVParser;
import org.apache.commons.csv.CSVRecord;
import org.jspecify.annotations.Nullable;

/** CSV as spreadsheets save it: any usual separator, titles above the header, empty rows. */
final class CsvRows {
  static final List<Character> SEPARATORS = List.of(',', ';', '\t', '|');
  static final CharMatcher SEPARATOR = CharMatcher.forPredicate(SEPARATORS::contains);
  private static final int LINES_BEFORE_HEADER = 30;
  private static final Pattern PSQL_FOOTER = Pattern.compile("\\(([0-9]+) rows?\\)");

  /**
   * A whole number as a spreadsheet may spell it: with decimals, in groups, marked as text, or in
   * another script's digits.
   */
  private static final Pattern RESPELT_NUMBER =
      Pattern.compile(
          "[-\\p{Sc}\\h]*(\\d+[.,]0+|\\d{1,3}([.,'’\\h]\\d{2,3}){0,20}[.,'’\\h]\\d{3}([.,]0+)?)[\\p{Sc}\\h]*"
              + "|['’]\\d+|(?!\\d+$)\\p{Nd}+");

  /** Such as ="00123", #REF! in any language, #N/A, and the ##### of a narrow column. */
  private static final Pattern NO_VALUE =
      Pattern.compile("=\".*\"|#[¡¿]?\\p{Lu}[\\p{Lu}/0_.]*[!?]|#N/?[ADV]|#{3,}|Err:\\d{3}");

  /** The line that psql and Markdown draw under a header. */
  private static final Pattern RULE =
      Pattern.compile("[^\\p{L}\\p{N}\\p{So}]+|[\\h\\u2500-\\u257f]+");

  /** Markdown's markup around an id, which would make a second job of it. */
  private static final Pattern MARKUP =
      Pattern.compile("[*`].*|_.+_|~.+~|<\\w+>.*</\\w+>|\\[.*\\]\\(.*\\)|.*\\\\.*");

  /** The columns whose bytes a job reads, and which must stay as they were written. */
  private static final Set<String> VERBATIM = Set.of("state", "body");

  private record Header(long linesBefore, int offset, CSVFormat format) {}

  private final List<@Nullable String> names;
  private final int width;
  private final int keyColumn;
  private final int verbatimColumn;
  private final Oddities oddities;
  private final RowSink sink;
  private final Columns columns;
  private long count;
  private boolean isCounted;

  /** The fewest cells that a line below the header has had, or 0. */
  private int fewestCells;

  private CsvRows(List<@Nullable String> names, Columns columns, RowSink sink) {
    this.names = names;
    this.width = names.size() - (int) names.reversed().stream().takeWhile(""::equals).count();
    this.keyColumn = names.indexOf(columns.key());
    this.verbatimColumn = VERBATIM.stream().mapToInt(names::indexOf).max().orElseThrow();
    this.oddities = new Oddities(columns.key());
    this.columns = columns;
    this.sink = sink;
  }

  static void read(String text, Columns columns, RowSink sink) {
    Header header = findHeader(text, columns);
    String table = text.substring(header.offset());
    var lines = new CsvLines(table, header.format(), header.linesBefore(), badQuotes(sink));
    List<String> headings = lines.next().cells();
    List<@Nullable String> names;
    try {
      names = names(headings, columns);
    } catch (IllegalArgumentException e) {
      sink.problem(header.linesBefore() + 1, String.valueOf(e.getMessage()));
      return;
    }
    var rows = new CsvRows(names, columns, sink);
    if (lines.hasNext() && RULE.matcher(String.join("", lines.peek().cells())).matches()) {
      rows.fewestCells = lines.next().cells().size();
    }
    while (lines.hasNext()) {
      Line line = lines.next();
      if (!line.cells().equals(headings)) {
        rows.read(line, lines);
      } else if (columns.idsAreNew()) {
        sink.problem(
            line.number(),
            "it repeats the header, so another file's title may be joined to the line above. Check that line and remove this one, or import each file by itself");
      }
    }
    rows.readTitles(text, header);
    if (columns.idsAreNew()) {
      rows.oddities.report(sink);
    }
  }

  private static LongConsumer badQuotes(RowSink sink) {
    return line ->
        sink.problem(line, "a quoted cell does not end properly. Double each \" inside it");
  }

  private void readTitles(String text, Header header) {
    CSVFormat lenient = header.format().builder().setLenientEof(true).setTrailingData(true).get();
    var above = new CsvLines(text.substring(0, header.offset()), lenient, 0, badQuotes(sink));
    above.forEachRemaining(line -> sink.title(line.number(), idOf(line.cells())));
  }

  private String idOf(List<String> cells) {
    return keyColumn < cells.size() ? Columns.trim(cells.get(keyColumn)) : "";
  }

  private void read(Line row, CsvLines lines) {
    long line = row.number();
    List<String> cells = row.cells();
    Matcher footer = PSQL_FOOTER.matcher(cells.size() == 1 ? cells.getFirst() : "");
    if (footer.matches()) {
      if (!footer.group(1).equals(Long.toString(count))) {
        sink.problem(
            line,
            "it counts %s rows, and the file has another number. Export it again"
                .formatted(footer.group(1)));
      }
      isCounted = true;
      return;
    }
    count++;
    // Where every row ends with a separator, as in Markdown, a last one without it was cut.
    int leastCells = lines.hasNext() ? width : Math.clamp(fewestCells, width, names.size());
    fewestCells = fewestCells == 0 ? cells.size() : Math.min(fewestCells, cells.size());
    String id = idOf(cells);
    if (isCounted) {
      sink.problem(line, "it follows the count of rows, so it may be a note. Remove one of them");
    } else if (cells.size() == 1 && width > 1) {
      sink.problem(
          line, "it has no separator, so it may be a note. Remove it, or add its other cells");
    } else if (cells.size() < leastCells) {
      sink.problem(
          line,
          "it has %d of %d cells, so it may be cut off. Add the rest, even if they are empty"
              .formatted(cells.size(), leastCells));
    } else if (cells.size() > names.size()) {
      sink.problem(
          line,
          "it has %d cells under %d headings. Quote the cell that holds a separator, or remove the extra ones"
              .formatted(cells.size(), names.size()));
    } else if (lines.mayHoldRows(row)) {
      sink.problem(
          line,
          "a cell in quotes may be several rows. Export it as CSV with quoting, or use JSON Lines");
    } else if (columns.idsAreNew() && columns.mayBeHeader(id, cells)) {
      sink.problem(
          line, "it may be another file's header. Import each file by itself, or use JSON Lines");
    } else if (columns.idsAreNew() && columns.endsWithHeader(cells.getLast())) {
      sink.problem(line, Oddities.JOINED);
    } else if (columns.idsAreNew()
        && names.size() == 1
        && SEPARATOR.matchesAnyOf(lines.bare(row, 0).strip())) {
      sink.problem(
          line,
          "it may have several cells under one heading. Name each column or, if it is one id, quote it");
    } else if (columns.idsAreNew() && RESPELT_NUMBER.matcher(id).matches()) {
      sink.problem(
          line,
          id
              + " is a number that a tool rounded or reformatted. Format its column as text, or use JSON Lines");
    } else if (columns.idsAreNew() && MARKUP.matcher(id).matches()) {
      sink.problem(
          line,
          "it has Markdown's markup. Remove that or, if it is part of the id, use JSON Lines");
    } else if (lines.mayHaveEscapes(row, this::isRead)) {
      sink.problem(
          line,
          "it has a backslash, which may be an escape. Export it as CSV or, if it is text, quote the cell");
    } else if (verbatimColumn >= 0 && lostSpaces(row, verbatimColumn, lines)) {
      sink.problem(
          line,
          "its %s has spaces around it. Remove them or, if they are part of it, quote the cell or use JSON Lines"
              .formatted(names.get(verbatimColumn)));
    } else {
      oddities.add(row, id);
      readCells(line, cells);
    }
  }

  private boolean isRead(int column) {
    return names.get(column) != null;
  }

  private static boolean lostSpaces(Line row, int column, CsvLines lines) {
    return lines.bare(row, column).length() > row.cells().get(column).length();
  }

  private void readCells(long line, List<String> cells) {
    Map<String, String> row = new HashMap<>();
    for (int i = 0; i < cells.size(); i++) {
      String name = names.get(i);
      if (name == null || (i == verbatimColumn ? cells.get(i).isEmpty() : isBlank(cells.get(i)))) {
        continue;
      } else if (name.isEmpty()) {
        sink.problem(
            line,
            "cell %d has no heading. Name its column, or quote the cell that holds a separator"
                .formatted(i + 1));
        return;
      } else if (columns.idsAreNew() && NO_VALUE.matcher(cells.get(i)).matches()) {
        sink.problem(line, cells.get(i) + " is a spreadsheet's formula or error. Write its value");
        return;
      } else if (columns.idsAreNew() && RowFile.ROUNDED_NUMBER.matcher(cells.get(i)).matches()) {
        sink.problem(line, cells.get(i) + RowFile.ROUNDED);
        return;
      }
      row.put(name, i == verbatimColumn ? cells.get(i) : Formulas.unescape(cells.get(i)));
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
