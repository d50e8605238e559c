package custody.core.sink.restore;

import custody.api.Payment;
import custody.api.SinkInfo;
import custody.core.sink.Ledger;
import custody.core.sink.ledger.LedgerJob;
import java.util.ArrayList;
import java.util.List;

/**
 * S6: puts in the ledger the payments that the database has and the off-site log has lost.
 *
 * <p>Each keeps its sequence and effects. The database has no hash or due time, so its job goes on
 * as it would after a step in doubt.
 */
public record DatabaseImport(Ledger ledger, SinkInfo.Builder totals, StepsInDoubt inDoubt) {

  /** Stops at the first that does not continue the ledger and its job. */
  public void apply(List<Payment> payments) {
    for (Payment payment : payments) {
      LedgerJob job = ledger.find(payment.getJob());
      if (payment.getSequence() != totals.getPayments() + 1
          || payment.getStep() != job.lastStep() + 1
          || payment.getPreviousSequence() != job.lastSequence()) {
        return;
      }
      if (!job.isKnown()) {
        // Its zone will bring the Create.
        totals.setJobs(totals.getJobs() + 1);
        job.reserve(payment.getZone(), 0, false);
      }
      if (job.awaitsVersion() && !payment.getInDoubt()) {
        startVersion(job, payment.getStep());
      }
      totals.setPayments(payment.getSequence());
      if (payment.getInDoubt()) {
        inDoubt.onImported(payment);
      }
      ledger.pay(job, payment, ledger.offset());
      ledger.save(job);
    }
  }

  /**
   * J4: if a zone has just brought back a lost upgrade, that version began with the first payment
   * since. A later start would convert the job's state a second time.
   */
  public void onRecord(LedgerJob job) {
    if (!job.awaitsVersion() || !ledger.history().wasRecovered()) {
      return;
    }
    long firstStep = 0;
    for (long sequence = job.lastSequence(); sequence > ledger.payments().archived(); ) {
      Payment payment = paymentAt(sequence);
      if (!payment.getInDoubt()) {
        if (payment.getEpoch() < job.epoch()) {
          break;
        }
        firstStep = payment.getStep();
      }
      sequence = payment.getPreviousSequence();
    }
    if (firstStep > 0) {
      startVersion(job, firstStep);
    }
  }

  private Payment paymentAt(long sequence) {
    var found = new ArrayList<Payment>();
    ledger.payments().visit(sequence - 1, payment -> !found.add(payment));
    return found.getFirst();
  }

  /** The lost replicas had fixed this step, so later steps of the version may be in doubt. */
  private void startVersion(LedgerJob job, long firstStep) {
    job.startVersion(firstStep, ledger.history().position() + 1, /* recoveries= */ 0);
  }
}
