package custody.cli.input;

import com.google.common.base.CharMatcher;
import java.math.BigDecimal;
import java.util.List;
import java.util.regex.Pattern;

/** Amounts as spreadsheets show them. */
final class Amounts {
  /** Nothing says which of them a file uses, so callers try both. */
  static final List<Character> DECIMAL_MARKS = List.of('.', ',');

  static final CharMatcher DIGIT = CharMatcher.inRange('0', '9');
  private static final CharMatcher MINUS = CharMatcher.anyOf("-−()");

  /** One number, in groups and with decimals, and any sign or unit. "z01" is a name. */
  private static final Pattern AMOUNT =
      Pattern.compile(
          "(?!\\p{L}+-?0\\d+$)\\D{0,12}\\d{1,30}+(([.,'’\\h]\\d{2,3}+){0,9}[.,'’\\h]\\d{3})?([.,]\\d{1,20}+)?\\D{0,12}");

  private Amounts() {}

  static boolean isOne(String cell) {
    return AMOUNT.matcher(Columns.trim(cell)).matches();
  }

  static BigDecimal read(String amount, char decimalMark) {
    String number = DIGIT.negate().trimFrom(amount);
    int mark = number.lastIndexOf(decimalMark);
    int decimals = mark < 0 ? 0 : DIGIT.countIn(number.substring(mark));
    BigDecimal size = new BigDecimal(DIGIT.retainFrom(amount)).movePointLeft(decimals);
    return MINUS.matchesAnyOf(amount) ? size.negate() : size;
  }
}
