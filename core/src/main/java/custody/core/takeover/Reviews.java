package custody.core.takeover;

import com.google.protobuf.ByteString;
import custody.api.GetHeadsRequest;
import custody.api.Head;
import custody.api.Request;
import custody.api.SinkJob;
import custody.core.BacklogReads;
import custody.core.term.RuleTime;
import custody.core.zone.Copies;
import custody.core.zone.Taker;
import custody.core.zone.ZoneState;
import custody.lineage.Succession;
import java.util.ArrayDeque;
import java.util.Iterator;
import java.util.List;
import java.util.Queue;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/** Looks jobs up at one shard in batches, a few at a time, and has each batch reviewed. */
final class Reviews {
  static final int BATCH_JOBS = 512;
  private static final int BATCHES_AT_ONCE = 24;
  private static final int MAX_PENDING_BATCHES = 64;

  private record Unjudged(Iterator<SinkJob> jobs, Runnable review) {}

  private final Review.Context context;
  private final Deliveries deliveries;
  private final Queue<Unjudged> awaitingRules = new ArrayDeque<>();
  private boolean isAskingRules;
  private int underWay;

  Reviews(Review.Context context, Deliveries deliveries) {
    this.context = context;
    this.deliveries = deliveries;
  }

  boolean hasRoom() {
    return underWay < BATCHES_AT_ONCE && deliveries.pending().size() < MAX_PENDING_BATCHES;
  }

  /** Whether no review is under way, and the sink has judged every Takeover. */
  boolean isIdle() {
    return underWay == 0 && deliveries.pending().isEmpty();
  }

  /** Asks until the shard answers. */
  void lookUp(List<String> jobs, Consumer<Review> done) {
    lookUp(jobs, all -> all, done);
  }

  /** The same, but it reviews only the jobs that {@code choose} returns. */
  void lookUp(List<String> jobs, UnaryOperator<List<SinkJob>> choose, Consumer<Review> done) {
    if (jobs.isEmpty()) {
      return;
    }
    underWay++;
    context
        .calls()
        .ask(
            Request.newBuilder().setGetHeads(GetHeadsRequest.newBuilder().addAllJobs(jobs)),
            reply -> {
              underWay--;
              if (reply.hasGetHeads()) {
                review(choose.apply(reply.getGetHeads().getJobsList()), done);
              } else {
                lookUp(jobs, choose, done);
              }
            });
  }

  void review(List<SinkJob> jobs, Consumer<Review> done) {
    underWay++;
    var review = new Review(context);
    Runnable end =
        () -> {
          underWay--;
          done.accept(review);
        };
    ZoneState zone = context.term().state();
    List<ByteString> rows =
        zone.copies().isEmpty()
            ? List.of()
            : jobs.stream()
                .flatMap(job -> Stream.of(Copies.key(job.getJob()), Taker.keyOfPast(job.getJob())))
                .toList();
    new BacklogReads(context.term().host(), zone.store())
        .before(rows, () -> afterRules(jobs, () -> review.run(jobs, end)));
  }

  /**
   * A review decides all its jobs in one turn, and a rule may be slow. So the rules are asked
   * ahead, which then remember their answers. They remember only a few batches', so one goes at a
   * time.
   */
  private void afterRules(List<SinkJob> jobs, Runnable review) {
    awaitingRules.add(new Unjudged(jobs.iterator(), review));
    if (!isAskingRules) {
      askRules();
    }
  }

  private void askRules() {
    isAskingRules = true;
    RuleTime time = context.term().ruleTime();
    ZoneState zone = context.term().state();
    while (!awaitingRules.isEmpty()) {
      Iterator<SinkJob> jobs = awaitingRules.element().jobs();
      if (!jobs.hasNext()) {
        awaitingRules.remove().review().run();
      } else if (time.isUp()) {
        time.later(this::askRules);
        return;
      } else {
        Head head = jobs.next().getHead();
        String holder = Succession.holder(head);
        if (context.shard().absenceOf(holder) != null) {
          var _ = time.spend(() -> zone.routing().objectionToCopy(head, holder, zone.name()));
        }
      }
    }
    isAskingRules = false;
  }
}
