package custody.cli.input;

import custody.cli.Failure;
import java.math.BigDecimal;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/**
 * The count and the control sums that a file's owner states. No message gives the file's own
 * figures, since an option that is copied from one would vouch for a total too.
 */
final class Controls {
  private static final List<Character> DECIMAL_MARKS = List.of('.', ',');

  @Option(
      names = "--count",
      paramLabel = "N",
      description =
          "How many real rows the file has, as its source says. Any other number refuses the file."
              + " job import and job send --file require it.")
  @Nullable Long count;

  @Option(
      names = "--sum",
      paramLabel = "COLUMN=SUM",
      description =
          "A column's control sum, such as state=1400.50. Any other sum refuses the file.")
  Map<String, BigDecimal> sums = new LinkedHashMap<>();

  @Option(
      names = "--decimal-mark",
      paramLabel = "MARK",
      description = "A point or a comma. --sum asks for it if only amounts like 1,250 have a mark.")
  @Nullable Character decimalMark;

  /** A good file and one with a false row can have the same bytes, so only its source can tell. */
  void requireCount() {
    if (count == null) {
      throw Failure.badInput(
          "give --count N, the number of real rows in the file. Take N from the system or the person that made the file, and do not count its lines: a total or a balance would then count, and pay");
    }
  }

  private List<Character> decimalMarks() {
    if (decimalMark != null && !DECIMAL_MARKS.contains(decimalMark)) {
      throw Failure.badInput("--decimal-mark must be a point or a comma");
    }
    return decimalMark == null ? DECIMAL_MARKS : List.of(decimalMark);
  }

  /** The figures of one file. */
  final class Tally {
    private final Map<ColumnSum, BigDecimal> stated = new LinkedHashMap<>();
    private long rows;

    Tally() {
      sums.forEach((column, sum) -> stated.put(new ColumnSum(column, decimalMarks()), sum));
    }

    /** Throws IllegalArgumentException if a cell that is summed is no amount. */
    void add(Row row) {
      rows++;
      stated.keySet().forEach(column -> column.add(row));
    }

    /** How the file differs from what was stated, if it does. */
    Optional<String> mismatch() {
      if (count != null && rows != count) {
        return Optional.of(
            (rows > count
                    ? "has more rows than --count %d. Compare it with its source, and remove any total, balance or note"
                    : "has fewer rows than --count %d. Compare it with its source: it may be cut off, or have rows above its header")
                .formatted(count));
      }
      return stated.entrySet().stream()
          .flatMap(it -> it.getKey().mismatch(it.getValue()).stream())
          .findFirst();
    }
  }
}
