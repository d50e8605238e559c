package custody.drill.check;

import com.google.protobuf.ByteString;
import custody.api.Effect;
import custody.api.Payment;
import custody.api.PaymentIds;
import custody.client.worker.Instruction;
import custody.client.worker.StepContext;
import custody.drill.job.LiveSettlementJob;
import custody.drill.record.Call;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Each acknowledged instruction is paid once, and in order. Many threads may check jobs at once.
 */
final class InstructionChecks {
  /** What the copies of one instruction's call have in common. */
  private static final class Sent {
    long dueUs;
    long sentUs = Long.MAX_VALUE;
    long acknowledgedUs = Long.MAX_VALUE;
    boolean isPaid;

    boolean isAcknowledged() {
      return acknowledgedUs < Long.MAX_VALUE;
    }
  }

  private final Findings findings;
  private final LongAdder sent = new LongAdder();
  private final LongAdder paid = new LongAdder();
  private final LongAdder doubled = new LongAdder();
  private final LongAdder lost = new LongAdder();
  private final LongAdder reordered = new LongAdder();
  private final LongAdder unanswered = new LongAdder();
  private final Histogram waits = new Histogram();

  InstructionChecks(Findings findings) {
    this.findings = findings;
  }

  /** What a live stand-in's step saw, as far as its payments depend on that. */
  static StepContext contextOf(Payment payment) {
    Instant time = Instant.ofEpochMilli(payment.getInput().getTimeMs());
    return new StepContext(
        payment.getJob(),
        PaymentIds.tag(payment.getJob(), payment.getJobTag()),
        payment.getStep(),
        time,
        keysPaidBy(payment)
            .map(key -> new Instruction(0, time, ByteString.copyFromUtf8(key)))
            .toList());
  }

  private static Stream<String> keysPaidBy(Payment payment) {
    return payment.getEffectsList().stream()
        .filter(LiveSettlementJob::paysAnInstruction)
        .map(Effect::getReference);
  }

  void check(String job, List<Call> calls, List<Payment> payments, long measuredFromUs) {
    Map<String, Sent> byKey = byKey(calls);
    long latestSentUs = 0;
    for (Payment payment : payments) {
      for (String key : keysPaidBy(payment).toList()) {
        Sent one = byKey.get(key);
        if (one == null || one.isPaid) {
          fail(doubled, job, key + " was paid more often than it was sent");
          continue;
        }
        if (one.acknowledgedUs < latestSentUs) {
          fail(reordered, job, key + " was paid after one that was sent later");
        }
        one.isPaid = true;
        latestSentUs = Math.max(latestSentUs, one.sentUs);
        if (one.isAcknowledged() && one.dueUs >= measuredFromUs) {
          waits.add(payment.getTimeMs() - one.dueUs / 1000);
        }
      }
    }
    byKey.forEach((key, one) -> {
      (one.isAcknowledged() ? sent : unanswered).increment();
      if (one.isAcknowledged() && one.isPaid) {
        paid.increment();
      } else if (one.isAcknowledged()) {
        fail(lost, job, key + " was acknowledged, and never paid");
      }
    });
  }

  private static Map<String, Sent> byKey(List<Call> calls) {
    var byKey = new HashMap<String, Sent>();
    for (Call call : calls) {
      for (var item : call.getRequest().getSendToJob().getInstructionsList()) {
        Sent one = byKey.computeIfAbsent(item.getKey(), _ -> new Sent());
        one.dueUs = call.getDueUs();
        one.sentUs = Math.min(one.sentUs, call.getSentUs());
        if (call.getReply().getSendToJob().getAcceptedCount() > 0) {
          one.acknowledgedUs = Math.min(one.acknowledgedUs, call.getHeardUs());
        }
      }
    }
    return byKey;
  }

  private void fail(LongAdder count, String job, String evidence) {
    count.increment();
    findings.violation(Check.INSTRUCTIONS_PAID_ONCE_IN_ORDER, job, "%s", evidence);
  }

  /** Null if none was sent. */
  Report.@Nullable Instructions report() {
    return sent.sum() + unanswered.sum() == 0
        ? null
        : new Report.Instructions(
            sent.sum(),
            paid.sum(),
            doubled.sum(),
            lost.sum(),
            reordered.sum(),
            unanswered.sum(),
            waits.spread());
  }
}
