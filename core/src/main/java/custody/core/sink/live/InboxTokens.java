package custody.core.sink.live;

import custody.api.Reply;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Map;
import java.util.Queue;
import java.util.function.Consumer;
import java.util.function.LongConsumer;

/**
 * J8: turns away an instruction or a skip that was on its way while its caller looked at the job. A
 * zone's calls carry a fencing token, which a look replaces. No stream outlasts a term, so nothing
 * of this is logged.
 */
final class InboxTokens {
  private record Look(long afterCalls, Runnable read) {}

  private final Map<String, Long> byZone = new HashMap<>();
  private final Queue<Look> looks = new ArrayDeque<>();
  private long last;
  private long begunCalls;
  private long appliedCalls;

  /** The tokens must differ from those of other terms. None is 0 or 1. */
  InboxTokens(long random) {
    last = (random >>> 2) + 1;
  }

  /** Any token will do until the zone's first look in this term. */
  boolean isStale(String zone, long token) {
    return byZone.getOrDefault(zone, token) != token;
  }

  /** Counts a call that goes into the log. Returns what must hear that it is applied. */
  Consumer<Reply.Builder> counting(Consumer<Reply.Builder> onApplied) {
    begunCalls++;
    return reply -> {
      appliedCalls++;
      onApplied.accept(reply);
      while (!looks.isEmpty() && looks.element().afterCalls() <= appliedCalls) {
        looks.remove().read().run();
      }
    };
  }

  /** Gives {@code read} the zone's token, once no call with an earlier one can take effect. */
  void look(String zone, long shown, LongConsumer read) {
    long token =
        byZone.compute(zone, (_, present) -> present != null && present == shown ? shown : ++last);
    if (appliedCalls == begunCalls) {
      read.accept(token);
    } else {
      looks.add(new Look(begunCalls, () -> read.accept(token)));
    }
  }
}
