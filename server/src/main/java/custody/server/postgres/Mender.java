package custody.server.postgres;

import com.google.common.base.Stopwatch;
import custody.api.Payment;
import custody.core.sink.shipping.Feed;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;

/**
 * Goes round the rows that have been fed, and puts back any that have gone. A missing step shows in
 * the table itself, so that round is quick. A missing effect shows only beside the ledger.
 */
final class Mender {
  static final Duration EVERY = Duration.ofSeconds(1);
  static final int STEPS_AT_ONCE = 100_000;

  private final Feed feed;
  private final DatabaseTask task;
  private final Stopwatch sinceTurn = Stopwatch.createStarted();
  private final TransactionSize size = new TransactionSize(64 << 10);

  /** How far each round has got, or -1 before the first turn. */
  private long counted = -1;

  private long compared = -1;

  /** Where the slower round ends. It would never catch up with a busy ledger. */
  private long roundEnd;

  private boolean hasJustMended;
  private volatile boolean isMending;

  Mender(Feed feed, DatabaseTask task) {
    this.feed = feed;
    this.task = task;
  }

  /** For any thread. */
  String problem() {
    return isMending ? "some of its rows were deleted, and the sink is feeding them again" : "";
  }

  boolean isDue() {
    return hasJustMended || sinceTurn.elapsed().compareTo(EVERY) >= 0;
  }

  /** {@code fed} is the last payment that the tables should have. */
  void takeTurn(SqlTables tables, long fed) throws InterruptedException {
    sinceTurn.reset().start();
    hasJustMended = false;
    if (counted < 0) {
      // A whole round can take longer than a term.
      counted = compared = ThreadLocalRandom.current().nextLong(fed + 1);
      roundEnd = fed;
    }
    if (compared >= Math.min(fed, roundEnd)) {
      compared = 0;
      roundEnd = fed;
    }
    long after = counted < fed ? counted : 0;
    long through = Math.min(fed, after + STEPS_AT_ONCE);
    counted = tables.lastBeforeGap(after, through);
    isMending = counted < through && !isGivenUp(counted + 1);
    if (counted < through) {
      counted = mendPage(tables, counted, fed);
    }
    counted = counted < fed ? counted : 0;
    compared = mendPage(tables, compared, fed);
  }

  private boolean isGivenUp(long sequence) throws InterruptedException {
    return task.<Boolean>onLoop(done -> done.accept(feed.isGivenUp(sequence)));
  }

  /** Returns how far it got. It passes over what the archive cannot give, until the next round. */
  private long mendPage(SqlTables tables, long after, long fed) throws InterruptedException {
    List<Payment> page = task.onLoop(done -> done.accept(feed.atHand(after, fed)));
    if (page.isEmpty()) {
      return task.<Long>onLoop(done -> done.accept(feed.skipUnreadable(after)));
    }
    List<Payment> missing = tables.lacking(page);
    var some = new ArrayList<Payment>();
    int bytes = 0;
    for (Payment payment : missing) {
      bytes += TransactionSize.bytesOf(payment);
      if (!size.allows(some.size() + 1, bytes)) {
        break;
      }
      some.add(payment);
    }
    if (!some.isEmpty()) {
      isMending = hasJustMended = true;
      size.measure(some, () -> tables.addPayments(some));
    }
    return (some.size() < missing.size() ? some : page).getLast().getSequence();
  }
}
