package custody.drill.check;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;

import custody.drill.check.Findings.Handoff;
import custody.drill.record.Outage;
import custody.drill.record.Usage;
import custody.drill.scenario.Op;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The report's figures on speed and cost. */
final class Speeds {
  private static final long SECOND_US = 1_000_000;

  /** A deposed leader's return can pause its zone too. */
  private static final long AFTER_FAULT_US = 5 * SECOND_US;

  private final Timeline timeline;
  private final long begunUs;

  /** Drained jobs' too, in the order in which they were heard. */
  private final List<Handoff> all;

  /** Those of {@code move} lines after the warm-up. */
  private final List<Handoff> measured;

  Speeds(Timeline timeline, Collection<Handoff> handoffs) {
    this.timeline = timeline;
    begunUs = timeline.begun.getTimeUs();
    all = handoffs.stream().sorted(Comparator.comparingLong(Handoff::heardUs)).toList();
    measured =
        all.stream().filter(h -> !h.drained() && h.dueUs() >= timeline.measuredFromUs()).toList();
  }

  Spread handoff() {
    return spread(measured);
  }

  Spread overhead() {
    return Spread.ofMicros(measured.stream().mapToLong(this::overheadUs));
  }

  private long overheadUs(Handoff h) {
    return h.durationUs()
        - timeline.links.floorUs(h.from(), h.to(), h.shard(), h.dueUs() - begunUs);
  }

  /** Of the {@code move} lines in a time: each overhead, less what its state needs to cross. */
  Spread overFloor(long fromUs, long untilUs) {
    Links links = timeline.links;
    return Spread.ofMicros(
        measured.stream()
            .filter(h -> h.dueUs() >= fromUs && h.dueUs() <= untilUs)
            .mapToLong(h ->
                overheadUs(h)
                    - links.crossingUs(h.from(), h.to(), h.stateBytes(), h.dueUs() - begunUs)));
  }

  Map<String, Spread> byPrefix() {
    Map<String, List<Handoff>> groups = measured.stream().collect(groupingBy(Handoff::prefix));
    var spreads = new LinkedHashMap<String, Spread>();
    for (Op.Create create : timeline.scenario.jobs().creators()) {
      spreads.put(create.prefix(), spread(groups.getOrDefault(create.prefix(), List.of())));
    }
    return spreads;
  }

  Spread drainHandoff(int line) {
    return spread(drained(line).toList());
  }

  long drainedBytes(int line) {
    return drained(line).mapToLong(Handoff::stateBytes).sum();
  }

  private Stream<Handoff> drained(int line) {
    return all.stream().filter(h -> h.drained() && h.line() == line);
  }

  /** Of {@code move} lines, from the end of the warm-up to when the last fell due. */
  double donePerSecond() {
    long fromUs = timeline.measuredFromUs();
    long untilUs =
        timeline.scenario.timed().reversed().stream()
            .filter(line -> line.op() instanceof Op.Move)
            .mapToLong(line -> begunUs + line.atUs())
            .findFirst()
            .orElse(fromUs);
    long done =
        all.stream()
            .filter(h -> !h.drained() && h.heardUs() >= fromUs && h.heardUs() < untilUs)
            .count();
    return done == 0 ? 0 : round(done * 1e6 / (untilUs - fromUs));
  }

  List<Report.Second> bySecond() {
    List<Handoff> timed = all.stream().filter(h -> h.dueUs() >= begunUs).toList();
    Map<Long, Long> heard =
        timed.stream().collect(groupingBy(h -> second(h.heardUs()), counting()));
    Map<Long, List<Handoff>> due =
        timed.stream().filter(h -> !h.drained()).collect(groupingBy(h -> second(h.dueUs())));
    return LongStream.rangeClosed(0, timed.isEmpty() ? -1 : second(timed.getLast().heardUs()))
        .mapToObj(second ->
            new Report.Second(
                second,
                heard.getOrDefault(second, 0L),
                spread(due.getOrDefault(second, List.of()))))
        .toList();
  }

  private long second(long timeUs) {
    return (timeUs - begunUs) / SECOND_US;
  }

  List<Report.LeaderPause> leaderPauses() {
    var pauses = new ArrayList<Report.LeaderPause>();
    for (Outage outage : timeline.outages) {
      if (outage.getWasLeader() && timeline.scenario.op(outage.getLine()) instanceof Op.Harm harm) {
        String site = Timeline.sitesOf(outage, harm).getFirst();
        pauses.add(
            new Report.LeaderPause(
                outage.getLine(),
                harm.kind().op(),
                site,
                (outage.getBeginUs() - begunUs) / 1e3,
                longestPauseUs(site, outage) / 1e3));
      }
    }
    return pauses;
  }

  /** A gap between two done moves counts only from when some move was waiting. */
  private long longestPauseUs(String site, Outage outage) {
    List<Handoff> done =
        all.stream()
            .filter(h -> h.heardUs() > outage.getBeginUs())
            .filter(h -> h.shard().equals(site) || h.from().equals(site))
            .toList();
    long longestUs = 0;
    long waitingSinceUs = Long.MAX_VALUE;
    for (int i = done.size() - 1; i >= 0; i--) {
      waitingSinceUs = Math.min(waitingSinceUs, done.get(i).dueUs());
      long previousUs = i == 0 ? outage.getBeginUs() : done.get(i - 1).heardUs();
      long fromUs = Math.max(previousUs, waitingSinceUs);
      if (fromUs < outage.getEndUs() + AFTER_FAULT_US) {
        longestUs = Math.max(longestUs, done.get(i).heardUs() - fromUs);
      }
    }
    return longestUs;
  }

  Report.Cost cost() {
    Usage usage = timeline.usage;
    if (usage == null) {
      return new Report.Cost(null, null, null, null, null, null, null);
    }
    LongSummaryStatistics states =
        all.stream()
            .filter(h -> h.heardUs() >= timeline.measuredFromUs())
            .mapToLong(Handoff::stateBytes)
            .summaryStatistics();
    long moves = states.getCount();
    int replicasPerMove = 2 * timeline.scenario.cluster().replicas();
    return new Report.Cost(
        per(usage.getCpuUs() / 1e3, moves),
        per((double) usage.getSignatures(), moves),
        per((double) usage.getReplicaRssBytesMax(), 1 << 20),
        per((double) usage.getDiskBytes(), moves),
        per((double) usage.getDiskBytes(), moves * replicasPerMove),
        per(usage.getDrillCpuUs() / 1e3, moves),
        per((double) usage.getWrittenBytes(), states.getSum()));
  }

  private static @Nullable Double per(double total, long count) {
    return count == 0 ? null : round(total / count);
  }

  static double round(double value) {
    return Math.rint(value * 1e4) / 1e4;
  }

  private static Spread spread(List<Handoff> handoffs) {
    return Spread.ofMicros(handoffs.stream().mapToLong(Handoff::durationUs));
  }
}
