package custody.drill.check;

import custody.api.CustodyRecord;
import custody.api.Head;
import custody.api.Payment;
import custody.drill.scenario.Line;
import custody.drill.scenario.Op;
import custody.drill.scenario.Scenario;
import custody.lineage.Succession;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.LongAccumulator;
import java.util.concurrent.atomic.LongAdder;

/** A lost zone's protected jobs all run elsewhere. Many threads may check jobs at once. */
final class TakeoverChecks {
  /** What came of the first {@code fence} line of one zone. */
  private static final class Tally {
    final long atUs;
    final LongAdder jobs = new LongAdder();
    final LongAdder stranded = new LongAdder();
    final LongAccumulator lastUs = new LongAccumulator(Math::max, 0);

    Tally(long atUs) {
      this.atUs = atUs;
    }
  }

  private final Timeline timeline;
  private final Findings findings;
  private final Set<String> lost;
  private final Set<Op> protectedAtStart = new HashSet<>();
  private final Map<String, Tally> byZone = new LinkedHashMap<>();

  TakeoverChecks(Timeline timeline, Findings findings) {
    this.timeline = timeline;
    this.findings = findings;
    Scenario scenario = timeline.scenario;
    this.lost = scenario.lostZones();
    for (Line line : scenario.timed()) {
      if (line.op() instanceof Op.Fence fence) {
        byZone.putIfAbsent(fence.zone(), new Tally(line.atUs()));
      }
    }
    if (lost.size() == 1 && byZone.size() == 1 && protectsEveryJob(scenario)) {
      scenario.setUp().forEach(line -> protectedAtStart.add(line.op()));
    }
  }

  private static boolean protectsEveryJob(Scenario scenario) {
    return scenario.ops(Op.Policy.class).findAny().isEmpty()
        && scenario.timed().stream().noneMatch(line -> line.op() instanceof Op.Standby)
        && scenario
            .ops(Op.Standby.class)
            .map(Op.Standby::zone)
            .toList()
            .containsAll(scenario.zones());
  }

  /** Whether the job's next record could come only from a lost zone, or by a takeover. */
  boolean isStranded(History history) {
    return Succession.involves(history.facts().getAtSink().getHead(), lost);
  }

  void check(History history) {
    Head head = history.facts().getAtSink().getHead();
    if (isStranded(history) && protectedAtStart.contains(history.creator())) {
      findings.violation(
          Check.PROTECTED_JOB_SURVIVES,
          history.job(),
          "its chain ends at %s's %s",
          head.getZone(),
          head.getType());
    }
    byZone.forEach((zone, tally) -> {
      tally.stranded.add(Succession.involves(head, Set.of(zone)) ? 1 : 0);
      history.chain().takeovers().stream()
          .filter(takeover -> isFrom(zone, takeover, history.chain()))
          .findFirst()
          .ifPresent(takeover -> {
            tally.jobs.increment();
            tally.lastUs.accumulate(resumedUs(history, takeover));
          });
    });
  }

  private static boolean isFrom(String zone, CustodyRecord takeover, Chain chain) {
    return takeover.getPeer().equals(zone)
        || chain.transfers().stream()
            .anyMatch(it -> takeover.equals(it.opening()) && it.seal().getPeer().equals(zone));
  }

  /** When the job had replayed, and had paid if it was due by then. */
  private static long resumedUs(History history, CustodyRecord takeover) {
    long epoch = takeover.getEpoch();
    Map.Entry<Long, Long> start = history.startedUs().ceilingEntry(epoch);
    long startedUs = start == null ? takeover.getTimeMs() * 1000 : start.getValue();
    Payment paid = history.ledger().firstFrom(epoch);
    return paid != null && history.dueUs(epoch) <= startedUs
        ? Math.max(startedUs, paid.getTimeMs() * 1000)
        : startedUs;
  }

  List<Report.Takeover> report() {
    var takeovers = new ArrayList<Report.Takeover>();
    byZone.forEach((zone, tally) -> {
      long tookUs = Math.max(0, tally.lastUs.get() - timeline.begun.getTimeUs() - tally.atUs);
      takeovers.add(
          new Report.Takeover(
              zone, tally.jobs.sum(), tally.stranded.sum(), Speeds.round(tookUs / 1e6)));
    });
    return takeovers;
  }
}
