package custody.cli.process;

import com.google.common.util.concurrent.Uninterruptibles;
import com.sun.management.HotSpotDiagnosticMXBean;
import com.sun.management.VMOption;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.function.LongSupplier;

/**
 * Gives a zone's replica a heap that fits the jobs it holds.
 *
 * <p>G1 has no target size. It resizes the heap only after marking it, to keep a set share free,
 * and counts garbage as in use. With one share for every size, a big zone's drain either marks
 * without end, or a small zone's heap grows for as long as its drains last. So this class changes
 * the share while the process runs. journal/collectors.md has the measurements.
 */
final class HeapSize {
  private static final long MIB = 1 << 20;

  /** For all but the jobs, with a young generation. */
  private static final long BASE_BYTES = 96 * MIB;

  /** Beyond this, more room for a drain's garbage saves few pauses. */
  private static final long MOST_DRAIN_BYTES = 256 * MIB;

  /** A heap that is past its target grows only if it is nearly full. */
  private static final int LEAST_FREE_PERCENT = 10;

  private static final int MOST_FREE_PERCENT = 35;

  /** G1 may resize twice between two looks, so no one step may be large. */
  private static final int LARGEST_STEP_PERCENT = 50;

  /** A drain needs its room until its last job has left. */
  private static final Duration KEEP = Duration.ofMinutes(1);

  private static final Duration LOOK_EVERY = Duration.ofMillis(250);

  private static final String LEAST_FREE = "MinHeapFreeRatio";
  private static final String MOST_FREE = "MaxHeapFreeRatio";

  /** The shares of the heap that G1 keeps free, in percent. */
  record FreeShare(int least, int most) {}

  private long peakJobBytes;
  private long peakNanos;

  /** Returns at once. It does nothing with another collector, or if the operator set a share. */
  static void follow(LongSupplier jobBytes) {
    Thread.ofPlatform().name("heap-size").daemon().start(() -> run(jobBytes));
  }

  private static void run(LongSupplier jobBytes) {
    var jvm = ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class);
    if (!Boolean.parseBoolean(jvm.getVMOption("UseG1GC").getValue())
        || jvm.getVMOption(LEAST_FREE).getOrigin() != VMOption.Origin.DEFAULT
        || jvm.getVMOption(MOST_FREE).getOrigin() != VMOption.Origin.DEFAULT) {
      return;
    }
    var size = new HeapSize();
    FreeShare inForce = null;
    while (true) {
      FreeShare next =
          size.shareFor(
              jobBytes.getAsLong(), Runtime.getRuntime().totalMemory(), System.nanoTime());
      if (!next.equals(inForce)) {
        inForce = next;
        // The JVM refuses a least share above the most.
        jvm.setVMOption(LEAST_FREE, Integer.toString(LEAST_FREE_PERCENT));
        jvm.setVMOption(MOST_FREE, Integer.toString(next.most()));
        jvm.setVMOption(LEAST_FREE, Integer.toString(next.least()));
      }
      Uninterruptibles.sleepUninterruptibly(LOOK_EVERY);
    }
  }

  /** Below the target, even a full heap grows no further than that, and none shrinks. */
  FreeShare shareFor(long jobBytes, long heapBytes, long nowNanos) {
    if (jobBytes >= peakJobBytes || nowNanos - peakNanos > KEEP.toNanos()) {
      peakJobBytes = jobBytes;
      peakNanos = nowNanos;
    }
    long target = BASE_BYTES + 2 * peakJobBytes + Math.min(3 * peakJobBytes, MOST_DRAIN_BYTES);
    if (heapBytes > target) {
      return new FreeShare(LEAST_FREE_PERCENT, MOST_FREE_PERCENT);
    }
    long lackedPercent = 100 * (target - heapBytes) / target;
    return new FreeShare(Math.clamp(lackedPercent, LEAST_FREE_PERCENT, LARGEST_STEP_PERCENT), 100);
  }
}
