package custody.cli.input;

import java.math.BigDecimal;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/**
 * The count and the control sums that a file's owner states. No message gives the file's own
 * figures, since an option that is copied from one would vouch for a total too.
 */
final class Controls {
  static final String ADVICE =
      "Remove each total and note. If those rows are all real, add --count N. Take N from the system or the person that made the file, and do not count its lines: a total would then count, and pay.";

  @Option(
      names = "--count",
      paramLabel = "N",
      description =
          "How many real rows the file has, as its source says. Any other number refuses the file."
              + " With the right one, no row is taken for a total or a note.")
  @Nullable Long count;

  @Option(
      names = "--sum",
      paramLabel = "COLUMN=SUM",
      description =
          "A column's control sum, such as state=1400.50. Any other sum refuses the file.")
  Map<String, BigDecimal> sums = new LinkedHashMap<>();

  private record Reading(String column, char decimalMark) {}

  /** The figures of one file. */
  final class Tally {
    private final Map<Reading, BigDecimal> found = new HashMap<>();
    private long rows;

    /** Throws IllegalArgumentException if a cell that is summed is no amount. */
    void add(Row row) {
      rows++;
      for (String column : sums.keySet()) {
        String cell = row.text(Columns.nameOf(column), "");
        if (!Amounts.isOne(cell)) {
          throw new IllegalArgumentException(
              "it has no amount under %s, which --sum adds up".formatted(column));
        }
        for (char mark : Amounts.DECIMAL_MARKS) {
          found.merge(new Reading(column, mark), Amounts.read(cell, mark), BigDecimal::add);
        }
      }
    }

    /** How the file differs from what was stated, if it does. */
    Optional<String> mismatch() {
      if (count != null && rows != count) {
        return Optional.of(
            "has %s rows than --count %d".formatted(rows > count ? "more" : "fewer", count));
      }
      return sums.entrySet().stream()
          .filter(sum -> !addsUp(sum.getKey(), sum.getValue()))
          .map(sum -> "does not add up to --sum " + sum)
          .findFirst();
    }

    private boolean addsUp(String column, BigDecimal sum) {
      return Amounts.DECIMAL_MARKS.stream()
          .map(mark -> found.getOrDefault(new Reading(column, mark), BigDecimal.ZERO))
          .anyMatch(it -> it.compareTo(sum) == 0);
    }
  }
}
