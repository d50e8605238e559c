package custody.core.sink;

import static com.google.common.base.Verify.verify;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import custody.api.Write;
import custody.api.WriteRequest;
import custody.core.Host;
import custody.core.sink.ledger.Steps;
import java.util.ArrayList;
import java.util.List;

/**
 * Holds first payments that have overtaken their Admit, so that they need not cross the link again
 * (R5). It only delays them: each is judged afterwards like any other write.
 */
final class EarlyWrites {
  /** The Admit left at about the same time, so one that is later than this has been lost. */
  static final int HOLD_MS = 250;

  /** For a zone that is alone. It may take as much of the room as is still free. */
  static final int MAX_REQUESTS = 1024;

  private static final int ROOM_BYTES = 32 << 20;

  /** A smaller request counts as this much, since each is looked at after every advance. */
  private static final int LEAST_BYTES = ROOM_BYTES / 2 / MAX_REQUESTS;

  private final class Held {
    final String zone;
    final WriteRequest request;
    final Runnable release;
    final long untilMs = host.monotonicMs() + HOLD_MS;

    /** The writes before this one are no longer early. */
    int next;

    Held(String zone, WriteRequest request, Runnable release) {
      this.zone = zone;
      this.request = request;
      this.release = release;
    }

    int bytes() {
      return Math.max(LEAST_BYTES, request.getSerializedSize());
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

  /** Of the held requests. */
  private final Multiset<String> bytesByZone = HashMultiset.create();

  private boolean advanced;

  EarlyWrites(Steps steps, Host host) {
    this.steps = steps;
    this.host = host;
  }

  /** Runs {@code release} once no write is early or time is up, and at once if there is no room. */
  void hold(String zone, WriteRequest request, Runnable release) {
    var next = new Held(zone, request, release);
    if (request.getArrivals()
        && bytesByZone.count(zone) < ROOM_BYTES - bytesByZone.size()
        && next.isEarly()) {
      held.add(next);
      bytesByZone.add(zone, next.bytes());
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
        bytesByZone.remove(each.zone, each.bytes());
        each.release.run();
        return true;
      });
    }
    advanced = false;
  }

  private boolean awaitsItsEpoch(Write write) {
    return Steps.isHashed(write) && steps.mayOpen(steps.job(write.getJob()), write.getEpoch());
  }

  void checkInvariants() {
    int bytes = 0;
    for (Held each : held) {
      bytes += each.bytes();
    }
    verify(bytes == bytesByZone.size(), "the room for early writes equals those that are held");
  }
}
