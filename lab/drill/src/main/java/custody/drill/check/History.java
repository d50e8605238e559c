package custody.drill.check;

import com.google.protobuf.ByteString;
import custody.api.CustodyRecord;
import custody.api.Payment;
import custody.drill.job.LiveSettlementJob;
import custody.drill.record.Call;
import custody.drill.record.JobFacts;
import custody.drill.record.Started;
import custody.drill.scenario.Op;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * All that is known of one job whose records form a chain.
 *
 * @param startedUs when a worker might first step it, by epoch
 */
record History(
    JobFacts facts,
    Op.Create creator,
    ByteString firstState,
    Chain chain,
    Ledger ledger,
    Pace pace,
    NavigableMap<Long, Long> startedUs) {
  static History of(JobFacts facts, Op.Create creator, Chain chain) {
    var startedUs = new TreeMap<Long, Long>();
    for (Started start : facts.getStartsList()) {
      startedUs.merge(start.getEpoch(), start.getTimeUs(), Math::min);
    }
    var ledger = new Ledger(facts.getPaymentsList());
    long firstDelayMs =
        facts.getCallsList().stream().mapToLong(Call::getFirstDelayMs).max().orElse(0);
    ByteString state = creator.terms(firstDelayMs).initialState(facts.getJob());
    var pace = Pace.of(state, creator.stepMs());
    return new History(facts, creator, state, chain, ledger, pace, startedUs);
  }

  boolean isLive() {
    return facts.getAtSink().getHead().getKind().equals(LiveSettlementJob.KIND);
  }

  /** Its payments, less those that paid only instructions. */
  List<Payment> periodicPayments() {
    return isLive()
        ? ledger.payments().stream()
            .filter(
                it -> !it.getEffectsList().stream().allMatch(LiveSettlementJob::paysAnInstruction))
            .toList()
        : ledger.payments();
  }

  String job() {
    return facts.getJob();
  }

  /**
   * When its schedule began: by the sink's word, but not after its first payment, nor before it was
   * created. If it has not paid, that is when it was created.
   */
  long firstDueMs(boolean sharedClock) {
    CustodyRecord create = chain.opening(1);
    long createdMs = create == null ? 0 : create.getTimeMs();
    if (ledger.payments().isEmpty()) {
      return createdMs;
    }
    Payment first = ledger.payments().getFirst();
    long saidMs =
        first.getNextDueMs() == 0 ? first.getTimeMs() : first.getNextDueMs() - pace.delayAfterMs(1);
    return Math.min(first.getTimeMs(), Math.max(saidMs, sharedClock ? createdMs : 0));
  }

  /** When the first step that is left to this epoch was due, at the latest. */
  long dueUs(long epoch) {
    Payment last = ledger.lastUpTo(epoch - 1);
    if (last != null && isLive()) {
      return last.getNextDueMs() * 1000;
    }
    return last == null
        ? 0
        : Math.min(last.getTimeMs() + pace.delayAfterMs(last.getStep()), Long.MAX_VALUE / 2000)
            * 1000;
  }

  /** The same by the sink's own word. A step is paid a round trip after it falls due, or later. */
  long dueAtSinkUs(long epoch) {
    Payment last = ledger.lastUpTo(epoch - 1);
    return last == null || last.getNextDueMs() == 0
        ? dueUs(epoch)
        : Math.min(dueUs(epoch) / 1000, last.getNextDueMs()) * 1000;
  }
}
