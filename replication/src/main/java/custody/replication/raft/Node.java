package custody.replication.raft;

import custody.replication.proto.Member;
import custody.replication.proto.Membership;
import custody.replication.proto.Message;
import custody.replication.proto.Position;
import custody.replication.proto.Snapshot;
import custody.replication.proto.Standing;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/**
 * What a replica knows in every role: its term, its log, how much is committed, and the members.
 */
final class Node {
  static final Comparator<Position> POSITIONS =
      Comparator.comparingLong(Position::getTerm).thenComparingLong(Position::getIndex);

  final Member self;
  final Log log;
  final Host host;
  private final Store store;
  private final Membership configured;
  private long committed;

  Node(Member self, Set<Member> configured, Store store, Host host) {
    this.self = self;
    this.configured = Membership.newBuilder().addAllVoters(configured).build();
    this.store = store;
    this.host = host;
    log = store.log();
  }

  long term() {
    return store.state().getTerm();
  }

  /** Moves to a later term, with its vote unspent. */
  void enter(long term) {
    store.save(store.state().toBuilder().setTerm(term).clearVotedFor().build());
  }

  boolean isFreeToVoteFor(Member candidate) {
    return !store.state().hasVotedFor() || store.state().getVotedFor().equals(candidate);
  }

  void vote(long term, Member candidate) {
    store.save(store.state().toBuilder().setTerm(term).setVotedFor(candidate).build());
  }

  Message.Builder message() {
    return Message.newBuilder().setTerm(term());
  }

  long committed() {
    return committed;
  }

  void commit(long index) {
    if (index > committed) {
      for (Membership membership : unsettled()) {
        if (membership.getIndex() <= index) {
          settle(membership);
        }
      }
      committed = index;
      host.onCommitted(index);
    }
  }

  /** Brings the log in line with rows that hold the snapshot. */
  void restore(Snapshot snapshot) {
    Position position = snapshot.getPosition();
    settle(snapshot.getMembership());
    if (position.getIndex() > committed && !log.holds(position)) {
      log.restartAfter(position);
    }
    commit(position.getIndex());
  }

  /** The newest membership known to be committed. */
  Membership settled() {
    return store.state().hasSettled() ? store.state().getSettled() : configured;
  }

  /** The membership in force, which is the newest in the log, committed or not. */
  Membership membership() {
    List<Membership> unsettled = unsettled();
    return unsettled.isEmpty() ? settled() : unsettled.getLast();
  }

  /** All whose word may still count. */
  Set<Member> everyone() {
    var everyone = new LinkedHashSet<>(settled().getVotersList());
    everyone.addAll(settled().getFormerVotersList());
    unsettled().forEach(membership -> everyone.addAll(membership.getVotersList()));
    return everyone;
  }

  /** The last index at which this log could agree with one that holds the position. */
  long nearest(Position other) {
    long index = Math.min(other.getIndex(), log.last().getIndex());
    while (log.termAt(index) > other.getTerm()) {
      index--;
    }
    return index;
  }

  boolean isBlank() {
    return log.last().getIndex() == 0 && !store.isFounding();
  }

  Standing standing() {
    return Standing.newBuilder()
        .setTerm(term())
        .setLast(log.last())
        .setBlank(isBlank())
        .setSettledIndex(settled().getIndex())
        .addAllMembers(everyone())
        .build();
  }

  private List<Membership> unsettled() {
    return log.membershipsAfter(settled().getIndex());
  }

  /** Stored, so that a survey after a restart does not wait for a member that has been removed. */
  private void settle(Membership membership) {
    if (membership.getIndex() > settled().getIndex()) {
      store.save(store.state().toBuilder().setSettled(membership).build());
    }
  }
}
