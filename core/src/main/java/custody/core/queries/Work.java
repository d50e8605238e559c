package custody.core.queries;

import custody.api.Reply;
import custody.core.Answer;
import java.util.function.Supplier;

/** One query, in steps of well under a millisecond. The state may change between two steps. */
public interface Work {
  /** A page ends at this size, however few items it has. */
  int PAGE_BYTES = 1 << 20;

  /** Returns false once it is done. It may throw {@link custody.core.Refused}. */
  boolean step();

  /** A query of one step. */
  static Work answering(Answer answer, Supplier<Reply.Builder> result) {
    return () -> {
      answer.send(result.get());
      return false;
    };
  }
}
