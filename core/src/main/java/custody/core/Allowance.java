package custody.core;

import java.util.HashMap;
import java.util.Map;

/**
 * Bounds the bytes of unanswered requests. An owner may hold as much as is still free: half of the
 * whole if it is alone, and less as others take theirs. One that holds nothing is always let in.
 *
 * @param <K> the owner, of which there are few: a caller, or a shard
 */
public final class Allowance<K> {
  /** About what a request costs to remember, beside its own bytes. */
  public static final int BYTES_BESIDE_REQUEST = 1000;

  private final long totalBytes;
  private final String what;
  private final Map<K, Long> taken = new HashMap<>();
  private long total;

  /** {@code what} completes "too many". */
  public Allowance(long totalBytes, String what) {
    this.totalBytes = totalBytes;
    this.what = what;
  }

  /** Counts a request until the returned answer is sent, or throws {@link Refused}. */
  public Answer take(K owner, int requestBytes, Answer answer) {
    long bytes = BYTES_BESIDE_REQUEST + (long) requestBytes;
    long own = taken.getOrDefault(owner, 0L);
    if (own > 0 && own + bytes > totalBytes - total) {
      throw Refused.overloaded(what);
    }
    add(owner, bytes);
    return answer.through(reply -> {
      add(owner, -bytes);
      answer.caller().accept(reply);
    });
  }

  private void add(K owner, long bytes) {
    total += bytes;
    taken.merge(owner, bytes, (old, change) -> old + change == 0 ? null : old + change);
  }
}
