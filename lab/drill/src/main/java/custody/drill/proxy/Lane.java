package custody.drill.proxy;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.grpc.SynchronizationContext;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.ScheduledExecutorService;

/**
 * One direction of a relayed stream. Messages may be lost or repeated. Signals (the stream's start
 * and its end) are not, but wait out a cut. For use in its synchronization context.
 */
final class Lane {
  private final Link link;
  private final SynchronizationContext serial;
  private final ScheduledExecutorService scheduler;
  private final Queue<Runnable> heldSignals = new ArrayDeque<>();

  Lane(Link link, SynchronizationContext serial, ScheduledExecutorService scheduler) {
    this.link = link;
    this.serial = serial;
    this.scheduler = scheduler;
  }

  void message(Runnable deliver) {
    // A message cannot overtake the start of its stream.
    for (int copies = heldSignals.isEmpty() ? link.copies() : 0; copies > 0; copies--) {
      deliver.run();
    }
  }

  void signal(Runnable deliver) {
    heldSignals.add(deliver);
    if (heldSignals.size() == 1) {
      release(0);
    }
  }

  private void release(int losses) {
    if (link.outage().dark()) {
      long wait = link.retransmitNanos(losses + 1);
      var _ = serial.schedule(() -> release(losses + 1), wait, NANOSECONDS, scheduler);
      return;
    }
    while (!heldSignals.isEmpty()) {
      heldSignals.remove().run();
    }
  }
}
