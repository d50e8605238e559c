package custody.cli.evidence;

import custody.api.Shards;
import custody.cli.ConnectionOptions;
import custody.cli.Exit;
import custody.cli.Text;
import custody.cli.output.Output;
import custody.cli.output.ProgressBar;
import custody.cli.output.Style;
import custody.cli.output.Table;
import custody.client.CustodyClient;
import custody.client.audit.AuditReport;
import custody.client.audit.Auditor;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Changes nothing, and may run while jobs move. */
@Command(
    name = "audit",
    description = "Check every chain, every zone's tree, and that each job has one holder.")
public final class AuditCommand implements Callable<Integer> {
  @Option(
      names = "--zone",
      paramLabel = "ZONE",
      description = "Only this zone's tree, and the jobs that were ever there.")
  @Nullable String zone;

  @Mixin ConnectionOptions connection = new ConnectionOptions();
  @Mixin Output output = new Output();

  @Override
  public Integer call() {
    AuditReport report;
    try (CustodyClient client = connection.open();
        var progress = new ProgressBar("Auditing", 0)) {
      report = new Auditor(client).audit(zone, (jobs, total) -> progress.update(jobs, total, ""));
    }
    output.show(report, () -> print(report));
    return switch (report.verdict()) {
      case PASSED -> Exit.OK;
      case FAILED -> Exit.FAILED;
      case INCOMPLETE -> Exit.NO_ANSWER;
    };
  }

  private static void print(AuditReport report) {
    if (!report.findings().isEmpty()) {
      var table = new Table("CHECK", "OF", "PROBLEM");
      report.findings().forEach(one -> table.add(one.check(), one.subject(), one.problem()));
      table.print();
    }
    report.unreachable().values().forEach(why -> System.out.println(Text.printable(why)));
    report
        .recovered()
        .forEach((zone, time) ->
            System.out.printf(
                "%s was recovered from a restore at %s, so its tree may lack earlier records.%n",
                zone, time));
    System.out.printf(
        "Checked %s with %s, and %s kept by peers.%n",
        Text.count(report.jobs(), "job"),
        Text.count(report.records(), "record"),
        Text.count(report.checkpoints(), "checkpoint"));
    if (report.underRevokedKeys() > 0) {
      System.out.println(Timeline.restingOnSink(report.underRevokedKeys()));
    }
    if (report.strandedJobs() > 0) {
      System.out.printf(
          "A write-off has stranded %s, which will never pay again.%n",
          Text.count(report.strandedJobs(), "job"));
    }
    if (!report.forkedJobs().isEmpty()) {
      System.out.println(
          "A zone that is written off, or ran on a backup, gave these jobs a second branch that cannot pay: "
              + Text.printable(String.join(", ", report.forkedJobs())));
    }
    System.out.println(
        switch (report.verdict()) {
          case PASSED ->
              Style.GREEN.on("The audit passed")
                  + ": every chain is whole, every tree only grew, and no job has two holders.";
          case FAILED ->
              Style.RED.on("The audit failed") + ": " + Text.count(report.findingCount(), "fault");
          case INCOMPLETE -> Style.RED.on("The audit is incomplete") + Text.printable(gaps(report));
        });
  }

  private static String gaps(AuditReport report) {
    Set<String> unread = report.unreachable().keySet();
    if (unread.isEmpty()) {
      return ": it lacks proof of an Abort in the lineage of %s, since that was signed on a backup, with keys that no longer count."
          .formatted(Text.count(report.incompleteJobs(), "job"));
    }
    List<String> shards = unread.stream().filter(Shards::isSink).toList();
    var gaps = new ArrayList<String>();
    if (!shards.isEmpty()) {
      gaps.add("has not checked the jobs of " + String.join(", ", shards));
    }
    if (shards.size() < unread.size()) {
      gaps.add("lacks records of " + Text.count(report.incompleteJobs(), "job"));
    }
    return ": it could not read %s, and %s."
        .formatted(String.join(", ", unread), String.join(", and ", gaps));
  }
}
