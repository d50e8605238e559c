package custody.core.leader;

import custody.core.term.Term;
import custody.core.zone.ZoneJob;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;

/**
 * The records that a zone owes one shard before a write-off can be final: all that it wrote before
 * it stopped dealing with the lost zones. They may seal a job to one, or admit a job from one.
 */
final class CatchUp {
  private final List<String> lostZones;
  private final long treeSize;
  private final Set<ZoneJob> jobs = new LinkedHashSet<>();

  CatchUp(Term term, List<String> lostZones, Predicate<ZoneJob> isOfShard) {
    this.lostZones = lostZones;
    this.treeSize = term.state().archive().tree().size();
    term.state().jobs().activeJobs().stream()
        .filter(job -> isOwed(job) && isOfShard.test(job))
        .forEach(jobs::add);
  }

  List<String> lostZones() {
    return lostZones;
  }

  /** The shard can never take this job's records, so the write-off will strand it. */
  void giveUp(ZoneJob job) {
    jobs.remove(job);
  }

  boolean isDone() {
    for (Iterator<ZoneJob> each = jobs.iterator(); each.hasNext() && !isOwed(each.next()); ) {
      each.remove();
    }
    return jobs.isEmpty();
  }

  private boolean isOwed(ZoneJob job) {
    return job.unconfirmed().stream().anyMatch(it -> it.isOwn() && it.index() < treeSize);
  }
}
