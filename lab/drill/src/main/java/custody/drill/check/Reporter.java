package custody.drill.check;

import com.google.common.base.Strings;
import com.google.common.collect.Maps;
import custody.api.DrainInfo;
import custody.drill.check.Findings.Samples;
import custody.drill.record.Audit;
import custody.drill.record.Begun;
import custody.drill.record.RecordFiles;
import custody.drill.record.Relayed;
import custody.drill.record.Usage;
import custody.drill.scenario.Line;
import custody.drill.scenario.Op;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Makes the checks that are not about one job's history, and puts the report together. */
record Reporter(
    Timeline timeline,
    Findings findings,
    Lateness lateness,
    TakeoverChecks takeovers,
    InstructionChecks instructions) {
  Report report() {
    var speeds = new Speeds(timeline, findings.handoffs);
    List<Report.Drain> drains = checkDrains(speeds);
    Report.Audits audits = checkAudits();
    Spread afterHeal = findings.settlementsAfterHeal.spread();
    Begun begun = timeline.begun;
    Usage usage = timeline.usage;
    Report.Carriers carriers =
        usage == null
            ? null
            : new Report.Carriers(usage.getQuicMessages(), usage.getGrpcMessages());
    return new Report(
        RecordFiles.FORMAT,
        Strings.emptyToNull(begun.getOtherVersion()),
        findings.violations(),
        findings.violationCount(),
        problems(carriers),
        moves(),
        speeds.handoff(),
        speeds.overhead(),
        findings.blackouts.spread(),
        findings.firstPayments.spread(),
        findings.firstPaymentOverheads.spread(),
        lateness.spread(),
        speeds.byPrefix(),
        blackoutByPrefix(),
        lateness.byPrefix(),
        drains,
        lateness.cutOffs(),
        takeovers.report(),
        instructions.report(),
        timeline.peakUnsettled,
        afterHeal.max(),
        findings.longestStallUs.get() / 1e3,
        new Report.Caught(
            afterHeal, findings.admittedBeforeHeal.sum(), findings.returnedAfterCut.sum()),
        new Report.Payments(
            findings.accepted.sum(),
            Math.max(0, timeline.staleRejected() - findings.probes.sum()),
            findings.doubled.sum(),
            findings.lost.sum(),
            findings.early.sum()),
        audits,
        speeds.cost(),
        carriers,
        proxies(),
        speeds.donePerSecond(),
        speeds.leaderPauses(),
        findings.refusals.spread(),
        findings.sendLags.spread(),
        new Report.Checked(findings.jobs.sum(), findings.records.sum(), findings.probes.sum()),
        seconds(begun.getSetUpBeganUs(), begun.getTimeUs()),
        begun.getTimeUs() / 1000,
        speeds.bySecond());
  }

  /** The proxies hide TCP's windows and losses, so a run that fell back to it would flatter. */
  private List<String> problems(Report.@Nullable Carriers carriers) {
    var problems = new ArrayList<>(timeline.problems);
    if (carriers != null
        && carriers.grpc() > carriers.quic()
        && timeline.scenario.ops(Op.Link.class).allMatch(Op.Link::udp)) {
      problems.add("Most messages between sites went over gRPC, though no link blocks UDP.");
    }
    return problems;
  }

  private Report.Moves moves() {
    return new Report.Moves(
        timeline.scenario.ops(Op.Move.class).count(),
        findings.done.sum(),
        findings.returned.sum(),
        findings.failed.values().stream().reduce(0L, Long::sum),
        findings.unsettled.sum(),
        new TreeMap<>(findings.refused),
        new TreeMap<>(findings.failed));
  }

  private List<Report.Drain> checkDrains(Speeds speeds) {
    var drains = new ArrayList<Report.Drain>();
    for (Line line : timeline.scenario.lines().toList()) {
      if (line.op() instanceof Op.Drain drain) {
        Timeline.DrainNews news = timeline.drainsByLine.get(line.number());
        if (news == null || !news.ended()) {
          if (!timeline.scenario.lostZones().contains(drain.zone())) {
            findings.violation(
                Check.DRAIN_ENDS, "", "the drain on line %d was never heard to end", line.number());
          }
        } else if (leavesZoneEmpty(line, drain)) {
          checkEmptied(drain.zone(), news.drain().getLeft());
        }
        if (news != null) {
          drains.add(drain(line.number(), drain, news, speeds));
        }
      }
    }
    return drains;
  }

  private boolean leavesZoneEmpty(Line line, Op.Drain drain) {
    boolean isUndone =
        timeline
            .scenario
            .lines()
            .anyMatch(later ->
                later.number() > line.number()
                    && later.op() instanceof Op.Drain it
                    && it.undoes()
                    && it.zone().equals(drain.zone()));
    return drain.labels().isEmpty() && !drain.undoes() && !isUndone;
  }

  private Report.Drain drain(int line, Op.Drain op, Timeline.DrainNews news, Speeds speeds) {
    String zone = op.zone();
    long begunUs = timeline.begun.getTimeUs();
    long stateBytes = speeds.drainedBytes(line);
    Double capacity =
        timeline.links.capacityBytes(zone, news.dueUs() - begunUs, news.heardUs() - begunUs);
    Map<Integer, Samples> bySize = findings.drainedOverFloor.getOrDefault(line, Map.of());
    return new Report.Drain(
        zone,
        news.drain().getMoved(),
        news.drain().getLeft(),
        news.drain().getState() == DrainInfo.State.CANCELLED,
        op.undoes(),
        seconds(news.dueUs(), news.heardUs()),
        speeds.drainHandoff(line),
        stateBytes,
        timeline.wireBytesByLine.get(line),
        capacity == null ? null : Speeds.round(stateBytes / capacity),
        new TreeMap<>(Maps.transformValues(bySize, Samples::spread)),
        lateness.duringDrain(line),
        speeds.overFloor(news.dueUs(), news.heardUs()),
        timeline.limitsByLine.getOrDefault(line, Map.of()));
  }

  private Map<String, Spread> blackoutByPrefix() {
    var spreads = new LinkedHashMap<String, Spread>();
    for (Op.Create create : timeline.scenario.jobs().creators()) {
      Samples blackouts = findings.blackoutsByPrefix.getOrDefault(create.prefix(), new Samples());
      spreads.put(create.prefix(), blackouts.spread());
    }
    return spreads;
  }

  private Report.@Nullable Proxies proxies() {
    Relayed relayed = timeline.relayed;
    return relayed == null
        ? null
        : new Report.Proxies(
            relayed.getPackets(),
            relayed.getLost(),
            relayed.getLate(),
            relayed.getLagUsMax() / 1e3);
  }

  /** The zone has been closed since, so whatever it holds now, the drain left behind. */
  private void checkEmptied(String zone, long left) {
    long held = findings.heldByZone.getOrDefault(zone, 0L);
    if (held > left) {
      findings.violation(
          Check.DRAIN_NAMES_WHAT_IS_LEFT,
          "",
          "%s's drain says that it left %d jobs, and the zone holds %d",
          zone,
          left,
          held);
    }
  }

  private Report.Audits checkAudits() {
    List<Audit> failed = timeline.audits.stream().filter(a -> !a.getFailure().isEmpty()).toList();
    for (Audit audit : failed) {
      findings.violation(
          Check.AUDIT_VERIFIES, audit.getJob(), "line %d: %s", audit.getLine(), audit.getFailure());
    }
    return new Report.Audits(timeline.audits.size() - failed.size(), failed.size());
  }

  private static double seconds(long fromUs, long toUs) {
    return Speeds.round((toUs - fromUs) / 1e6);
  }
}
