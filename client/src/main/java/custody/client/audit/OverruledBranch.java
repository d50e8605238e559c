package custody.client.audit;

import custody.lineage.CertifiedRecord;
import java.util.List;

/**
 * What the sink refused, after a zone aborted a move on a backup. The zone's true disks may have
 * admitted the same move. That branch pays nothing, but it takes the job's state with it.
 *
 * @param records the verdict that the sink refused and all that follows it, or none if none is
 *     known
 * @param dates those of these records, the Seal and the Abort
 * @param doubt why there may be more records, or "" if there are none
 */
public record OverruledBranch(List<CertifiedRecord> records, Dates dates, String doubt) {}
