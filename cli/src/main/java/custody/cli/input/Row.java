package custody.cli.input;

import java.util.HashMap;
import java.util.Map;

/**
 * One row of a file.
 *
 * @param line where it starts, from 1
 * @param cells those that were given, by column, exactly as they were written
 */
public record Row(long line, Map<String, String> cells) {
  /** The cell without the spaces around it, or the fallback if that leaves nothing. */
  public String text(String column, String fallback) {
    String text = Columns.trim(cells.getOrDefault(column, ""));
    return text.isEmpty() ? fallback : text;
  }

  Row with(String column, String cell) {
    var changed = new HashMap<>(cells);
    changed.put(column, cell);
    return new Row(line, changed);
  }
}
