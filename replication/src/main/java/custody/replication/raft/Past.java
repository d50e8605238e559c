package custody.replication.raft;

import custody.replication.proto.Append;
import custody.replication.proto.HardState;
import custody.replication.proto.LogRecord;
import custody.replication.proto.Position;
import java.util.ArrayList;
import java.util.List;

/**
 * What a replica stores only to tell its history from one that has run on a backup. Raft itself may
 * forget the commit index at a restart, and the terms of the entries that it compacts.
 */
public final class Past {
  private static final int FORMAT = 6;
  private static final int MOST_TERMS = 1024;

  /** Standings are sent often, and a fork that they miss only goes unnamed. */
  private static final int SURVEYED_TERMS = 64;

  private final StableStore store;
  private final Log log;

  Past(StableStore store) {
    this.store = store;
    log = store.log();
  }

  /** What a leader that knows this commit index puts into its next command's record. */
  long stamp(long committed) {
    return isStored() ? committed : 0;
  }

  /**
   * The last index that the log itself shows to be committed, or the known one if that is later.
   */
  long provenCommitted(long known) {
    for (long index = log.last().getIndex(); index > known; index--) {
      LogRecord record = log.read(index);
      if (record != null && record.hasCommand()) {
        return Math.max(known, record.getCommitted());
      }
    }
    return known;
  }

  /** Call it before the entry can be compacted. */
  void onCommitted(long index) {
    long term = log.termAt(index);
    if (isStored() && term > newestTerm(store.state())) {
      keep(termEnds().stream().filter(end -> end.getTerm() <= term).toList());
    }
  }

  /** Whether a leader that offers a copy of its rows shows that they hold this committed entry. */
  boolean isInCopy(Position entry, long leadersTerm, Append offer) {
    List<Position> ends = offer.getTermEndsList();
    // The leader's own term may have grown since it spoke.
    if (entry.getIndex() == 0 || entry.getTerm() == leadersTerm) {
      return true;
    }
    // Releases before format 6 list nothing, and can lead a finalized site only from a backup.
    if (ends.isEmpty()) {
      return !isStored();
    }
    Position oldest = ends.getFirst();
    if (oldest.getTerm() <= entry.getTerm()) {
      return holds(ends, entry);
    }
    // A list need reach back only to the term in which the site was finalized.
    long own = newestTerm(store.state());
    long finalizedBy = own == 0 ? Long.MAX_VALUE : Math.max(own, log.last().getTerm());
    return oldest.getIndex() > entry.getIndex() && oldest.getTerm() <= finalizedBy;
  }

  /** Takes the leader's list of committed terms, which a copy of the rows is about to skip. */
  void inherit(Append offer) {
    var ends = new ArrayList<Position>();
    for (Position end : offer.getTermEndsList()) {
      ends.add(end);
      if (end.getIndex() >= offer.getCommitted()) {
        break;
      }
    }
    // An empty replica has yet to learn the format, but only a leader of format 6 tags its terms.
    if ((isStored() || offer.getTermTagsCount() > 0)
        && !ends.isEmpty()
        && ends.getLast().getTerm() > newestTerm(store.state())) {
      keep(ends);
    }
  }

  /** Whether a copy that ends here would leave no gap in the list. A later heartbeat mends that. */
  public static boolean leadsUpTo(HardState state, Position copied) {
    return state.getVersion() < FORMAT || newestTerm(state) >= copied.getTerm();
  }

  static boolean holds(List<Position> termEnds, Position entry) {
    return termEnds.stream()
        .anyMatch(end -> end.getTerm() == entry.getTerm() && end.getIndex() >= entry.getIndex());
  }

  List<Position> surveyedTermEnds() {
    return newest(SURVEYED_TERMS, termEnds());
  }

  /** The last entry of each of the newest terms, oldest first, after the oldest entry known. */
  List<Position> termEnds() {
    var ends = new ArrayList<Position>();
    long firstInLog = log.base().getTerm();
    // The list must have no gap.
    if (newestTerm(store.state()) >= firstInLog) {
      ends.addAll(store.state().getTermEndsList());
      ends.removeIf(end -> end.getTerm() >= firstInLog);
    }
    if (ends.isEmpty()) {
      ends.add(log.base());
    }
    ends.addAll(endsInLog());
    return newest(MOST_TERMS, ends);
  }

  /** The last entry of each of the log's newest terms, oldest first. */
  private List<Position> endsInLog() {
    var ends = new ArrayList<Position>();
    long base = log.base().getIndex();
    for (long end = log.last().getIndex(); end >= base && ends.size() < MOST_TERMS; ) {
      ends.add(log.positionAt(end));
      long before = base - 1;
      for (long within = end; within - before > 1; ) {
        long middle = before + (within - before) / 2;
        if (log.termAt(middle) == ends.getLast().getTerm()) {
          within = middle;
        } else {
          before = middle;
        }
      }
      end = before;
    }
    return ends.reversed();
  }

  private void keep(List<Position> ends) {
    store.save(store.state().toBuilder().clearTermEnds().addAllTermEnds(ends).build());
  }

  private static List<Position> newest(int count, List<Position> ends) {
    return ends.subList(Math.max(0, ends.size() - count), ends.size());
  }

  private static long newestTerm(HardState state) {
    List<Position> stored = state.getTermEndsList();
    return stored.isEmpty() ? 0 : stored.getLast().getTerm();
  }

  private boolean isStored() {
    return store.state().getVersion() >= FORMAT;
  }
}
