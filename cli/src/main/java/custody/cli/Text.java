package custody.cli;

import custody.api.Shards;
import java.time.Duration;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.Locale;
import java.util.stream.Collectors;

/** Words and numbers as people read them. */
public final class Text {
  private static final long NEVER_MS = Instant.parse("9999-12-31T00:00:00Z").toEpochMilli();

  private Text() {}

  /** Spells out the characters with which a user's text could drive a terminal or fake a line. */
  public static String printable(String text) {
    var safe = new StringBuilder(text.length());
    for (int i = 0; i < text.length(); ) {
      int c = text.codePointAt(i);
      i += Character.charCount(c);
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
    // Most cells of a long table are small, and the formatter is slow.
    return number >= 0 && number < 1000
        ? Long.toString(number)
        : String.format(Locale.ROOT, "%,d", number);
  }

  /** "1 job", "2,000 jobs". */
  public static String count(long number, String noun) {
    return number(number) + " " + noun + (number == 1 ? "" : "s");
  }

  /** "900 B", "51.2 kB", "3.4 GB". */
  public static String bytes(long bytes) {
    int power = Math.min(4, (int) Math.log10((double) Math.max(1, bytes)) / 3);
    return power == 0
        ? bytes + " B"
        : String.format(
            Locale.ROOT, "%.1f %sB", bytes / Math.pow(1000, power), "kMGT".charAt(power - 1));
  }

  /** "the sink", "a sink of 4 shards". */
  public static String sink(Shards shards) {
    return shards.count() == 1 ? "the sink" : shards.toString();
  }

  /** "40 ms", "3.2 s", "5 min 12 s", "2 h 5 min". */
  public static String duration(long millis) {
    Duration time = Duration.ofMillis(millis);
    if (time.toHours() > 0) {
      return time.toHours() + " h " + time.toMinutesPart() + " min";
    } else if (time.toMinutes() > 0) {
      return time.toMinutes() + " min " + time.toSecondsPart() + " s";
    }
    return millis < 1000 ? millis + " ms" : String.format(Locale.ROOT, "%.1f s", millis / 1000.0);
  }

  /** ISO 8601 in UTC, always with milliseconds, so that times line up and sort. */
  public static String time(long unixMillis) {
    return DateTimeFormatter.ofPattern("uuuu-MM-dd'T'HH:mm:ss.SSSX", Locale.ROOT)
        .format(Instant.ofEpochMilli(unixMillis).atOffset(ZoneOffset.UTC));
  }

  /** A wait that ends after the year 9999 has no deadline. */
  public static boolean isNever(long unixMillis) {
    return unixMillis > NEVER_MS;
  }

  /** IN_ANOTHER_MOVE as "in another move". */
  public static String words(Enum<?> constant) {
    return constant.name().toLowerCase(Locale.ROOT).replace('_', ' ');
  }
}
