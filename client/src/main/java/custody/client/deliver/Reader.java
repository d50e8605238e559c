package custody.client.deliver;

import com.google.protobuf.ByteString;
import custody.api.Limits;
import custody.api.ListDelayedRequest;
import custody.api.ListInDoubtRequest;
import custody.api.ListPaymentsRequest;
import custody.api.Payment;
import custody.api.Reply;
import custody.api.Request;
import java.util.HashMap;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Fills a turn's queues from the ledger, from delayed jobs' steps, and from released steps in
 * doubt.
 */
final class Reader {
  private static final Logger LOG = LoggerFactory.getLogger(Reader.class);

  /** How soon it asks again while the ledger has unshipped payments, and while it has none. */
  private static final int BUSY_MS = 20;

  private static final int IDLE_MS = 100;
  private static final int AFTER_REFUSAL_MS = 500;
  private static final int PAGES_AT_ONCE = 4;
  private static final int DELAYED_AT_ONCE = 64;
  private static final int RELEASED_EVERY_MS = 1000;
  private static final int RELEASED_AFTER_FAILURE_MS = 10_000;

  private final BiConsumer<Request.Builder, Consumer<Reply>> shard;
  private final long turn;
  private final Queues queues;
  private final LongSupplier clockMs;

  /** Null once it has listed the jobs that earlier turns delayed. */
  private @Nullable ByteString delayedFrom = ByteString.EMPTY;

  /** Those that have come, by the sequence that each follows. */
  private final Map<Long, Reply> pages = new HashMap<>();

  private int pagesWanted = 1;
  private long readAtMs = Long.MIN_VALUE;
  private int delayedReads;
  private long releasedSteps;
  private ByteString releasedFrom = ByteString.EMPTY;
  private long releasedAtMs = Long.MIN_VALUE;
  private boolean isRoundListed;
  private String problem = "";

  Reader(
      BiConsumer<Request.Builder, Consumer<Reply>> shard,
      long turn,
      Queues queues,
      LongSupplier clockMs) {
    this.shard = shard;
    this.turn = turn;
    this.queues = queues;
    this.clockMs = clockMs;
  }

  void onReleasedSteps(long count) {
    releasedSteps = count;
  }

  void read() {
    if (clockMs.getAsLong() >= readAtMs && !queues.isFull()) {
      readAtMs = Long.MAX_VALUE;
      if (delayedFrom == null) {
        readLedger();
      } else {
        listDelayed(delayedFrom);
      }
    }
    readDelayed();
    if (!queues.hasReleased()) {
      readReleased();
    }
  }

  private void listDelayed(ByteString from) {
    shard.accept(
        Request.newBuilder().setListDelayed(ListDelayedRequest.newBuilder().setFrom(from)),
        reply -> {
          readAtMs = clockMs.getAsLong() + (isRefused(reply) ? AFTER_REFUSAL_MS : 0);
          if (!reply.hasRefusal()) {
            reply.getListDelayed().getJobsList().forEach(queues::addDelayed);
            ByteString next = reply.getListDelayed().getNext();
            delayedFrom = next.isEmpty() ? null : next;
          }
        });
  }

  /** Sequences have no gaps, so it knows where the pages after a full one begin. */
  private void readLedger() {
    int wanted = pagesWanted;
    for (int i = 0; i < wanted; i++) {
      long after = queues.lastRead() + (long) i * Limits.PAGE_ITEMS;
      shard.accept(
          list(ListPaymentsRequest.newBuilder().setAfter(after)),
          reply -> {
            pages.put(after, reply);
            if (pages.size() == wanted) {
              takePages();
            }
          });
    }
  }

  private void takePages() {
    long waitMs = 0;
    for (Reply reply; (reply = pages.remove(queues.lastRead())) != null; ) {
      var page = reply.getListPayments();
      for (Payment step : page.getPaymentsList()) {
        queues.add(step);
      }
      long left = page.getLastSequence() - queues.lastRead();
      boolean isFull = page.getPaymentsCount() == Limits.PAGE_ITEMS;
      pagesWanted = isFull ? Math.clamp(left / Limits.PAGE_ITEMS + 1, 1, PAGES_AT_ONCE) : 1;
      if (isRefused(reply)) {
        waitMs = AFTER_REFUSAL_MS;
      } else if (page.getPaymentsCount() == 0) {
        waitMs = left > 0 ? BUSY_MS : IDLE_MS;
      }
    }
    pages.clear();
    readAtMs = clockMs.getAsLong() + waitMs;
  }

  private void readDelayed() {
    while (delayedReads < DELAYED_AT_ONCE) {
      JobQueue delayed = queues.nextToRead();
      if (delayed == null) {
        return;
      }
      delayedReads++;
      var request =
          ListPaymentsRequest.newBuilder().setJob(delayed.job).setLimit(delayed.readLimit);
      shard.accept(
          list(request.setAfter(delayed.nextStep - 1)),
          reply -> {
            delayedReads--;
            var _ = isRefused(reply);
            queues.onRead(delayed, reply.getListPayments().getPaymentsList(), clockMs.getAsLong());
          });
    }
  }

  /** It goes round the list a page at a time, so that steps which fail hold up no others. */
  private void readReleased() {
    if (isRoundListed) {
      isRoundListed = false;
      boolean failed = queues.endRoundOfReleased();
      releasedAtMs = clockMs.getAsLong() + (failed ? RELEASED_AFTER_FAILURE_MS : RELEASED_EVERY_MS);
    }
    if (releasedSteps == 0 || clockMs.getAsLong() < releasedAtMs) {
      return;
    }
    releasedAtMs = Long.MAX_VALUE;
    var request = ListInDoubtRequest.newBuilder().setReleased(true).setFrom(releasedFrom);
    shard.accept(
        Request.newBuilder().setListInDoubt(request),
        reply -> {
          releasedAtMs = clockMs.getAsLong() + (isRefused(reply) ? AFTER_REFUSAL_MS : 0);
          if (!reply.hasRefusal()) {
            reply.getListInDoubt().getStepsList().forEach(queues::addReleased);
            releasedFrom = reply.getListInDoubt().getNext();
            isRoundListed = releasedFrom.isEmpty();
          }
        });
  }

  private Request.Builder list(ListPaymentsRequest.Builder request) {
    return Request.newBuilder().setListPayments(request.setDeliveryTurn(turn));
  }

  /** If the turn has ended, the answer to its next note says so. */
  private boolean isRefused(Reply reply) {
    if (reply.hasRefusal() && !reply.getRefusal().getMessage().equals(problem)) {
      problem = reply.getRefusal().getMessage();
      LOG.warn("Could not read payments: {}", problem);
    }
    return reply.hasRefusal();
  }
}
