package custody.client.worker;

import com.google.protobuf.ByteString;
import custody.api.Effect;
import custody.api.Effects;
import custody.api.Replies;
import custody.api.Reply;
import custody.api.Request;
import custody.api.Requests;
import custody.api.Write;
import custody.api.WriteReply;
import custody.api.Written;
import custody.api.Written.Result;
import custody.lineage.Receipts;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongSupplier;

/** The sink's rule for writes, as sink.proto states it. */
final class ModelSink {
  private static final long EXPECTED = -1;

  /** One test makes six million, so it does not keep the whole write. */
  private record Paid(
      List<Effect> effects, ByteString stateHash, boolean finishes, long timeMs, long nextDueMs) {
    Paid with(ByteString otherHash, long otherDueMs) {
      return new Paid(effects, otherHash, finishes, timeMs, otherDueMs);
    }
  }

  private final Map<String, Long> openEpochs = new HashMap<>();
  private final Map<String, List<Paid>> ledgers = new HashMap<>();
  private final LongSupplier clock;
  private long payments;

  ModelSink(LongSupplier clock) {
    this.clock = clock;
  }

  synchronized long payments() {
    return payments;
  }

  synchronized void open(String job, long epoch) {
    openEpochs.put(job, epoch);
  }

  /** Its writes hear "not yet" until it is opened. */
  synchronized void expect(String job) {
    openEpochs.put(job, EXPECTED);
  }

  synchronized void close(String job) {
    openEpochs.remove(job);
  }

  synchronized long lastStep(String job) {
    return ledger(job).size();
  }

  synchronized List<Long> amounts(String job) {
    return ledger(job).stream().map(paid -> paid.effects().getFirst().getAmount()).toList();
  }

  synchronized Replies answer(Requests requests) {
    var replies = Replies.newBuilder();
    for (Request request : requests.getRequestsList()) {
      var results = WriteReply.newBuilder();
      for (Write write : request.getWrite().getWritesList()) {
        results.addResults(apply(write).setLastStep(lastStep(write.getJob())));
      }
      replies.addReplies(Reply.newBuilder().setId(request.getId()).setWrite(results));
    }
    return replies.build();
  }

  /** Makes the job's steps look as 0.2.0 left them. */
  synchronized void forgetHashes(String job) {
    ledger(job).replaceAll(paid -> paid.with(ByteString.EMPTY, 0));
  }

  synchronized void makeDue(String job) {
    ledger(job).replaceAll(paid -> paid.with(paid.stateHash(), clock.getAsLong()));
  }

  private Written.Builder apply(Write write) {
    List<Paid> ledger = ledger(write.getJob());
    long open = openEpochs.getOrDefault(write.getJob(), 0L);
    if (open != write.getEpoch()) {
      return result(open == EXPECTED ? Result.NOT_YET : Result.STALE);
    }
    if (write.getStep() > ledger.size() + 1L) {
      return result(Result.OUT_OF_ORDER);
    }
    if (write.getStep() <= ledger.size()) {
      Paid paid = ledger.get((int) write.getStep() - 1);
      return agrees(paid, write) ? taken(Result.REPEATED, paid, write) : result(Result.CONFLICT);
    }
    String objection = Effects.objection(write.getEffectsList());
    // A write with no hash stands for one that 0.2.0 paid.
    if (objection != null && !write.getStateHash().isEmpty()) {
      return result(Result.INVALID).setProblem(objection);
    }
    long nowMs = clock.getAsLong();
    long dueMs = ledger.isEmpty() ? nowMs : dueAfter(ledger.getLast(), write.getPreviousDelayMs());
    if (nowMs < dueMs) {
      return result(Result.EARLY).setDueMs(dueMs).setWaitMs(dueMs - nowMs);
    }
    ledger.add(
        new Paid(
            List.copyOf(write.getEffectsList()),
            write.getStateHash(),
            write.getFinishes(),
            nowMs,
            dueMs + write.getDelayMs()));
    payments++;
    return taken(Result.PAID, ledger.getLast(), write);
  }

  private static boolean agrees(Paid paid, Write again) {
    return paid.effects().equals(again.getEffectsList())
        && (paid.stateHash().isEmpty()
            || (paid.stateHash().equals(again.getStateHash())
                && paid.finishes() == again.getFinishes()));
  }

  private static long dueAfter(Paid paid, long delayMs) {
    return paid.stateHash().isEmpty() ? paid.timeMs() + delayMs : paid.nextDueMs();
  }

  private Written.Builder taken(Result result, Paid paid, Write write) {
    long dueMs = dueAfter(paid, write.getDelayMs());
    var written = result(result).setDueMs(dueMs).setWaitMs(Math.max(0, dueMs - clock.getAsLong()));
    return paid.stateHash().isEmpty()
        ? written
        : written.setReceipt(
            Receipts.of(
                write.getJob(), write.getStep(), write.getStateHash(), dueMs, write.getFinishes()));
  }

  private static Written.Builder result(Result result) {
    return Written.newBuilder().setResult(result);
  }

  private List<Paid> ledger(String job) {
    return ledgers.computeIfAbsent(job, _ -> new ArrayList<>());
  }
}
