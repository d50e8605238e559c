package custody.cli.evidence;

import custody.cli.Failure;
import custody.cli.input.Times;
import custody.cli.input.Times.Span;
import java.time.Instant;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** A period as it is typed. With no option it is all of time. */
final class PeriodOptions {
  @Option(
      names = "--on",
      paramLabel = "TIME",
      converter = Times.AsSpan.class,
      description = "A whole day in UTC, like 2027-03-01, or a minute, like 2027-03-01T14:30Z.")
  @Nullable Span on;

  @Option(
      names = "--from",
      paramLabel = "TIME",
      converter = Times.AsMoment.class,
      description = "Like 2027-03-01T14:30Z, 2027-03-01, or 90m for that long ago. Default: any.")
  @Nullable Instant from;

  @Option(
      names = "--through",
      paramLabel = "TIME",
      converter = Times.AsSpan.class,
      description =
          "The last day, minute or second of the period, all of which it includes. Default: any.")
  @Nullable Span through;

  @Option(
      names = "--until",
      paramLabel = "TIME",
      converter = Times.AsMoment.class,
      description = "The first day or moment after the period.")
  @Nullable Instant until;

  Span get() {
    if (on != null && (from != null || through != null || until != null)) {
      throw Failure.badInput("--on is a whole period, so give no other time with it");
    } else if (through != null && until != null) {
      throw Failure.badInput("give --through or --until, not both");
    } else if (on != null) {
      return on;
    }
    Instant start = from == null ? Instant.MIN : from;
    Instant end = through != null ? through.end() : until != null ? until : Instant.MAX;
    if (end.isBefore(start)) {
      throw Failure.badInput("the period ends before it starts; swap its two times");
    } else if (end.equals(start)) {
      throw Failure.badInput("the period is empty. For one day, use --on");
    }
    return new Span(start, end);
  }
}
