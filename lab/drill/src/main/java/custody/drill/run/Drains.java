package custody.drill.run;

import static java.util.function.Predicate.not;

import com.google.common.collect.Maps;
import custody.api.DrainInfo;
import custody.api.DrainName;
import custody.api.DrainPlan;
import custody.api.GetDrainRequest;
import custody.api.Request;
import custody.api.Site;
import custody.api.StartDrainRequest;
import custody.api.UndoDrainRequest;
import custody.api.UpdateDrainRequest;
import custody.api.WatchDrainReply;
import custody.api.WatchDrainRequest;
import custody.client.CustodyClient;
import custody.drill.DrillException;
import custody.drill.Parallel;
import custody.drill.record.Call;
import custody.drill.record.Event;
import custody.drill.record.Sent;
import custody.drill.scenario.Op;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Carries out {@code drain}, {@code undo} and {@code cancel} lines. One thread calls it, and is
 * never blocked.
 */
final class Drains {
  private static final long ASK_LIMIT_EVERY_US = 1_000_000;

  /** A line's drain, which may still be waiting for its turn. */
  private record Issued(
      Op.Drain op,
      int line,
      String id,
      CompletableFuture<Boolean> started,
      CompletableFuture<?> ended) {}

  private final Stage stage;
  private final Calls calls;
  private final Moves moves;
  private final Runnable onProgress;
  private final List<Issued> issued = new ArrayList<>();

  /** Calls {@code onProgress} whenever a drain that is under way has moved more jobs. */
  Drains(Stage stage, Calls calls, Moves moves, Runnable onProgress) {
    this.stage = stage;
    this.calls = calls;
    this.moves = moves;
    this.onProgress = onProgress;
  }

  /** A zone refuses a second drain of the same jobs while the first runs, so that one waits. */
  CompletableFuture<?> drain(Cue cue, Op.Drain op) {
    var started = new CompletableFuture<Boolean>();
    CompletableFuture<?> ended =
        after(open(op.zone()).filter(it -> it.op().labels().equals(op.labels())))
            .thenRunAsync(() -> run(cue, op, started), Thread::startVirtualThread)
            .whenComplete((_, _) -> started.complete(false));
    issued.add(new Issued(op, cue.line(), calls.requestId(cue), started, ended));
    return ended;
  }

  /** It waits for the drains that it undoes. Zones that are lost send nothing back. */
  CompletableFuture<?> undo(Cue cue, Op.Drain op, Predicate<String> isLost) {
    List<Issued> undone = issued.stream().filter(it -> it.op().zone().equals(op.zone())).toList();
    List<String> senders =
        op.to().isEmpty()
            ? calls.client().directory().zones().stream()
                .map(Site::getName)
                .filter(not(op.zone()::equals))
                .toList()
            : op.to();
    return after(Stream.concat(undone.stream(), senders.stream().flatMap(this::open)))
        .thenRunAsync(
            () ->
                countingSent(
                    cue,
                    op.zone(),
                    () -> {
                      var _ = CustodyClient.await(calls.client().zone(op.zone()).reopen());
                      for (Issued drain : undone) {
                        undo(
                            cue,
                            drain,
                            senders.stream().filter(not(isLost)).toList(),
                            op.perMinute());
                      }
                    }),
            Thread::startVirtualThread);
  }

  private static CompletableFuture<?> after(Stream<Issued> drains) {
    return CompletableFuture.allOf(drains.map(Issued::ended).toArray(CompletableFuture<?>[]::new))
        .handle((_, _) -> true);
  }

  /** Cancels each drain that has not ended, once it has started. There may be none. */
  CompletableFuture<?> cancel(Cue cue, String zone) {
    return CompletableFuture.allOf(
        open(zone)
            .map(it ->
                it.started()
                    .thenAcceptAsync(began -> cancelIf(began, cue, it), Thread::startVirtualThread))
            .toArray(CompletableFuture<?>[]::new));
  }

  private Stream<Issued> open(String zone) {
    return issued.stream().filter(it -> it.op().zone().equals(zone) && !it.ended().isDone());
  }

  private void cancelIf(boolean began, Cue cue, Issued drain) {
    if (!began) {
      return;
    }
    var update =
        UpdateDrainRequest.newBuilder().setId(drain.id()).setState(DrainInfo.State.CANCELLED);
    Request request = Request.newBuilder().setUpdateDrain(update).build();
    Call call = calls.insist(cue, drain.op().zone(), request).join();
    // A zone refuses to cancel a drain that has finished, which the drill may not have heard yet.
    if (call.hasError() && !hasFinished(cue, drain)) {
      throw new DrillException("Scenario line " + cue.line() + ": " + call.getError());
    }
  }

  private boolean hasFinished(Cue cue, Issued drain) {
    var get = Request.newBuilder().setGetDrain(GetDrainRequest.newBuilder().setId(drain.id()));
    return calls.require(cue, drain.op().zone(), get).getGetDrain().getDrain().getState()
        == DrainInfo.State.FINISHED;
  }

  private DrainInfo start(Cue cue, Op.Drain drain) {
    var plan =
        DrainPlan.newBuilder()
            .setId(calls.requestId(cue))
            .addAllTo(drain.to())
            .setToStandbys(drain.toStandbys())
            .putAllLabels(drain.labels())
            .setPerMinute(drain.perMinute())
            .setReason("drill");
    var start = Request.newBuilder().setStartDrain(StartDrainRequest.newBuilder().setPlan(plan));
    return calls.require(cue, drain.zone(), start).getStartDrain();
  }

  /** Each sender gets the share of the pace that it has of the jobs. */
  private void undo(Cue cue, Issued undone, List<String> senders, int perMinute) {
    var request =
        UndoDrainRequest.newBuilder()
            .setDrain(DrainName.newBuilder().setZone(undone.op().zone()).setId(undone.id()))
            .setId(calls.requestId(cue) + "-" + undone.line())
            .build();
    Map<String, Long> jobs =
        Maps.toMap(
            senders,
            zone ->
                perMinute == 0
                    ? 0
                    : ask(cue, zone, request.toBuilder().setDryRun(true)).getTotal());
    long total = Math.max(1, jobs.values().stream().reduce(0L, Long::sum));
    Parallel.forEach(
        senders,
        zone -> {
          int share = (int) Math.ceilDiv(perMinute * jobs.getOrDefault(zone, 0L), total);
          watch(cue, zone, ask(cue, zone, request.toBuilder().setPerMinute(share)));
        });
  }

  private DrainInfo ask(Cue cue, String zone, UndoDrainRequest.Builder undo) {
    return calls.require(cue, zone, Request.newBuilder().setUndoDrain(undo)).getUndoDrain();
  }

  private void run(Cue cue, Op.Drain drain, CompletableFuture<Boolean> started) {
    countingSent(
        cue,
        drain.zone(),
        () -> {
          DrainInfo begun = start(cue, drain);
          started.complete(true);
          watch(cue, drain.zone(), begun);
        });
  }

  private void countingSent(Cue cue, String zone, Runnable work) {
    OptionalLong sentBefore = stage.sentBytes(zone);
    work.run();
    sentBefore.ifPresent(before -> {
      long bytes = stage.sentBytes(zone).orElseThrow() - before;
      var sent = Sent.newBuilder().setLine(cue.line()).setWireBytes(bytes);
      calls.recorder().add(Event.newBuilder().setSent(sent));
    });
  }

  private void watch(Cue cue, String zone, DrainInfo begun) {
    var watch = WatchDrainRequest.newBuilder().setId(begun.getPlan().getId());
    long moved = begun.getMoved();
    long askedUs = Clock.nowUs();
    WatchDrainReply news;
    do {
      if (Clock.nowUs() - askedUs >= ASK_LIMIT_EVERY_US) {
        askedUs = Clock.nowUs();
        recordLimit(cue, zone, watch.getId());
      }
      news = calls.require(cue, zone, Request.newBuilder().setWatchDrain(watch)).getWatchDrain();
      watch.setCursor(news.getCursor());
      news.getDoneList().forEach(job -> moves.learn(job.getJob(), job.getTo(), job.getEpoch()));
      if (news.getDrain().getMoved() > moved) {
        moved = news.getDrain().getMoved();
        onProgress.run();
      }
    } while (news.getDoneCount() > 0 || isUnfinished(news.getDrain()));
  }

  /** Only this reply says what the drain is waiting for. */
  private void recordLimit(Cue cue, String zone, String id) {
    var get = GetDrainRequest.newBuilder().setId(id);
    var _ = calls.offer(cue, zone, Request.newBuilder().setGetDrain(get).build());
  }

  private static boolean isUnfinished(DrainInfo drain) {
    return drain.getState() == DrainInfo.State.RUNNING
        || drain.getState() == DrainInfo.State.PAUSED;
  }
}
