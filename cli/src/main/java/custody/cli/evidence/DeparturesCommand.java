package custody.cli.evidence;

import custody.api.CustodyRecord;
import custody.cli.ConnectionOptions;
import custody.cli.Errors;
import custody.cli.Exit;
import custody.cli.Failure;
import custody.cli.Text;
import custody.cli.input.Times;
import custody.cli.output.Listing;
import custody.client.CustodyClient;
import custody.client.audit.Auditor;
import custody.client.audit.Departure;
import custody.lineage.LineageException;
import java.util.Set;
import java.util.TreeSet;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(
    name = "departures",
    description = "List what left a zone in a period: where to, who asked, why, and the outcome.")
final class DeparturesCommand implements Runnable {
  @Parameters(paramLabel = "ZONE", description = "The zone that they left.")
  String zone = "";

  @Mixin PeriodOptions period = new PeriodOptions();
  @Mixin ConnectionOptions connection = new ConnectionOptions();
  @Mixin Listing listing = new Listing();

  private final Set<String> silentDestinations = new TreeSet<>();

  @Override
  public void run() {
    Times.Span span = period.get();
    if (span.isMoment()) {
      throw Failure.badInput("that is one moment, and no period. For the time since, use --from");
    }
    try (CustodyClient client = connection.open()) {
      listing.print(
          "time job epoch to outcome requested_by reason verdict_reason",
          "Nothing left " + zone + " in that period.",
          rows ->
              new Auditor(client)
                  .departures(zone, span.start(), span.end(), one -> add(one, rows)));
    } catch (LineageException e) {
      throw new Failure(Exit.FAILED, Errors.messageOf(e));
    }
    if (!silentDestinations.isEmpty()) {
      throw new Failure(
          Exit.NO_ANSWER,
          "incomplete: some outcomes are unknown, for want of the records of "
              + String.join(", ", silentDestinations));
    }
  }

  private void add(Departure departure, Listing.Rows rows) {
    CustodyRecord seal = departure.seal();
    CustodyRecord verdict = departure.verdict();
    if (departure.outcome() == Departure.Outcome.UNKNOWN) {
      silentDestinations.add(seal.getPeer());
    }
    rows.add(
        Text.time(seal.getTimeMs()),
        seal.getJob(),
        seal.getEpoch(),
        departure.destination(),
        departure.outcome(),
        seal.getRequestedBy(),
        seal.getReason(),
        verdict == null ? "" : verdict.getReason());
  }
}
