package custody.client.worker;

import custody.api.Replies;
import custody.api.Reply;
import custody.api.Request;
import custody.api.Requests;
import custody.api.Write;
import custody.api.WriteReply;
import custody.api.Written;
import custody.api.Written.Result;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** The sink's rule for writes, as sink.proto states it. */
final class ModelSink {
  private final Map<String, Long> openEpochs = new HashMap<>();
  private final Map<String, List<Write>> ledgers = new HashMap<>();
  private long payments;

  synchronized long payments() {
    return payments;
  }

  synchronized void open(String job, long epoch) {
    openEpochs.put(job, epoch);
  }

  synchronized void close(String job) {
    openEpochs.remove(job);
  }

  synchronized long lastStep(String job) {
    return ledger(job).size();
  }

  synchronized List<Long> amounts(String job) {
    return ledger(job).stream().map(write -> write.getEffects(0).getAmount()).toList();
  }

  synchronized Replies answer(Requests requests) {
    var replies = Replies.newBuilder();
    for (Request request : requests.getRequestsList()) {
      var results = WriteReply.newBuilder();
      for (Write write : request.getWrite().getWritesList()) {
        results.addResults(
            Written.newBuilder().setResult(apply(write)).setLastStep(lastStep(write.getJob())));
      }
      replies.addReplies(Reply.newBuilder().setId(request.getId()).setWrite(results));
    }
    return replies.build();
  }

  synchronized Result apply(Write write) {
    List<Write> ledger = ledger(write.getJob());
    if (openEpochs.getOrDefault(write.getJob(), 0L) != write.getEpoch()) {
      return Result.STALE;
    }
    if (write.getStep() == ledger.size() + 1L) {
      ledger.add(write);
      payments++;
      return Result.PAID;
    }
    Write paid = write.getStep() > ledger.size() ? null : ledger.get((int) write.getStep() - 1);
    if (paid == null || paid.getEpoch() != write.getEpoch()) {
      return Result.OUT_OF_ORDER;
    }
    return paid.getEffectsList().equals(write.getEffectsList()) ? Result.REPEATED : Result.CONFLICT;
  }

  private List<Write> ledger(String job) {
    return ledgers.computeIfAbsent(job, _ -> new ArrayList<>());
  }
}
