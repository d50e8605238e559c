package custody.core.leader;

import custody.core.Refused;
import java.util.ArrayDeque;
import java.util.Iterator;
import java.util.Queue;
import java.util.function.Consumer;
import java.util.function.LongSupplier;

/** Goes through all of a zone's jobs in slices, so that a costly rule delays no move. */
final class Scans {
  static final int MAX_SCANS = 8;
  static final int SLICE_MS = 5;

  private record Scan(Iterator<String> jobs, Consumer<String> visitor, Runnable onDone) {}

  private final LongSupplier clockMs;
  private final Queue<Scan> unfinished = new ArrayDeque<>();

  Scans(LongSupplier clockMs) {
    this.clockMs = clockMs;
  }

  /** A short one is done before this returns. */
  void start(Iterable<String> jobs, Consumer<String> visitor, Runnable onDone) {
    if (unfinished.size() >= MAX_SCANS) {
      throw Refused.overloaded("rules are being tried on the zone's jobs");
    }
    advance(new Scan(jobs.iterator(), visitor, onDone));
  }

  /** They take turns. */
  void tick() {
    if (!unfinished.isEmpty()) {
      advance(unfinished.remove());
    }
  }

  private void advance(Scan scan) {
    long endMs = clockMs.getAsLong() + SLICE_MS;
    while (scan.jobs().hasNext() && clockMs.getAsLong() < endMs) {
      scan.visitor().accept(scan.jobs().next());
    }
    if (scan.jobs().hasNext()) {
      unfinished.add(scan);
    } else {
      scan.onDone().run();
    }
  }
}
