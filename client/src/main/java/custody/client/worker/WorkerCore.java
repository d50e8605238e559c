package custody.client.worker;

import static custody.api.JobReport.Event.CHECKPOINT;
import static custody.api.JobReport.Event.FAILED;
import static custody.api.JobReport.Event.FENCED;
import static custody.api.JobReport.Event.FINISHED;
import static custody.api.JobReport.Event.STOPPED;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.google.protobuf.ByteString;
import custody.api.Inventory;
import custody.api.JobReport;
import custody.api.Limits;
import custody.api.Order;
import custody.api.Replies;
import custody.api.Reply;
import custody.api.Requests;
import custody.api.Shards;
import custody.api.Start;
import custody.api.Stop;
import custody.api.WorkerOrders;
import custody.api.WorkerReport;
import custody.api.Written;
import custody.client.worker.Run.Phase;
import custody.client.worker.SinkWrites.Unconfirmed;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * Every decision that a worker makes, with no threads, sockets, clocks or randomness.
 *
 * <p>One thread gives it any number of inputs, then calls {@link #poll} and carries out the result.
 * It polls again after more inputs, or at {@link #nextPollMs}. Times are from any clock that does
 * not go back.
 */
public final class WorkerCore {
  static final long CHECKPOINT_EVERY_STEPS = 100;
  static final long REPEAT_FINISHED_MS = 2000;

  /** Longer than any process lives, and short enough that times cannot overflow. */
  private static final long LONGEST_DELAY_MS = 1L << 50;

  /**
   * What to do now.
   *
   * @param toZone to be sent in order, with none lost unless the stream ends
   * @param toSink may be lost, repeated or reordered
   * @param tasks each to be computed once, in any order, and answered by {@link #onComputed}
   */
  public record Output(List<WorkerReport> toZone, List<ToShard> toSink, List<Task> tasks) {}

  /** Requests for the shard of the sink that has this index. */
  public record ToShard(int shard, Requests requests) {}

  private final String worker;
  private final List<String> kinds;
  private final Map<String, Run> runs = new HashMap<>();
  private final Alarms alarms = new Alarms();
  private final ZoneReports zone = new ZoneReports();
  private final Shards shards;
  private final List<SinkWrites> sinks;
  private List<Task> tasks = new ArrayList<>();
  private long term;
  private long sequence;

  /** {@code worker} must be an id that no other process has ever had. */
  public WorkerCore(String worker, Collection<String> kinds, Shards shards) {
    this.worker = worker;
    this.kinds = List.copyOf(kinds);
    this.shards = shards;
    this.sinks = Stream.generate(() -> new SinkWrites(worker)).limit(shards.count()).toList();
  }

  public void onZoneConnected() {
    zone.onConnected();
  }

  /** Jobs go on paying. If the zone gives them to another worker, the sink fences this one. */
  public void onZoneDisconnected() {
    zone.onDisconnected();
  }

  public void onSinkConnected(int shard) {
    sinks.get(shard).onConnected();
  }

  public void onSinkDisconnected(int shard) {
    sinks.get(shard).onDisconnected();
  }

  public void onOrders(WorkerOrders orders, long nowMs) {
    if (orders.getTerm() < term || (orders.getTerm() == term && orders.getSequence() <= sequence)) {
      return;
    }
    term = orders.getTerm();
    sequence = orders.getSequence();
    for (Order order : orders.getOrdersList()) {
      switch (order.getOrderCase()) {
        case START -> start(order.getStart(), nowMs);
        case STOP -> stop(order.getStop());
        case ORDER_NOT_SET -> {}
      }
    }
    if (orders.getSendInventory()) {
      zone.sendCompleteInventory();
    }
  }

  public void onComputed(Computed computed, long nowMs) {
    Run run = computed.task().run;
    if (run.phase != Phase.COMPUTING) {
      return;
    }
    switch (computed) {
      case Computed.Stepped(_, ByteString state, long step, Step next) -> {
        confirm(run, state, step);
        run.phase = Phase.PAYING;
        sinkOf(run).add(run, next);
      }
      case Computed.Replayed(Task task, ByteString state, long step) -> {
        confirm(run, state, step);
        compute(run, task.lastStep);
      }
      case Computed.Finished _ -> finish(run, nowMs);
      case Computed.Failed(_, String problem) -> fail(run, problem);
    }
  }

  public void onReplies(int shard, Replies replies, long nowMs) {
    for (Reply reply : replies.getRepliesList()) {
      sinks.get(shard).onReply(reply, (step, written) -> onWritten(step, written, nowMs));
    }
  }

  /** Lets time pass, and takes all that has become due since the last call. */
  public Output poll(long nowMs) {
    alarms.ring(nowMs, run -> wake(run, nowMs));
    var toSink = new ArrayList<ToShard>();
    for (int shard = 0; shard < sinks.size(); shard++) {
      for (Requests requests : sinks.get(shard).poll(nowMs)) {
        toSink.add(new ToShard(shard, requests));
      }
    }
    var output = new Output(zone.poll(nowMs, this::inventory, runs.values()), toSink, tasks);
    tasks = new ArrayList<>();
    return output;
  }

  /** When to poll again if no input comes first, or {@code Long.MAX_VALUE}. */
  public long nextPollMs() {
    return sinks.stream()
        .mapToLong(SinkWrites::nextResendMs)
        .reduce(Math.min(alarms.nextMs(), zone.nextInventoryMs()), Math::min);
  }

  /** How many jobs it has, failed and finished ones included. */
  public int jobCount() {
    return runs.size();
  }

  /** The epoch at which it has the job, or 0. */
  public long epochOf(String job) {
    Run run = runs.get(job);
    return run == null ? 0 : run.epoch;
  }

  private void start(Start start, long nowMs) {
    Run earlier = runs.get(start.getJob());
    if (earlier != null) {
      if (earlier.epoch >= start.getEpoch()) {
        return;
      }
      drop(earlier);
    }
    int known = kinds.indexOf(start.getKind());
    var run = new Run(start, known < 0 ? start.getKind() : kinds.get(known), nowMs);
    runs.put(run.job, run);
    if (known < 0) {
      fail(
          run, "this worker has no job of kind \"" + run.kind + "\": start it with that job's jar");
    } else {
      compute(run, start.getLastStep());
    }
  }

  /** Waits for nothing: a payment in flight either lands before the epoch ends, or never (R5). */
  private void stop(Stop stop) {
    Run run = runs.get(stop.getJob());
    if (run != null && run.epoch == stop.getEpoch()) {
      zone.add(run.reportWithState(STOPPED));
    } else {
      var answer = JobReport.newBuilder().setJob(stop.getJob()).setEpoch(stop.getEpoch());
      zone.add(answer.setEvent(STOPPED).build());
    }
    if (run != null && run.epoch <= stop.getEpoch()) {
      drop(run);
    }
  }

  private void onWritten(Unconfirmed unconfirmed, Written written, long nowMs) {
    Run run = unconfirmed.run();
    long step = run.step + 1;
    long lastStep = written.getLastStep();
    switch (written.getResult()) {
      case PAID -> onPaid(run, unconfirmed.step(), nowMs);
      case REPEATED -> {
        if (lastStep > step) {
          compute(run, lastStep);
        } else {
          onPaid(run, unconfirmed.step(), nowMs);
        }
      }
      case OUT_OF_ORDER -> {
        if (lastStep >= step) {
          compute(run, lastStep);
        } else {
          fail(run, "step " + step + " cannot follow the sink's last step, " + lastStep);
        }
      }
      case STALE -> {
        zone.add(run.report(FENCED).build());
        drop(run);
      }
      case CONFLICT ->
          fail(run, "step " + step + " is not deterministic: it was paid with other effects");
      case EARLY, NOT_YET, INVALID, RESULT_UNSPECIFIED, UNRECOGNIZED ->
          fail(run, "step " + step + " got an unknown answer from the sink: upgrade this worker");
    }
  }

  private void onPaid(Run run, Step paid, long nowMs) {
    run.arriving = false;
    switch (paid) {
      case Step.Finish _ -> finish(run, nowMs);
      case Step.Continue next -> {
        confirm(run, next.state(), run.step + 1);
        // Counting from when the step fell due keeps the sink's round trip out of the period.
        long delayMs = Math.min(MILLISECONDS.convert(next.delay()), LONGEST_DELAY_MS);
        run.dueMs = Math.max(nowMs, run.dueMs + delayMs);
        if (run.dueMs == nowMs) {
          compute(run, run.step);
        } else {
          run.phase = Phase.SLEEPING;
          alarms.set(run, nowMs);
        }
      }
    }
  }

  private void confirm(Run run, ByteString state, long step) {
    run.state = state;
    run.step = step;
    if (step - run.checkpointedStep >= CHECKPOINT_EVERY_STEPS
        && zone.add(run.reportWithState(CHECKPOINT))) {
      run.checkpointedStep = step;
    }
  }

  private void wake(Run run, long nowMs) {
    if (run.phase == Phase.FINISHED) {
      finish(run, nowMs);
    } else {
      compute(run, run.step);
    }
  }

  private void compute(Run run, long lastStep) {
    run.phase = Phase.COMPUTING;
    tasks.add(new Task(run, lastStep));
  }

  /** No inventory says that a job has finished, so the report repeats until the zone stops it. */
  private void finish(Run run, long nowMs) {
    run.phase = Phase.FINISHED;
    zone.add(run.report(FINISHED).build());
    run.dueMs = nowMs + REPEAT_FINISHED_MS;
    alarms.set(run, nowMs);
  }

  private void fail(Run run, String problem) {
    run.phase = Phase.FAILED;
    run.problem = problem.substring(0, Math.min(problem.length(), Limits.REASON_CHARS));
    zone.add(run.report(FAILED).setProblem(run.problem).build());
  }

  private void drop(Run run) {
    runs.remove(run.job);
    alarms.cancel(run);
    sinkOf(run).cancel(run);
    run.phase = Phase.DROPPED;
  }

  private SinkWrites sinkOf(Run run) {
    return sinks.get(shards.indexOf(run.job));
  }

  private Inventory.Builder inventory() {
    return Inventory.newBuilder()
        .setWorker(worker)
        .addAllKinds(kinds)
        .setTerm(term)
        .setSequence(sequence);
  }
}
