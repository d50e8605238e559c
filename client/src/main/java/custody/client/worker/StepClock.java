package custody.client.worker;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import java.lang.management.ManagementFactory;
import java.lang.management.ThreadInfo;
import java.lang.management.ThreadMXBean;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/**
 * The time that one call of a step has itself taken: what it has computed, slept or waited for
 * something outside. Waiting for a core, or for a lock that a computing step holds, is not its
 * doing.
 */
final class StepClock {
  private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();

  private final long thread;
  private long cpuNanos;
  private long computedNanos;
  private long waitedMs;

  /** A thread that waits for a class to be initialized passes for one that waits for a core. */
  private long stillMs;

  StepClock(long thread) {
    this.thread = thread;
    this.cpuNanos = THREADS.getThreadCpuTime(thread);
  }

  /** Judges the time that has passed by what the thread is doing now. */
  void tick(long passedMs, LongPredicate isInAStep) {
    long nowNanos = THREADS.getThreadCpuTime(thread);
    ThreadInfo info = THREADS.getThreadInfo(thread);
    if (nowNanos >= 0 && isComputing(info)) {
      computedNanos += nowNanos - cpuNanos;
      stillMs = nowNanos == cpuNanos ? stillMs + passedMs : 0;
    } else if (info == null
        || !isInAStep.test(info.getLockOwnerId())
        || !isComputing(THREADS.getThreadInfo(info.getLockOwnerId()))) {
      waitedMs += passedMs;
    }
    cpuNanos = nowNanos;
  }

  long takenMs() {
    return NANOSECONDS.toMillis(computedNanos) + waitedMs;
  }

  boolean hasOutlasted(long timeoutMs) {
    return Math.max(takenMs(), stillMs) >= timeoutMs;
  }

  private static boolean isComputing(@Nullable ThreadInfo info) {
    return info != null && info.getThreadState() == Thread.State.RUNNABLE && !info.isInNative();
  }
}
