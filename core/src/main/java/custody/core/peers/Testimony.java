package custody.core.peers;

import custody.core.term.Term;
import custody.core.zone.Job;
import custody.core.zone.Unconfirmed;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.Set;
import java.util.function.Predicate;

/**
 * R14: what a zone does before it tells a shard that may have been restored that it knows of no
 * loss. It hears again from each of its workers, whose marks may be newer than its own. And it
 * brings its unconfirmed records, since a peer may have brought them first to the history that was
 * lost, and the epochs that they end must stay ended.
 */
final class Testimony {
  private final Term term;
  private final Set<String> unheardWorkers = new HashSet<>();
  private final Set<Job> unoffered = new LinkedHashSet<>();
  private long inquiry;
  private long given;

  Testimony(Term term) {
    this.term = term;
  }

  /** The newest inquiry for which all that is done, or 0. */
  long given() {
    return given;
  }

  void onInquiry(long asked, Predicate<String> isOfShard) {
    if (asked == 0 || asked == inquiry) {
      return;
    }
    inquiry = asked;
    unheardWorkers.clear();
    term.state().workers().all().forEach(worker -> unheardWorkers.add(worker.getId()));
    unoffered.clear();
    term.state().jobs().activeJobs().stream()
        .filter(job ->
            isOfShard.test(job.id())
                && job.unconfirmed().stream().anyMatch(this::mayHaveEndedEpoch))
        .forEach(unoffered::add);
  }

  /** Nothing leaves the zone without a certificate, and a Create ends no epoch. */
  private boolean mayHaveEndedEpoch(Unconfirmed record) {
    return record.isOwn()
        && record.position() > 0
        && record.index() < term.certifier().mostCertified();
  }

  void onHeard(String worker) {
    unheardWorkers.remove(worker);
  }

  /** The inquiry for which the job has yet to be offered, or 0. */
  long inquiryInto(Job job) {
    return unoffered.contains(job) ? inquiry : 0;
  }

  /** The shard has answered a call that had all of the job's certified records. */
  void onOffered(Job job) {
    unoffered.remove(job);
  }

  /** Says whether it has just become complete. */
  boolean tick() {
    if (given == inquiry) {
      return false;
    }
    unheardWorkers.removeIf(worker -> !term.state().workers().isLive(worker));
    for (var jobs = unoffered.iterator(); jobs.hasNext() && jobs.next().unconfirmed().isEmpty(); ) {
      jobs.remove();
    }
    given = unheardWorkers.isEmpty() && unoffered.isEmpty() ? inquiry : given;
    return given == inquiry;
  }
}
