package custody.client.audit;

import java.time.Instant;
import java.util.Collections;
import java.util.List;
import java.util.SortedMap;

/**
 * What an audit saw.
 *
 * @param jobs how many chains it examined, which leaves out those of an unreachable shard
 * @param incompleteJobs how many of those lack an unreachable zone's records
 * @param strandedJobs how many of them a write-off has stopped for good
 * @param forkedJobs the first 1,000 with a second branch that is no fault any more, since the zone
 *     that began it is written off, or is back on its true disks
 * @param records how many certified records those chains hold
 * @param checkpoints how many checkpoints kept by peers it compared with their zone's tree
 * @param findingCount how many faults it found
 * @param findings the first 1,000 of them
 * @param unreachable each site that could not be read, with a reason that names it
 * @param recovered each zone that was recovered from a restore, and when. The audit does not hold
 *     it to its earlier tree and records
 * @param underRevokedKeys how many of the records count only because the sink has taken them
 */
public record AuditReport(
    Verdict verdict,
    long jobs,
    long incompleteJobs,
    long strandedJobs,
    List<String> forkedJobs,
    long records,
    long checkpoints,
    long findingCount,
    List<Finding> findings,
    SortedMap<String, String> unreachable,
    SortedMap<String, Instant> recovered,
    long underRevokedKeys) {

  /** One in which no zone was recovered. */
  public AuditReport(
      Verdict verdict,
      long jobs,
      long incompleteJobs,
      long strandedJobs,
      List<String> forkedJobs,
      long records,
      long checkpoints,
      long findingCount,
      List<Finding> findings,
      SortedMap<String, String> unreachable) {
    this(
        verdict,
        jobs,
        incompleteJobs,
        strandedJobs,
        forkedJobs,
        records,
        checkpoints,
        findingCount,
        findings,
        unreachable,
        Collections.emptySortedMap(),
        0);
  }

  /** A fault outweighs a site that could not be read. */
  public enum Verdict {
    PASSED,
    INCOMPLETE,
    FAILED
  }
}
