package custody.core.sink;

import custody.api.Write;
import custody.api.WriteRequest;
import custody.core.Host;
import java.util.ArrayList;
import java.util.List;

/**
 * Holds first payments that have overtaken their Admit, so that they need not cross the link again
 * (R5). It only delays them: each is judged afterwards like any other write.
 */
final class EarlyWrites {
  /** The Admit left at about the same time, so one that is later than this has been lost. */
  static final int HOLD_MS = 250;

  static final int MAX_REQUESTS = 1024;
  private static final int MAX_BYTES = 16 << 20;

  private final class Held {
    final WriteRequest request;
    final Runnable release;
    final long untilMs = host.monotonicMs() + HOLD_MS;

    /** The writes before this one are no longer early. */
    int next;

    Held(WriteRequest request, Runnable release) {
      this.request = request;
      this.release = release;
    }

    boolean isEarly() {
      while (next < request.getWritesCount() && !awaitsItsEpoch(request.getWrites(next))) {
        next++;
      }
      return next < request.getWritesCount();
    }
  }

  private final Steps steps;
  private final Host host;
  private final List<Held> held = new ArrayList<>();
  private long bytes;
  private boolean advanced;

  EarlyWrites(Steps steps, Host host) {
    this.steps = steps;
    this.host = host;
  }

  /** Runs {@code release} once no write is early or time is up, and at once if there is no room. */
  void hold(WriteRequest request, Runnable release) {
    var next = new Held(request, release);
    if (request.getArrivals()
        && held.size() < MAX_REQUESTS
        && bytes < MAX_BYTES
        && next.isEarly()) {
      held.add(next);
      bytes += request.getSerializedSize();
    } else {
      release.run();
    }
  }

  void onAdvanced() {
    advanced = true;
  }

  void flush() {
    long nowMs = host.monotonicMs();
    if (!held.isEmpty() && (advanced || held.getFirst().untilMs <= nowMs)) {
      held.removeIf(each -> {
        if (each.untilMs > nowMs && each.isEarly()) {
          return false;
        }
        bytes -= each.request.getSerializedSize();
        each.release.run();
        return true;
      });
    }
    advanced = false;
  }

  private boolean awaitsItsEpoch(Write write) {
    return Steps.isHashed(write) && steps.mayOpen(steps.job(write.getJob()), write.getEpoch());
  }
}
