package custody.drill.check;

import custody.api.ListPaymentsReply;
import custody.api.Payment;

/** What must hold of one shard's files as a whole: one unbroken sequence, and only its own jobs. */
final class ShardChecks {
  final String shard;

  private final Timeline timeline;
  private final Findings findings;
  private long lastSequence;

  ShardChecks(String shard, Timeline timeline, Findings findings) {
    this.shard = shard;
    this.timeline = timeline;
    this.findings = findings;
  }

  /** Takes the ledger's pages in order. */
  void checkSequence(ListPaymentsReply page) {
    for (Payment payment : page.getPaymentsList()) {
      if (payment.getSequence() != lastSequence + 1) {
        findings.violation(
            Check.LEDGER_HAS_NO_GAPS,
            payment.getJob(),
            "at %s, %s follows payment %d",
            shard,
            PaymentChecks.show(payment),
            lastSequence);
      }
      lastSequence = payment.getSequence();
    }
  }

  /** The ledger was copied after every count in the timeline was heard. */
  void checkEnd() {
    long counted = timeline.mostPaymentsCounted(shard);
    if (lastSequence < counted) {
      findings.violation(
          Check.LEDGER_HAS_NO_GAPS,
          "",
          "%s counted %d payments, and its ledger ends at %d",
          shard,
          counted,
          lastSequence);
    }
  }

  /** Returns whether the job is this shard's. Thread-safe. */
  boolean checkOwns(String job, String what) {
    String owner = timeline.shardOf(job);
    boolean owns = owner.equals(shard);
    if (!owns) {
      findings.violation(
          Check.JOB_AT_OWN_SHARD, job, "it belongs to %s, and %s has %s", owner, shard, what);
    }
    return owns;
  }
}
