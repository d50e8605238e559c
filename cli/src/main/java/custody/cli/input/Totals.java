package custody.cli.input;

import com.google.common.base.CharMatcher;
import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import com.google.common.primitives.Ints;
import custody.cli.input.CsvLines.Line;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * Finds totals and trailers by their numbers and their place in the table, so it needs to know no
 * language. A row is never a total if its id is numbered like another's, as "loan-3" is like
 * "loan-2".
 */
final class Totals {
  private static final Pattern NUMBERED_WORD =
      Pattern.compile("(?<![\\p{L}\\d])\\p{L}*+\\d[\\p{L}\\d]*+");
  private static final Pattern AMOUNT =
      Pattern.compile("-?(\\p{Sc}|[A-Z]{3}\\h)?\\h?-?\\d[\\d.,'’\\h]{0,40}(\\p{Sc}|\\h[A-Z]{3})?");
  private static final CharMatcher DIGIT = CharMatcher.inRange('0', '9');

  /** What an id is made of. */
  private enum Shape {
    WORDS,
    NUMBER,
    MIXED;

    static Shape of(String id) {
      return DIGIT.matchesNoneOf(id) ? WORDS : DIGIT.matchesAllOf(id) ? NUMBER : MIXED;
    }
  }

  /** A column, read with a point or with a comma as its decimal mark. Both readings are tried. */
  private record Reading(int column, char decimalMark) {}

  private record Amount(Reading reading, BigDecimal value) {}

  private record Sum(BigDecimal value, int rows) {
    static final Sum NONE = new Sum(BigDecimal.ZERO, 0);

    Sum plus(Sum other) {
      return new Sum(value.add(other.value), rows + other.rows);
    }
  }

  private final Notes notes;
  private final int keyColumn;
  private final Multiset<String> numberings = HashMultiset.create();
  private final Multiset<Shape> shapes = HashMultiset.create();
  private final Map<Reading, Sum> ofAllRows = new HashMap<>();
  private final Map<Reading, Sum> sinceLastTotal = new HashMap<>();
  private Shape shapeAbove = Shape.WORDS;
  private int wordsInARow;

  Totals(Notes notes, int keyColumn, Stream<List<String>> rows) {
    this.notes = notes;
    this.keyColumn = keyColumn;
    rows.forEach(cells -> {
      String id = notes.idOf(cells);
      shapes.add(Shape.of(id));
      numberingOf(id).ifPresent(numberings::add);
      add(amountsIn(cells), ofAllRows);
    });
  }

  /** Why the row may be no job, if it may. Call it for each row in turn. */
  Optional<String> doubt(Line row, boolean isLast) {
    String id = notes.idOf(row.cells());
    Shape shape = Shape.of(id);
    List<Amount> amounts = amountsIn(row.cells());
    // Equal amounts are common, so one row makes a sum only where words follow a numbered id.
    int leastRows = shape == Shape.WORDS && shapeAbove != Shape.WORDS ? 1 : 2;
    shapeAbove = shape;
    wordsInARow = shape == Shape.WORDS ? wordsInARow + 1 : 0;
    if (numberingOf(id).map(numberings::count).orElse(0) < 2) {
      for (Amount amount : amounts) {
        if (isSum(amount, leastRows)) {
          sinceLastTotal.clear();
          return Optional.of(
              "its %s is the sum of other rows, so it may be a total"
                  .formatted(row.cells().get(amount.reading().column())));
        }
      }
    }
    add(amounts, sinceLastTotal);
    return isLast && isTrailer(id, shape)
        ? Optional.of("it ends the file, and its id is unlike the others, so it may be a note")
        : Optional.empty();
  }

  /**
   * Whether the last row is a trailer. Ids without digits, such as "Average" and "EOF", are
   * trailers if they all follow a table of at least as many rows. So is a count of the rows, which
   * may include the header.
   */
  private boolean isTrailer(String id, Shape shape) {
    int alike = shapes.count(shape);
    int others = shapes.size() - alike;
    if (shape == Shape.WORDS) {
      return alike == wordsInARow && alike <= others;
    }
    Integer count = Ints.tryParse(id);
    return alike == 1 && others > 0 && count != null && count >= others && count <= others + 2;
  }

  /** Whether it is the sum of the rows above it, or of all the other rows. */
  private boolean isSum(Amount amount, int leastRows) {
    Sum all = ofAllRows.getOrDefault(amount.reading(), Sum.NONE);
    Sum others = all.plus(new Sum(amount.value().negate(), -1));
    return amount.value().signum() != 0
        && Stream.of(sinceLastTotal.getOrDefault(amount.reading(), Sum.NONE), others)
            .anyMatch(sum -> sum.rows() >= leastRows && sum.value().compareTo(amount.value()) == 0);
  }

  /** "loan-#" for "loan-17", and nothing for an id without digits. */
  private static Optional<String> numberingOf(String id) {
    return DIGIT.matchesNoneOf(id)
        ? Optional.empty()
        : Optional.of(NUMBERED_WORD.matcher(id).replaceAll("#"));
  }

  private static void add(List<Amount> amounts, Map<Reading, Sum> sums) {
    amounts.forEach(it -> sums.merge(it.reading(), new Sum(it.value(), 1), Sum::plus));
  }

  private List<Amount> amountsIn(List<String> cells) {
    var amounts = new ArrayList<Amount>();
    for (int column = 0; column < cells.size(); column++) {
      String cell = cells.get(column);
      if (column != keyColumn && AMOUNT.matcher(cell).matches()) {
        amounts.add(read(cell, new Reading(column, '.')));
        amounts.add(read(cell, new Reading(column, ',')));
      }
    }
    return amounts;
  }

  private static Amount read(String cell, Reading reading) {
    int mark = cell.lastIndexOf(reading.decimalMark());
    int decimals = mark < 0 ? 0 : DIGIT.countIn(cell.substring(mark));
    BigDecimal size = new BigDecimal(DIGIT.retainFrom(cell)).movePointLeft(decimals);
    return new Amount(reading, cell.contains("-") ? size.negate() : size);
  }
}
