package custody.transport.coded;

import custody.api.carrier.Report;
import java.util.TreeMap;

/** Counts datagrams in the order in which they were sent, so that a late one is not a loss. */
final class DatagramCounter {
  private static final long LEAST_REORDER_US = 30_000;
  private static final long MOST_REORDER_US = 500_000;
  private static final double REMEMBERED_US = 20_000_000;
  private static final int GAPS_REMEMBERED = 256;

  private record Early(int bytes, long at) {}

  private final TreeMap<Long, Early> early = new TreeMap<>();
  private final Report.Builder totals = Report.newBuilder();

  /** When the datagram after each recent gap came. */
  private final TreeMap<Long, Long> gapEnds = new TreeMap<>();

  /** How long after a later one a datagram has lately come. A loss takes that long to show. */
  private double lateUs;

  private long lastAt;

  void add(long sequence, int bytes, long now) {
    lateUs *= Math.max(0, 1 - (now - lastAt) / REMEMBERED_US);
    lastAt = now;
    if (sequence <= totals.getSequence()) {
      var end = gapEnds.higherEntry(sequence);
      lateUs = Math.max(lateUs, end == null ? 0 : 1.25 * (now - end.getValue()));
    }
    if (sequence > totals.getSequence() + 1) {
      early.put(sequence, new Early(bytes, now));
    } else {
      count(sequence, bytes, now);
    }
    settle(now);
  }

  /** When the first missing datagram will be given up. */
  long nextLossAt() {
    long reorderUs = Math.clamp((long) lateUs, LEAST_REORDER_US, MOST_REORDER_US);
    return early.isEmpty() ? Long.MAX_VALUE : early.firstEntry().getValue().at + reorderUs;
  }

  long bytes() {
    return totals.getBytes();
  }

  long gaps() {
    return totals.getGaps();
  }

  Report.Builder report(long now) {
    settle(now);
    return totals.clone().setHeldUs(now - totals.getArrivedUs());
  }

  private void settle(long now) {
    while (!early.isEmpty()
        && (early.firstKey() == totals.getSequence() + 1 || now >= nextLossAt())) {
      var first = early.pollFirstEntry();
      count(first.getKey(), first.getValue().bytes, first.getValue().at);
    }
  }

  private void count(long sequence, int bytes, long at) {
    long skipped = sequence - totals.getSequence() - 1;
    if (skipped > 0) {
      gapEnds.put(sequence, at);
      if (gapEnds.size() > GAPS_REMEMBERED) {
        gapEnds.pollFirstEntry();
      }
    }
    if (skipped >= 0) {
      totals
          .setSequence(sequence)
          .setArrivedUs(at)
          .setGaps(totals.getGaps() + Long.signum(skipped));
    }
    totals.setDatagrams(totals.getDatagrams() + 1).setBytes(totals.getBytes() + bytes);
  }
}
