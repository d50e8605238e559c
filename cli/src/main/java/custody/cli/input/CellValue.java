package custody.cli.input;

import static java.util.stream.Collectors.joining;

import java.math.BigDecimal;
import java.util.List;
import java.util.Locale;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * An id or a key that a spreadsheet reads as a number or a date, and may write in another way.
 *
 * @param value the same for every way of writing it. For a whole number, it is the plainest
 * @param layout for a date, its separators and where its year stands
 * @param parts for a date, its numbers in their order
 */
public record CellValue(String value, String layout, List<Integer> parts) {
  private static final Pattern NUMBER = Pattern.compile("[-+]?\\d+([.,]\\d+)?");
  private static final List<String> MONTHS =
      List.of("jan feb mar apr may jun jul aug sep oct nov dec".split(" "));
  private static final String PART = "(?:(?:19|20)\\d\\d|\\d\\d?|" + String.join("|", MONTHS) + ")";
  private static final Pattern DATE =
      Pattern.compile(
          "(%1$s(?:[-/. ]%1$s){1,2})(?:[ t](\\d\\d?:\\d\\d)(?::\\d\\d)?)?".formatted(PART));
  private static final Pattern ONE_PART = Pattern.compile("\\d+|[a-z]{3}");

  /** Null for any other text. */
  public static @Nullable CellValue of(String name) {
    if (NUMBER.matcher(name).matches()) {
      BigDecimal size = new BigDecimal(name.replace(',', '.')).abs().stripTrailingZeros();
      return new CellValue((name.startsWith("-") ? "-" : "") + size.toPlainString(), "", List.of());
    }
    String text = name.toLowerCase(Locale.ROOT);
    var date = DATE.matcher(text);
    if (!date.matches()) {
      return null;
    }
    String day =
        partsOf(date.group(1)).stream().sorted().map(String::valueOf).collect(joining("/"));
    // A spreadsheet may drop the seconds, and add or drop midnight.
    List<Integer> minute = date.group(2) == null ? List.of(0, 0) : partsOf(date.group(2));
    return new CellValue(
        day + minute,
        text.replaceAll("\\d{4}", "Y").replaceAll("\\d+|[a-z]{3}", "n"),
        partsOf(text));
  }

  private static List<Integer> partsOf(String date) {
    return ONE_PART
        .matcher(date)
        .results()
        .map(MatchResult::group)
        .map(it -> MONTHS.contains(it) ? MONTHS.indexOf(it) + 1 : Integer.parseInt(it) % 100)
        .toList();
  }

  /** In one layout, 2027-01-10 and 2027-10-01 are two days. Either may become 1/10/2027. */
  boolean mayBe(CellValue other) {
    return value.equals(other.value) && (!layout.equals(other.layout) || parts.equals(other.parts));
  }
}
