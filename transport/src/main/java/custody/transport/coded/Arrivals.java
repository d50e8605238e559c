package custody.transport.coded;

import custody.api.carrier.Report;
import java.util.TreeMap;

/** Counts datagrams in the order in which they were sent, so that a late one is not a loss. */
final class Arrivals {
  private static final long REORDER_US = 30_000;

  private record Early(int bytes, long at) {}

  private final TreeMap<Long, Early> early = new TreeMap<>();
  private final Report.Builder totals = Report.newBuilder();

  void add(long sequence, int bytes, long now) {
    if (sequence > totals.getSequence() + 1) {
      early.put(sequence, new Early(bytes, now));
    } else {
      count(sequence, bytes, now);
    }
    settle(now);
  }

  /** When the first missing datagram will be given up. */
  long nextLossAt() {
    return early.isEmpty() ? Long.MAX_VALUE : early.firstEntry().getValue().at + REORDER_US;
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
    if (skipped >= 0) {
      totals
          .setSequence(sequence)
          .setArrivedUs(at)
          .setGaps(totals.getGaps() + Long.signum(skipped));
    }
    totals.setDatagrams(totals.getDatagrams() + 1).setBytes(totals.getBytes() + bytes);
  }
}
