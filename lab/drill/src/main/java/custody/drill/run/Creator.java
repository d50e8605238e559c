package custody.drill.run;

import com.google.protobuf.ByteString;
import custody.api.CreateJobRequest;
import custody.api.MoveReply;
import custody.api.Request;
import custody.drill.DrillException;
import custody.drill.job.LiveSettlementJob;
import custody.drill.record.Call;
import custody.drill.scenario.Op;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.function.Function;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;

/** Carries out {@code create} lines. Its methods block, and several lines may run at once. */
final class Creator {
  private static final int BYTES_PER_PERMIT = 4096;
  private static final int LEAST_PERMITS = 16_384;
  private static final int PERMITS_PER_ZONE = 512;

  /** Taken one at a time, many zones' permits would give each zone one job a message. */
  private static final int PERMITS_PER_BURST = 256;

  private static final int JOBS_HOPPING_AT_ONCE = 1000;

  private final Calls calls;
  private final Moves moves;
  private final List<String> zones;
  private final Function<Op.Create, String> kind;
  private final RunStart start;

  /** Bounds the number and the size of all lines' unanswered requests. */
  private final Semaphore window;

  Creator(
      Calls calls,
      Moves moves,
      List<String> zones,
      Function<Op.Create, String> kind,
      RunStart start) {
    this.calls = calls;
    this.moves = moves;
    this.zones = zones;
    this.kind = kind;
    this.start = start;
    window =
        new Semaphore(Math.max(LEAST_PERMITS, PERMITS_PER_ZONE * zones.size()), /* fair= */ true);
  }

  /** Spreads the requests evenly over {@code overUs}, which is 0 for as fast as possible. */
  void create(Cue cue, Op.Create create, long overUs) {
    Queue<CompletableFuture<Call>> unchecked = new ArrayDeque<>();
    int permits = 1 + create.stateBytes() / BYTES_PER_PERMIT;
    int burst = overUs > 0 ? 1 : Math.max(1, PERMITS_PER_BURST / permits);
    for (int index = 0; index < create.count(); index++) {
      Clock.sleepUntil(cue.dueUs() + (long) ((double) overUs * index / create.count()));
      if (index % burst == 0) {
        window.acquireUninterruptibly(permits * Math.min(burst, create.count() - index));
      }
      unchecked.add(
          send(cue, create, create.job(index)).whenComplete((_, _) -> window.release(permits)));
      while (!unchecked.isEmpty() && unchecked.element().isDone()) {
        check(unchecked.remove().join());
      }
    }
    unchecked.forEach(call -> check(call.join()));
    if (create.hops() > 0) {
      IntStream.range(0, create.count())
          .mapToObj(create::job)
          .gather(Gatherers.mapConcurrent(JOBS_HOPPING_AT_ONCE, job -> hop(cue, create, job)))
          .forEach(_ -> {});
    }
  }

  private CompletableFuture<Call> send(Cue cue, Op.Create create, String job) {
    long firstDelayMs = create.dueAtMs().isEmpty() ? 0 : start.msUntil(create.dueAtMs().getAsInt());
    ByteString state = create.terms(firstDelayMs).initialState(job);
    boolean isLive = kind.apply(create).equals(LiveSettlementJob.KIND);
    var request =
        CreateJobRequest.newBuilder()
            .setJob(job)
            .setKind(kind.apply(create))
            .putAllLabels(create.labels())
            .setState(isLive ? LiveSettlementJob.initialState(state) : state)
            .setRequestId(calls.requestId(cue));
    return calls.insist(
        new Cue(cue.line(), cue.dueUs(), firstDelayMs),
        create.zone(),
        Request.newBuilder().setCreateJob(request).build());
  }

  private static void check(Call call) {
    if (!Calls.replyOf(call).getCreateJob().getCreated()) {
      throw new DrillException(
          "Scenario line %d: the cluster already has a job %s. Use another prefix."
              .formatted(call.getLine(), call.getRequest().getCreateJob().getJob()));
    }
  }

  /** Goes to the next zone and back, so that every other zone is new to the job. */
  private String hop(Cue cue, Op.Create create, String job) {
    String next = zones.get((zones.indexOf(create.zone()) + 1) % zones.size());
    for (int hop = 0; hop < create.hops(); hop++) {
      String to = hop % 2 == 0 ? next : create.zone();
      String requestId = calls.requestId(cue) + "-" + hop;
      Call call = moves.move(Cue.now(cue.line()), requestId, job, to, 1).join();
      MoveReply reply = Calls.replyOf(call).getMove();
      if (reply.getOutcome() != MoveReply.Outcome.DONE) {
        throw new DrillException(
            "Scenario line %d: %s could not hop to %s (%s). Make hops before policies and drains."
                .formatted(
                    cue.line(),
                    job,
                    to,
                    call.getReply().hasRefusal()
                        ? call.getReply().getRefusal().getMessage()
                        : reply.getOutcome()));
      }
    }
    return job;
  }
}
