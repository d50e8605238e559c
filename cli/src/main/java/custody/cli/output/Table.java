package custody.cli.output;

import custody.cli.Text;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** Text in aligned columns. Whole numbers get separators and line up on the right. */
public final class Table {
  private final List<Object[]> rows = new ArrayList<>();
  private final boolean headed;

  /** With no headings, a list of names and values. */
  public Table(String... headings) {
    headed = headings.length > 0;
    if (headed) {
      rows.add(headings);
    }
  }

  public void add(Object... cells) {
    rows.add(cells);
  }

  /** Adds a name and its value, unless that is empty. */
  public void addIfSet(String name, String value) {
    if (!value.isEmpty()) {
      add(name, value);
    }
  }

  public boolean isEmpty() {
    return rows.size() == (headed ? 1 : 0);
  }

  public void print() {
    System.out.print(this);
  }

  @Override
  public String toString() {
    List<String[]> texts =
        rows.stream()
            .map(row -> Arrays.stream(row).map(Table::text).toArray(String[]::new))
            .toList();
    int columns = rows.stream().mapToInt(row -> row.length).max().orElse(0);
    int[] widths = new int[columns];
    boolean[] numeric = new boolean[columns];
    for (int r = 0; r < rows.size(); r++) {
      for (int c = 0; c < rows.get(r).length; c++) {
        widths[c] = Math.max(widths[c], texts.get(r)[c].length());
        numeric[c] |= headed && rows.get(r)[c] instanceof Number;
      }
    }
    var out = new StringBuilder();
    for (int r = 0; r < rows.size(); r++) {
      var line = new StringBuilder();
      for (int c = 0; c < texts.get(r).length; c++) {
        String cell = texts.get(r)[c];
        String padding = " ".repeat(widths[c] - cell.length());
        line.append(numeric[c] ? padding + cell : cell + padding).append("  ");
      }
      String text = line.toString().stripTrailing();
      out.append(headed && r == 0 ? Style.BOLD.on(text) : text).append('\n');
    }
    return out.toString();
  }

  private static String text(Object cell) {
    return switch (cell) {
      case Number number -> Text.number(number.longValue());
      case Enum<?> constant -> Text.words(constant);
      default -> Text.printable(cell.toString());
    };
  }
}
