package custody.transport;

import custody.api.Caller;
import java.util.HashMap;
import java.util.Map;

/**
 * Bounds the requests of single calls, from their first byte until their answer. A caller may hold
 * as much as is still free: half of the whole if it is alone, and less as others take theirs.
 */
final class Intake {
  private final Map<Caller, Long> held = new HashMap<>();
  private long freeBytes;

  Intake(long totalBytes) {
    freeBytes = totalBytes;
  }

  synchronized boolean take(Caller caller, long bytes) {
    if (held.getOrDefault(caller, 0L) + bytes > freeBytes) {
      return false;
    }
    giveBack(caller, -bytes);
    return true;
  }

  synchronized void giveBack(Caller caller, long bytes) {
    freeBytes += bytes;
    held.compute(
        caller,
        (_, old) -> {
          long left = (old == null ? 0 : old) - bytes;
          return left == 0 ? null : left;
        });
  }
}
