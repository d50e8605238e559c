package custody.core.workers;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import custody.api.JobReport;
import custody.api.Order;
import custody.api.Peek;
import custody.core.log.Checkpoint;
import custody.core.zone.ZoneJob;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Asks workers for the states of jobs that run on. */
public final class Peeks {
  /** An order or its answer is lost with its stream. */
  private static final int TIMEOUT_MS = 1000;

  /** The answers to Stops share a worker's stream with these, and must not wait behind many. */
  private static final int MOST_ASKED_BYTES = 6 << 20;

  /**
   * A job's state, as its worker has it now.
   *
   * @param isAheadOfLog S10: the sink's off-site log may lack its step
   */
  public record Peeked(JobReport report, ByteString salt, boolean isAheadOfLog) {
    /** Whether the one that the zone has stored is the latest that may be sealed. */
    public boolean isStored() {
      return isAheadOfLog || !report.hasState();
    }

    /** It has no state unless the sink has confirmed that. It hashes, so call it on any thread. */
    public Checkpoint proved() {
      return Stops.proved(report, salt).build();
    }
  }

  private record Asked(long epoch, int bytes, long untilMs, Consumer<@Nullable Peeked> then) {}

  private final WorkerPool pool;
  private final Function<ZoneJob, @Nullable WorkerLink> runnerOf;
  private final SequencedMap<ZoneJob, Asked> asked = new LinkedHashMap<>();
  private long askedBytes;

  Peeks(WorkerPool pool, Function<ZoneJob, @Nullable WorkerLink> runnerOf) {
    this.pool = pool;
    this.runnerOf = runnerOf;
  }

  public boolean canAsk(ZoneJob job) {
    WorkerLink worker = runnerOf.apply(job);
    return worker != null && worker.answersPeeks && job.hasSalt() && !asked.containsKey(job);
  }

  public boolean hasRoom() {
    return askedBytes < MOST_ASKED_BYTES;
  }

  /**
   * The listener hears once, later. It hears null if the state may change within that time, or the
   * worker does not answer. Call {@link #canAsk} first, in the same turn.
   */
  public void ask(ZoneJob job, int bytes, int withinMs, Consumer<@Nullable Peeked> then) {
    asked.put(job, new Asked(job.epoch(), bytes, pool.host.monotonicMs() + TIMEOUT_MS, then));
    askedBytes += bytes;
    var peek =
        Peek.newBuilder()
            .setJob(job.id())
            .setEpoch(job.epoch())
            .setWithinMs(withinMs)
            .setKnownStep(job.step());
    requireNonNull(runnerOf.apply(job)).order(Order.newBuilder().setPeek(peek));
  }

  void onAnswer(ZoneJob job, JobReport report, boolean isAheadOfLog) {
    Asked peek = asked.get(job);
    if (peek != null && peek.epoch() == report.getEpoch()) {
      end(job, report.getMayChange() ? null : new Peeked(report, job.salt(), isAheadOfLog));
    }
  }

  void tick() {
    while (!asked.isEmpty() && asked.firstEntry().getValue().untilMs() <= pool.host.monotonicMs()) {
      end(asked.firstEntry().getKey(), null);
    }
  }

  private void end(ZoneJob job, @Nullable Peeked answer) {
    Asked peek = requireNonNull(asked.remove(job));
    askedBytes -= peek.bytes();
    peek.then().accept(answer);
  }
}
