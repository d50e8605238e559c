package custody.simulator;

import custody.core.DiskRoom;
import custody.core.log.Entry;

/**
 * The disk of a site's replicas. Each entry takes its size at once, and what it erases comes free
 * only at the next compaction. It is ample until a test limits it.
 */
final class SimulatedDisk {
  private static final int COMPACT_EVERY_MS = 60_000;

  private final SimulatedSite<?> site;
  private long bytes = 1L << 48;
  private long marginBytes = DiskRoom.MARGIN_BYTES;
  private long usedBytes;
  private long leastFreeBytes = Long.MAX_VALUE;
  private boolean compacts;

  SimulatedDisk(SimulatedSite<?> site) {
    this.site = site;
  }

  /** Leaves it that margin, and so much more. */
  void limit(long margin, long spareBytes) {
    if (!compacts) {
      compacts = true;
      keepCompacting();
    }
    marginBytes = margin;
    bytes = usedBytes + margin + spareBytes;
  }

  long freeBytes() {
    return bytes - usedBytes;
  }

  long marginBytes() {
    return marginBytes;
  }

  /** A real replica would have exited if this is negative. */
  long leastFreeBytes() {
    return Math.min(leastFreeBytes, freeBytes());
  }

  void onCommitted(Entry entry) {
    usedBytes += entry.getSerializedSize();
  }

  private void keepCompacting() {
    leastFreeBytes = leastFreeBytes();
    usedBytes =
        site.store().rows().entrySet().stream()
            .mapToLong(row -> row.getKey().size() + row.getValue().size())
            .sum();
    site.world.time.after(COMPACT_EVERY_MS, this::keepCompacting);
  }
}
