package custody.cli.input;

import static java.util.stream.Collectors.toUnmodifiableSet;

import com.google.common.base.CharMatcher;
import java.math.BigDecimal;
import java.util.Currency;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Reads amounts as banks and spreadsheets write them: exactly, or not at all. */
final class Amounts {
  private static final String MINUS = "[-\u2212\u2013]";
  private static final String CURRENCY = "[A-Z]{0,2}\\p{Sc}|[A-Z]{3}";

  /** A number between signs and currencies. Other words, such as "DR" or "k", change its value. */
  private static final Pattern AMOUNT =
      Pattern.compile(
          ("(?<open>\\()?(?<first>\\+|%1$s)?\\h*(?<before>%2$s)?\\h*(?<second>%1$s)?"
                  + "(?<number>[.,]?\\d([\\d.,'’\\h]{0,60}\\d)?)"
                  + "(?<last>%1$s)?\\h*(?<after>%2$s)?(?<close>\\))?")
              .formatted(MINUS, CURRENCY));

  /** Digits in no groups, in threes, or as in India. */
  private static final Pattern WHOLE =
      Pattern.compile("\\d*|[1-9]\\d{0,2}(\\D)(\\d{3}\\1)*\\d{3}|[1-9]\\d?,(\\d{2},)+\\d{3}");

  private static final CharMatcher DIGIT = CharMatcher.inRange('0', '9');
  private static final Set<String> CURRENCY_CODES =
      Currency.getAvailableCurrencies().stream()
          .map(Currency::getCurrencyCode)
          .collect(toUnmodifiableSet());

  private Amounts() {}

  /** Empty unless the cell is one amount, when its decimals follow this mark. */
  static Optional<BigDecimal> read(String cell, char decimalMark) {
    Matcher parts = AMOUNT.matcher(cell);
    if (!parts.matches()
        || !isCurrency(parts.group("before"))
        || !isCurrency(parts.group("after"))) {
      return Optional.empty();
    }
    long signs = count(parts, "open", "first", "second", "last");
    if (signs > 1 || count(parts, "open", "close") == 1 || count(parts, "before", "after") > 1) {
      return Optional.empty();
    }
    boolean isNegative = signs == 1 && !"+".equals(parts.group("first"));
    return size(parts.group("number"), decimalMark).map(it -> isNegative ? it.negate() : it);
  }

  private static Optional<BigDecimal> size(String number, char decimalMark) {
    int mark = number.indexOf(decimalMark);
    String whole = mark < 0 ? number : number.substring(0, mark);
    String decimals = mark < 0 ? "" : number.substring(mark + 1);
    return WHOLE.matcher(whole).matches() && DIGIT.matchesAllOf(decimals)
        ? Optional.of(new BigDecimal(DIGIT.retainFrom(number)).movePointLeft(decimals.length()))
        : Optional.empty();
  }

  private static boolean isCurrency(@Nullable String text) {
    return text == null
        || Character.getType(text.charAt(text.length() - 1)) == Character.CURRENCY_SYMBOL
        || CURRENCY_CODES.contains(text);
  }

  private static long count(Matcher parts, String... groups) {
    return Stream.of(groups).filter(group -> parts.group(group) != null).count();
  }
}
