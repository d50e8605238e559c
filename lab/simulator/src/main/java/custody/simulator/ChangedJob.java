package custody.simulator;

import com.google.protobuf.ByteString;
import custody.client.worker.Job;
import custody.client.worker.Step;

/**
 * Other code for {@link PayingJob}'s kind. It gives steps that have been paid the same effects and
 * another state, which only a comparison of hashes can catch.
 */
final class ChangedJob implements Job {
  private final Books books;

  ChangedJob(Books books) {
    this.books = books;
  }

  @Override
  public String kind() {
    return PayingJob.KIND;
  }

  @Override
  public Step step(ByteString state, long number) {
    Step right = PayingJob.next(state, number);
    return books.wasLastPaidFrom(state)
            && right instanceof Step.Continue same
            && PayingJob.next(state, number + 1) instanceof Step.Continue other
        ? new Step.Continue(same.effects(), other.state(), same.delay())
        : right;
  }
}
