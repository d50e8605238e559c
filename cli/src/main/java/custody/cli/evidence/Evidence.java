package custody.cli.evidence;

import custody.cli.Exit;
import custody.cli.Failure;
import custody.client.audit.Lineage;

/** What the commands that read a live federation share. */
final class Evidence {
  private Evidence() {}

  static void requireVerified(Lineage lineage) {
    String subject = "the lineage of " + lineage.job();
    switch (lineage.status()) {
      case VERIFIED -> {}
      case UNKNOWN_JOB -> throw new Failure(Exit.BAD_INPUT, lineage.problem());
      case BROKEN -> throw new Failure(Exit.FAILED, subject + " is broken: " + lineage.problem());
      case INCOMPLETE ->
          throw new Failure(Exit.NO_ANSWER, subject + " is incomplete: " + lineage.problem());
    }
  }
}
