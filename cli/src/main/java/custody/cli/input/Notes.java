package custody.cli.input;

import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * Tells rows from the titles, totals and notes around them, by the cell where an id would be. A row
 * taken for a title would be lost, and a note taken for a row would pay.
 */
final class Notes {
  private static final Pattern RULE =
      Pattern.compile("[^\\p{L}\\p{N}\\p{So}]+|[\\h\\u2500-\\u257f]+");
  private static final String TOTAL = "((grand|sub)[ -]?)?(totals?|sum)";
  private static final String MARKUP = "[*`].*|_.+_|~.+~|<\\w+>.*</\\w+>|\\[.*\\]\\(.*\\)|.*\\\\.*";
  private static final Pattern MARKED_UP = Pattern.compile(MARKUP);

  /** Never an id, whatever the others are like. */
  private static final Pattern NOTE =
      Pattern.compile(
          "(?is)%1$s([\\h:(].*)?|.*\\h%1$s:?|(#|//|--)\\h.*|\\(.*\\)|%2$s|%3$s"
              .formatted(TOTAL, MARKUP, RULE));

  /** An id only in a file where every id is like it. */
  private static final Pattern PROSE = Pattern.compile("(?s)(#|\\[|//|sep=|```).*|.*(\\h.*|:)");

  private final int keyColumn;
  private final int width;
  private final boolean hasPlainIds;

  Notes(int keyColumn, int width, Stream<List<String>> rows) {
    this.keyColumn = keyColumn;
    this.width = width;
    hasPlainIds = rows.map(this::idOf).anyMatch(id -> !id.isEmpty() && !isProse(id));
  }

  /** Whether it is the line that psql and Markdown draw under a header. */
  static boolean isRule(List<String> cells) {
    return RULE.matcher(String.join("", cells)).matches();
  }

  /** Whether the id is in Markdown's markup, which would make a second job of it. */
  static boolean isMarkedUp(String id) {
    return MARKED_UP.matcher(id).matches();
  }

  /** Whether a line above the header cannot be a row. */
  boolean isTitle(List<String> cells, boolean emptyRowFollows) {
    String id = idOf(cells);
    boolean mayBeMarkedRow = isMarkedUp(id) && !PROSE.matcher(id).matches() && !isLone(cells);
    return id.isEmpty()
        || (cells.size() == 1 && width > 1)
        || (isLone(cells) && emptyRowFollows)
        || (hasPlainIds && isProse(id) && !mayBeMarkedRow);
  }

  /** Whether a line below the header may be something other than a row. */
  boolean isDoubtful(List<String> cells, boolean followsEmptyRow) {
    String id = idOf(cells);
    return NOTE.matcher(id).matches()
        || (isProse(id) && (hasPlainIds || (followsEmptyRow && isLone(cells))));
  }

  static boolean isLone(List<String> cells) {
    return cells.stream().filter(cell -> !Columns.trim(cell).isEmpty()).count() == 1;
  }

  private static boolean isProse(String text) {
    return PROSE.matcher(text).matches() || NOTE.matcher(text).matches();
  }

  String idOf(List<String> cells) {
    return keyColumn < cells.size() ? Columns.trim(cells.get(keyColumn)) : "";
  }
}
