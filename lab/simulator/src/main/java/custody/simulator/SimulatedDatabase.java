package custody.simulator;

import custody.api.Mark;
import custody.api.Payment;
import custody.core.Refused;
import custody.core.sink.SinkLeader;
import custody.core.sink.shipping.Feed;
import custody.promises.Promise;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongConsumer;

/** The database that a shard feeds. It outlasts any restore of the shard. */
final class SimulatedDatabase {
  private static final int FEED_EVERY_MS = 100;
  private static final int IMPORT_ROWS = 7;

  private final Timeline time;
  private final LongConsumer onReleased;
  private final Map<String, Long> lastSteps = new HashMap<>();
  private Feed.Cursor cursor = new Feed.Cursor(0, Mark.getDefaultInstance());
  private boolean isDown;
  private final List<Payment> rows = new ArrayList<>();

  /** The listener hears the sequence of each payment that the database gets. */
  SimulatedDatabase(Timeline time, LongConsumer onReleased) {
    this.onReleased = onReleased;
    this.time = time;
  }

  Mark mark() {
    return cursor.mark();
  }

  void setDown(boolean down) {
    isDown = down;
  }

  /** The leader feeds it until its loop is killed, even once it has been deposed. */
  void feedFrom(SinkLeader leader, Loop loop) {
    poll(leader.feed(() -> cursor.sequence()), loop);
  }

  private void poll(Feed feed, Loop loop) {
    time.after(
        FEED_EVERY_MS,
        () ->
            loop.run(() -> {
              if (!isDown && feed.importsAfter().isPresent()) {
                long after = feed.importsAfter().getAsLong();
                feed.importRows(
                    cursor,
                    rows.stream()
                        .filter(it -> it.getSequence() > after)
                        .limit(IMPORT_ROWS)
                        .toList(),
                    _ -> {});
              } else if (!isDown) {
                takePage(feed);
              }
              poll(feed, loop);
            }));
  }

  private void takePage(Feed feed) {
    Feed.Page page;
    try {
      page = feed.after(cursor);
    } catch (Refused _) {
      return;
    }
    feed.onCompared();
    for (Payment payment : page.payments()) {
      onReleased.accept(payment.getSequence());
      if (!payment.getInDoubt()) {
        rows.add(
            payment.toBuilder()
                .clearStateHash()
                .clearFinishes()
                .clearNextDueMs()
                .clearSetBackMs()
                .clearInput()
                .build());
      }
      Promise.PAID_ONCE.require(
          payment.getStep() == lastSteps.merge(payment.getJob(), 1L, Long::sum),
          "the database got step %d of %s out of turn",
          payment.getStep(),
          payment.getJob());
    }
    cursor = page.next();
  }
}
