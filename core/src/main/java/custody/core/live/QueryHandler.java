package custody.core.live;

import static custody.core.workers.OrderNumbers.ORDER_BITS;

import custody.api.GetHeadsRequest;
import custody.api.Limits;
import custody.api.Query;
import custody.api.QueryAnswer;
import custody.api.QueryJobReply;
import custody.api.QueryJobRequest;
import custody.api.Reply;
import custody.api.Request;
import custody.api.SinkJob;
import custody.api.Versions;
import custody.core.Allowance;
import custody.core.Answer;
import custody.core.Inputs;
import custody.core.Refused;
import custody.core.peers.SinkLinks;
import custody.core.term.Term;
import custody.core.workers.Workers;
import custody.core.zone.ZoneJob;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.function.Function;

/**
 * J5: has workers answer questions about their jobs. It first asks the sink for the job's head and
 * last step, so no answer is older than a payment that was made before the call.
 */
public final class QueryHandler {
  /** An order or its answer is lost with its stream. The caller then asks again. */
  private static final int PATIENCE_MS = 15_000;

  /** {@code worker} is empty for a replay. */
  private record Asked(
      Answer answer, Function<QueryAnswer, Reply.Builder> toReply, String worker, long untilMs) {}

  private final Term term;
  private final SinkLinks sink;
  private final Workers workers;
  private final Allowance<Integer> open = new Allowance<>(16 << 20, "queries are waiting");
  private final SequencedMap<Long, Asked> asked = new LinkedHashMap<>();
  private long queries;

  public QueryHandler(Term term, SinkLinks sink, Workers workers) {
    this.term = term;
    this.sink = sink;
    this.workers = workers;
  }

  public void onRequest(QueryJobRequest request, Answer answer) {
    String id = Inputs.name("the job's id", request.getJob());
    Inputs.atMost(
        "the question", request.getQuestionBytes().size(), Limits.JOB_MESSAGE_BYTES, "bytes");
    Answer counted = open.take(sink.shards().indexOf(id), request.getSerializedSize(), answer);
    sink.of(id)
        .ask(
            Request.newBuilder().setGetHeads(GetHeadsRequest.newBuilder().addJobs(id)).build(),
            heads -> counted.attempt(() -> onHead(request, heads, counted)),
            () -> counted.send(Refused.unavailable("the sink does not answer the zone").reply()));
  }

  private void onHead(QueryJobRequest request, Reply heads, Answer answer) {
    if (heads.hasRefusal()) {
      answer.send(Reply.newBuilder().setRefusal(heads.getRefusal()));
      return;
    }
    SinkJob atSink = heads.getGetHeads().getJobs(0);
    if (atSink.getFinished()) {
      throw Refused.notNow(request.getJob() + " has ended, so it has no state to ask about");
    }
    ZoneJob job = term.state().jobs().findActive(request.getJob());
    if (job != null) {
      // J4: after a takeover, a worker that has only the first version would answer with that.
      term.state().workers().code().require(job.kind(), Versions.of(atSink.getVersions()));
    }
    var query =
        Query.newBuilder()
            .setId(nextId())
            .setJob(request.getJob())
            .setEpoch(atSink.getHead().getEpoch())
            .setStep(atSink.getLastStep())
            .setQuestion(request.getQuestion());
    String worker =
        job != null && job.hash().equals(atSink.getHead().getHash())
            ? workers.ask(job, query)
            : null;
    if (worker != null) {
      asked.put(
          query.getId(),
          new Asked(answer, QueryHandler::reply, worker, term.nowMs() + PATIENCE_MS));
    } else {
      answer.send(reply(QueryAnswer.getDefaultInstance()));
    }
  }

  /** Asks for a replay. If no worker answers, {@code toReply} gets an answer with no result. */
  public void askAnyWorker(
      Query.Builder query, Answer answer, Function<QueryAnswer, Reply.Builder> toReply) {
    if (workers.askAny(query.setId(nextId()))) {
      asked.put(query.getId(), new Asked(answer, toReply, "", term.nowMs() + PATIENCE_MS));
    } else {
      answer.send(toReply.apply(QueryAnswer.getDefaultInstance()));
    }
  }

  /**
   * The term is part of it, since a worker may give this leader the answer to its predecessor's
   * query. Far fewer queries can be open than it takes for the count to wrap round.
   */
  private long nextId() {
    return (term.number() << ORDER_BITS) + ++queries % (1L << ORDER_BITS);
  }

  public void onAnswer(QueryAnswer heard) {
    Asked query = asked.remove(heard.getId());
    if (query != null) {
      query
          .answer()
          .send(
              heard.hasProblem()
                  ? Refused.notNow(heard.getProblem()).reply()
                  : query.toReply().apply(heard));
    }
  }

  public void tick() {
    for (var open : List.copyOf(asked.entrySet())) {
      String worker = open.getValue().worker();
      if (!worker.isEmpty() && !term.state().workers().isLive(worker)) {
        // The client would repeat one with no result, and might end each worker in turn.
        onAnswer(
            QueryAnswer.newBuilder()
                .setId(open.getKey())
                .setProblem(
                    "the worker %s ended while it had this query. Unless its log says that it ran out of memory, ask again"
                        .formatted(worker))
                .build());
      }
    }
    while (!asked.isEmpty() && asked.firstEntry().getValue().untilMs() <= term.nowMs()) {
      onAnswer(QueryAnswer.newBuilder().setId(asked.firstEntry().getKey()).build());
    }
  }

  private static Reply.Builder reply(QueryAnswer heard) {
    var result = QueryJobReply.newBuilder();
    return Reply.newBuilder()
        .setQueryJob(
            heard.hasAnswer()
                ? result.setAnswer(heard.getAnswer()).setStep(heard.getStep())
                : result);
  }
}
