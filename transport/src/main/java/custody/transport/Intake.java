package custody.transport;

import java.util.HashMap;
import java.util.Map;

/**
 * Bounds the bytes of unanswered calls. An owner may hold as much as is still free: half of the
 * whole if it is alone, and less as others take theirs.
 *
 * @param <K> the owner: a caller, or a destination
 */
public final class Intake<K> {
  private final Map<K, Long> held = new HashMap<>();
  private long freeBytes;

  public Intake(long totalBytes) {
    freeBytes = totalBytes;
  }

  public synchronized boolean take(K owner, long bytes) {
    if (held.getOrDefault(owner, 0L) + bytes > freeBytes) {
      return false;
    }
    giveBack(owner, -bytes);
    return true;
  }

  public synchronized long freeBytes() {
    return freeBytes;
  }

  public synchronized void giveBack(K owner, long bytes) {
    freeBytes += bytes;
    held.compute(
        owner,
        (_, old) -> {
          long left = (old == null ? 0 : old) - bytes;
          return left == 0 ? null : left;
        });
  }
}
