package custody.core.workers;

import custody.api.JobReport;
import custody.api.Order;
import custody.api.Stored;
import custody.core.log.Checkpoint;
import custody.core.zone.ZoneJob;
import java.util.ArrayDeque;
import java.util.Map;
import java.util.Queue;
import java.util.TreeMap;

/** S10: stores the states that workers offer, each once its step is in the sink's off-site log. */
final class Checkpoints {
  private static final int MOST_PROPOSED_BYTES = 2 << 20;

  /** A worker paces its offers. If it does not, or the log is away, those past this are dropped. */
  private static final int MOST_WAITING_BYTES = 16 << 20;

  private static final int BYTES_BESIDE_STATE = 512;

  /** A state must not stay in this heap for long after its job has left. */
  private static final int LONGEST_WAIT_MS = 10_000;

  /** A worker offers a state every 100 steps, so a job that starts this far behind has lost one. */
  private static final int LONG_REPLAY_STEPS = 200;

  private record Offer(WorkerLink worker, JobReport report, long untilMs) {
    int bytes() {
      return BYTES_BESIDE_STATE + report.getSerializedSize();
    }
  }

  private static final class Line {
    final Queue<Offer> offers = new ArrayDeque<>();
    long bytes;
  }

  private final WorkerPool pool;
  private final SinkView sink;

  /** By shard, so that one whose log is away holds up only its own jobs. */
  private final Map<Long, Line> lines = new TreeMap<>();

  private long proposedBytes;

  Checkpoints(WorkerPool pool, SinkView sink) {
    this.pool = pool;
    this.sink = sink;
  }

  void offer(Placement placement, ZoneJob job, JobReport report) {
    if (!placement.hasOffered && report.getStep() - job.step() >= LONG_REPLAY_STEPS) {
      pool.overdueArrivals().awaitState(job.id());
    }
    placement.hasOffered = true;
    var offer = new Offer(placement.worker, report, pool.host.monotonicMs() + LONGEST_WAIT_MS);
    Line line = lines.computeIfAbsent(pool.shardBitOf(report.getJob()), _ -> new Line());
    if (isReady(offer)) {
      store(offer);
    } else if (line.bytes < MOST_WAITING_BYTES / sink.marks().size()) {
      line.offers.add(offer);
      line.bytes += offer.bytes();
    }
  }

  void tick() {
    for (Line line : lines.values()) {
      while (!line.offers.isEmpty()) {
        Offer first = line.offers.element();
        if (isReady(first)) {
          store(first);
        } else if (pool.host.monotonicMs() < first.untilMs()) {
          break;
        }
        line.bytes -= line.offers.remove().bytes();
      }
    }
  }

  private boolean isReady(Offer offer) {
    return proposedBytes <= MOST_PROPOSED_BYTES
        && !pool.proposals.isBulkBacklogged()
        && pool.state.room().mayReplace(offer.report().getSerializedSize())
        && sink.hasShipped(offer.report().getJob(), offer.report().getPosition());
  }

  private void store(Offer offer) {
    JobReport report = offer.report();
    ZoneJob job = pool.state.jobs().findActive(report.getJob());
    if (job == null || !job.holds(report.getEpoch())) {
      return;
    }
    Checkpoint proved = Stops.proved(report, job.salt()).build();
    if (proved.getStep() <= job.step()) {
      answer(offer, job);
      return;
    }
    int bytes = proved.getSerializedSize();
    proposedBytes += bytes;
    pool.proposals.submitBulk(
        Stops.storing(job.id(), job.epoch(), proved),
        _ -> {
          proposedBytes -= bytes;
          answer(offer, job);
          pool.overdueArrivals().onStateStored(job.id());
        });
  }

  private static void answer(Offer offer, ZoneJob job) {
    if (offer.report().getWantsAnswer()
        && job.holds(offer.report().getEpoch())
        && offer.worker().isAttached()) {
      var stored = Stored.newBuilder().setJob(job.id()).setStep(job.step());
      offer.worker().order(Order.newBuilder().setStored(stored));
    }
  }
}
