package custody.core.sink.ledger;

import custody.api.Payment;

/**
 * Tells how old a payment is, although the ledger's dates do not only rise. Clocks that were ahead
 * leave dates in the future. Such a payment was made no later than any that follows it.
 */
public final class PaymentDates {
  private final Payments payments;
  private final long nowMs;

  /** The last search: from this sequence on, dates are in the future until {@link #foundAt}. */
  private long searchedFrom;

  private long foundAt;
  private long foundMs;

  /** If {@code nowMs} is 0, the present is not known, and every date is believed. */
  public PaymentDates(Payments payments, long nowMs) {
    this.payments = payments;
    this.nowMs = nowMs == 0 ? Long.MAX_VALUE : nowMs;
  }

  /** A time by which the payment had been made. It and all after it must be in the rows. */
  public long madeByMs(Payment payment) {
    long sequence = payment.getSequence();
    if (payment.getTimeMs() <= nowMs) {
      return payment.getTimeMs();
    } else if (sequence < searchedFrom || sequence >= foundAt) {
      searchFrom(sequence);
    }
    return Math.min(foundMs, payment.getTimeMs());
  }

  /** Doubles its stride and then halves it, since the clocks may have been ahead for days. */
  private void searchFrom(long sequence) {
    long ahead = sequence;
    long found = sequence + 1;
    for (long stride = 2; isAhead(found); stride *= 2) {
      ahead = found;
      found = Math.min(sequence + stride, payments.last() + 1);
    }
    while (found - ahead > 1) {
      long middle = (ahead + found) / 2;
      if (isAhead(middle)) {
        ahead = middle;
      } else {
        found = middle;
      }
    }
    searchedFrom = sequence;
    foundAt = found;
    foundMs = found > payments.last() ? Long.MAX_VALUE : payments.timeOf(found);
  }

  private boolean isAhead(long sequence) {
    return sequence <= payments.last() && payments.timeOf(sequence) > nowMs;
  }
}
