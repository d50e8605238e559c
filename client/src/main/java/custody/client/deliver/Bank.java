package custody.client.deliver;

import custody.api.Effect;
import custody.api.Payment;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/**
 * The operator's endpoint. It pays each id once, and gives a repeated id its first final answer.
 */
public interface Bank {
  /** The URL, by which the sink knows it. */
  String endpoint();

  /**
   * Always gives one result in time, on the deliverer's thread, and never before it returns.
   *
   * @return closes the request's connection, once its result no longer matters
   */
  Runnable post(List<Line> payments, Consumer<Result> done);

  /**
   * One payment.
   *
   * @param index its place among the step's effects, from 0
   */
  record Line(Payment step, int index) {
    public String id() {
      return step.getIds(index);
    }

    public Effect effect() {
      return step.getEffects(index);
    }
  }

  /** What came of one request. */
  sealed interface Result {}

  /** A payment that has no answer here is posted again. */
  record Answered(Map<String, Answer> byId) implements Result {}

  /** The bank may have made any of the payments, and any of them may be the cause. */
  record Failed(String problem) implements Result {}

  /** This copy has no connection, or is not let in. Another may be. */
  record Unreachable(String problem) implements Result {}

  /**
   * The bank takes no request just now.
   *
   * @param waitMs how long it asks for none, or 0
   */
  record Busy(String problem, long waitMs) implements Result {}

  /** The bank takes only smaller requests. */
  record TooLarge(String problem) implements Result {}

  /**
   * What the bank says of one payment.
   *
   * @param tellsJob whether the job should hear of a payment that was made. It hears every
   *     rejection
   */
  record Answer(Outcome outcome, String detail, boolean tellsJob) {}

  /** All but the last are final. */
  enum Outcome {
    PAID,
    REJECTED,
    RETRY
  }
}
