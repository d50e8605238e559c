package custody.cli.input;

import com.google.common.base.CharMatcher;
import custody.cli.input.CsvLines.Line;
import java.util.regex.Pattern;

/** Finds what is harmless in a row, and shows as a flaw only beside all the others. */
final class Oddities {
  /** No count shows this, since it adds no row. */
  static final String JOINED =
      "another file's header may be joined to it. Remove that or, if the row is right, use JSON Lines";

  /** A spreadsheet keeps so many digits of a number, and writes zeros for the rest. */
  private static final int KEPT_DIGITS = 15;

  private final String key;

  /** A file with no final line break joins its last cell to the next file's first heading. */
  private final Pattern joined;

  private long firstJoinedLine;
  private boolean isLastJoined;
  private long zerosPastKept;
  private boolean hasDigitPastKept;
  private long lineWithLongId;

  Oddities(String key) {
    this.key = key;
    this.joined = Pattern.compile("(?is).*[^-_./:\\h]" + Pattern.quote(key) + "\"?");
  }

  void add(Line row, String id) {
    // With more columns, the joined row has too many cells.
    isLastJoined = row.cells().size() == 1 && joined.matcher(id).matches();
    if (isLastJoined && firstJoinedLine == 0) {
      firstJoinedLine = row.number();
    }
    if (id.length() > KEPT_DIGITS && CharMatcher.inRange('0', '9').matchesAllOf(id)) {
      hasDigitPastKept |= !CharMatcher.is('0').matchesAllOf(id.substring(KEPT_DIGITS));
      zerosPastKept += id.length() - KEPT_DIGITS;
      lineWithLongId = row.number();
    }
  }

  void report(RowSink sink) {
    // No heading follows the last id, so if that ends in the same way, the ids are just named so.
    if (firstJoinedLine != 0 && !isLastJoined) {
      sink.problem(firstJoinedLine, "it ends with \"%s\", so %s".formatted(key, JOINED));
    }
    // One id in ten ends with a zero.
    if (zerosPastKept > 1 && !hasDigitPastKept) {
      sink.problem(
          lineWithLongId,
          "every long id has only zeros after its 15th digit, so a tool may have rounded them. Format their column as text or, if they are right, use JSON Lines");
    }
  }
}
