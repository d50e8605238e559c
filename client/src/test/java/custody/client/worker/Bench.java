package custody.client.worker;

import custody.api.JobReport;
import custody.api.Order;
import custody.api.Requests;
import custody.api.Shards;
import custody.api.WorkerReport;
import custody.api.Write;
import java.util.ArrayList;
import java.util.List;

/** A connected core with a hand-stepped clock. What it puts out waits until a test passes it on. */
final class Bench {
  static final long ROOM_BYTES = 1 << 30;

  final WorkerCore core;
  final ModelSink sink = new ModelSink(() -> this.nowMs + this.suspendedMs);
  final List<WorkerReport> toZone = new ArrayList<>();
  final List<Requests> toSink = new ArrayList<>();
  final List<Task> tasks = new ArrayList<>();
  final List<WorkerCore.Ready> ready = new ArrayList<>();
  long nowMs;

  /** Time that has passed for the sink, and not on the core's clock. */
  long suspendedMs;

  boolean answersProbes = true;
  Job job;

  private long sequence;

  Bench(Job job) {
    this(job, ROOM_BYTES);
  }

  Bench(Job job, long roomBytes) {
    this.core = new WorkerCore("w", List.of(Counter.KIND), Shards.ONE, roomBytes);
    this.job = job;
    core.onZoneConnected();
    core.onSinkConnected(0);
    poll();
  }

  /** Opens epoch 1 of a new job, and starts it. */
  void create(String name) {
    sink.open(name, 1);
    order(Orders.start(name, 1, 0, 0));
  }

  /** Gives the job a new epoch, as after its worker's death, from the state after this step. */
  void restart(String name, long step) {
    long epoch = core.epochOf(name) + 1;
    sink.open(name, epoch);
    order(Orders.start(name, epoch, step, sink.lastStep(name)));
  }

  void order(Order... orders) {
    core.onOrders(Orders.of(1, ++sequence, orders), nowMs);
    poll();
  }

  void poll() {
    WorkerCore.Output output = core.poll(nowMs);
    toZone.addAll(output.toZone());
    boolean hasHeard = false;
    for (WorkerCore.ToShard out : output.toSink()) {
      if (out.requests().getRequests(0).getWrite().getWritesCount() > 0) {
        toSink.add(out.requests());
      } else if (answersProbes) {
        core.onReplies(0, sink.answer(out.requests()), nowMs);
        hasHeard = true;
      }
    }
    tasks.addAll(output.tasks());
    ready.addAll(output.ready());
    if (hasHeard) {
      poll();
    }
  }

  void compute() {
    take(tasks).forEach(task -> core.onComputed(task.compute(job), nowMs));
    poll();
  }

  /** Computes until the core gives out no more. */
  void computeAll() {
    while (!tasks.isEmpty()) {
      compute();
    }
  }

  void pay() {
    take(toSink).forEach(requests -> core.onReplies(0, sink.answer(requests), nowMs));
    poll();
  }

  /** Lets time pass, polling only when the core asks, with a sink that answers at once. */
  void runFor(long ms) {
    long endMs = nowMs + ms;
    while (true) {
      poll();
      while (!tasks.isEmpty() || !toSink.isEmpty()) {
        compute();
        pay();
      }
      if (nowMs == endMs) {
        return;
      }
      nowMs = Math.min(endMs, core.nextPollMs());
    }
  }

  void skip(long ms) {
    nowMs += ms;
    poll();
  }

  List<JobReport> reports(JobReport.Event event) {
    return toZone.stream()
        .flatMap(message -> message.getJobsList().stream())
        .filter(report -> report.getEvent() == event)
        .toList();
  }

  List<Write> writes() {
    return toSink.stream()
        .flatMap(message -> message.getRequestsList().stream())
        .flatMap(request -> request.getWrite().getWritesList().stream())
        .toList();
  }

  static <T> List<T> take(List<T> list) {
    List<T> taken = List.copyOf(list);
    list.clear();
    return taken;
  }
}
