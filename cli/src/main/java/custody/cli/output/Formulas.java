package custody.cli.output;

import java.util.regex.Pattern;

/** A spreadsheet would run text that starts like a formula. An apostrophe keeps it text. */
public final class Formulas {
  /** Also matches what is escaped already, so that escaping can be undone. */
  private static final Pattern FORMULA = Pattern.compile("'*+\\s*+[=+\\-@]");

  private Formulas() {}

  static String escape(String text) {
    return FORMULA.matcher(text).lookingAt() ? "'" + text : text;
  }

  public static String unescape(String cell) {
    return cell.startsWith("'") && FORMULA.matcher(cell).lookingAt() ? cell.substring(1) : cell;
  }
}
