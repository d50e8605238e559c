package custody.drill.check;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Maps;
import custody.api.Payment;
import custody.drill.scenario.Op;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.atomic.LongAccumulator;
import java.util.concurrent.atomic.LongAdder;

/**
 * How late steps were paid. Due times are worked out from each job's own delays, so a sink that put
 * them off would not hide it. The run ends with the drill's last count of a shard's payments,
 * before its copying of the evidence loads the sink. Thread-safe.
 */
final class Lateness {
  /** The steps that were due at some moment of a drain, and not paid by then. */
  private record During(long fromMs, long untilMs, Histogram steps) {}

  /** The second steps of the jobs that have one {@code due_at_ms}. */
  private static final class CutOff {
    final Histogram dueAfter = new Histogram();
    final LongAdder unpaid = new LongAdder();
    final LongAccumulator latestMs = new LongAccumulator(Math::max, Long.MIN_VALUE);
    final LongAccumulator lastPaidMs = new LongAccumulator(Math::max, Long.MIN_VALUE);
  }

  private final Timeline timeline;
  private final Histogram all = new Histogram();
  private final Map<String, Histogram> byPrefix = new LinkedHashMap<>();
  private final Map<Integer, During> byDrainLine = new HashMap<>();
  private final Map<Integer, CutOff> byDueAtMs = new TreeMap<>();

  /** The timeline must be complete. */
  Lateness(Timeline timeline) {
    this.timeline = timeline;
    for (Op.Create create : timeline.scenario.jobs().creators()) {
      byPrefix.put(create.prefix(), new Histogram());
      create.dueAtMs().ifPresent(atMs -> byDueAtMs.putIfAbsent(atMs, new CutOff()));
    }
    timeline.drainsByLine.forEach((line, news) ->
        byDrainLine.put(
            line, new During(news.dueUs() / 1000, news.heardUs() / 1000, new Histogram())));
  }

  void measure(History history) {
    if (history.chain().opening(1) == null) {
      return;
    }
    long endMs = timeline.lastCountUs(timeline.shardOf(history.job())) / 1000;
    long firstDueMs = history.firstDueMs(timeline.sharedClock());
    List<Payment> payments = history.periodicPayments();
    for (long step = 1; ; step++) {
      long dueMs = firstDueMs + history.pace().sinceFirstMs(step);
      if (dueMs > endMs) {
        return;
      }
      boolean isPaid = step <= payments.size();
      long paidMs = isPaid ? payments.get((int) step - 1).getTimeMs() : endMs;
      add(history.creator(), dueMs, paidMs);
      if (step == 2 && history.creator().dueAtMs().isPresent()) {
        int atMs = history.creator().dueAtMs().getAsInt();
        CutOff cutOff = requireNonNull(byDueAtMs.get(atMs));
        cutOff.dueAfter.add(dueMs - unixMs(atMs));
        cutOff.unpaid.add(isPaid ? 0 : 1);
        cutOff.latestMs.accumulate(paidMs - dueMs);
        cutOff.lastPaidMs.accumulate(paidMs);
      }
    }
  }

  private void add(Op.Create creator, long dueMs, long paidMs) {
    if (dueMs < timeline.measuredFromUs() / 1000) {
      return;
    }
    all.add(paidMs - dueMs);
    requireNonNull(byPrefix.get(creator.prefix())).add(paidMs - dueMs);
    for (During drain : byDrainLine.values()) {
      if (dueMs <= drain.untilMs() && paidMs >= drain.fromMs()) {
        drain.steps().add(paidMs - dueMs);
      }
    }
  }

  Spread spread() {
    return all.spread();
  }

  Map<String, Spread> byPrefix() {
    return new LinkedHashMap<>(Maps.transformValues(byPrefix, Histogram::spread));
  }

  Spread duringDrain(int line) {
    return requireNonNull(byDrainLine.get(line)).steps().spread();
  }

  /** Without those that the run did not reach. */
  List<Report.CutOff> cutOffs() {
    return byDueAtMs.entrySet().stream()
        .filter(entry -> entry.getValue().dueAfter.spread().count() > 0)
        .map(entry -> report(entry.getKey(), entry.getValue()))
        .toList();
  }

  private Report.CutOff report(int atMs, CutOff cutOff) {
    Spread dueAfter = cutOff.dueAfter.spread();
    return new Report.CutOff(
        atMs,
        dueAfter.count(),
        cutOff.unpaid.sum(),
        cutOff.lastPaidMs.get() - unixMs(atMs),
        cutOff.latestMs.get(),
        dueAfter);
  }

  private long unixMs(int atMs) {
    return timeline.begun.getTimeUs() / 1000 + atMs;
  }
}
