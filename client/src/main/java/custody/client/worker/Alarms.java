package custody.client.worker;

import java.util.LinkedHashSet;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;

/**
 * Wakes runs once they are due, a slot's worth at a time, so that their payments travel together.
 */
final class Alarms {
  static final long SLOT_MS = 50;

  private final TreeMap<Long, Set<Run>> slots = new TreeMap<>();

  void set(Run run) {
    slots.computeIfAbsent(slot(run), _ -> new LinkedHashSet<>()).add(run);
  }

  void cancel(Run run) {
    slots.computeIfPresent(
        slot(run), (_, runs) -> runs.remove(run) && runs.isEmpty() ? null : runs);
  }

  void ring(long nowMs, Consumer<Run> wake) {
    while (nextMs() <= nowMs) {
      slots.pollFirstEntry().getValue().forEach(wake);
    }
  }

  long nextMs() {
    return slots.isEmpty() ? Long.MAX_VALUE : slots.firstKey();
  }

  private static long slot(Run run) {
    return Math.ceilDiv(run.dueMs, SLOT_MS) * SLOT_MS;
  }
}
