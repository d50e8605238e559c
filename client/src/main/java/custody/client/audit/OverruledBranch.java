package custody.client.audit;

import custody.lineage.CertifiedRecord;
import java.util.List;

/**
 * A branch of a job's history that the sink did not take. It pays nothing, but it takes the job's
 * state with it. A zone that aborted a move on a backup may have admitted it on its true disks. And
 * any zone that had the job may have passed it on and been restored or taken over, unless it says
 * otherwise.
 *
 * @param records those that are known, in order. There may be none
 * @param dates when it was written, or may have been
 * @param doubt why there may be more records, or "" if there are none
 */
public record OverruledBranch(List<CertifiedRecord> records, Dates dates, String doubt) {}
