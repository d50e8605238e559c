package custody.drill.check;

import com.google.protobuf.ByteString;
import custody.drill.job.Settlement;

/** The delays between one job's steps. */
record Pace(long firstDelayMs, long stepMs) {
  static Pace of(ByteString firstState, long stepMs) {
    return new Pace(Settlement.step(firstState, 1).delay().toMillis(), stepMs);
  }

  long delayAfterMs(long step) {
    return step == 1 ? firstDelayMs : stepMs;
  }

  /** The sum of the delays between step 1 and this one. */
  long sinceFirstMs(long step) {
    return step < 2 ? 0 : firstDelayMs + (step - 2) * stepMs;
  }
}
