package custody.core.workers;

import custody.api.Mark;
import custody.api.SinkJob;
import custody.core.rows.JobRow;
import custody.core.zone.ZoneJob;
import java.util.Collection;
import java.util.List;
import java.util.function.Consumer;

/** What the leader knows of the sink, as far as workers need it. */
public interface SinkView {
  /** The job's logged row, with what the sink has confirmed since. */
  JobRow row(ZoneJob job);

  /** Whether the sink is known to have all of the job's records. */
  boolean hasAllOf(ZoneJob job);

  /** Whether a new record of the job could be signed and taken to the sink now. */
  boolean canConfirm(ZoneJob job);

  /** Z2: whether the zone has compared with the job's shard, and was not restored. */
  boolean maySign(ZoneJob job);

  /** A bit for each shard for whose jobs it may sign. */
  long shardsItMaySignFor();

  /** Z2: whether the zone was restored, and may give the job's epoch to another worker. */
  boolean keepsEpoch(ZoneJob job);

  /** S10: whether the job is being retired, and has nothing to replay. */
  boolean onlyAwaitsRetire(ZoneJob job);

  long lastStep(ZoneJob job);

  /** S10: whether no loss of the job's shard can lose what it had decided at a mark's position. */
  boolean hasShipped(String job, long position);

  /** R12: how long until a due time of this job. */
  long waitMs(String job, long dueMs);

  /** R14: the zone's newest of each shard. */
  List<Mark> marks();

  /** R14: logs the marks that came with a worker's states. */
  void keep(String worker, List<Mark> marks);

  /** R14: how often a shard that has started cold has asked for marks. */
  long inquiries();

  /** R14: the worker's last inventory was made after every one of those inquiries. */
  void onAnswered(String worker);

  /** Asks what the ledger has of these jobs. Any answer may be lost. */
  void getHeads(Collection<String> jobs, Consumer<SinkJob> onAnswer);

  /** Asks which of these jobs are so late. Any answer comes to {@link Workers#onOverdue}. */
  void askOverdue(Collection<String> jobs, int byMs);
}
