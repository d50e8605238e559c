package custody.core.sink.live;

import static custody.core.sink.PayingSink.START_MS;
import static org.assertj.core.api.Assertions.assertThat;

import custody.api.LiveState;
import custody.api.SinkJob;
import custody.api.StepInput;
import custody.api.Write;
import custody.core.MemoryStore;
import custody.core.sink.Ledger;
import custody.core.sink.time.Offset;
import org.junit.jupiter.api.Test;

final class LiveStepTest {
  private static final long MINUTE_MS = 60_000;
  private static final long AHEAD_MS = 50 * MINUTE_MS;

  /** A job's time never goes back, so each instant before that date is raised to it. */
  @Test
  void aJobThatHasSeenAFastDateStillWaitsForEachEarlierInstant() {
    long fastMs = START_MS + AHEAD_MS;
    var ledger = new Ledger(new MemoryStore());
    ledger.putJob(
        SinkJob.newBuilder()
            .setJob("a")
            .setLastStep(1)
            .setLive(LiveState.newBuilder().setTimeMs(fastMs).setUntilMs(fastMs))
            .setDueMs(fastMs)
            .build());
    var step =
        new LiveStep(
            ledger.inboxes(), ledger.find("a"), Offset.exact(0), /* splitsAnyInbox= */ true);

    long dueMs =
        step.take(
            Write.newBuilder().setUntilMs(START_MS + 5 * MINUTE_MS).build(),
            StepInput.newBuilder().setTimeMs(fastMs).build(),
            new LiveStep.Date(fastMs, AHEAD_MS));

    assertThat(dueMs).isEqualTo(fastMs + 5 * MINUTE_MS);
  }
}
