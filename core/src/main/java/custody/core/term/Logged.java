package custody.core.term;

import custody.api.AdvanceReply;
import custody.core.Proposals;
import custody.core.log.Command;
import custody.core.zone.Applied;
import java.util.ArrayList;
import java.util.List;

/** Holds an answer back until the log has what it rests on, so that no later leader unsays it. */
public final class Logged {
  private final Proposals<Applied> proposals;
  private List<Runnable> waiting = new ArrayList<>();

  Logged(Proposals<Applied> proposals) {
    this.proposals = proposals;
  }

  /** A command that changes nothing. */
  public static Command.Builder nothing() {
    return Command.newBuilder().setConfirm(AdvanceReply.getDefaultInstance());
  }

  /**
   * Runs the action once all that this turn submits in order has been applied, and hurries that.
   */
  public void after(Runnable action) {
    waiting.add(action);
  }

  /** Call it just before the proposals are flushed. */
  public void flush() {
    if (!waiting.isEmpty()) {
      List<Runnable> batch = waiting;
      waiting = new ArrayList<>();
      proposals.submit(nothing(), _ -> batch.forEach(Runnable::run));
    }
  }
}
