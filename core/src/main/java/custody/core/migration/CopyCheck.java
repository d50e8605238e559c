package custody.core.migration;

import custody.api.Payment;
import custody.api.SinkInfo;
import custody.api.SinkJob;
import custody.core.Refused;
import custody.core.log.CopiedHash;
import custody.core.log.CopiedRows;
import custody.core.sink.Ledger;
import java.util.HashMap;
import java.util.List;
import java.util.Objects;

/**
 * Checks a database's rows against each other before they are logged: first every payment that is
 * not yet copied, then every job, every record's hash and the totals. Each page must have been
 * applied before the next is checked.
 */
public final class CopyCheck {
  private final Ledger copied;
  private long jobs;
  private long steps;
  private long hashesOwed;

  public CopyCheck(Ledger copied) {
    this.copied = copied;
  }

  /** What the payments alone say of a job. Its own row must agree. */
  static SinkJob jobAfter(Payment payment) {
    return SinkJob.newBuilder()
        .setJob(payment.getJob())
        .setLastStep(payment.getStep())
        .setLastSequence(payment.getSequence())
        .build();
  }

  /** Throws {@link Refused}, and counts nothing, unless the rows fit those before them. */
  public void check(CopiedRows rows) {
    checkPayments(rows.getPaymentsList());
    rows.getJobsList().forEach(this::check);
    rows.getHashesList().forEach(this::check);
    if (rows.hasTotals()) {
      check(rows.getTotals());
    }
    for (SinkJob job : rows.getJobsList()) {
      jobs++;
      steps += job.getLastStep();
      hashesOwed += job.hasHead() ? job.getHead().getPosition() + 1 : 0;
    }
    hashesOwed -= rows.getHashesCount();
  }

  private void checkPayments(List<Payment> payments) {
    long sequence = copied.totals().getPayments();
    var changed = new HashMap<String, SinkJob>();
    for (Payment payment : payments) {
      require(payment.getSequence() == ++sequence, "custody.steps lacks sequence " + sequence);
      SinkJob job = changed.computeIfAbsent(payment.getJob(), this::job);
      require(
          payment.getStep() == job.getLastStep() + 1
              && payment.getPreviousSequence() == job.getLastSequence(),
          "sequence " + sequence + " of custody.steps does not follow its job's step before");
      changed.put(payment.getJob(), jobAfter(payment));
    }
  }

  private void check(SinkJob job) {
    SinkJob paid = job(job.getJob());
    require(
        job.getLastStep() == paid.getLastStep() && job.getLastSequence() == paid.getLastSequence(),
        "custody.jobs and custody.steps disagree on a job's last step, %d or %d"
            .formatted(job.getLastStep(), paid.getLastStep()));
  }

  private void check(CopiedHash row) {
    SinkJob job = job(row.getJob());
    long head = job.hasHead() ? job.getHead().getPosition() : -1;
    require(
        row.getPosition() < head
            || (row.getPosition() == head && row.getHash().equals(job.getHead().getHash())),
        "custody.records and custody.jobs disagree on a job's head");
  }

  private void check(SinkInfo totals) {
    require(
        totals.getPayments() == copied.totals().getPayments(),
        "custody.totals and custody.steps disagree on the number of steps");
    require(totals.getJobs() == jobs && totals.getPayments() == steps, "custody.jobs lacks a job");
    require(hashesOwed == 0, "custody.records lacks a record");
  }

  private SinkJob job(String id) {
    return Objects.requireNonNullElse(copied.job(id), SinkJob.getDefaultInstance());
  }

  private static void require(boolean holds, String otherwise) {
    if (!holds) {
      throw Refused.notNow(otherwise + "; recover the database, and restart the sink");
    }
  }
}
