package custody.core.takeover;

import custody.core.log.Command;
import custody.core.log.TakeoverStep;
import custody.core.term.Term;
import java.util.ArrayDeque;
import java.util.Queue;

/**
 * Takes the steps of takeovers into the log, in order and a few at a time.
 *
 * <p>A step has few bytes for its work. So one entry could hold thousands of jobs, and the leader
 * would fall silent while it applied them.
 */
final class TakeoverLog {
  private static final int STEPS_AT_ONCE = 3;

  private record Step(TakeoverStep.Builder step, Runnable onApplied) {}

  private final Term term;
  private final Queue<Step> waiting = new ArrayDeque<>();
  private int proposed;

  TakeoverLog(Term term) {
    this.term = term;
  }

  /** The caller bounds what waits. */
  void add(TakeoverStep.Builder step, Runnable onApplied) {
    waiting.add(new Step(step, onApplied));
    proposeNext();
  }

  private void proposeNext() {
    if (proposed == STEPS_AT_ONCE || waiting.isEmpty()) {
      return;
    }
    Step next = waiting.remove();
    proposed++;
    term.proposals()
        .submitBulk(
            Command.newBuilder().setTakeover(next.step()),
            _ -> {
              proposed--;
              term.host().inSpareTime(this::proposeNext);
              next.onApplied().run();
            });
  }
}
