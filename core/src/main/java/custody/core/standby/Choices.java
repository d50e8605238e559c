package custody.core.standby;

import com.google.common.hash.Hashing;
import custody.api.Head;
import custody.core.Feature;
import custody.core.peers.Neighbours;
import custody.core.peers.SinkLinks;
import custody.core.term.RestoreCheck;
import custody.core.term.Term;
import custody.core.zone.Copies;
import custody.core.zone.ZoneJob;
import custody.core.zone.ZoneJobs;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/** Which of the zone's standbys may have a job's copy, and which can take one now. */
record Choices(
    Term term,
    Neighbours neighbours,
    SinkLinks sink,
    RestoreCheck restores,
    CopyRollCall rollCall) {
  /** Longer than an election at either end. */
  private static final int STOPS_COUNTING_MS = 10_000;

  /** Longer than a passing cut, which should not make the zone send every state again. */
  private static final int IS_REPLACED_MS = 120_000;

  List<String> named() {
    return term.state().trust().standbysOf(term.state().name());
  }

  /** T3: whether the note names the standby, and both zones' rules let the job go there. */
  boolean allows(Head job, String standby) {
    return named().contains(standby) && !bars(job, standby);
  }

  /** Whether either zone's rules keep the job's state out of that zone. */
  boolean bars(Head job, String zone) {
    return term.state().routing().objectionToCopy(job, term.state().name(), zone) != null;
  }

  /** Those that {@link #allows}, from one that depends on the job, so that copies are spread. */
  List<String> allowedFor(Head job) {
    var allowed = new ArrayList<>(named());
    allowed.removeIf(standby -> !allows(job, standby));
    Collections.rotate(
        allowed, Hashing.murmur3_32_fixed().hashUnencodedChars(job.getJob()).asInt());
    return allowed;
  }

  /**
   * Where the job's copy may go now. A closed standby takes over nothing, and may be about to stop,
   * so it comes in question only if no open one is ready.
   */
  List<String> candidatesFor(Head job) {
    List<String> allowed = allowedFor(job);
    if (allowed.stream().noneMatch(this::isClosed)) {
      return allowed;
    }
    List<String> open =
        allowed.stream().filter(it -> !isClosed(it) && problem(it).isEmpty()).toList();
    return open.isEmpty() ? allowed : open;
  }

  /** Whether a job that keeps its copy gets another first, since its standby is closed. */
  boolean handsOver(ZoneJob job) {
    return isClosed(job.standby()) && !candidatesFor(job.head()).contains(job.standby());
  }

  boolean isClosed(String standby) {
    return term.state().peers().get(standby).getAdvert().getClosed();
  }

  List<String> closed() {
    return named().stream().filter(this::isClosed).toList();
  }

  /** Whether the job has an acknowledged copy that still counts. */
  boolean isProtected(ZoneJob job) {
    return hasCopy(job) && answers(job.standby()) && !isRestored() && !rollCall.doubts(job);
  }

  /** Z2: such a zone may count on copies that were erased since its backup. */
  boolean isRestored() {
    return term.state().restoration().isRestored();
  }

  /**
   * Z2: whether the zone may have another store or erase the job's copy. On a backup its note and
   * rules may be old, and its true disks would not know what it had done.
   */
  boolean mayChangeCopy(String job, String other) {
    return restores.maySign(sink.shards().indexOf(job))
        && (other.equals(term.state().name()) || restores.mayPublishTo(other));
  }

  /** Whether the job's copy stays where it is. One in a silent standby is better than none. */
  boolean keepsCopy(ZoneJob job) {
    return hasCopy(job)
        && (!isLongSilent(job.standby()) || Collections.disjoint(allowedFor(job.head()), ready()));
  }

  private boolean hasCopy(ZoneJob job) {
    return allows(job.head(), job.standby()) && couldTakeOver(job.standby());
  }

  boolean answers(String standby) {
    return unansweredMs(standby) < STOPS_COUNTING_MS;
  }

  private boolean isLongSilent(String standby) {
    return unansweredMs(standby) >= IS_REPLACED_MS;
  }

  /** The standbys whose copies are made again elsewhere, where that is possible. */
  List<String> longSilent() {
    return named().stream().filter(this::isLongSilent).toList();
  }

  private long unansweredMs(String standby) {
    return neighbours.get(standby).liveness().unansweredMs();
  }

  private boolean couldTakeOver(String standby) {
    return !hasLostCopies(standby) && !isAbsent(standby);
  }

  /** A shard that is down cannot end an absence, so its last word counts only if all are down. */
  private boolean isAbsent(String standby) {
    return sink.all().stream()
        .anyMatch(shard ->
            shard.absenceOf(standby) != null && (shard.isReachable() || sink.reachable() == 0));
  }

  boolean hasLostCopies(String standby) {
    return term.state().trust().isWrittenOff(standby)
        || neighbours.get(standby).room().isRestored()
        || term.state().standbyPositions().of(standby).getLost();
  }

  /** Why the standby can take no copy now, or "". It follows the standby's name. */
  String problem(String standby) {
    if (term.state().trust().isWrittenOff(standby)) {
      return "is written off";
    } else if (hasLostCopies(standby)) {
      return "was restored from a backup";
    } else if (isAbsent(standby)) {
      return "is absent";
    } else if (neighbours.get(standby).isSilent()) {
      return "is silent";
    }
    return term.state().peers().format(standby).has(Feature.STANDBYS) ? "" : "is not finalized";
  }

  /** Changes whenever a copy that counted may have stopped counting. */
  List<Object> rules() {
    var rules = new ArrayList<Object>(List.of(named(), term.state().policy().getVersion()));
    for (String standby : named()) {
      rules.add(term.state().peers().get(standby).getAdvert().getPolicy().getVersion());
      rules.add(hasLostCopies(standby));
      rules.add(isAbsent(standby));
    }
    return rules;
  }

  /** The standbys that can take copies now. */
  List<String> ready() {
    return named().stream().filter(standby -> problem(standby).isEmpty()).toList();
  }

  long countCopiesIn(String standby) {
    return couldTakeOver(standby) && !isRestored()
        ? term.state().jobs().countHeldWithStandby(standby)
        : 0;
  }

  long countProtected() {
    return named().stream()
        .filter(this::answers)
        .mapToLong(it -> Math.max(0, countCopiesIn(it) - rollCall.countDoubtedIn(it)))
        .sum();
  }

  long countForbidden() {
    ZoneJobs jobs = term.state().jobs();
    return named().isEmpty() ? jobs.countHeld() : jobs.countHeldWithStandby(Copies.FORBIDDEN);
  }

  long countWaiting() {
    return term.state().jobs().countHeld() - countProtected() - countForbidden();
  }
}
