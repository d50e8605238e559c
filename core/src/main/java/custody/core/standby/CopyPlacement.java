package custody.core.standby;

import custody.core.rows.JobRow;
import custody.core.zone.ZoneJob;

/** A change to where one job's copy is, from when it is decided until it is logged or given up. */
final class CopyPlacement {
  /** What a copy takes in a call, beside its id and state. */
  private static final int BYTES_BESIDE_STATE = 300;

  final ZoneJob job;
  final long arrival;

  /** As in {@link ZoneJob#standby}. */
  final String standby;

  final String formerStandby;
  final int bytes;

  /** Of the checkpoint that was sent. */
  long step;

  CopyPlacement(ZoneJob job, String standby) {
    this.job = job;
    this.arrival = job.arrival();
    this.standby = standby;
    this.formerStandby = job.standby();
    this.bytes = bytesOf(job);
  }

  static int bytesOf(ZoneJob job) {
    return BYTES_BESIDE_STATE + job.id().length() + job.stateBytes();
  }

  /** Whether the job is still held, in the same stay. */
  boolean isCurrent() {
    return job.standing() == JobRow.Standing.HELD && job.arrival() == arrival;
  }
}
