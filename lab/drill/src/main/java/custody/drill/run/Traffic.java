package custody.drill.run;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.stream.Collectors.joining;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.gson.JsonPrimitive;
import custody.api.Policy;
import custody.api.Request;
import custody.api.SetPolicyRequest;
import custody.client.audit.Auditor;
import custody.client.audit.Lineage;
import custody.drill.job.PortableJob;
import custody.drill.job.SettlementJob;
import custody.drill.record.Audit;
import custody.drill.record.Event;
import custody.drill.record.Outage;
import custody.drill.scenario.Op;
import custody.drill.scenario.Scenario;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** Carries out one line of a scenario at a time, without waiting for it. */
final class Traffic {
  private static final Duration AUDIT_PATIENCE = Duration.ofMinutes(2);

  private final Stage stage;
  private final Calls calls;
  private final Moves moves;
  private final Creator creator;
  private final Auditor auditor;
  private final Drains drains;

  /** The faults that wait for each job's next move. */
  private final ListMultimap<String, Span> untilMoved = ArrayListMultimap.create();

  /** Calls {@code onProgress} whenever a drain that is under way has moved more jobs. */
  Traffic(
      Scenario scenario,
      Stage stage,
      Calls calls,
      Probes probes,
      RunStart start,
      Runnable onProgress) {
    this.stage = stage;
    this.calls = calls;
    this.moves = new Moves(calls, scenario.jobs(), probes);
    String kind = stage.otherVersion().isPresent() ? PortableJob.KIND : SettlementJob.KIND;
    this.creator = new Creator(calls, moves, scenario.zones(), kind, start);
    this.auditor = new Auditor(calls.client()::call, stage.federation(), AUDIT_PATIENCE);
    this.drains = new Drains(stage, calls, moves, onProgress);
  }

  CompletableFuture<?> issue(Cue cue, Op op) {
    return switch (op) {
      case Op.Move move -> move(cue, move);
      case Op.Create create -> create(cue, create, 0);
      case Op.Policy policy -> setPolicy(cue, policy);
      case Op.Drain drain -> drains.drain(cue, drain);
      case Op.Cancel cancel -> drains.cancel(cue, cancel.zone());
      case Op.Audit audit -> inBackground(() -> audit(cue, audit));
      case Op.Fault fault -> inflict(cue, fault);
      case Op.Link link -> {
        stage.setLink(link);
        yield completedFuture(true);
      }
      case Op.Site site -> {
        stage.setSite(site);
        yield completedFuture(true);
      }
      case Op.Cluster _ -> completedFuture(true);
    };
  }

  /** See {@link Creator#create}. */
  CompletableFuture<?> create(Cue cue, Op.Create create, long overUs) {
    return inBackground(() -> creator.create(cue, create, overUs));
  }

  private static CompletableFuture<?> inBackground(Runnable steps) {
    return CompletableFuture.runAsync(steps, Thread::startVirtualThread);
  }

  private CompletableFuture<?> move(Cue cue, Op.Move move) {
    CompletableFuture<?> answer =
        moves.move(cue, calls.requestId(cue), move.job(), move.to(), move.copies());
    List<Span> waiting = untilMoved.removeAll(move.job());
    return waiting.isEmpty()
        ? answer
        : answer.whenComplete((_, _) -> waiting.forEach(Span::onMoved));
  }

  /** One with {@code until} is in force on return, so that no later line can overtake it. */
  private CompletableFuture<?> inflict(Cue cue, Op.Fault fault) {
    var span =
        new Span(
            fault,
            Span.PATIENCE_US,
            problem -> calls.recorder().problem("Line " + cue.line() + ": " + problem));
    Consumer<Outage.Builder> record =
        outage -> calls.recorder().add(Event.newBuilder().setOutage(outage.setLine(cue.line())));
    List<CompletableFuture<Outage.Builder>> outages = stage.inflict(fault, span);
    if (!fault.until().isEmpty()) {
      untilMoved.put(fault.until(), span);
      span.awaitBeginning(outages);
    }
    return CompletableFuture.allOf(
        outages.stream()
            .map(outage -> outage.thenAccept(record))
            .toArray(CompletableFuture<?>[]::new));
  }

  private CompletableFuture<?> setPolicy(Cue cue, Op.Policy policy) {
    var rules = Policy.newBuilder().setEnter(ruleDenying(policy.denyLabels()));
    var request = Request.newBuilder().setSetPolicy(SetPolicyRequest.newBuilder().setPolicy(rules));
    return calls.insist(cue, policy.zone(), request.build()).thenApply(Calls::replyOf);
  }

  /** A JSON string is also a CEL string. */
  private static String ruleDenying(Map<String, String> labels) {
    return labels.entrySet().stream()
        .map(label ->
            "!(%1$s in labels && labels[%1$s] == %2$s)"
                .formatted(new JsonPrimitive(label.getKey()), new JsonPrimitive(label.getValue())))
        .collect(joining(" && "));
  }

  private void audit(Cue cue, Op.Audit audit) {
    Lineage lineage = auditor.lineage(audit.job());
    var result = Audit.newBuilder().setLine(cue.line()).setJob(audit.job());
    if (!lineage.isVerified()) {
      result.setFailure(lineage.status() + ": " + lineage.problem());
    }
    calls.recorder().add(Event.newBuilder().setAudit(result));
  }
}
