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

  /**
   * A message costs as much as dozens of payments, so a long sleep may run 1% over to share one.
   */
  static final long WIDE_SLOT_MS = 250;

  private final TreeMap<Long, Set<Run>> slots = new TreeMap<>();

  void set(Run run, long nowMs, long waitMs) {
    long slotMs = waitMs >= 100 * WIDE_SLOT_MS ? WIDE_SLOT_MS : SLOT_MS;
    run.alarmMs = Math.ceilDiv(nowMs + waitMs, slotMs) * slotMs;
    slots.computeIfAbsent(run.alarmMs, _ -> new LinkedHashSet<>()).add(run);
  }

  void cancel(Run run) {
    slots.computeIfPresent(
        run.alarmMs, (_, runs) -> runs.remove(run) && runs.isEmpty() ? null : runs);
  }

  void ring(long nowMs, Consumer<Run> wake) {
    while (nextMs() <= nowMs) {
      slots.pollFirstEntry().getValue().forEach(wake);
    }
  }

  long nextMs() {
    return slots.isEmpty() ? Long.MAX_VALUE : slots.firstKey();
  }
}
