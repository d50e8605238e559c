package custody.core.leader;

import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.SequencedSet;
import java.util.function.LongSupplier;
import java.util.function.ToLongFunction;

/**
 * Tells a flood of moves from a burst, and in a flood keeps the line to each destination short.
 *
 * <p>A flood begins when more than a burst is under way and some of it is late, and lasts while
 * moves are refused or a long line is late. Each destination then has only as many under way as it
 * has been finishing in {@link #WAIT_MS}, so by Little's law that is how long they take.
 */
final class Admission {
  static final int BURST = 20_480;
  static final int WAIT_MS = 500;

  /** A slow zone is flooded by fewer, if their line still grows after a cut would have shown. */
  static final int STALE_BURST = 4096;

  static final int STALE_MS = 3000;

  /** Always allowed, so that a destination which has been idle can show its pace. */
  static final int LEAST_UNDER_WAY = 256;

  /** Longer than a client backs off. */
  static final int CALM_AFTER_MS = 2000;

  private static final int CUT_AFTER_MS = 2 * Link.IDLE_PING_MS;

  /** In a flood, a site that falls silent may only be busy. It is given this much longer. */
  static final int DOUBT_MS = 5000;

  private static final double PACE_MEMORY_MS = 1000;

  private final LongSupplier clockMs;
  private final ToLongFunction<String> silenceMs;
  private final Map<String, Line> lines = new HashMap<>();
  private long floodedUntilMs = Long.MIN_VALUE;

  /** {@code silenceMs} says for how long a fault may have held up the moves to a zone. */
  Admission(LongSupplier clockMs, ToLongFunction<String> silenceMs) {
    this.clockMs = clockMs;
    this.silenceMs = silenceMs;
  }

  /** Whether to refuse a new move. Saying yes prolongs the flood. */
  boolean refuses(String to) {
    Line line = isFlooded() ? lines.get(to) : null;
    if (line == null || !line.isLong()) {
      return false;
    }
    floodedUntilMs = clockMs.getAsLong() + CALM_AFTER_MS;
    return true;
  }

  Ticket take(String to) {
    Line line = lines.computeIfAbsent(to, _ -> new Line());
    line.age();
    line.takesPerMs += 1 / PACE_MEMORY_MS;
    var ticket = new Ticket(line);
    if (!line.isExcused) {
      line.underWay.add(ticket);
    }
    return ticket;
  }

  void tick() {
    int underWay = 0;
    boolean isLate = false;
    boolean isStale = false;
    for (var entry : lines.entrySet()) {
      Line line = entry.getValue();
      long silentMs = silenceMs.applyAsLong(entry.getKey());
      line.review(silentMs >= CUT_AFTER_MS);
      underWay += line.underWay.size();
      if (line.isLong()) {
        // Only up to the last word from the zone, since a cut takes a while to show.
        long waitedMs = line.waitedMs() - (isFlooded() ? 0 : silentMs);
        isLate |= waitedMs > WAIT_MS;
        isStale |= waitedMs > STALE_MS && line.takesPerMs > line.endsPerMs;
      }
    }
    if ((isLate && (underWay > BURST || isFlooded())) || (isStale && underWay > STALE_BURST)) {
      floodedUntilMs = clockMs.getAsLong() + CALM_AFTER_MS;
    }
  }

  private boolean isFlooded() {
    return clockMs.getAsLong() < floodedUntilMs;
  }

  /** One move's place in its line. */
  final class Ticket {
    private final Line line;
    private final long takenMs = clockMs.getAsLong();

    private Ticket(Line line) {
      this.line = line;
    }

    void end() {
      line.underWay.remove(this);
      line.age();
      line.endsPerMs += 1 / PACE_MEMORY_MS;
    }
  }

  private final class Line {
    SequencedSet<Ticket> underWay = new LinkedHashSet<>();
    double takesPerMs;
    double endsPerMs;
    boolean isExcused;
    private long agedMs = clockMs.getAsLong();
    private long reachedMs = clockMs.getAsLong();

    /** What waits out a fault is no sign of overload, either then or once the fault has healed. */
    void review(boolean isCutOff) {
      if (!isCutOff) {
        reachedMs = clockMs.getAsLong();
        isExcused = false;
      } else if (!isExcused && (!isFlooded() || clockMs.getAsLong() - reachedMs > DOUBT_MS)) {
        isExcused = true;
        underWay = new LinkedHashSet<>();
      }
    }

    boolean isLong() {
      age();
      return underWay.size() >= Math.max(LEAST_UNDER_WAY, endsPerMs * WAIT_MS);
    }

    long waitedMs() {
      return clockMs.getAsLong() - underWay.getFirst().takenMs;
    }

    void age() {
      long nowMs = clockMs.getAsLong();
      double kept = StrictMath.exp((agedMs - nowMs) / PACE_MEMORY_MS);
      takesPerMs *= kept;
      endsPerMs *= kept;
      agedMs = nowMs;
    }
  }
}
