package custody.client.worker;

import com.google.common.collect.Lists;
import custody.api.ConfirmedStep;
import custody.api.KnownStep;
import custody.api.Limits;
import custody.api.Mark;
import custody.api.Marks;
import custody.api.Reply;
import custody.api.ReportStepsRequest;
import custody.api.Request;
import custody.api.Requests;
import custody.api.Write;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.function.Consumer;

/** S7: once one shard has been recovered, tells it the last step that it confirmed of each job. */
final class StepReport {
  /** Until its zone has logged a job's end, only the worker that dropped it knows its last step. */
  private static final long REMEMBERS_DROPPED_MS = 3000;

  private static final int MOST_DROPPED = 200_000;
  private static final int CALLS_IN_FLIGHT = 8;
  private static final long RESEND_MS = 5000;
  private static final long RETRY_MS = 250;

  /** Above any id of a batch of writes. */
  private static final long FIRST_ID = 1L << 52;

  private record Known(String job, long step, long dueMs, long heardMs) {}

  private static final class Call {
    final List<Known> steps;
    final List<ConfirmedStep> confirmed;
    long sendAtMs = Long.MIN_VALUE;

    Call(List<Known> steps, List<ConfirmedStep> confirmed) {
      this.steps = steps;
      this.confirmed = confirmed;
    }
  }

  private final int shard;
  private final Queue<Known> dropped = new ArrayDeque<>();
  private final Map<Long, Call> calls = new LinkedHashMap<>();
  private final UnshippedSteps unshipped = new UnshippedSteps();
  private long lastId = FIRST_ID;

  /** When the shard last answered a write, if it ever has. */
  private long heardMs = Long.MIN_VALUE;

  private int recovery;
  private int reported;

  StepReport(int shard) {
    this.shard = shard;
  }

  /** The newest recovery for which the shard has all of this worker's steps. */
  int reported() {
    return reported;
  }

  /** The shard has given a receipt for this step. */
  void onConfirmed(Write write) {
    unshipped.add(write);
  }

  /** The job is remembered until the shard has gone on answering for a while. */
  void onDropped(RunningJob run) {
    if (heardMs != Long.MIN_VALUE && dropped.size() < MOST_DROPPED) {
      dropped.add(known(run));
    }
  }

  private Known known(RunningJob run) {
    long dueMs = run.step >= run.lastStep ? run.dueMs : 0;
    return new Known(run.job, Math.max(run.step, run.lastStep), dueMs, heardMs);
  }

  /**
   * Call it whenever the worker may have a newer mark, and before it acts on the reply that had it.
   */
  void onMark(Mark mark, Iterable<RunningJob> runs) {
    if (Marks.recovery(mark) <= recovery) {
      return;
    }
    recovery = Marks.recovery(mark);
    var steps = new ArrayList<>(dropped);
    for (RunningJob run : runs) {
      if (run.shard == shard && heardMs != Long.MIN_VALUE) {
        steps.add(known(run));
      }
    }
    var confirmed = new ArrayList<>(unshipped.takeAll());
    calls.values().forEach(unanswered -> confirmed.addAll(unanswered.confirmed));
    calls.clear();
    Lists.partition(confirmed, Limits.WRITES_PER_REQUEST)
        .forEach(it -> calls.put(++lastId, new Call(List.of(), it)));
    Lists.partition(steps, Limits.WRITES_PER_REQUEST)
        .forEach(it -> calls.put(++lastId, new Call(it, List.of())));
    reported = calls.isEmpty() ? recovery : reported;
  }

  /**
   * Returns false if the reply is to a write. Otherwise it may name jobs that should be replayed.
   */
  boolean onReply(Reply reply, long nowMs, Consumer<String> replay) {
    if (reply.hasWrite()) {
      heardMs = nowMs;
      unshipped.onReply(reply.getWrite());
      while (calls.isEmpty()
          && !dropped.isEmpty()
          && dropped.element().heardMs() < nowMs - REMEMBERS_DROPPED_MS) {
        dropped.remove();
      }
    }
    Call call = calls.get(reply.getId());
    if (call != null && reply.hasReportSteps() && !reply.getReportSteps().getMore()) {
      calls.remove(reply.getId());
      reported = calls.isEmpty() ? recovery : reported;
      reply.getReportSteps().getToReplayList().forEach(replay);
    } else if (call != null) {
      call.sendAtMs = nowMs + (reply.hasRefusal() ? RETRY_MS : 0);
    }
    return reply.getId() > FIRST_ID;
  }

  /** The worker polls at least as often as it sends an inventory, which is soon enough. */
  void poll(Mark mark, long nowMs, List<WorkerCore.ToShard> out) {
    if (calls.isEmpty()) {
      return;
    }
    calls.entrySet().stream()
        .limit(CALLS_IN_FLIGHT)
        .filter(call -> call.getValue().sendAtMs <= nowMs)
        .forEach(call -> {
          call.getValue().sendAtMs = nowMs + RESEND_MS;
          var request = Request.newBuilder().setId(call.getKey()).setMark(mark);
          request.setReportSteps(
              report(call.getValue().steps).addAllConfirmed(call.getValue().confirmed));
          out.add(
              new WorkerCore.ToShard(shard, Requests.newBuilder().addRequests(request).build()));
        });
  }

  private ReportStepsRequest.Builder report(List<Known> steps) {
    var report = ReportStepsRequest.newBuilder().setRecovery(recovery);
    for (Known it : steps) {
      report.addSteps(
          KnownStep.newBuilder().setJob(it.job()).setStep(it.step()).setDueMs(it.dueMs()));
    }
    return report;
  }
}
