package custody.core.sink.delivery;

import custody.api.Decision;
import java.time.Instant;

/** An operator decides about a step in doubt, or a kept answer, only once. */
public final class Decisions {
  private Decisions() {}

  /**
   * Why a second decision is refused, or empty if it is a retry of the call that made the first.
   */
  public static String refusalAfter(Decision first, String verb, Decision second) {
    return first.getCallId() == second.getCallId() && first.getCallId() != 0
        ? ""
        : "%s %s it at %s: %s"
            .formatted(
                first.getBy(), verb, Instant.ofEpochMilli(first.getTimeMs()), first.getReason());
  }
}
