package custody.cli.input;

import com.google.common.base.CharMatcher;
import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import com.google.common.primitives.Ints;
import custody.cli.input.CsvLines.Line;
import java.math.BigDecimal;
import java.math.MathContext;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Finds totals and trailers by their numbers and their place in the table, so it needs to know no
 * language. Rows that are numbered alike, as "loan-3" is like "loan-2", are taken for totals only
 * if the first two of them both are.
 */
final class Totals {
  /** A word with a digit, or one that may be hexadecimal, as a part of a UUID is. */
  private static final Pattern NUMBERED_WORD =
      Pattern.compile("(?<![\\p{L}\\d])(\\p{L}*+\\d[\\p{L}\\d]*+|\\p{XDigit}{4,}+(?!\\p{L}))");

  /** One number, in groups and with decimals, and any sign or unit. "z01" is a name. */
  private static final Pattern AMOUNT =
      Pattern.compile(
          "(?!\\p{L}+-?0\\d+$)\\D{0,12}\\d{1,30}+(([.,'’\\h]\\d{2,3}+){0,9}[.,'’\\h]\\d{3})?([.,]\\d{1,20}+)?\\D{0,12}");

  private static final CharMatcher MINUS = CharMatcher.anyOf("-−()");
  private static final CharMatcher DIGIT = CharMatcher.inRange('0', '9');

  /** What an id is made of. */
  private enum Shape {
    WORDS,
    NUMBER,
    /** Digits and punctuation, as in a date. */
    FIGURES,
    MIXED;

    static Shape of(String id) {
      if (DIGIT.matchesNoneOf(id)) {
        return WORDS;
      }
      return DIGIT.matchesAllOf(id)
          ? NUMBER
          : id.chars().anyMatch(Character::isLetter) ? MIXED : FIGURES;
    }
  }

  /** A column, read with a point or with a comma as its decimal mark. Both readings are tried. */
  private record Reading(int column, char decimalMark) {}

  private record Amount(Reading reading, BigDecimal value) {
    Sum in(Map<Reading, Sum> sums) {
      return sums.getOrDefault(reading, Sum.NONE);
    }

    boolean shows(Sum sum, int leastRows) {
      return sum.rows() >= leastRows && sum.isShownAs(value);
    }

    boolean hasValueOf(Amount other) {
      return reading.equals(other.reading) && value.compareTo(other.value) == 0;
    }
  }

  private record Sum(BigDecimal value, int rows, int nonZeroRows) {
    static final Sum NONE = new Sum(BigDecimal.ZERO, 0, 0);

    static Sum of(BigDecimal value) {
      return new Sum(value, 1, Math.abs(value.signum()));
    }

    Sum plus(Sum other) {
      return new Sum(value.add(other.value), rows + other.rows, nonZeroRows + other.nonZeroRows);
    }

    Sum minus(Sum other) {
      return new Sum(
          value.subtract(other.value), rows - other.rows, nonZeroRows - other.nonZeroRows);
    }

    /** Whether a sheet may show it so: rounded, or a little off since its parts were rounded. */
    boolean isShownAs(BigDecimal shown) {
      double error = value.subtract(shown).abs().doubleValue();
      double rounding = shown.ulp().doubleValue() / 2;
      double ofParts =
          shown.scale() == 0 ? 0 : Math.min(rows * rounding, shown.abs().doubleValue() / 1000);
      return nonZeroRows > 0 && error <= rounding + ofParts;
    }
  }

  private final Notes notes;
  private final int keyColumn;
  private final Multiset<String> numberings = HashMultiset.create();
  private final Multiset<Shape> shapes = HashMultiset.create();
  private final Map<Reading, Sum> ofAllRows = new HashMap<>();
  private final Map<Reading, Sum> ofRowsSoFar = new HashMap<>();
  private final Map<Reading, Sum> sinceLastTotal = new HashMap<>();
  private final Set<String> ordinaryNumberings = new HashSet<>();

  /** The first row of each numbering, if it is the sum of the rows above it. */
  private final Map<String, Earlier> firstSubtotals = new HashMap<>();

  private final RowSink sink;

  /** The last row that was numbered like no other. */
  private @Nullable Earlier heading;

  /** Those of the last row's amounts that no row so far has had. */
  private List<Amount> onlyInLastRow = new ArrayList<>();

  private String idAbove = "";
  private int wordsInARow;

  /** A row, with the sums of all the rows up to and including it. */
  private record Earlier(Line row, List<Amount> amounts, Map<Reading, Sum> sums) {}

  Totals(Notes notes, int keyColumn, Stream<List<String>> rows, RowSink sink) {
    this.notes = notes;
    this.keyColumn = keyColumn;
    this.sink = sink;
    rows.forEach(cells -> {
      String id = notes.idOf(cells);
      shapes.add(Shape.of(id));
      numberingOf(id).ifPresent(numberings::add);
      onlyInLastRow = amountsIn(cells);
      add(onlyInLastRow, ofAllRows);
    });
  }

  /**
   * Why the row may be no job, if it may. Call it for each row in turn. The sink hears of an
   * earlier row that this one puts in doubt.
   */
  Optional<String> doubt(Line row, boolean isLast) {
    String id = notes.idOf(row.cells());
    Shape shape = Shape.of(id);
    List<Amount> amounts = amountsIn(row.cells());
    wordsInARow = shape == Shape.WORDS ? wordsInARow + 1 : 0;
    Optional<String> numbering = numberingOf(id).filter(it -> numberings.count(it) > 1);
    Optional<Amount> sum =
        numbering.isPresent()
            ? subtotalIn(row, amounts, numbering.get())
            : totalIn(row, amounts, shape);
    Optional<String> doubt = sum.map(amount -> describe(row, amount, "sum"));
    if (isLast && doubt.isEmpty()) {
      doubt =
          isTrailer(id, shape)
              ? Optional.of(
                  "it ends the file, and its id is unlike the others, so it may be a note")
              : numbering.isPresent() ? Optional.empty() : summaryIn(row);
    }
    onlyInLastRow.removeIf(last -> amounts.stream().anyMatch(last::hasValueOf));
    idAbove = id;
    add(amounts, ofRowsSoFar);
    add(amounts, sinceLastTotal);
    if (sum.isPresent()) {
      sinceLastTotal.clear();
    }
    if (isLast) {
      judgeHeading();
    }
    return doubt;
  }

  /**
   * The amount, in a row that is like no other, that is the sum of those above or of all others.
   */
  private Optional<Amount> totalIn(Line row, List<Amount> amounts, Shape shape) {
    judgeHeading();
    // Equal amounts are common, so one row makes a sum only where words follow a numbered id.
    int leastRows = shape == Shape.WORDS && Shape.of(idAbove) != Shape.WORDS ? 1 : 2;
    Optional<Amount> total =
        amounts.stream()
            .filter(it ->
                it.shows(it.in(sinceLastTotal), leastRows)
                    || it.shows(it.in(ofAllRows).minus(Sum.of(it.value())), leastRows))
            .findFirst();
    heading = total.isPresent() ? null : remember(row, amounts);
    return total;
  }

  /** A pivot table puts each subtotal above its rows. */
  private void judgeHeading() {
    Earlier above = heading;
    if (above != null) {
      above.amounts().stream()
          .filter(it -> it.shows(sumBelow(above, it), 2))
          .findFirst()
          .ifPresent(it -> sink.doubt(above.row().number(), describe(above.row(), it, "sum")));
    }
  }

  private Optional<Amount> subtotalIn(Line row, List<Amount> amounts, String numbering) {
    if (ordinaryNumberings.contains(numbering)) {
      return Optional.empty();
    }
    Earlier first = firstSubtotals.remove(numbering);
    if (first == null) {
      List<Amount> sums = amounts.stream().filter(it -> it.shows(it.in(ofRowsSoFar), 1)).toList();
      if (sums.isEmpty()) {
        ordinaryNumberings.add(numbering);
      } else {
        firstSubtotals.put(numbering, remember(row, sums));
      }
      return Optional.empty();
    }
    ordinaryNumberings.add(numbering);
    // With only one row above each, they are just two pairs of equal amounts.
    Optional<Amount> sum =
        amounts.stream()
            .filter(
                it -> first.amounts().stream().map(Amount::reading).anyMatch(it.reading()::equals))
            .filter(it -> it.shows(sumBelow(first, it), 1) && it.in(ofRowsSoFar).rows() > 3)
            .findFirst();
    sum.ifPresent(it -> sink.doubt(first.row().number(), describe(first.row(), it, "sum")));
    return sum;
  }

  /** Looks in the last row for an average or a count. A number that another row has is neither. */
  private Optional<String> summaryIn(Line row) {
    for (Amount amount : onlyInLastRow) {
      Sum above = amount.in(ofRowsSoFar);
      if (above.rows() >= 2) {
        var count = BigDecimal.valueOf(above.rows());
        BigDecimal mean = above.value().divide(count, MathContext.DECIMAL128);
        if (Sum.of(mean).isShownAs(amount.value())) {
          return Optional.of(describe(row, amount, "average"));
        } else if (amount.value().compareTo(count) == 0 && count.compareTo(mean) < 0) {
          // In a column that only numbers the rows, the last number is above the mean.
          return Optional.of(describe(row, amount, "count"));
        }
      }
    }
    return Optional.empty();
  }

  /**
   * Whether the last row is a trailer. Ids without digits, such as "Average" and "EOF", are
   * trailers if they all follow a table of at least as many rows. So is the only number or date
   * among the ids, and a count of the rows.
   */
  private boolean isTrailer(String id, Shape shape) {
    int alike = shapes.count(shape);
    if (shape == Shape.WORDS) {
      return alike == wordsInARow && alike <= shapes.size() - alike;
    }
    int others = shapes.size() - 1;
    if (alike == 1
        && shape != Shape.MIXED
        && others > 1
        && shapes.count(Shape.of(idAbove)) == others) {
      return true;
    }
    return countsRows(id);
  }

  /** A count may include the header and itself. One that goes on from the id above is none. */
  private boolean countsRows(String id) {
    int others = shapes.size() - 1;
    return others > 0
        && numberIn(id) >= others
        && numberIn(id) <= others + 2
        && numberIn(idAbove) > others + 2;
  }

  private static int numberIn(String id) {
    return Objects.requireNonNullElse(Ints.tryParse(id), Integer.MAX_VALUE);
  }

  private Earlier remember(Line row, List<Amount> amounts) {
    var sums = new HashMap<>(ofRowsSoFar);
    add(amounts, sums);
    return new Earlier(row, amounts, sums);
  }

  private Sum sumBelow(Earlier row, Amount like) {
    return like.in(ofRowsSoFar).minus(like.in(row.sums()));
  }

  private static String describe(Line row, Amount amount, String what) {
    return "its %s is the %s of other rows, so it may be a total"
        .formatted(row.cells().get(amount.reading().column()), what);
  }

  /** "loan-#" for "loan-17", and nothing for an id without digits. */
  private static Optional<String> numberingOf(String id) {
    return DIGIT.matchesNoneOf(id)
        ? Optional.empty()
        : Optional.of(NUMBERED_WORD.matcher(id).replaceAll("#"));
  }

  private static void add(List<Amount> amounts, Map<Reading, Sum> sums) {
    amounts.forEach(it -> sums.merge(it.reading(), Sum.of(it.value()), Sum::plus));
  }

  private List<Amount> amountsIn(List<String> cells) {
    var amounts = new ArrayList<Amount>();
    for (int column = 0; column < cells.size(); column++) {
      String cell = cells.get(column);
      if (column != keyColumn && AMOUNT.matcher(Columns.trim(cell)).matches()) {
        amounts.add(read(cell, new Reading(column, '.')));
        amounts.add(read(cell, new Reading(column, ',')));
      }
    }
    return amounts;
  }

  private static Amount read(String cell, Reading reading) {
    String number = DIGIT.negate().trimFrom(cell);
    int mark = number.lastIndexOf(reading.decimalMark());
    int decimals = mark < 0 ? 0 : DIGIT.countIn(number.substring(mark));
    BigDecimal size = new BigDecimal(DIGIT.retainFrom(cell)).movePointLeft(decimals);
    return new Amount(reading, MINUS.matchesAnyOf(cell) ? size.negate() : size);
  }
}
