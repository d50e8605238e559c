package custody.cli.evidence;

import com.google.common.base.Joiner;
import custody.cli.ConnectionOptions;
import custody.cli.Exit;
import custody.cli.Failure;
import custody.cli.Sites;
import custody.cli.Text;
import custody.cli.input.LabelOptions;
import custody.cli.input.Times.Span;
import custody.cli.output.Listing;
import custody.client.CustodyClient;
import custody.client.audit.Auditor;
import custody.client.audit.Lineage;
import custody.client.audit.StandbyHistory;
import custody.client.audit.Visit;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "visits",
    description = "List which jobs were in which zones, and when, by their verified lineages.",
    footer = {
      "%nJobs that have ended are included. So is a job that was only sent to a zone, whose outcome"
          + " is REFUSED or OFFERED. A zone that may have had its standby copy has the outcome STANDBY."
          + " Without ids it reads as much as an audit does."
    })
final class VisitsCommand implements Runnable {
  @Parameters(
      paramLabel = "JOB",
      description = "The jobs' ids. Default: every job with the labels.")
  List<String> jobs = List.of();

  @Option(names = "--zone", split = ",", paramLabel = "ZONE", description = "Only these zones.")
  List<String> zones = new ArrayList<>();

  @Mixin LabelOptions labels = new LabelOptions();
  @Mixin PeriodOptions period = new PeriodOptions();
  @Mixin ConnectionOptions connection = new ConnectionOptions();
  @Mixin Listing listing = new Listing();

  private final Gaps gaps = new Gaps();
  private long datedOutside;

  @Override
  public void run() {
    Span span = period.get();
    Map<String, String> wanted = labels.get();
    if (!jobs.isEmpty() && !wanted.isEmpty()) {
      throw Failure.badInput("give jobs' ids or --label, not both");
    }
    try (CustodyClient client = connection.open()) {
      zones.forEach(zone -> Sites.zone(client.directory(), zone));
      StandbyHistory standbys = new Auditor(client).standbys();
      listing.print(
          "job zone from until outcome came_from went_to stranded_by",
          "No such job was there.",
          rows -> {
            Consumer<Lineage> each = gaps.around(lineage -> add(lineage, standbys, span, rows));
            if (jobs.isEmpty()) {
              new Auditor(client).lineagesWith(wanted, each);
            } else {
              new Auditor(client).lineages(jobs.stream().distinct().toList(), each);
            }
            gaps.requireNone();
            requireAMatch(wanted);
            requireEveryNote(standbys.incompleteZones());
          });
    }
    if (datedOutside > 0) {
      System.err.println(
          "The list has %s dated outside the period: the job was on its way there, or another record's date puts the visit inside."
              .formatted(Text.count(datedOutside, "visit")));
    }
    System.err.println("Verified " + Text.count(gaps.answered(), "lineage") + ".");
  }

  private void add(Lineage lineage, StandbyHistory standbys, Span span, Listing.Rows rows) {
    var visits = new ArrayList<>(lineage.knownVisits());
    lineage.knownVisits().forEach(held -> visits.addAll(standbys.during(held)));
    for (Visit visit : visits) {
      if ((zones.isEmpty() || zones.contains(visit.zone()))
          && visit.overlaps(span.start(), span.end())) {
        Instant until = visit.until();
        if (!visit.from().isBefore(span.end()) || (until != null && until.isBefore(span.start()))) {
          datedOutside++;
        }
        rows.add(
            visit.job(),
            visit.zone(),
            text(visit.from()),
            text(until),
            visit.outcome(),
            visit.cameFrom(),
            visit.wentTo(),
            until == null ? lineage.strandedBy() : "");
      }
    }
    lineage.requireKnownUntil(span.end());
  }

  private static void requireEveryNote(Set<String> unread) {
    if (!unread.isEmpty()) {
      throw new Failure(
          Exit.NO_ANSWER,
          "the list may lack standbys of %s, which did not answer"
              .formatted(String.join(", ", unread)));
    }
  }

  /** A misspelt label matches no job, and the empty list would then be read as "never". */
  private void requireAMatch(Map<String, String> wanted) {
    if (gaps.answered() == 0 && !wanted.isEmpty()) {
      throw Failure.badInput(
          "the sink has no record of a job with %s; check the spelling",
          Joiner.on(',').withKeyValueSeparator('=').join(wanted));
    }
  }

  private static String text(@Nullable Instant time) {
    return time == null ? "" : Text.time(time.toEpochMilli());
  }
}
