package custody.core.standby;

import custody.api.SinkJob;
import custody.core.log.Command;
import custody.core.log.EraseCopies;
import custody.core.rows.CopyRow;
import custody.core.term.Term;
import custody.lineage.SaltTags;

/**
 * T14: a job never starts from the state of an earlier job that had its id. That job's copies
 * outlive it if a zone and the sink have both lost its Create.
 */
public final class ForeignCopies {
  private ForeignCopies() {}

  /**
   * Erases the copy if it is not of the sink's job, and says so. A true one can then be fetched.
   */
  public static boolean eraseIfForeign(Term term, CopyRow copy, SinkJob job) {
    if (!SaltTags.isOfAnotherJob(copy.getSalt(), job)) {
      return false;
    }
    var erase = EraseCopies.newBuilder().addJobs(copy.getJob()).addSerials(copy.getSerial());
    term.proposals().submitBulk(Command.newBuilder().setEraseCopies(erase), _ -> {});
    return true;
  }
}
