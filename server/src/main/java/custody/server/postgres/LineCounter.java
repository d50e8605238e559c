package custody.server.postgres;

import com.google.common.base.Stopwatch;
import custody.api.Payment;
import custody.core.sink.shipping.Feed;
import java.util.List;

/**
 * Fills in the number of lines of each step that an earlier release fed. A reader waits at such a
 * step, and most readers are near the end. So it goes round the table in spans, from the newest to
 * the oldest, and pauses only after one that needed nothing.
 */
final class LineCounter {
  private static final int WAIT_MS = 200;

  /** Autovacuum gives way only to one who has waited for {@code deadlock_timeout}, which is 1 s. */
  static final int LONG_WAIT_MS = 1500;

  private static final int TURNS_PER_LONG_WAIT = 30;

  private final Feed feed;
  private final DatabaseTask task;
  private final int span;
  private final Stopwatch sinceTurn = Stopwatch.createStarted();

  /** The present span follows {@code start}, and is done through {@code reached}. */
  private long start;

  private long reached;
  private long end;
  private boolean isBusy = true;
  private long turns;

  LineCounter(Feed feed, DatabaseTask task, int span) {
    this.feed = feed;
    this.task = task;
    this.span = span;
  }

  /** Call it when something else has changed the tables, as a restore does. */
  void startOver() {
    start = reached = end = 0;
    isBusy = true;
  }

  boolean isDue() {
    return isBusy || sinceTurn.elapsed().compareTo(Mender.EVERY) >= 0;
  }

  /** {@code fed} is the last payment that the tables should have. */
  void takeTurn(SqlTables tables, long fed) throws InterruptedException {
    sinceTurn.reset().start();
    int waitMs = turns++ % TURNS_PER_LONG_WAIT == 0 ? LONG_WAIT_MS : WAIT_MS;
    if (!tables.tryToAddLines(waitMs)) {
      isBusy = false;
      return;
    }
    var _ = tables.tryToAddIds(waitMs);
    if (reached >= end) {
      end = start > 0 ? start : fed;
      start = reached = Math.max(0, end - span);
    }
    long after = tables.lastBeforeUncounted(reached, end);
    reached = after < end ? countPage(tables, after, end) : end;
    isBusy = after < end;
  }

  /** Returns how far it got. It passes over what the archive cannot give, until the next round. */
  private long countPage(SqlTables tables, long after, long through) throws InterruptedException {
    List<Payment> page = task.onLoop(done -> done.accept(feed.atHand(after, through)));
    if (page.isEmpty()) {
      return task.<Long>onLoop(done -> done.accept(feed.skipUnreadable(after)));
    }
    tables.countLines(page);
    return page.getLast().getSequence();
  }
}
