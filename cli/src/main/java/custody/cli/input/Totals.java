package custody.cli.input;

import static custody.cli.input.Amounts.DIGIT;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import com.google.common.primitives.Ints;
import java.math.BigDecimal;
import java.math.MathContext;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Finds the rows that may be totals or trailers, by their amounts and their place, so it needs to
 * know no language. It only guesses: {@link Controls} lets the file's owner decide.
 *
 * <p>Ids that begin with the same word form a series, as "loan-2" and "loan-3" do. So do numbers. A
 * row in a series is more likely to be real.
 */
final class Totals {
  private static final Pattern NUMBER =
      Pattern.compile("(?i)\\d+|(?=.*[a-f])(?=.*\\d)\\p{XDigit}{4}[\\p{XDigit}-]*");
  private static final String NUMBERS = "#";

  /** An amount is "" where its cell has none. */
  private record Entry(
      long line, String id, String firstWord, List<String> amounts, boolean isAddressed) {
    boolean hasAmount() {
      return !amounts.stream().allMatch(String::isEmpty);
    }
  }

  private final List<Entry> rows = new ArrayList<>();
  private final Multiset<String> firstWords = HashMultiset.create();

  /**
   * Takes the next row, with its cells in the columns that may hold amounts.
   *
   * @param isAddressed whether it is an instruction that names its job, as few trailers would
   */
  void add(long line, String id, List<String> cells, boolean isAddressed) {
    List<String> amounts = cells.stream().map(it -> Amounts.isOne(it) ? it : "").toList();
    rows.add(new Entry(line, id, firstWord(id).intern(), amounts, isAddressed));
    firstWords.add(rows.getLast().firstWord());
  }

  /** Whether the id is in a series of these rows, or most of them are in none. */
  boolean couldHave(String id) {
    return firstWords.contains(firstWord(id)) || 2 * firstWords.elementSet().size() > rows.size();
  }

  void report(RowSink sink) {
    if (rows.size() < 2) {
      return;
    }
    readings().forEach(reading -> reading.report(sink));
    if (!rows.getLast().isAddressed() && endsWithATrailer()) {
      sink.doubt(rows.getLast().line(), "it ends the file, and is unlike the other rows");
    }
  }

  private Stream<Reading> readings() {
    return IntStream.range(0, rows.getFirst().amounts().size())
        .boxed()
        .flatMap(column -> Amounts.DECIMAL_MARKS.stream().map(mark -> new Reading(column, mark)));
  }

  private boolean endsWithATrailer() {
    int last = rows.size() - 1;
    // A count may include the header and itself. One that goes on from the id above is none.
    if (numberIn(last) >= last && numberIn(last) <= last + 2 && numberIn(last - 1) > last + 2) {
      return true;
    }
    Entry row = rows.getLast();
    if (last > 1 && !row.hasAmount() && rows.stream().limit(last).allMatch(Entry::hasAmount)) {
      return true;
    } else if (isInSeries(last)) {
      return false;
    } else if (row.id().chars().noneMatch(Character::isLetter)) {
      // Such as a date. An older job may have a plain number, but a total is the largest amount.
      return !row.firstWord().equals(NUMBERS)
          || readings().noneMatch(Reading::endsBelowAnotherAmount);
    }
    // Ids such as "Average" and "EOF" all come after those with digits.
    long words = IntStream.rangeClosed(0, last).filter(this::isWord).count();
    long atTheEnd = IntStream.rangeClosed(0, last).takeWhile(i -> isWord(last - i)).count();
    return (words > 0 && words == atTheEnd && 2 * words <= rows.size())
        || (last > 1 && firstWords.elementSet().size() == 2);
  }

  private boolean isInSeries(int row) {
    return firstWords.count(rows.get(row).firstWord()) > 1;
  }

  private boolean followsItsLike(int row) {
    return row > 0 && rows.get(row).firstWord().equals(rows.get(row - 1).firstWord());
  }

  private boolean isWord(int row) {
    return DIGIT.matchesNoneOf(rows.get(row).id());
  }

  private int numberIn(int row) {
    return Objects.requireNonNullElse(Ints.tryParse(rows.get(row).id()), Integer.MAX_VALUE);
  }

  private static String firstWord(String id) {
    return NUMBER.matcher(id).matches()
        ? NUMBERS
        : id.substring(0, (int) id.chars().takeWhile(Character::isLetter).count());
  }

  /** One column, read with one decimal mark. */
  private final class Reading {
    private final int column;
    private final char mark;

    /** For each row, and for the end: the sum of the amounts above it, and how many are not 0. */
    private final BigDecimal[] sums = new BigDecimal[rows.size() + 1];

    private final int[] counts = new int[rows.size() + 1];

    Reading(int column, char mark) {
      this.column = column;
      this.mark = mark;
      sums[0] = BigDecimal.ZERO;
      for (int row = 0; row < rows.size(); row++) {
        BigDecimal amount = amount(row);
        sums[row + 1] = sums[row].add(amount);
        counts[row + 1] = counts[row] + Math.abs(amount.signum());
      }
    }

    void report(RowSink sink) {
      int last = rows.size() - 1;
      int afterTotal = 0;
      for (int row = 0; row <= last; row++) {
        if (!cell(row).isEmpty()
            && (row == last || !followsItsLike(row))
            && isSum(row, afterTotal)) {
          doubt(row, "sum", sink);
          afterTotal = row + 1;
        }
      }
      BigDecimal amount = amount(last);
      if (last >= leastRows(last)
          && IntStream.range(0, last).noneMatch(row -> cell(row).equals(cell(last)))) {
        BigDecimal mean = sums[last].divide(BigDecimal.valueOf(last), MathContext.DECIMAL128);
        if (amount.compareTo(BigDecimal.valueOf(last)) == 0) {
          doubt(last, "count", sink);
        } else if (!isInSeries(last) && !cell(last).isEmpty() && shows(amount, mean, 1)) {
          doubt(last, "average", sink);
        }
      }
    }

    boolean endsBelowAnotherAmount() {
      BigDecimal last = amount(rows.size() - 1);
      return last.signum() > 0
          && IntStream.range(0, rows.size()).anyMatch(row -> amount(row).compareTo(last) > 0);
    }

    /** Whether it sums the rows since the last total, all the others, or a group beside it. */
    private boolean isSum(int row, int afterTotal) {
      int end = rows.size();
      int groupStart = row;
      if (row == end - 1 && !followsItsLike(row)) {
        do {
          groupStart--;
        } while (followsItsLike(groupStart));
      }
      // A pivot table puts a word above each group.
      int groupEnd = row + 1;
      while (isWord(row) && groupEnd < end && !isWord(groupEnd)) {
        groupEnd++;
      }
      return isSumOf(row, afterTotal, row + 1, leastRows(row))
          || isSumOf(row, 0, end, leastRows(row))
          || isSumOf(row, groupStart, groupEnd, rows.get(row).isAddressed() ? 3 : 2);
    }

    /** Sums come about by chance, so the more a row is like the others, the more it must sum. */
    private int leastRows(int row) {
      if (rows.get(row).isAddressed()
          || followsItsLike(row)
          || (row + 1 < rows.size() && followsItsLike(row + 1))) {
        return 3;
      }
      return isWord(row) && row > 0 && !isWord(row - 1) ? 1 : 2;
    }

    /** Whether it sums the other rows of this span, which includes it. */
    private boolean isSumOf(int row, int start, int end, int leastRows) {
      BigDecimal amount = amount(row);
      int parts = counts[end] - counts[start] - Math.abs(amount.signum());
      return parts >= leastRows
          && shows(amount, sums[end].subtract(sums[start]).subtract(amount), parts);
    }

    /** A sheet may show a number rounded, or a little off since its parts were rounded. */
    private static boolean shows(BigDecimal shown, BigDecimal number, int parts) {
      double rounding = shown.ulp().doubleValue() / 2;
      double ofParts =
          shown.scale() == 0 ? 0 : Math.min(parts * rounding, shown.abs().doubleValue() / 1000);
      return number.subtract(shown).abs().doubleValue() <= rounding + ofParts;
    }

    private void doubt(int row, String what, RowSink sink) {
      sink.doubt(
          rows.get(row).line(),
          "its %s is the %s of other rows, so it may be a total".formatted(cell(row), what));
    }

    private BigDecimal amount(int row) {
      return cell(row).isEmpty() ? BigDecimal.ZERO : Amounts.read(cell(row), mark);
    }

    private String cell(int row) {
      return rows.get(row).amounts().get(column);
    }
  }
}
