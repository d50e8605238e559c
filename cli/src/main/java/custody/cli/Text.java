package custody.cli;

import java.util.Locale;
import java.util.stream.Collectors;

/** Words and numbers as people read them. */
public final class Text {
  private Text() {}

  /** Spells out the characters with which a user's text could drive a terminal or fake a line. */
  public static String printable(String text) {
    var safe = new StringBuilder(text.length());
    for (int c : text.codePoints().toArray()) {
      if (Character.isISOControl(c) || Character.getType(c) == Character.FORMAT) {
        safe.append("\\u%04x".formatted(c));
      } else {
        safe.appendCodePoint(c);
      }
    }
    return safe.toString();
  }

  static String printableLines(String text) {
    return text.lines().map(Text::printable).collect(Collectors.joining("\n"));
  }

  public static String number(long number) {
    return String.format(Locale.ROOT, "%,d", number);
  }

  /** "1 job", "2,000 jobs". */
  public static String count(long number, String noun) {
    return number(number) + " " + noun + (number == 1 ? "" : "s");
  }

  /** IN_ANOTHER_MOVE as "in another move". */
  public static String words(Enum<?> constant) {
    return constant.name().toLowerCase(Locale.ROOT).replace('_', ' ');
  }
}
