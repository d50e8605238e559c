package custody.client.worker;

import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Wakes runs once they are due, a slot's worth at a time, so that their payments travel together.
 */
final class Alarms {
  static final long SLOT_MS = 50;

  /**
   * A message costs as much as dozens of payments, so a long sleep may run 1% over to share one.
   */
  static final long WIDE_SLOT_MS = 250;

  /** More than two readings of the clocks differ by chance. */
  private static final long LEAP_MS = 1000;

  /** A list, and not a set, so that a sleep allocates nothing that lasts. */
  static final class Slot {
    private long dueMs;
    private final List<RunningJob> runs = new ArrayList<>();

    private Slot(long dueMs) {
      this.dueMs = dueMs;
    }
  }

  private final TreeMap<Long, Slot> slots = new TreeMap<>();

  /** How far the wall clock was ahead of the monotonic one, when both were last read. */
  private @Nullable Long wallAheadMs;

  /**
   * The monotonic clock stands still while its machine is suspended, and the wall clock then leaps.
   * If that was only set, runs wake too soon, and the sink says how long is left.
   */
  void onWallClock(long wallMs, long nowMs) {
    long leaptMs = wallAheadMs == null ? 0 : wallMs - nowMs - wallAheadMs;
    wallAheadMs = wallMs - nowMs;
    if (leaptMs > LEAP_MS) {
      List<Slot> all = List.copyOf(slots.values());
      slots.clear();
      for (Slot slot : all) {
        slot.dueMs -= leaptMs;
        slots.put(slot.dueMs, slot);
      }
    }
  }

  void set(RunningJob run, long nowMs, long waitMs) {
    long slotMs = waitMs >= 100 * WIDE_SLOT_MS ? WIDE_SLOT_MS : SLOT_MS;
    if (run.arriving && waitMs < SLOT_MS) {
      // Its move has delayed it already.
      slotMs = 1;
    }
    Slot slot = slots.computeIfAbsent(Math.ceilDiv(nowMs + waitMs, slotMs) * slotMs, Slot::new);
    run.alarm = slot;
    run.alarmIndex = slot.runs.size();
    slot.runs.add(run);
  }

  /** Has a sleeping run wake after at most this long. */
  void shorten(RunningJob run, long nowMs, long waitMs) {
    if (run.alarm != null && run.alarm.dueMs > nowMs + waitMs) {
      cancel(run);
      set(run, nowMs, waitMs);
    }
  }

  static boolean ringsBy(RunningJob run, long timeMs) {
    return run.alarm != null && run.alarm.dueMs <= timeMs;
  }

  void cancel(RunningJob run) {
    Slot slot = run.alarm;
    if (slot == null) {
      return;
    }
    run.alarm = null;
    RunningJob last = slot.runs.removeLast();
    if (run.alarmIndex < slot.runs.size()) {
      last.alarmIndex = run.alarmIndex;
      slot.runs.set(run.alarmIndex, last);
    } else if (slot.runs.isEmpty()) {
      slots.remove(slot.dueMs);
    }
  }

  void ring(long nowMs, Consumer<RunningJob> wake) {
    while (nextMs() <= nowMs) {
      for (RunningJob run : slots.pollFirstEntry().getValue().runs) {
        run.alarm = null;
        wake.accept(run);
      }
    }
  }

  long nextMs() {
    return slots.isEmpty() ? Long.MAX_VALUE : slots.firstKey();
  }
}
