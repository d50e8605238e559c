package custody.core.leader;

import static java.util.function.Predicate.not;

import com.google.protobuf.ByteString;
import custody.api.Head;
import custody.api.HeldJob;
import custody.api.Inventory;
import custody.api.JobReport;
import custody.api.Limits;
import custody.api.Order;
import custody.api.Start;
import custody.api.Stop;
import custody.api.WorkerOrders;
import custody.api.WorkerReport;
import custody.core.log.Command;
import custody.core.log.RetireJob;
import custody.core.log.SaltJob;
import custody.core.log.StoreCheckpoint;
import custody.core.rows.JobRow;
import custody.core.rows.Stay;
import custody.core.zone.Confirmations;
import custody.core.zone.Workforce;
import custody.lineage.Hashes;
import custody.lineage.Receipts;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Keeps each held job running on the one worker that the log names, and nowhere else (R4, R7). */
final class Crew {
  /** A job that a worker is known to have. Its problem, if any, may quote its state. */
  record Placement(Hand hand, long epoch, String problem, String publicProblem) {
    Placement(Hand hand, long epoch) {
      this(hand, epoch, "", "");
    }

    /** R16: what a caller from this zone, or from another site, is told. */
    String problemFor(boolean ownSite) {
      if (ownSite || problem.isEmpty()) {
        return problem;
      }
      return publicProblem.isEmpty() ? "only its own zone's operators are told why" : publicProblem;
    }

    void count(int change) {
      hand.jobs += change;
      hand.failed += problem.isEmpty() ? 0 : change;
    }
  }

  private static final String NOT_FINISHED =
      "its worker calls it finished, but the ledger has no final step";

  private final Term term;
  private final SinkLinks sink;
  private final Roll roll;
  private final Finishes finishes;
  private final Map<String, Placement> placed = new HashMap<>();
  private final Queue<String> toReview = new ArrayDeque<>();

  /** Jobs to leave alone, because they are being sealed, assigned or retired. */
  private final Set<String> setAside = new HashSet<>();

  private final Map<String, Consumer<JobReport>> stopping = new HashMap<>();
  private final Set<String> withoutWorker = new HashSet<>();

  private final HeldStarts notDue;

  private long sequence;

  Crew(Term term, SinkLinks sink) {
    this.term = term;
    this.sink = sink;
    this.finishes = new Finishes(sink);
    this.notDue = new HeldStarts(sink);
    // Jobs are first reviewed when a worker reports or is dropped. Until then nothing can be done.
    this.roll = new Roll(term, this::reviewAll);
  }

  Roll roll() {
    return roll;
  }

  @Nullable Placement placement(String job) {
    return placed.get(job);
  }

  /** How many held jobs are of a kind that no live worker has. */
  int countWithoutWorker() {
    // With no worker at all, a new leader has reviewed no job.
    return term.state().workers().all().isEmpty()
        ? term.state().jobs().countHeld()
        : withoutWorker.size();
  }

  void review(String job) {
    toReview.add(job);
  }

  /**
   * Keeps the job from running until {@link #release}, and asks its worker for its state. Returns
   * false if there is no worker to ask. The report has a state only if the sink confirmed it.
   */
  boolean stop(String job, Consumer<JobReport> onStopped) {
    stopping.put(job, onStopped);
    JobRow row = term.state().jobs().get(job);
    if (row.getStay().getSalt().isEmpty()) {
      term.proposals().submit(salting(job, row), _ -> {});
    }
    Placement placement = placed.get(job);
    return placement != null && takeAway(job, placement);
  }

  void release(String job, boolean sealed) {
    stopping.remove(job);
    if (!sealed) {
      review(job);
    }
  }

  void onDetached(Consumer<WorkerOrders> stream) {
    Hand hand = roll.on(stream);
    if (hand != null) {
      hand.attach(null);
    }
  }

  void onReport(Consumer<WorkerOrders> stream, WorkerReport report) {
    if (report.hasInventory()) {
      onInventory(stream, report.getInventory());
    }
    Hand hand = roll.on(stream);
    if (hand != null) {
      hand.silentMs = 0;
      report.getJobsList().forEach(job -> onReport(hand, job));
    }
  }

  private void onInventory(Consumer<WorkerOrders> stream, Inventory inventory) {
    Hand hand = roll.onInventory(inventory);
    if (hand == null) {
      return;
    }
    if (inventory.getComplete()) {
      hand.attach(stream);
      placed.values().removeIf(placement -> placement.hand().id.equals(hand.id));
      hand.jobs = 0;
      hand.failed = 0;
      inventory.getJobsList().forEach(held -> adopt(hand, held));
      term.state().jobs().activeIds().filter(not(placed::containsKey)).forEach(toReview::add);
    } else {
      hand.onCount(stream, inventory, term.number());
    }
    toReview.addAll(hand.deferred);
    hand.deferred.clear();
  }

  private void adopt(Hand hand, HeldJob held) {
    if (isRightful(row(held.getJob()), hand, held.getEpoch())) {
      place(
          held.getJob(),
          new Placement(hand, held.getEpoch(), held.getProblem(), held.getPublicProblem()));
    } else {
      hand.order(stopOrder(held.getJob(), held.getEpoch()));
    }
  }

  private void onReport(Hand hand, JobReport report) {
    String job = report.getJob();
    long epoch = report.getEpoch();
    if (report.getEvent() == JobReport.Event.FENCED && isPlaced(job, hand, epoch)) {
      unplace(job);
    }
    JobRow row = term.state().jobs().getActive(job);
    if (!isRightful(row, hand, epoch)) {
      return;
    }
    switch (report.getEvent()) {
      case STOPPED ->
          stopping
              .getOrDefault(job, _ -> {})
              .accept(isConfirmed(report, row) ? report : report.toBuilder().clearState().build());
      case CHECKPOINT -> {
        if (!term.proposals().isBulkBacklogged() && isConfirmed(report, row)) {
          var checkpoint =
              StoreCheckpoint.newBuilder()
                  .setJob(job)
                  .setEpoch(epoch)
                  .setState(report.getState())
                  .setStep(report.getStep())
                  .setDueMs(report.getDueMs());
          term.proposals().submitBulk(Command.newBuilder().setCheckpoint(checkpoint), _ -> {});
        }
      }
      case FENCED -> assign(job, epoch, true);
      case FAILED -> {
        String problem = report.getProblem().isEmpty() ? "failed" : report.getProblem();
        fail(job, new Placement(hand, epoch, problem, report.getPublicProblem()));
      }
      case FINISHED -> finishes.ask(job, finished -> onFinished(job, hand, epoch, finished));
      case EVENT_UNSPECIFIED, UNRECOGNIZED -> {}
    }
  }

  /** R13: whether the report has a state, with the sink's receipt for it, its step and its time. */
  private static boolean isConfirmed(JobReport report, JobRow row) {
    if (!report.hasState() || report.getState().size() > Limits.STATE_BYTES) {
      return false;
    }
    ByteString hash = Hashes.state(row.getStay().getSalt(), report.getState());
    return Receipts.of(report.getJob(), report.getStep(), hash, report.getDueMs(), false)
        .equals(report.getReceipt());
  }

  private void onFinished(String job, Hand hand, long epoch, boolean finished) {
    if (!finished) {
      fail(job, new Placement(hand, epoch, NOT_FINISHED, NOT_FINISHED));
    } else if (isRightful(row(job), hand, epoch)) {
      var retire =
          RetireJob.newBuilder()
              .setJob(job)
              .setRequestedBy(term.state().name() + "/worker/" + hand.id)
              .setReason("finished");
      decide(job, Command.newBuilder().setRetire(retire));
    }
  }

  private void fail(String job, Placement failed) {
    if (isPlaced(job, failed.hand(), failed.epoch())) {
      place(job, failed);
    }
  }

  private boolean isPlaced(String job, Hand hand, long epoch) {
    Placement placement = placed.get(job);
    return placement != null && placement.hand().equals(hand) && placement.epoch() == epoch;
  }

  void tick() {
    roll.tick();
    notDue.takeDue(this::review);
  }

  void flush() {
    finishes.flush();
    while (!toReview.isEmpty()) {
      bringInLine(toReview.remove());
    }
    for (Hand hand : roll.hands()) {
      hand.flush(term.number(), () -> ++sequence);
    }
  }

  private void bringInLine(String job) {
    Placement placement = placed.get(job);
    JobRow row = row(job);
    withoutWorker.remove(job);
    if (placement != null && !isRightful(row, placement.hand(), placement.epoch())) {
      takeAway(job, placement);
      placement = null;
    }
    if (row.getStanding() != JobRow.Standing.HELD
        || stopping.containsKey(job)
        || setAside.contains(job)) {
      return;
    }
    Workforce workers = term.state().workers();
    if (!workers.isLive(row.getWorker())) {
      if (workers.choose(row.getHead()).isEmpty()) {
        withoutWorker.add(job);
      } else if (Confirmations.hasRoom(row)) {
        assign(job, row.getHead().getEpoch(), false);
      }
    } else if (placement == null && Confirmations.mayRun(row)) {
      start(job, row);
    }
  }

  private JobRow row(String job) {
    JobRow logged = term.state().jobs().getActive(job);
    return logged.getStanding() == JobRow.Standing.HELD
        ? term.jobs().confirmed(job, logged)
        : logged;
  }

  private void start(String job, JobRow row) {
    Hand hand = roll.get(row.getWorker());
    if (hand == null || !hand.isReady()) {
      return;
    }
    Stay stay = row.getStay();
    long waitMs = sink.waitMs(job, stay.getDueMs());
    if (stay.getSalt().isEmpty()) {
      decide(job, salting(job, row));
    } else if (waitMs > 0 && !hand.knowsDueTimes) {
      notDue.add(job, stay.getDueMs());
    } else if (!hand.hasRoom()) {
      hand.deferred.add(job);
    } else {
      start(job, row, hand, waitMs);
    }
  }

  private void start(String job, JobRow row, Hand hand, long waitMs) {
    Head head = row.getHead();
    place(job, new Placement(hand, head.getEpoch()));
    hand.order(
        Order.newBuilder()
            .setStart(
                Start.newBuilder()
                    .setJob(job)
                    .setKind(head.getKind())
                    .setEpoch(head.getEpoch())
                    .setOpening(head.getHash())
                    .setState(term.state().jobs().state(row.getStay()))
                    .setStep(row.getStay().getStep())
                    .setLastStep(row.getLastStep())
                    .setSalt(row.getStay().getSalt())
                    .setWaitMs(waitMs)));
  }

  /** A job from 0.2.0 has no salt. It gets one before another hash of its state leaves the zone. */
  private Command.Builder salting(String job, JobRow row) {
    return Command.newBuilder()
        .setSalt(
            SaltJob.newBuilder()
                .setJob(job)
                .setEpoch(row.getHead().getEpoch())
                .setSalt(term.host().randomBytes(Hashes.SALT_BYTES)));
  }

  private void assign(String job, long epoch, boolean fenced) {
    decide(job, term.decide().assign(job, epoch, fenced));
  }

  private void decide(String job, Command.Builder command) {
    if (!stopping.containsKey(job) && setAside.add(job)) {
      term.proposals()
          .submit(
              command,
              _ -> {
                setAside.remove(job);
                review(job);
              });
    }
  }

  private void reviewAll() {
    term.state().jobs().activeIds().forEach(toReview::add);
  }

  private static boolean isRightful(JobRow row, Hand hand, long epoch) {
    return JobView.holds(row, epoch) && row.getWorker().equals(hand.id);
  }

  /** A worker that is not ready is told when its inventory comes. */
  private boolean takeAway(String job, Placement placement) {
    unplace(job);
    if (placement.hand().isReady()) {
      placement.hand().order(stopOrder(job, placement.epoch()));
    }
    return placement.hand().isReady();
  }

  private void place(String job, Placement placement) {
    unplace(job);
    placed.put(job, placement);
    placement.count(1);
  }

  private void unplace(String job) {
    Placement placement = placed.remove(job);
    if (placement != null) {
      placement.count(-1);
    }
  }

  private static Order.Builder stopOrder(String job, long epoch) {
    return Order.newBuilder().setStop(Stop.newBuilder().setJob(job).setEpoch(epoch));
  }
}
