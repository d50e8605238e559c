package custody.client.worker;

import custody.api.Footprint;
import custody.api.JobReport;
import java.util.LinkedHashSet;
import java.util.SequencedSet;

/** Offers states to the zone in turn, at a pace that leaves its log free for moves. */
final class StateOffers {
  static final long EVERY_STEPS = 100;
  static final long BYTES_PER_MS = 2 << 10;

  private static final long BURST_BYTES = 1000 * BYTES_PER_MS;

  private final SequencedSet<RunningJob> due = new LinkedHashSet<>();
  private long creditBytes = BURST_BYTES;
  private long creditedMs;

  /** A zone that loses its leader and a worker together knows only the size that it has stored. */
  void onConfirmed(RunningJob run) {
    boolean hasGrown = Footprint.of(run.state.size()) > 2 * run.checkpointedBytes;
    // J4: once this state is stored, no replay needs the earlier version.
    boolean isPastAVersion = run.versionAt(run.checkpointedStep + 1) != run.versionAt(run.step + 1);
    if ((hasGrown || isPastAVersion || run.step - run.checkpointedStep >= EVERY_STEPS)
        && run.receipt.size() > 0) {
      due.add(run);
    }
  }

  void cancel(RunningJob run) {
    if (!due.isEmpty()) {
      due.remove(run);
    }
  }

  void offer(ZoneReports zone, long nowMs) {
    creditBytes = Math.min(BURST_BYTES, creditBytes + (nowMs - creditedMs) * BYTES_PER_MS);
    creditedMs = nowMs;
    while (creditBytes > 0 && !due.isEmpty() && zone.isConnected()) {
      RunningJob run = due.removeFirst();
      JobReport report = run.reportWithState(JobReport.Event.CHECKPOINT).build();
      zone.add(report);
      creditBytes -= report.getSerializedSize();
      run.checkpointedStep = run.step;
      run.checkpointedBytes = Footprint.of(run.state.size());
    }
  }
}
