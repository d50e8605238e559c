package custody.cli.input;

import java.util.List;
import java.util.regex.Pattern;

/**
 * Tells rows from the titles, totals and notes around them, by the cell where an id would be. A row
 * taken for a title would be lost, and a note taken for a row would pay.
 */
final class Notes {
  private static final Pattern PROSE =
      Pattern.compile("(?s)(#|\\[|//|sep=|```).*|.*(\\h.*|:)|[-=_*]+");
  private static final Pattern TOTAL = Pattern.compile("(?i)((grand|sub)[ -]?)?(totals?|sum):?");

  private final int keyColumn;
  private final int width;
  private final boolean idsAreProse;

  /** Takes the first row as a sample of the ids. With none, any text may be one. */
  Notes(int keyColumn, int width, List<String> firstRow) {
    this.keyColumn = keyColumn;
    this.width = width;
    this.idsAreProse = firstRow.isEmpty() || isProse(idOf(firstRow));
  }

  /** Whether a line above the header cannot be a row. */
  boolean isTitle(List<String> cells, boolean emptyRowFollows) {
    String id = idOf(cells);
    return id.isEmpty()
        || (cells.size() == 1 && width > 1)
        || (isLone(cells) && emptyRowFollows)
        || isOddlyProse(id);
  }

  /** Whether a line below the header may be something other than a row. */
  boolean isDoubtful(List<String> cells) {
    String id = idOf(cells);
    return TOTAL.matcher(id).matches() || (isOddlyProse(id) && isLone(cells));
  }

  private boolean isOddlyProse(String id) {
    return !idsAreProse && isProse(id);
  }

  private static boolean isLone(List<String> cells) {
    return cells.stream().filter(cell -> !Columns.trim(cell).isEmpty()).count() == 1;
  }

  private static boolean isProse(String text) {
    return PROSE.matcher(text).matches();
  }

  private String idOf(List<String> cells) {
    return keyColumn < cells.size() ? Columns.trim(cells.get(keyColumn)) : "";
  }
}
