package custody.core.peers;

import custody.core.term.Term;
import java.util.HashSet;
import java.util.Set;

/**
 * R14: a zone's answer to a shard that has started cold. The zone first hears again from each of
 * its workers, whose marks may be newer than its own, in a report that was made after the inquiry.
 * Its leader also confirms that it still leads, since a later one would have newer marks.
 */
final class ColdStartReply {
  private final Term term;
  private final Set<String> unheardWorkers = new HashSet<>();
  private long inquiry;
  private long ledThrough;
  private long given;
  private long inquiries;

  ColdStartReply(Term term) {
    this.term = term;
  }

  /** The newest inquiry since which every worker has been heard or given up, or 0. */
  long given() {
    return given;
  }

  /** How many this leader has had. */
  long inquiries() {
    return inquiries;
  }

  void onInquiry(long asked) {
    if (asked != 0 && asked != inquiry) {
      inquiry = asked;
      inquiries++;
      unheardWorkers.clear();
      term.state().workers().all().forEach(worker -> unheardWorkers.add(worker.getId()));
      term.barriers().after(() -> ledThrough = asked);
    }
  }

  void onHeard(String worker) {
    unheardWorkers.remove(worker);
  }

  /** Says whether it has just become complete. */
  boolean tick() {
    if (given == inquiry) {
      return false;
    }
    unheardWorkers.removeIf(worker -> !term.state().workers().isLive(worker));
    given = unheardWorkers.isEmpty() && ledThrough == inquiry ? inquiry : given;
    return given == inquiry;
  }
}
