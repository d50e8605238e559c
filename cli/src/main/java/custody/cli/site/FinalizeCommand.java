package custody.cli.site;

import static custody.client.CustodyClient.await;

import custody.api.Caller;
import custody.api.FinalizeReply;
import custody.api.FinalizeRequest;
import custody.api.Refusal;
import custody.api.Reply;
import custody.api.Request;
import custody.cli.ConnectionOptions;
import custody.cli.Exit;
import custody.cli.Failure;
import custody.cli.Sites;
import custody.cli.output.Output;
import custody.cli.zone.SiteReports;
import custody.client.CustodyClient;
import custody.core.Format;
import custody.server.health.Releases;
import custody.server.health.SiteReport;
import custody.transport.Directory;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code custody finalize}. It needs the certificate of each site's own operator. */
@Command(
    name = "finalize",
    description = "End a site's upgrade, so that it uses this release's format.",
    footer =
        "%nEvery replica of the site must be running this release. Afterwards none can go back to"
            + " an earlier one. It is safe to repeat.")
public final class FinalizeCommand implements Runnable {
  private static final int FORMAT = Format.NEWEST.number();

  @Parameters(
      arity = "1..*",
      paramLabel = "SITE",
      description = "A zone, sink for all its shards, or a shard like sink-1-of-4.")
  List<String> sites = new ArrayList<>();

  @Option(names = "--dry-run", description = "Check, and change nothing.")
  boolean dryRun;

  enum DueTimes {
    KEEP,
    REPAIR
  }

  @Option(
      names = "--due-times",
      paramLabel = "keep|repair",
      description =
          "If a shard asks for it: keep every due time, or delay the jobs that 0.4.0 may have"
              + " brought forward.")
  @Nullable DueTimes dueTimes;

  @Mixin ConnectionOptions connection = new ConnectionOptions();
  @Mixin Output output = new Output();

  private record Finalized(String site, int formatBefore, int format, boolean dryRun) {}

  @Override
  public void run() {
    try (CustodyClient client = connection.open()) {
      Directory directory = client.directory();
      List<String> names = sites.stream().flatMap(it -> expand(directory, it)).distinct().toList();
      List<SiteReport> reports =
          names.stream().map(name -> SiteReports.find(client, name, client.timeout())).toList();
      requireReady(client, reports);
      Sites.each(names, name -> finalizeSite(client, name));
    }
  }

  private static Stream<String> expand(Directory directory, String name) {
    return name.equals(Caller.SINK) ? directory.shards().sites().stream() : Stream.of(name);
  }

  /** Each leader checks this too, but by then other sites may have been finalized. */
  private void requireReady(CustodyClient client, List<SiteReport> reports) {
    var refusals = new ArrayList<String>();
    for (SiteReport report : reports) {
      List<String> missing = Releases.missing(report.replicas(), FORMAT);
      if (report.format() < FORMAT && !missing.isEmpty()) {
        refusals.add(Releases.refusal(report.name(), FORMAT, missing) + ".");
      }
      if (report.sink() != null && !report.sink().getNoOffsiteLog().isEmpty()) {
        refusals.add(report.name() + " " + report.sink().getNoOffsiteLog() + ".");
      }
    }
    if (!refusals.isEmpty()) {
      String why = String.join("\n", refusals);
      try {
        Sites.each(
            dryRun ? List.of() : reports.stream().map(SiteReport::name).toList(),
            site -> stopLateCopies(client, site));
      } catch (Failure e) {
        throw new Failure(e.exitCode(), why + "\n" + e.getMessage());
      }
      throw Failure.failed("%s%nNothing was changed.", why);
    }
  }

  /** An earlier run's call may still be on its way. Any answer to a dry run stops it. */
  private static void stopLateCopies(CustodyClient client, String site) {
    var request = FinalizeRequest.newBuilder().setFormat(FORMAT).setDryRun(true);
    Reply reply =
        await(
            client.exchange(
                site, Request.newBuilder().setFinalize(request).build(), client.timeout()));
    if (reply.getRefusal().getCode() == Refusal.Code.RESOURCE_EXHAUSTED) {
      throw new Failure(Exit.NO_ANSWER, site + ": " + reply.getRefusal().getMessage());
    }
  }

  private void finalizeSite(CustodyClient client, String site) {
    var request = FinalizeRequest.newBuilder().setFormat(FORMAT).setDryRun(dryRun);
    if (dueTimes != null) {
      request.setRepairDueTimes(dueTimes == DueTimes.REPAIR);
    }
    FinalizeReply reply = await(client.finalizeSite(site, request.build()));
    var result = new Finalized(site, reply.getFormatBefore(), reply.getFormat(), dryRun);
    output.say(result, describe(result));
  }

  private static String describe(Finalized it) {
    if (it.formatBefore() == it.format()) {
      return "%s already has format %d.".formatted(it.site(), it.format());
    }
    return it.dryRun()
        ? "%s can go from format %d to %d. Nothing was changed."
            .formatted(it.site(), it.formatBefore(), it.format())
        : "%s has gone from format %d to %d. Its replicas can no longer run an earlier release."
            .formatted(it.site(), it.formatBefore(), it.format());
  }
}
