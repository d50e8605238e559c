package custody.cli.evidence;

import custody.api.CustodyRecord;
import custody.cli.ConnectionOptions;
import custody.cli.Exit;
import custody.cli.Failure;
import custody.cli.Text;
import custody.cli.input.Times;
import custody.cli.input.Times.Span;
import custody.cli.output.Listing;
import custody.client.CustodyClient;
import custody.client.audit.Auditor;
import custody.client.audit.Lineage;
import custody.client.audit.Whereabouts;
import custody.lineage.SaltTags;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Objects;
import picocli.CommandLine.Command;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "where", description = "Say where jobs were at a time, by their verified lineages.")
final class WhereCommand implements Runnable {
  private static final Duration CLOCK_SKEW = Duration.ofMinutes(5);

  /** Every record was written before now, though its zone's clock may have dated it later. */
  static final class AsSpanOrEnd implements ITypeConverter<Span> {
    @Override
    public Span convert(String text) {
      if (text.equals("now")) {
        return new Span(Instant.MAX, Instant.MAX);
      }
      Span typed = new Times.AsSpan().convert(text);
      return text.contains(":") ? Span.moment(typed.start()) : typed;
    }
  }

  @Parameters(paramLabel = "JOB", arity = "1..*", description = "The jobs' ids.")
  List<String> jobs = List.of();

  @Option(
      names = "--at",
      paramLabel = "TIME",
      required = true,
      converter = AsSpanOrEnd.class,
      description =
          "Like 2027-03-01T14:30Z, now, or 90m for that long ago. A date, like 2027-03-01, lists every place on that day in UTC.")
  Span span = new Span(Instant.EPOCH, Instant.EPOCH);

  @Mixin ConnectionOptions connection = new ConnectionOptions();
  @Mixin Listing listing = new Listing();

  @Override
  public void run() {
    Instant time = span.start();
    if (!time.equals(Instant.MAX) && time.isAfter(Instant.now().plus(CLOCK_SKEW))) {
      throw Failure.badInput("%s is in the future, which no lineage shows. Use --at now", time);
    }
    try (CustodyClient client = connection.open()) {
      listing.print(
          "job state zone destination epoch since requested_by reason since_stranded_by",
          "No jobs.",
          rows -> {
            var gaps = new Gaps();
            new Auditor(client).lineages(jobs, gaps.around(lineage -> add(lineage, rows)));
            gaps.requireNone();
          });
    }
  }

  private void add(Lineage lineage, Listing.Rows rows) {
    // What is known is listed even if the whole answer then fails as incomplete.
    lineage.knownDuring(span.start(), span.end()).forEach(at -> add(lineage, at, rows));
    List<Whereabouts> places = lineage.during(span.start(), span.end());
    if (span.isMoment() && places.size() > 1) {
      throw new Failure(
          Exit.NO_ANSWER,
          "incomplete: the clocks of the zones of %s disagree about that time, so each place that it may have been in is listed"
              .formatted(lineage.job()));
    }
  }

  private static void add(Lineage lineage, Whereabouts at, Listing.Rows rows) {
    var since = Objects.requireNonNullElse(at.since(), CustodyRecord.getDefaultInstance());
    rows.add(
        lineage.job(),
        at.state(),
        at.zone(),
        at.destination(),
        since.getEpoch(),
        at.since() == null ? "" : Text.time(since.getTimeMs()),
        since.getRequestedBy(),
        SaltTags.reasonToShow(since),
        lineage.strandedBy());
  }
}
