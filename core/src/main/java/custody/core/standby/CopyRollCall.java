package custody.core.standby;

import custody.api.CopyAnswer;
import custody.api.CopyCall;
import custody.api.JobIds;
import custody.core.rows.JobRow;
import custody.core.term.Term;
import custody.core.zone.Copies;
import custody.core.zone.ZoneJob;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;

/**
 * T4: a new leader asks each standby, once, whether it has the copies that the log says it has. The
 * log may be a backup's, and the zone may have had some of them erased since. Nothing else shows
 * that, if the zone has signed nothing since the backup.
 */
final class CopyRollCall {
  private static final int JOBS_PER_CALL = 500;
  private static final int RETRY_MS = 500;

  private final Term term;
  private final Questions questions;
  private final Map<String, Roll> rolls = new TreeMap<>();
  private long progressedMs = Long.MIN_VALUE;

  CopyRollCall(Term term, Questions questions) {
    this.term = term;
    this.questions = questions;
    if (!term.state().standbyNote().isEmpty()) {
      for (ZoneJob job : term.state().jobs().activeJobs()) {
        if (!job.standby().isEmpty() && !job.standby().equals(Copies.FORBIDDEN)) {
          rolls.computeIfAbsent(job.standby(), Roll::new).add(job);
        }
      }
    }
  }

  /** Whether the job names a standby that has yet to tell this leader that it has the copy. */
  boolean doubts(ZoneJob job) {
    Roll roll = rolls.get(job.standby());
    return roll != null && roll.doubted.get(job.slot());
  }

  /** No more held jobs than this are doubted there. */
  long countDoubtedIn(String standby) {
    Roll roll = rolls.get(standby);
    return roll == null ? 0 : roll.toAsk.size() + roll.asking;
  }

  /** When a standby last confirmed a copy. */
  long progressedMs() {
    return progressedMs;
  }

  /** The held job may be back from a move that failed, or have the slot of one that left. */
  void onChanged(ZoneJob job) {
    for (Roll roll : rolls.values()) {
      if (roll.doubted.get(job.slot())) {
        roll.toAsk.add(job.slot());
      }
    }
  }

  /** The listener hears of a held job whose copy is missing, until that copy is withdrawn. */
  void tick(List<String> ready, Consumer<ZoneJob> onMissing) {
    for (Roll roll : rolls.values()) {
      if (roll.asking == 0 && term.nowMs() >= roll.askAtMs && ready.contains(roll.standby)) {
        roll.askSome(onMissing);
      }
    }
  }

  /** The jobs that named one standby when the term began, by their slots. */
  private final class Roll {
    final String standby;
    final BitSet doubted = new BitSet();
    final SlotQueue toAsk = new SlotQueue();
    int asking;
    long askAtMs = Long.MIN_VALUE;

    Roll(String standby) {
      this.standby = standby;
    }

    void add(ZoneJob job) {
      doubted.set(job.slot());
      if (job.standing() == JobRow.Standing.HELD) {
        toAsk.add(job.slot());
      }
    }

    void askSome(Consumer<ZoneJob> onMissing) {
      var jobs = new ArrayList<String>();
      for (int i = 0; i < JOBS_PER_CALL && !toAsk.isEmpty(); i++) {
        int slot = toAsk.remove();
        ZoneJob job = term.state().jobs().atSlot(slot);
        if (job == null || !job.standby().equals(standby)) {
          doubted.clear(slot);
        } else if (job.standing() == JobRow.Standing.HELD && doubted.get(slot)) {
          jobs.add(job.id());
        }
      }
      asking = jobs.size();
      if (asking > 0) {
        questions.askPeer(
            standby,
            CopyCall.newBuilder().setRollCall(JobIds.newBuilder().addAllJobs(jobs)),
            answer -> onAnswer(jobs, answer, onMissing));
      }
    }

    private void onAnswer(List<String> jobs, CopyAnswer answer, Consumer<ZoneJob> onMissing) {
      asking = 0;
      Set<Integer> stored = Set.copyOf(answer.getStoredList());
      Set<Integer> missing = Set.copyOf(answer.getMissingList());
      if (!stored.isEmpty()) {
        progressedMs = term.nowMs();
      } else {
        askAtMs = term.nowMs() + RETRY_MS;
      }
      for (int i = 0; i < jobs.size(); i++) {
        ZoneJob job = term.state().jobs().findActive(jobs.get(i));
        if (job == null || !doubted.get(job.slot())) {
          continue;
        }
        if (stored.contains(i) || !job.standby().equals(standby)) {
          doubted.clear(job.slot());
        } else if (job.standing() == JobRow.Standing.HELD) {
          toAsk.add(job.slot());
          if (missing.contains(i)) {
            onMissing.accept(job);
          }
        }
      }
    }
  }
}
