package custody.cli.evidence;

import custody.cli.Errors;
import custody.cli.Exit;
import custody.cli.Failure;
import custody.cli.Text;
import custody.client.audit.IncompleteException;
import custody.client.audit.Lineage;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Lets a list go on past the jobs that it cannot answer for, and fails it at the end. */
final class Gaps {
  private long answered;
  private long unanswered;
  private @Nullable Failure worst;

  /** Passes on only the verified lineages. */
  Consumer<Lineage> around(Consumer<Lineage> answer) {
    return lineage -> {
      try {
        Evidence.requireVerified(lineage);
        answer.accept(lineage);
        answered++;
      } catch (Failure | IncompleteException e) {
        unanswered++;
        Failure failure = Errors.explain(e);
        worst = worst == null || failure.exitCode() == Exit.FAILED ? failure : worst;
      }
    };
  }

  long answered() {
    return answered;
  }

  void requireNone() {
    if (worst != null) {
      System.err.println(
          "The list leaves out " + Text.count(unanswered, "job") + ", in whole or in part.");
      throw worst;
    }
  }
}
