package custody.client.worker;

import com.sun.management.ThreadMXBean;
import java.lang.management.ManagementFactory;
import java.lang.management.MemoryPoolMXBean;
import java.lang.management.MemoryType;
import java.util.List;

/**
 * Says whether a query is filling the heap. Nothing tells how much one thread still holds, so it
 * takes both a heap that is filling and a query that has allocated much.
 */
final class QueryMemory {
  private static final long HEAP_BYTES = Runtime.getRuntime().maxMemory();
  private static final long MUCH_BYTES = HEAP_BYTES / 32;
  private static final double FULL_OF_SURVIVORS = 0.6;
  private static final double FULL_OF_ANYTHING = 0.92;

  private static final ThreadMXBean THREADS =
      ManagementFactory.getPlatformMXBean(ThreadMXBean.class);

  /** Most new objects are garbage. */
  private static final List<MemoryPoolMXBean> SURVIVORS =
      ManagementFactory.getMemoryPoolMXBeans().stream()
          .filter(
              it -> it.getType() == MemoryType.HEAP && !it.getName().matches(".*(Eden|Young).*"))
          .toList();

  private final long threadId = Thread.currentThread().threadId();
  private final long bytesBefore = THREADS.getThreadAllocatedBytes(threadId);
  private long leastSurvivors = Long.MAX_VALUE;

  /** Counts what the thread that made this has allocated since. */
  boolean isRunaway() {
    long survivors = SURVIVORS.stream().mapToLong(it -> it.getUsage().getUsed()).sum();
    leastSurvivors = Math.min(leastSurvivors, survivors);
    if (THREADS.getThreadAllocatedBytes(threadId) - bytesBefore < MUCH_BYTES) {
      return false;
    }
    Runtime heap = Runtime.getRuntime();
    return heap.totalMemory() - heap.freeMemory() > FULL_OF_ANYTHING * HEAP_BYTES
        || (survivors > FULL_OF_SURVIVORS * HEAP_BYTES && survivors > leastSurvivors + MUCH_BYTES);
  }
}
