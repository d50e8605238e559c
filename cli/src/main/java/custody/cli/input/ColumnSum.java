package custody.cli.input;

import java.math.BigDecimal;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** Adds up one column, with each decimal mark that all of its cells allow. */
final class ColumnSum {
  private final String column;
  private Map<Character, BigDecimal> sums = new HashMap<>();
  private String firstInDoubt = "";

  ColumnSum(String column, List<Character> decimalMarks) {
    this.column = column;
    decimalMarks.forEach(mark -> sums.put(mark, BigDecimal.ZERO));
  }

  /** Throws IllegalArgumentException if the row has no amount that can be read like the others. */
  void add(Row row) {
    String cell = row.text(Columns.nameOf(column), "");
    var next = new HashMap<Character, BigDecimal>();
    sums.forEach(
        (mark, sum) -> Amounts.read(cell, mark).ifPresent(it -> next.put(mark, sum.add(it))));
    if (next.isEmpty()) {
      throw new IllegalArgumentException(
          "it has no amount under %s that --sum can read. Write a number such as -1250.50, with the same decimal mark in every row"
              .formatted(column));
    }
    sums = next;
    if (firstInDoubt.isEmpty() && !agree()) {
      firstInDoubt = "%s on line %d".formatted(cell, row.line());
    }
  }

  /** How the column differs from the stated sum, if it does or may. */
  Optional<String> mismatch(BigDecimal stated) {
    if (!firstInDoubt.isEmpty() && sums.size() > 1) {
      return Optional.of(
          "has %s, whose mark may be for thousands or for decimals. Give --decimal-mark . or --decimal-mark ,"
              .formatted(firstInDoubt));
    }
    return sums.values().stream().allMatch(sum -> sum.compareTo(stated) == 0)
        ? Optional.empty()
        : Optional.of(
            "does not add up to --sum %s=%s. Compare it with its source".formatted(column, stated));
  }

  private boolean agree() {
    return sums.values().stream().map(BigDecimal::stripTrailingZeros).distinct().count() == 1;
  }
}
