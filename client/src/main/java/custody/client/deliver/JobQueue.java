package custody.client.deliver;

import custody.api.Payment;
import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.Deque;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One job's steps that wait for the bank. Only the first is ever posted, which keeps their order.
 */
final class JobQueue {
  /** Where its steps come from. */
  enum Source {
    /** The ledger, in order of sequence. The logged place stays before them. */
    LEDGER,
    /** The job is delayed, so the place has passed them, and they are read by job. */
    DELAYED,
    /** The list of steps in doubt that an operator has released. */
    RELEASED
  }

  final String job;
  final Deque<Payment> steps = new ArrayDeque<>(1);
  Source source;

  /** The first step's payments that have their final answer, if some have not. */
  @Nullable BitSet answered;

  /** How far into the first step's payments its last request went. */
  int postedLines;

  /** What its steps take in memory. */
  long bytes;

  /** How often the first step has been posted in vain. */
  int failures;

  /** How far the search for a payment that makes requests fail has narrowed to the first step. */
  int suspicion;

  /** Null unless the bank has refused the first step since it last answered for it. */
  Refusals.@Nullable History refused;

  /** If it is delayed: when the sink took its first step that lacks an answer. */
  long waitsSinceMs;

  /** It is waiting for a retry, a read, a request or the bank's answer. */
  boolean isBusy;

  long retryAtMs;

  /** If it is delayed: the next step to read, and the last that the ledger is known to have. */
  long nextStep;

  long lastStep;

  /**
   * If it is delayed: how many steps to read at once, and the hash of what the sink was last told.
   */
  int readLimit = 1;

  int notedHash;

  JobQueue(String job, Source source) {
    this.job = job;
    this.source = source;
  }

  boolean isAnswered(int line) {
    return answered != null && answered.get(line);
  }

  /** Adds the first step's payments that lack an answer, until the list has so many. */
  void addUnanswered(List<Bank.Line> payments, int most) {
    Payment step = steps.element();
    for (postedLines = 0; postedLines < step.getEffectsCount(); postedLines++) {
      if (!isAnswered(postedLines)) {
        if (payments.size() == most) {
          return;
        }
        payments.add(new Bank.Line(step, postedLines));
      }
    }
  }

  void setAnswered(int line) {
    answered = answered == null ? new BitSet() : answered;
    answered.set(line);
  }
}
