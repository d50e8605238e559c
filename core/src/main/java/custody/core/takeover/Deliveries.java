package custody.core.takeover;

import com.google.protobuf.ByteString;
import custody.api.AdvanceReply;
import custody.api.Advanced;
import custody.api.Certificate;
import custody.api.Head;
import custody.api.Request;
import custody.core.log.SettleTakeovers;
import custody.core.log.TakeoverBatch;
import custody.core.log.TakeoverStep;
import custody.core.peers.SinkLink;
import custody.core.term.Term;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;

/**
 * Takes the zone's pending Takeovers to one shard until it has judged them, and logs its answers.
 */
final class Deliveries {
  private static final int BATCHES_IN_FLIGHT = 16;
  private static final int RETRY_MS = 1000;

  private final Term term;
  private final SinkLink shard;
  private final ShardCalls calls;
  private final TakeoverLog log;
  private final Predicate<String> isOfShard;
  private final Set<Long> inFlight = new HashSet<>();
  private final Map<Long, Long> retryAtMs = new HashMap<>();

  Deliveries(
      Term term, SinkLink shard, ShardCalls calls, TakeoverLog log, Predicate<String> isOfShard) {
    this.term = term;
    this.shard = shard;
    this.calls = calls;
    this.log = log;
    this.isOfShard = isOfShard;
  }

  List<TakeoverBatch> pending() {
    return term.state().takeovers().batches().stream()
        .filter(it -> isOfShard.test(it.getJobs(0).getHead().getJob()))
        .toList();
  }

  /** The listener hears of the jobs whose Takeovers the shard cannot judge yet. */
  void tick(Consumer<List<String>> onBehind) {
    Certificate certificate = term.certifier().newest();
    retryAtMs.values().removeIf(atMs -> atMs <= term.nowMs());
    for (TakeoverBatch batch : pending()) {
      if (certificate != null
          && batch.getJobsList().getLast().getLeaf() < certificate.getSize()
          && inFlight.size() < BATCHES_IN_FLIGHT
          && !retryAtMs.containsKey(batch.getNumber())
          && inFlight.add(batch.getNumber())) {
        long[] leaves =
            batch.getJobsList().stream().mapToLong(TakeoverBatch.Item::getLeaf).toArray();
        var advance =
            shard
                .emptyAdvance()
                .setHasTakeovers(true)
                .addBundles(term.state().archive().prove(certificate, leaves));
        calls.ask(
            Request.newBuilder().setAdvance(advance),
            reply -> term.host().inSpareTime(() -> onReply(batch, reply.getAdvance(), onBehind)));
      }
    }
  }

  private void onReply(TakeoverBatch batch, AdvanceReply reply, Consumer<List<String>> onBehind) {
    settle(batch, reply);
    onBehind.accept(
        reply.getJobsList().stream()
            .filter(it -> it.getResult() == Advanced.Result.BEHIND)
            .map(Advanced::getJob)
            .toList());
  }

  private void settle(TakeoverBatch batch, AdvanceReply reply) {
    var answers = new HashMap<ByteString, Advanced>();
    reply.getJobsList().forEach(answer -> answers.put(answer.getHash(), answer));
    var settle = SettleTakeovers.newBuilder().setBatch(batch.getNumber());
    for (TakeoverBatch.Item item : batch.getJobsList()) {
      Head head = item.getHead();
      Advanced answer = answers.get(head.getHash());
      if (answer != null && answer.getResult() != Advanced.Result.BEHIND) {
        // A job may have been stranded after the sink took this record.
        boolean isTaken =
            answer.getResult() != Advanced.Result.FORKED
                && answer.getEndedEpoch() + 1 >= head.getEpoch();
        boolean isOpen =
            answer.getResult() == Advanced.Result.TAKEN && answer.getEndedEpoch() < head.getEpoch();
        settle
            .addJobsBuilder()
            .setLeaf(item.getLeaf())
            .setTaken(isTaken)
            .setEnded(isTaken && !isOpen)
            .setLastStep(answer.getLastStep())
            .setWorker(
                isOpen
                    ? term.pool().choose(head.getJob(), head.getKind(), item.getFootprintBytes())
                    : "");
      }
    }
    if (settle.getJobsCount() == 0) {
      onDone(batch);
    } else {
      log.add(TakeoverStep.newBuilder().setSettle(settle), () -> onDone(batch));
    }
  }

  private void onDone(TakeoverBatch batch) {
    inFlight.remove(batch.getNumber());
    retryAtMs.put(batch.getNumber(), term.nowMs() + RETRY_MS);
  }
}
