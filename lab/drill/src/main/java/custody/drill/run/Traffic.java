package custody.drill.run;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.stream.Collectors.joining;
import static java.util.stream.Collectors.toSet;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.gson.JsonPrimitive;
import com.google.protobuf.ByteString;
import custody.api.Policy;
import custody.api.Reply;
import custody.api.Request;
import custody.api.SendToJobReply;
import custody.api.SendToJobRequest;
import custody.api.SetPolicyRequest;
import custody.client.audit.Auditor;
import custody.client.audit.Lineage;
import custody.drill.job.LiveSettlementJob;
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
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Stream;

/** Carries out one line of a scenario at a time, without waiting for it. */
final class Traffic {
  private static final Duration AUDIT_PATIENCE = Duration.ofMinutes(2);

  private final Stage stage;
  private final Calls calls;
  private final Moves moves;
  private final Creator creator;
  private final Auditor auditor;
  private final Drains drains;
  private final Runnable onProgress;

  /** The zones whose drains have ended with a disaster. */
  private final Set<String> struck = ConcurrentHashMap.newKeySet();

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
    this.onProgress = onProgress;
    this.calls = calls;
    this.moves = new Moves(calls, scenario.jobs(), probes);
    String kind = stage.otherVersion().isPresent() ? PortableJob.KIND : SettlementJob.KIND;
    Set<Op.Create> live =
        scenario
            .ops(Op.Send.class)
            .map(send -> scenario.jobs().creator(send.job()))
            .collect(toSet());
    this.creator =
        new Creator(
            calls,
            moves,
            scenario.zones(),
            line -> live.contains(line) ? LiveSettlementJob.KIND : kind,
            start);
    this.auditor = new Auditor(calls.client()::call, stage.federation(), AUDIT_PATIENCE);
    this.drains = new Drains(stage, calls, moves, onProgress);
  }

  CompletableFuture<?> issue(Cue cue, Op op) {
    return switch (op) {
      case Op.Move move -> move(cue, move);
      case Op.Send send -> send(cue, send);
      case Op.Create create -> create(cue, create, 0);
      case Op.Policy policy -> setPolicy(cue, policy);
      case Op.Drain undo when undo.undoes() -> drains.undo(cue, undo, struck::contains);
      case Op.Drain drain ->
          drains
              .drain(cue, drain)
              .thenApply(_ -> true)
              .exceptionallyCompose(failure ->
                  struck.contains(drain.zone())
                      ? completedFuture(true)
                      : CompletableFuture.failedFuture(failure));
      case Op.Standby standby ->
          inBackground(() -> new StandbyNotes(stage, calls.client()).set(standby));
      case Op.Cancel cancel -> drains.cancel(cue, cancel.zone());
      case Op.Audit audit -> inBackground(() -> audit(cue, audit));
      case Op.Fence fence ->
          inBackground(() -> LostZones.takeOver(calls.client(), fence.zone(), onProgress));
      case Op.Disaster disaster -> {
        struck.add(disaster.zone());
        calls.lost().onDisaster(disaster);
        yield inflict(cue, disaster);
      }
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

  /** The instruction is its own key. The client finds the job, so the record names no zone. */
  private CompletableFuture<?> send(Cue cue, Op.Send send) {
    String key = "line-" + cue.line();
    var items =
        List.of(
            SendToJobRequest.Item.newBuilder()
                .setKey(key)
                .setBody(ByteString.copyFromUtf8(key))
                .build());
    Request request =
        Request.newBuilder()
            .setSendToJob(
                SendToJobRequest.newBuilder().setJob(send.job()).addAllInstructions(items))
            .build();
    Function<Request, CompletableFuture<Reply>> deliver =
        _ ->
            calls
                .client()
                .job(send.job())
                .send(items)
                .thenApply(accepted ->
                    Reply.newBuilder()
                        .setSendToJob(SendToJobReply.newBuilder().addAllAccepted(accepted))
                        .build());
    return CompletableFuture.allOf(
        Stream.generate(() -> calls.recorder().call(cue, "", request, deliver))
            .limit(send.copies())
            .toArray(CompletableFuture<?>[]::new));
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
