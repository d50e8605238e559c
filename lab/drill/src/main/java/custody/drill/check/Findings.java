package custody.drill.check;

import com.google.errorprone.annotations.FormatMethod;
import com.google.errorprone.annotations.FormatString;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.LongAccumulator;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.LongStream;

/** What the checks find, from many threads. */
final class Findings {
  private static final int MAX_VIOLATIONS_KEPT = 1000;

  /**
   * A move that was heard done.
   *
   * @param line the move's or the drain's
   * @param shard the job's
   */
  record Handoff(
      int line,
      boolean drained,
      String prefix,
      int stateBytes,
      String from,
      String to,
      String shard,
      long dueUs,
      long heardUs) {
    long durationUs() {
      return heardUs - dueUs;
    }
  }

  /** Durations, in microseconds. */
  static final class Samples {
    private final LongStream.Builder values = LongStream.builder();

    synchronized void add(long valueUs) {
      values.add(valueUs);
    }

    /** May be called once. */
    synchronized Spread spread() {
      return Spread.ofMicros(values.build());
    }
  }

  final LongAdder jobs = new LongAdder();
  final LongAdder records = new LongAdder();
  final LongAdder probes = new LongAdder();
  final LongAdder accepted = new LongAdder();
  final LongAdder doubled = new LongAdder();
  final LongAdder lost = new LongAdder();
  final LongAdder early = new LongAdder();
  final LongAdder done = new LongAdder();
  final LongAdder returned = new LongAdder();
  final LongAdder unsettled = new LongAdder();
  final LongAdder admittedBeforeHeal = new LongAdder();
  final LongAdder returnedAfterCut = new LongAdder();
  final LongAccumulator longestStallUs = new LongAccumulator(Math::max, 0);
  final Map<String, Long> refused = new ConcurrentHashMap<>();
  final Map<String, Long> failed = new ConcurrentHashMap<>();
  final Map<String, Long> heldByZone = new ConcurrentHashMap<>();
  final Queue<Handoff> handoffs = new ConcurrentLinkedQueue<>();
  final Samples blackouts = new Samples();
  final Map<String, Samples> blackoutsByPrefix = new ConcurrentHashMap<>();

  /** Drained jobs' blackouts over their floors, by the drain's line and the size of the state. */
  final Map<Integer, Map<Integer, Samples>> drainedOverFloor = new ConcurrentHashMap<>();

  final Samples firstPayments = new Samples();
  final Samples firstPaymentOverheads = new Samples();
  final Samples settlementsAfterHeal = new Samples();
  final Samples refusals = new Samples();
  final Samples sendLags = new Samples();

  private final List<Report.Violation> violations = new ArrayList<>();
  private long violationCount;

  @FormatMethod
  synchronized void violation(
      Check check, String job, @FormatString String evidence, Object... arguments) {
    if (violationCount++ < MAX_VIOLATIONS_KEPT) {
      violations.add(
          new Report.Violation(check.promise(), check, job, evidence.formatted(arguments)));
    }
  }

  synchronized List<Report.Violation> violations() {
    return violations.stream()
        .sorted(Comparator.comparing(Report.Violation::check).thenComparing(Report.Violation::job))
        .toList();
  }

  synchronized long violationCount() {
    return violationCount;
  }
}
