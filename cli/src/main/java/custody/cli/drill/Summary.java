package custody.cli.drill;

import static custody.cli.Text.count;
import static custody.cli.Text.number;
import static java.util.stream.Collectors.joining;

import com.google.common.base.Strings;
import com.google.errorprone.annotations.FormatMethod;
import custody.cli.Text;
import custody.cli.output.Table;
import custody.drill.check.Report;
import custody.drill.check.Spread;
import custody.drill.record.RecordFiles;
import java.nio.file.Path;
import java.util.Locale;
import java.util.Map;

/** The gist of a drill's report, for people. */
final class Summary {
  private static final int MAX_VIOLATIONS_SHOWN = 10;

  private Summary() {}

  static void print(Report report, Path record) {
    figures(report).print();
    System.out.println();
    for (String problem : report.problems()) {
      ("Problem: " + problem).lines().map(Text::printable).forEach(System.out::println);
    }
    report.violations().stream()
        .limit(MAX_VIOLATIONS_SHOWN)
        .map(it -> format("%s, by %s: %s %s", it.promise(), it.check(), it.job(), it.evidence()))
        .forEach(line -> System.out.println(Text.printable(line)));
    System.out.printf(
        "%s in %s and %s. The report is %s.%n",
        report.promisesHeld() ? "The promises held" : count(report.violationCount(), "violation"),
        count(report.checked().jobs(), "job"),
        count(report.checked().records(), "record"),
        new RecordFiles(record).report());
    if (!report.problems().isEmpty()) {
      System.out.println("The drill failed: it could not play the scenario as written.");
    }
  }

  private static Table figures(Report report) {
    var table = new Table();
    table.addIfSet("Build", Strings.nullToEmpty(report.otherBuild()));
    table.add("Moves", moves(report.moves()));
    table.addIfSet("Handoff", spread(report.handoffMs()));
    table.addIfSet("Overhead", spread(report.overheadMs()));
    table.addIfSet("Blackout", spread(report.blackoutMs()));
    table.addIfSet("First payment", spread(report.firstPaymentMs()));
    table.addIfSet("Its overhead", spread(report.firstPaymentOverheadMs()));
    table.addIfSet("Lateness", spread(report.latenessMs()));
    report.drains().forEach(drain -> addDrain(table, drain));
    report.cutOffs().forEach(cutOff -> addCutOff(table, cutOff));
    report
        .takeovers()
        .forEach(it ->
            table.add(
                "Takeover of " + it.zone(),
                format(
                    "%s in %,.1f s, %s stranded",
                    count(it.jobs(), "job"), it.seconds(), number(it.stranded()))));
    Double written = report.cost().writtenBytesPerStateByte();
    if (written != null && !report.drains().isEmpty()) {
      table.add("Written", format("%,.1f times the moved states' bytes, by all replicas", written));
    }
    table.add("Unsettled", number(report.peakUnsettled()) + " at most");
    if (report.settleAfterHealMs() > 0) {
      table.add("After a heal", format("all running in %,.0f ms", report.settleAfterHealMs()));
    }
    if (report.longestStallMs() > 0) {
      table.add(
          "Longest stall", format("%,.0f ms after a fault, of 30 s", report.longestStallMs()));
    }
    report.leaderPauses().stream()
        .mapToDouble(Report.LeaderPause::pauseMs)
        .max()
        .ifPresent(ms -> table.add("Leader lost", format("moves paused %,.0f ms at most", ms)));
    Report.Payments paid = report.payments();
    table.add(
        "Payments",
        format(
            "%,d accepted, %,d stale rejected, %,d doubled, %,d lost, %,d early",
            paid.accepted(), paid.staleRejected(), paid.doubled(), paid.lost(), paid.early()));
    Report.Instructions sent = report.instructions();
    if (sent != null) {
      table.add(
          "Instructions",
          format(
              "%,d acknowledged, %,d not, %,d doubled, %,d lost, %,d reordered; paid in p50 %,.0f ms, p99 %,.0f ms",
              sent.sent(),
              sent.unanswered(),
              sent.doubled(),
              sent.lost(),
              sent.reordered(),
              sent.waitMs().p50(),
              sent.waitMs().p99()));
    }
    Report.Proxies proxies = report.proxies();
    if (proxies != null) {
      table.add(
          "Proxies",
          format(
              "%,d packets: %,d lost by falling behind, %,d over 10 ms late, %,.1f ms at most",
              proxies.packets(), proxies.lost(), proxies.late(), proxies.lagMsMax()));
    }
    return table;
  }

  private static void addDrain(Table table, Report.Drain drain) {
    table.add(
        (drain.undo() ? "Undo for " : "Drain of ") + drain.zone(),
        format(
            "%,d moved, %,d left, %s %.1f s; %s",
            drain.moved(),
            drain.left(),
            drain.cancelled() ? "cancelled after" : "in",
            drain.seconds(),
            spread(drain.handoffMs())));
    Long wire = drain.wireBytes();
    Double share = drain.uplinkShare();
    table.add(
        "  Bytes",
        format("%,.1f MB of states", drain.stateBytes() / 1e6)
            + (share == null ? "" : format(", which fill %.1f%% of the uplink", share * 100))
            + (wire == null ? "" : format("; %,.1f MB sent in all", wire / 1e6)));
    drain
        .blackoutOverFloorMs()
        .forEach((bytes, ms) -> table.add(format("  Stop, %,d B", bytes), overFloor(ms, "job")));
    table.addIfSet("  Lateness", spread(drain.latenessMs()));
    table.addIfSet("  Other moves", overFloor(drain.otherMovesOverFloorMs(), "move"));
  }

  private static String overFloor(Spread ms, String noun) {
    return ms.count() == 0 ? "" : spread(ms) + " over the floor, for " + count(ms.count(), noun);
  }

  private static void addCutOff(Table table, Report.CutOff cutOff) {
    table.add(
        format("Cut-off at %.1f s", cutOff.dueAtMs() / 1e3),
        format(
            "%s: %s after %,d ms, and the latest was %,d ms late",
            count(cutOff.jobs(), "job"),
            cutOff.unpaid() == 0 ? "all had paid" : format("%,d had not paid", cutOff.unpaid()),
            cutOff.allPaidMs(),
            cutOff.latestMs()));
    table.add("  Fell due after", spread(cutOff.dueAfterMs()));
  }

  private static String moves(Report.Moves moves) {
    return format(
            "%,d requested: %,d done, %,d returned, %,d unsettled",
            moves.requested(), moves.done(), moves.returned(), moves.unsettled())
        + reasons("refused", moves.refused())
        + reasons("failed", moves.failures());
  }

  private static String reasons(String verb, Map<String, Long> counts) {
    return counts.entrySet().stream()
        .map(it -> format(", %,d %s (%s)", it.getValue(), verb, it.getKey().replace('_', ' ')))
        .collect(joining());
  }

  private static String spread(Spread ms) {
    return ms.count() == 0
        ? ""
        : format(
            "p50 %,.1f, p99 %,.1f, p99.9 %,.1f, max %,.1f ms",
            ms.p50(), ms.p99(), ms.p999(), ms.max());
  }

  @FormatMethod
  private static String format(String format, Object... arguments) {
    return String.format(Locale.ROOT, format, arguments);
  }
}
