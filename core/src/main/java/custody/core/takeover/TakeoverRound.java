package custody.core.takeover;

import com.google.common.base.Strings;
import com.google.common.collect.Lists;
import custody.api.Absence;
import custody.api.HeadsReply;
import custody.api.Limits;
import custody.api.ListHeadsRequest;
import custody.api.PeerCall;
import custody.api.Request;
import custody.api.SinkJob;
import custody.core.term.Lane;
import custody.core.zone.Transfer;
import custody.core.zone.ZoneState;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.Iterator;
import java.util.List;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * One search for the jobs of one shard that absent zones have left behind.
 *
 * <ol>
 *   <li>The zone looks up its transfers to them, and its copies from them. That is nearly all. If
 *       the copies are many, it takes over the jobs that are due first.
 *   <li>A standby then lists what still waits at the shard. It fetches the states that it lacks,
 *       and tells other zones of the moves that wait for them.
 * </ol>
 */
final class TakeoverRound {
  private final Review.Context context;
  private final Reviews reviews;
  private final Predicate<String> isOfShard;
  private final Iterator<List<String>> transfers;
  private final LaterJobs later;

  /** The absent zones whose standby this one is, until each has been listed. */
  private final Deque<String> toList = new ArrayDeque<>();

  private @Nullable String copiesAfter;
  private String listedAfter = "";
  private boolean isListing;
  private boolean awaitsPage;
  private long fetchesLeft;
  private boolean hasActed;
  private long waitingJobs;
  private Verdict.@Nullable NotNow holdsUp;

  TakeoverRound(
      Review.Context context,
      Reviews reviews,
      Predicate<String> isOfShard,
      List<Absence> absences,
      long mostFetches) {
    this.context = context;
    this.reviews = reviews;
    this.isOfShard = isOfShard;
    this.fetchesLeft = mostFetches;
    this.later = new LaterJobs(context.shard());
    ZoneState zone = context.term().state();
    absences.stream()
        .filter(it -> it.getStandbysList().contains(zone.name()))
        .forEach(it -> toList.add(it.getZone()));
    copiesAfter = toList.isEmpty() ? null : "";
    List<String> sealed =
        zone.transfers()
            .all()
            .filter(it -> context.shard().absenceOf(it.peer()) != null)
            .map(Transfer::job)
            .filter(isOfShard)
            .distinct()
            .toList();
    transfers = Lists.partition(sealed, Reviews.BATCH_JOBS).iterator();
  }

  boolean hasActed() {
    return hasActed;
  }

  /** T10: null if every job of a lost zone that it found has had a final no from this zone. */
  Verdict.@Nullable NotNow holdsUp() {
    return holdsUp;
  }

  /** How many jobs its lists had. */
  long waitingJobs() {
    return waitingJobs;
  }

  /** Whether it is amid many copies, and need not wait for a tick to look up more. */
  boolean canGoOn() {
    return (!Strings.isNullOrEmpty(copiesAfter) || !later.isEmpty()) && reviews.hasRoom();
  }

  /** Does a little, and returns whether the round is over. */
  boolean tick() {
    if (!reviews.hasRoom() || awaitsPage) {
      return false;
    } else if (transfers.hasNext()) {
      reviews.lookUp(transfers.next(), this::onReviewed);
    } else if (copiesAfter != null) {
      lookUpCopies(copiesAfter);
    } else if (!later.isEmpty()) {
      reviews.lookUp(later.take(Reviews.BATCH_JOBS), this::onReviewed);
    } else if (toList.isEmpty()) {
      return reviews.isIdle();
    } else if (isListing || reviews.isIdle()) {
      listPage();
    }
    return false;
  }

  private void lookUpCopies(String after) {
    var jobs = new ArrayList<String>();
    String next =
        context
            .term()
            .state()
            .copies()
            .page(
                after,
                2 * Reviews.BATCH_JOBS,
                copy -> {
                  if (toList.contains(copy.getHolder()) && isOfShard.test(copy.getJob())) {
                    jobs.add(copy.getJob());
                  }
                });
    copiesAfter = next.isEmpty() ? null : next;
    // One page of jobs starts all at once, so another round trip would only delay some.
    UnaryOperator<List<SinkJob>> choose =
        after.isEmpty() && next.isEmpty() ? all -> all : later::putOffSome;
    Lists.partition(jobs, Reviews.BATCH_JOBS)
        .forEach(batch -> reviews.lookUp(batch, choose, this::onReviewed));
  }

  private void listPage() {
    isListing = true;
    awaitsPage = true;
    var list =
        ListHeadsRequest.newBuilder()
            .setWaitingFor(toList.element())
            .setAfter(listedAfter)
            .setLimit(Limits.PAGE_HEADS);
    context
        .calls()
        .ask(
            Request.newBuilder().setListHeads(list),
            reply -> {
              awaitsPage = false;
              if (reply.hasListHeads()) {
                onPage(reply.getListHeads());
              }
            });
  }

  private void onPage(HeadsReply page) {
    waitingJobs += page.getJobsCount();
    listedAfter = page.getNext();
    if (listedAfter.isEmpty()) {
      toList.remove();
    }
    Lists.partition(page.getJobsList(), Reviews.BATCH_JOBS)
        .forEach(batch -> reviews.review(batch, this::onReviewed));
  }

  private void onReviewed(Review review) {
    hasActed |= review.hasActed;
    if (review.holdsUp != null) {
      holdsUp = Verdict.NotNow.worse(holdsUp, review.holdsUp);
    }
    if (!review.lacking.isEmpty()) {
      // Work that is put off to the next round counts too.
      hasActed |= fetchesLeft <= 0;
      if (fetchesLeft > 0) {
        fetchesLeft -= review.lacking.size();
        context.judge().missing().fetch(review.lacking);
      }
    }
    review.ofOthers.forEach((zone, moves) -> {
      var _ =
          context
              .term()
              .host()
              .toPeer(zone, Lane.BULK, PeerCall.newBuilder().setReviewMoves(moves).build());
    });
  }
}
