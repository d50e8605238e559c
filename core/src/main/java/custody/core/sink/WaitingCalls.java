package custody.core.sink;

import custody.api.Reply;
import custody.core.Allowance;
import custody.core.Answer;
import custody.core.Proposals;
import java.util.function.Consumer;

/**
 * The calls other than payments that wait for the log, in a queue for each site. So one zone's
 * flood of records, as in a drain, does not hold up another's moves.
 */
final class WaitingCalls {
  private final Proposals<Reply.Builder> proposals;
  private final Allowance<String> allowance =
      new Allowance<>(64 << 20, "calls are waiting at the sink");
  private final FairQueue<String, Runnable> queue = new FairQueue<>();

  WaitingCalls(Proposals<Reply.Builder> proposals) {
    this.proposals = proposals;
  }

  /** Runs {@code submit} in the call's turn, which may be now, or refuses the call. */
  void add(String site, int bytes, Answer answer, Consumer<Answer> submit) {
    Answer counted = allowance.take(site, bytes, answer);
    queue.add(site, () -> counted.attempt(() -> submit.accept(counted)), bytes);
    flush();
  }

  /** Submits enough for one entry. Returns whether it submitted any. */
  boolean flush() {
    boolean submitted = false;
    while (!queue.isEmpty() && !proposals.hasFullEntry()) {
      queue.remove().run();
      submitted = true;
    }
    return submitted;
  }
}
