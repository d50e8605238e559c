package custody.cli.input;

import com.google.common.math.IntMath;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.OffsetDateTime;
import java.time.ZoneOffset;
import java.time.format.DateTimeParseException;
import java.time.temporal.ChronoUnit;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.TypeConversionException;

/** Durations and moments as they are typed in options. */
public final class Times {
  private static final Pattern DURATION = Pattern.compile("([1-9]\\d{0,5})(ms|s|m|h|d)");
  private static final Pattern TIME_OF_DAY =
      Pattern.compile("\\d\\d:\\d\\d(?<second>:\\d\\d)?\\.?(?<part>\\d*)");

  private Times() {}

  /** For an option's {@code converter}. */
  public static final class AsDuration implements ITypeConverter<Duration> {
    @Override
    public Duration convert(String text) {
      return duration(text);
    }
  }

  /** For an option's {@code converter}. */
  public static final class AsMoment implements ITypeConverter<Instant> {
    @Override
    public Instant convert(String text) {
      return moment(text);
    }
  }

  /** From {@code start} until just before {@code end}. */
  public record Span(Instant start, Instant end, boolean isMoment) {
    public Span(Instant start, Instant end) {
      this(start, end, false);
    }

    public static Span moment(Instant time) {
      return new Span(time, time.plusMillis(1), true);
    }
  }

  /**
   * For an option's {@code converter}. A date or a time covers the last unit that was typed: a day
   * in UTC, a minute, a second or a part of one. A time ago is a moment. So is "now", but all that
   * has been written is before it, whatever date a zone's clock gave it.
   */
  public static final class AsSpan implements ITypeConverter<Span> {
    @Override
    public Span convert(String text) {
      Instant start = moment(text).truncatedTo(ChronoUnit.MILLIS);
      if (text.equals("now")) {
        return new Span(start, Instant.MAX, true);
      }
      return DURATION.matcher(text).matches()
          ? Span.moment(start)
          : new Span(start, start.plus(lastUnitOf(text)));
    }
  }

  private static Duration lastUnitOf(String text) {
    Matcher time = TIME_OF_DAY.matcher(text);
    if (!time.find()) {
      return Duration.ofDays(1);
    } else if (time.group("second") == null) {
      return Duration.ofMinutes(1);
    }
    return Duration.ofMillis(Math.max(1, 1000 / IntMath.pow(10, time.group("part").length())));
  }

  static Duration duration(String text) {
    Matcher parts = DURATION.matcher(text);
    if (!parts.matches()) {
      throw new TypeConversionException(
          "'" + text + "' is not a duration. Write it like 500ms, 10s, 5m, 2h or 7d.");
    }
    long amount = Long.parseLong(parts.group(1));
    return switch (parts.group(2)) {
      case "ms" -> Duration.ofMillis(amount);
      case "s" -> Duration.ofSeconds(amount);
      case "m" -> Duration.ofMinutes(amount);
      case "h" -> Duration.ofHours(amount);
      default -> Duration.ofDays(amount);
    };
  }

  /** A time with its offset, a date (its start, in UTC), "now", or a duration before now. */
  static Instant moment(String text) {
    if (text.equals("now")) {
      return Instant.now();
    } else if (DURATION.matcher(text).matches()) {
      return Instant.now().minus(duration(text));
    }
    try {
      return text.contains(":")
          ? OffsetDateTime.parse(text.replace(' ', 'T')).toInstant()
          : LocalDate.parse(text).atStartOfDay().toInstant(ZoneOffset.UTC);
    } catch (DateTimeParseException e) {
      throw new TypeConversionException(
          "'%s' is not a time. Write it with its offset, like 2027-03-01T14:30Z or 2027-03-01T15:30+01:00; as a date in UTC, like 2027-03-01; or as a time ago, like 90m."
              .formatted(text));
    }
  }
}
