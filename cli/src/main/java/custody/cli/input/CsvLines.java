package custody.cli.input;

import com.google.common.base.CharMatcher;
import com.google.common.collect.AbstractIterator;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Iterator;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.function.LongConsumer;
import java.util.stream.IntStream;
import org.apache.commons.csv.CSVFormat;
import org.apache.commons.csv.CSVParser;
import org.apache.commons.csv.CSVRecord;
import org.jspecify.annotations.Nullable;

/** The records of CSV text, but for empty rows and the fences of text pasted from Markdown. */
final class CsvLines extends AbstractIterator<CsvLines.Line> {
  /**
   * One record, without the spaces that were outside its cells' quotes.
   *
   * @param offset where in the text it starts
   */
  record Line(long number, List<String> cells, int offset) {}

  private static final CharMatcher BREAK = CharMatcher.anyOf("\r\n");

  private final String text;
  private final char separator;
  private final CSVParser parser;
  private final Iterator<CSVRecord> records;
  private final long linesBefore;
  private final LongConsumer onBadQuotes;

  CsvLines(String text, CSVFormat format, long linesBefore, LongConsumer onBadQuotes) {
    this.text = text;
    this.linesBefore = linesBefore;
    this.onBadQuotes = onBadQuotes;
    separator = format.getDelimiterString().charAt(0);
    try {
      parser = CSVParser.parse(text, format);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    records = parser.iterator();
  }

  /** The cell as it was written, with the spaces around it, or empty if it was quoted. */
  String bare(Line line, int column) {
    int start = line.offset();
    for (int i = 0; ; i++) {
      String cell = line.cells().get(i);
      int first = afterSpaces(start);
      boolean isQuoted = text.startsWith("\"", first);
      int quotes = isQuoted ? 2 + CharMatcher.is('"').countIn(cell) : 0;
      int end = afterSpaces(first + cell.length() + quotes);
      if (i == column) {
        return isQuoted ? "" : text.substring(start, end);
      }
      start = end + 1;
    }
  }

  /** Whether it may come from a database's text dump, in which a backslash is an escape. */
  boolean mayHaveEscapes(Line line, IntPredicate isRead) {
    return separator == '\t'
        && IntStream.range(0, line.cells().size())
            .filter(isRead)
            .anyMatch(i -> line.cells().get(i).contains("\\") && !bare(line, i).isEmpty());
  }

  /**
   * Two stray quotes swallow what is between them. Databases write tabs and bars with no quoting,
   * so there any quote may be stray. Elsewhere it must be one that could be a whole cell: a ditto
   * mark.
   */
  boolean mayHoldRows(Line line) {
    return line.cells().stream()
        .filter(cell -> BREAK.matchesAnyOf(cell) && cell.indexOf(separator) >= 0)
        .anyMatch(cell ->
            separator == '\t'
                || separator == '|'
                || (endsCell(cell.charAt(0)) && endsCell(cell.charAt(cell.length() - 1))));
  }

  private boolean endsCell(char character) {
    return character == separator || BREAK.matches(character);
  }

  @Override
  protected @Nullable Line computeNext() {
    while (true) {
      long number = linesBefore + parser.getCurrentLineNumber() + 1;
      try {
        if (!records.hasNext()) {
          return endOfData();
        }
      } catch (UncheckedIOException e) {
        onBadQuotes.accept(number);
        return endOfData();
      }
      CSVRecord record = records.next();
      if (!record.stream().map(Columns::trim).allMatch(it -> it.isEmpty() || it.equals("```"))) {
        int offset = (int) record.getCharacterPosition();
        return new Line(number, record.toList(), offset);
      }
    }
  }

  private int afterSpaces(int from) {
    int at = from;
    while (at < text.length()
        && Character.isWhitespace(text.charAt(at))
        && text.charAt(at) != separator
        && !BREAK.matches(text.charAt(at))) {
      at++;
    }
    return at;
  }
}
