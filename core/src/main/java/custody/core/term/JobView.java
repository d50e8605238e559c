package custody.core.term;

import custody.api.Advanced;
import custody.core.rows.JobRow;
import custody.core.zone.Confirmations;
import custody.core.zone.Jobs;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.LongSupplier;

/** Jobs as the log has them, plus what the sink has confirmed since, and a way to wait on them. */
public final class JobView {
  private static final int MAX_WATCHED = 250_000;

  private final Jobs jobs;
  private final ConfirmationWatch confirmations;
  private final Map<String, Advanced> unlogged = new HashMap<>();
  private final Map<String, List<BooleanSupplier>> watches = new HashMap<>();

  JobView(Jobs jobs, LongSupplier clock) {
    this.jobs = jobs;
    this.confirmations = new ConfirmationWatch(jobs, clock);
  }

  public JobRow get(String job) {
    return confirmed(job, jobs.get(job));
  }

  /** The job's logged row, with what the sink has confirmed since. */
  public JobRow confirmed(String job, JobRow logged) {
    Advanced answer = unlogged.get(job);
    return answer == null ? logged : Confirmations.after(logged, answer);
  }

  /** The highest epoch that the sink is known to have ended, given the job's logged row. */
  public long endedEpoch(String job, JobRow logged) {
    return Math.max(
        logged.getEndedEpoch(),
        unlogged.getOrDefault(job, Advanced.getDefaultInstance()).getEndedEpoch());
  }

  /** The sink never takes back a confirmation, so nothing need wait for the log to have it. */
  public void onTaken(Advanced answer) {
    unlogged.merge(
        answer.getJob(),
        answer,
        (old, next) -> next.getPosition() >= old.getPosition() ? next : old);
  }

  public void onLogged(Advanced answer) {
    unlogged.remove(answer.getJob(), answer);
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
          boolean over = hasEnded(row) || row.getStanding() == JobRow.Standing.DISPUTED;
          if (over) {
            action.accept(row);
          }
          return over;
        });
  }

  public boolean isCrowded() {
    return watches.size() > MAX_WATCHED;
  }

  /** How long some record has waited for the sink. */
  public long unconfirmedMs() {
    return confirmations.waitedMs();
  }

  public void onChanged(String job) {
    confirmations.onChanged(job);
    List<BooleanSupplier> checks = watches.remove(job);
    if (checks != null) {
      checks.forEach(check -> watch(job, check));
    }
  }

  public static boolean holds(JobRow row, long epoch) {
    return row.getStanding() == JobRow.Standing.HELD && row.getHead().getEpoch() == epoch;
  }

  /** R6: whether the sink has ended the epoch of the job's last record here. */
  public static boolean hasEnded(JobRow row) {
    return row.getEndedEpoch() >= row.getHead().getEpoch();
  }
}
