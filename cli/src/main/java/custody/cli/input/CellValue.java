package custody.cli.input;

import static java.time.temporal.ChronoUnit.DAYS;
import static java.util.stream.Collectors.joining;

import com.google.common.base.Strings;
import java.math.BigDecimal;
import java.time.LocalDate;
import java.time.Year;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Locale;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * An id or a key that a spreadsheet reads as a number, a date or a time, and may write in another
 * way.
 *
 * @param value the same for every way of writing it. For a whole number, it is the plainest
 * @param layout for a date, its separators and where its year stands
 * @param parts for a date, its numbers in their order, and then any seconds
 * @param serials the days that it may stand for, as a spreadsheet numbers them. A time alone is a
 *     fraction of a day, and has its minute less 1,440
 */
public record CellValue(
    Form form, String value, String layout, List<Integer> parts, List<Long> serials) {
  /** What it looks like. */
  public enum Form {
    NUMBER,
    DAY,
    DAY_AND_TIME,
    TIME
  }

  public static final List<String> MONTHS =
      List.of("jan feb mar apr may jun jul aug sep oct nov dec".split(" "));

  private static final Pattern NUMBER = Pattern.compile("[-+]?(\\d+[.,]?|\\d*[.,]\\d+)");
  private static final Pattern LONG_MONTH =
      Pattern.compile(
          "january|february|march|april|june|july|august|sept(ember)?|october|november|december");
  private static final String PART = "(?:(?:19|20)\\d\\d|\\d\\d?|" + String.join("|", MONTHS) + ")";
  private static final String CLOCK =
      "(?<hour>\\d\\d?):(?<minute>\\d\\d)(?<seconds>:\\d\\d(?:[.,]\\d{1,9})?)?(?:\\h?(?<half>[ap])m)?";
  private static final Pattern DATE =
      Pattern.compile(
          "(?<day>%1$s(?:(?:[-/. ]|[.,] )%1$s){1,2})(?:(?:,? |t)%2$s)?".formatted(PART, CLOCK));
  private static final Pattern TIME = Pattern.compile(CLOCK);
  private static final Pattern ONE_PART = Pattern.compile("\\d+|[a-z]{3}");
  private static final int MINUTES_A_DAY = 24 * 60;

  /** Spreadsheets count days from either of these. */
  private static final List<LocalDate> DAY_0 =
      List.of(LocalDate.of(1899, 12, 30), LocalDate.of(1904, 1, 1));

  /** That of the last day of 2099. */
  private static final BigDecimal LAST_SERIAL = BigDecimal.valueOf(73_050);

  /** Null for any other text. */
  public static @Nullable CellValue of(String name) {
    if (NUMBER.matcher(name).matches()) {
      return number(name);
    }
    String text = name.toLowerCase(Locale.ROOT);
    if (text.equals("true") || text.equals("false")) {
      return new CellValue(Form.NUMBER, text, "", List.of(), List.of());
    }
    text = LONG_MONTH.matcher(text).replaceAll(month -> month.group().substring(0, 3));
    Matcher date = DATE.matcher(text);
    Matcher time = TIME.matcher(text);
    if (date.matches()) {
      List<Integer> day = numbersOf(date.group("day")).toList();
      Form form = date.group("hour") == null ? Form.DAY : Form.DAY_AND_TIME;
      return instant(form, day.stream().map(it -> it % 100).toList(), date, serialsOf(day));
    }
    return time.matches()
        ? instant(
            Form.TIME,
            List.of(),
            time,
            List.of((long) (minuteOf(time) % MINUTES_A_DAY - MINUTES_A_DAY)))
        : null;
  }

  private static CellValue number(String name) {
    BigDecimal size = new BigDecimal(name.replace(',', '.')).abs().stripTrailingZeros();
    List<Long> serials = List.of();
    // A spreadsheet writes a serial number with no sign, and pads it with no zero.
    if (name.matches("0[.,]\\d+")) {
      // It may have rounded the fraction down.
      serials = List.of((long) (size.doubleValue() * MINUTES_A_DAY + 0.01) - MINUTES_A_DAY);
    } else if ("+-0".indexOf(name.charAt(0)) < 0 && size.compareTo(LAST_SERIAL) <= 0) {
      serials = List.of(size.longValue());
    }
    String value = (name.startsWith("-") ? "-" : "") + size.toPlainString();
    return new CellValue(Form.NUMBER, value, "", List.of(), serials);
  }

  /** A spreadsheet may drop the seconds, and add or drop midnight. */
  private static CellValue instant(Form form, List<Integer> day, Matcher text, List<Long> serials) {
    String value = day.stream().sorted().map(String::valueOf).collect(joining("/"));
    Stream<Integer> seconds = numbersOf(Strings.nullToEmpty(text.group("seconds")));
    return new CellValue(
        form,
        value + "@" + minuteOf(text),
        text.group().replaceAll("\\d{4}", "Y").replaceAll("\\d+|[a-z]{3}", "n"),
        Stream.concat(day.stream(), seconds).toList(),
        serials);
  }

  private static int minuteOf(Matcher clock) {
    if (clock.group("hour") == null) {
      return 0;
    }
    int hour = Integer.parseInt(clock.group("hour"));
    if (clock.group("half") != null) {
      hour = hour % 12 + (clock.group("half").equals("p") ? 12 : 0);
    }
    return 60 * hour + Integer.parseInt(clock.group("minute"));
  }

  private static Stream<Integer> numbersOf(String date) {
    return ONE_PART
        .matcher(date)
        .results()
        .map(MatchResult::group)
        .map(it -> MONTHS.contains(it) ? MONTHS.indexOf(it) + 1 : Integer.parseInt(it));
  }

  /** Nothing says which number is the month. A date with no year gets that in which it is saved. */
  private static List<Long> serialsOf(List<Integer> numbers) {
    int a = numbers.get(0);
    int b = numbers.get(1);
    Stream<Stream<LocalDate>> readings;
    if (numbers.size() == 3) {
      int c = numbers.get(2);
      readings = Stream.of(days(a, b, c), days(c, b, a), days(c, a, b));
    } else {
      int year = Year.now(ZoneOffset.UTC).getValue();
      readings =
          Stream.concat(
              Stream.of(days(a, b, 1), days(b, a, 1)),
              Stream.of(year - 1, year).flatMap(it -> Stream.of(days(it, a, b), days(it, b, a))));
    }
    return readings
        .flatMap(it -> it)
        .flatMap(day -> DAY_0.stream().map(first -> DAYS.between(first, day)))
        .distinct()
        .toList();
  }

  /** None if there is no such day. A year of two digits may be of either century. */
  private static Stream<LocalDate> days(int year, int month, int day) {
    if (month < 1 || month > 12 || day < 1 || day > 31) {
      return Stream.empty();
    }
    return (year < 100 ? Stream.of(1900 + year, 2000 + year) : Stream.of(year))
        .map(it -> LocalDate.of(it, month, 1))
        .filter(first -> day <= first.lengthOfMonth())
        .map(first -> first.withDayOfMonth(day));
  }

  /** Another name may be this one only if one of its {@link #soughtKeys} is among these. */
  Stream<String> keys() {
    return Stream.concat(Stream.of(value), keysOfSerials(form));
  }

  /** Two numbers of one day are not the same, and nor are two of its times. */
  Stream<String> soughtKeys() {
    Stream<Form> twins =
        switch (form) {
          case NUMBER -> Stream.of(Form.DAY, Form.DAY_AND_TIME, Form.TIME);
          case DAY -> Stream.of(Form.NUMBER, Form.DAY);
          case DAY_AND_TIME, TIME -> Stream.of(Form.NUMBER);
        };
    return Stream.concat(Stream.of(value), twins.flatMap(this::keysOfSerials));
  }

  private Stream<String> keysOfSerials(Form written) {
    return serials.stream().map(serial -> written + " " + serial);
  }

  /**
   * Takes one that has a sought key. In one layout, 2027-01-10 and 2027-10-01 are two days. Either
   * may become 1/10/2027.
   */
  boolean mayBe(CellValue other) {
    return !layout.equals(other.layout) || parts.equals(other.parts);
  }
}
