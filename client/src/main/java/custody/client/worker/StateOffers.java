package custody.client.worker;

import custody.api.Footprint;
import custody.api.JobReport;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.SequencedMap;
import java.util.SequencedSet;

/** Offers states to the zone in turn, at a pace that leaves its log free for moves. */
final class StateOffers {
  static final long EVERY_STEPS = 100;
  static final long BYTES_PER_MS = 2 << 10;
  static final long REPEAT_AFTER_MS = 10_000;

  private static final long BURST_BYTES = 1000 * BYTES_PER_MS;

  private final SequencedSet<RunningJob> due = new LinkedHashSet<>();

  /** When to repeat each offer that must not be lost, earliest first. */
  private final SequencedMap<RunningJob, Long> unanswered = new LinkedHashMap<>();

  private long creditBytes = BURST_BYTES;
  private long creditedMs;

  /** A zone that loses its leader and a worker together knows only the size that it has stored. */
  void onConfirmed(RunningJob run) {
    boolean hasGrown = Footprint.of(run.state.size()) > 2 * run.checkpointedBytes;
    if ((hasGrown
            || hasNewerVersionThanAfter(run.checkpointedStep, run)
            || run.step - run.checkpointedStep >= EVERY_STEPS)
        && run.receipt.size() > 0) {
      due.add(run);
    }
  }

  /** J4: if so, `code drop` waits until the zone has stored a later state. */
  private static boolean hasNewerVersionThanAfter(long step, RunningJob run) {
    return run.versionAt(step + 1) != run.versionAt(run.step + 1);
  }

  void onStored(RunningJob run, long step) {
    run.storedStep = Math.max(run.storedStep, step);
    if (!hasNewerVersionThanAfter(run.storedStep, run)) {
      unanswered.remove(run);
    }
  }

  void cancel(RunningJob run) {
    if (!due.isEmpty() || !unanswered.isEmpty()) {
      due.remove(run);
      unanswered.remove(run);
    }
  }

  void offer(ZoneReports zone, long nowMs) {
    creditBytes = Math.min(BURST_BYTES, creditBytes + (nowMs - creditedMs) * BYTES_PER_MS);
    creditedMs = nowMs;
    while (!unanswered.isEmpty() && unanswered.firstEntry().getValue() <= nowMs) {
      due.add(unanswered.pollFirstEntry().getKey());
    }
    while (creditBytes > 0 && !due.isEmpty() && zone.isConnected()) {
      RunningJob run = due.removeFirst();
      boolean wantsAnswer = hasNewerVersionThanAfter(run.storedStep, run);
      if (wantsAnswer) {
        unanswered.putLast(run, nowMs + REPEAT_AFTER_MS);
      }
      JobReport report =
          run.reportWithState(JobReport.Event.CHECKPOINT).setWantsAnswer(wantsAnswer).build();
      zone.add(report);
      creditBytes -= report.getSerializedSize();
      run.checkpointedStep = run.step;
      run.checkpointedBytes = Footprint.of(run.state.size());
    }
  }
}
