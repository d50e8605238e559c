package custody.core.term;

import com.google.protobuf.ByteString;
import custody.core.rows.JobRow;
import custody.core.zone.Confirmations;
import custody.core.zone.JobNotes;
import custody.core.zone.Unconfirmed;
import custody.core.zone.ZoneJob;
import custody.core.zone.ZoneJobs;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.LongSupplier;

/** Jobs as the log has them, plus what the sink has confirmed since, and a way to wait on them. */
public final class JobView {
  /** The sink's word that it has a job's record, and so all before it. */
  public record Taken(ZoneJob job, ByteString hash, long endedEpoch, long lastStep) {}

  private final ZoneJobs jobs;
  private final ConfirmationWatch confirmations;
  private final JobNotes.Column<Taken> unlogged;
  private final Map<String, List<BooleanSupplier>> watches = new HashMap<>();
  private final Set<String> retiring = new HashSet<>();

  /** Those of them that have steps in doubt to replay. */
  private final Set<String> replaying = new HashSet<>();

  JobView(ZoneJobs jobs, JobNotes notes, LongSupplier clock) {
    this.jobs = jobs;
    this.unlogged = notes.newColumn();
    this.confirmations = new ConfirmationWatch(jobs, clock);
  }

  public JobRow get(String id) {
    return row(jobs.find(id));
  }

  /** The job's logged row, with what the sink has confirmed since. */
  public JobRow row(ZoneJob job) {
    JobRow.Builder row = job.row().toBuilder().clearUnconfirmed();
    unconfirmed(job).forEach(record -> row.addUnconfirmed(record.row()));
    return row.setEndedEpoch(endedEpoch(job)).setLastStep(lastStep(job)).build();
  }

  /** The records that the sink is not known to have. */
  public List<Unconfirmed> unconfirmed(ZoneJob job) {
    List<Unconfirmed> records = job.unconfirmed();
    Taken taken = unlogged.get(job);
    for (int i = records.size() - 1; taken != null && i >= 0; i--) {
      if (records.get(i).hash().equals(taken.hash())) {
        return i == records.size() - 1 ? List.of() : records.subList(i + 1, records.size());
      }
    }
    return records;
  }

  /** Whether the sink has yet to judge the zone's record at this leaf. */
  public boolean awaits(ZoneJob job, long leaf) {
    return Confirmations.hasLeaf(unconfirmed(job), leaf);
  }

  /** The highest epoch that the sink is known to have ended. */
  public long endedEpoch(ZoneJob job) {
    Taken taken = unlogged.get(job);
    return Math.max(job.endedEpoch(), taken == null ? 0 : taken.endedEpoch());
  }

  public long lastStep(ZoneJob job) {
    Taken taken = unlogged.get(job);
    return Math.max(job.lastStep(), taken == null ? 0 : taken.lastStep());
  }

  /**
   * The sink never takes back a confirmation, so nothing need wait for the log to have it. A relay
   * also hears of other zones' records, which must not displace the word on its own.
   */
  public void onTaken(Taken taken) {
    Taken old = unlogged.get(taken.job());
    List<Unconfirmed> records = taken.job().unconfirmed();
    int index = Confirmations.indexOf(records, taken.hash());
    if (index >= 0 && (old == null || index >= Confirmations.indexOf(records, old.hash()))) {
      unlogged.set(taken.job(), taken);
    }
  }

  @SuppressWarnings("ReferenceEquality") // An equal one may have yet to be logged.
  public void onLogged(Taken taken) {
    if (unlogged.get(taken.job()) == taken) {
      unlogged.set(taken.job(), null);
    }
  }

  /** S10: whether the zone has begun to retire the job. It is then neither moved nor changed. */
  public boolean isRetiring(String job) {
    return !retiring.isEmpty() && retiring.contains(job);
  }

  public void setRetiring(String job, boolean isSo) {
    var _ = isSo ? retiring.add(job) : retiring.remove(job);
    replaying.remove(job);
  }

  /**
   * Whether no worker should start it. A start would only repeat its steps, even one that hangs.
   */
  public boolean onlyAwaitsRetire(String job) {
    return isRetiring(job) && !replaying.contains(job);
  }

  /** Lets a job that is being retired run again, from its next change on. */
  public void replayBeforeRetire(String job) {
    replaying.add(job);
  }

  /** Runs the check now, and after each change to the job, until it returns true. */
  public void watch(String job, BooleanSupplier check) {
    if (!check.getAsBoolean()) {
      watches.computeIfAbsent(job, _ -> new ArrayList<>(1)).add(check);
    }
  }

  /** R6: runs the action once the sink has ended the retired job's last epoch, or refused to. */
  public void awaitEnd(String job, Consumer<JobRow> action) {
    watch(
        job,
        () -> {
          JobRow row = get(job);
          boolean over = hasEnded(row) || row.getStanding() != JobRow.Standing.RETIRED;
          if (over) {
            action.accept(row);
          }
          return over;
        });
  }

  /** How long some record has waited for the sink. */
  public long unconfirmedMs() {
    return confirmations.waitedMs();
  }

  public void onChanged(ZoneJob job) {
    confirmations.onChanged(job);
    List<BooleanSupplier> checks = watches.isEmpty() ? null : watches.remove(job.id());
    if (checks != null) {
      checks.forEach(check -> watch(job.id(), check));
    }
  }

  /**
   * R6: whether the sink has taken the job's last record here, and so ended its epoch. A peer may
   * carry a copy of that record back, which says only that the peer has not heard so.
   */
  public static boolean hasEnded(JobRow row) {
    return row.getEndedEpoch() >= row.getHead().getEpoch()
        && row.getUnconfirmedList().stream()
            .filter(record -> record.getPlace().getCopy() == 0)
            .noneMatch(record -> record.getHash().equals(row.getHead().getHash()));
  }
}
