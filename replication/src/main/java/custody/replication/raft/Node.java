package custody.replication.raft;

import com.google.common.collect.ImmutableSet;
import custody.replication.proto.HardState;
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
import java.util.function.Function;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What a replica knows, whether or not the library is running. */
final class Node {
  static final Comparator<Position> POSITIONS =
      Comparator.comparingLong(Position::getTerm).thenComparingLong(Position::getIndex);

  final Member self;
  final Log log;
  final RaftHost host;
  final ReplicaHealth replicaHealth = new ReplicaHealth();
  final Silences silences = new Silences();

  /** As its leader last told it. */
  boolean isStraggling;

  final Recall recall = new Recall(this);
  final TermTags tags;
  final Past past;
  private final StableStore store;
  private final int lot;
  private final Membership configured;
  private long committed;
  private Position searched = Position.getDefaultInstance();
  private @Nullable Membership committedMembership;
  private @Nullable Membership listedMembership;
  private Set<Member> listedMembers = Set.of();

  Node(Member self, Set<Member> configured, StableStore store, RaftHost host, int drawn) {
    lot = drawn >>> (Integer.SIZE - Integer.numberOfTrailingZeros(Survey.MOST_SKIPPED));
    tags = new TermTags(store, drawn);
    past = new Past(store);
    this.self = self;
    this.configured = Membership.newBuilder().addAllVoters(configured).build();
    this.store = store;
    this.host = host;
    log = store.log();
  }

  long term() {
    return store.state().getTerm();
  }

  @Nullable Member votedFor() {
    return store.state().hasVotedFor() ? store.state().getVotedFor() : null;
  }

  void vote(long term, @Nullable Member candidate) {
    var state = store.state().toBuilder().setTerm(term).clearVotedFor();
    store.save((candidate == null ? state : state.setVotedFor(candidate)).build());
  }

  boolean isCondemned() {
    return store.state().getCondemned();
  }

  void condemn() {
    if (!isCondemned()) {
      store.save(store.state().toBuilder().setCondemned(true).build());
    }
  }

  /**
   * Call when another replica is condemned. This one would shun it, and so might never learn that
   * the same entry is committed in its own log.
   */
  void lookForCondemnation() {
    if (isCondemned() || log.last().equals(searched)) {
      return;
    }
    searched = log.last();
    if (LongStream.iterate(searched.getIndex(), index -> index > committed, index -> index - 1)
        .mapToObj(log::read)
        .anyMatch(it -> it != null && it.hasCommand() && host.condemns(it.getCommand()))) {
      condemn();
    }
  }

  void onCaughtUp() {
    if (store.state().getRebuilding()) {
      store.save(store.state().toBuilder().clearRebuilding().build());
    }
  }

  Membership founders() {
    return store.state().hasFounders() ? store.state().getFounders() : configured;
  }

  /** An empty log cannot say who began the group, so the replica takes another's word. */
  void learnFounders(Membership founders) {
    if (log.last().getIndex() == 0) {
      store.save(store.state().toBuilder().setFounders(founders).build());
    }
  }

  Message.Builder message() {
    return Message.newBuilder().setTerm(term()).setCondemned(isCondemned());
  }

  /** Asks for the member's standing. No survey has round 0, so the gate ignores the answer. */
  void probe(Member member) {
    host.request(member, message().setSurvey(0).build());
  }

  long committed() {
    return committed;
  }

  /** The membership as of the last entry that this start knows to be committed. */
  Membership committedMembership() {
    return committedMembership == null ? founders() : committedMembership;
  }

  void commit(long index) {
    if (index > committed) {
      for (Membership membership : log.membershipsAfter(committedMembership().getIndex())) {
        if (membership.getIndex() <= index) {
          committedMembership = membership;
        }
      }
      settle(committedMembership());
      past.onCommitted(index);
      committed = index;
      host.onCommitted(index);
    }
  }

  /** Brings the term and the log in line with rows that hold the snapshot. */
  void restore(Snapshot snapshot) {
    Position position = snapshot.getPosition();
    if (position.getIndex() <= committed) {
      return;
    }
    if (position.getTerm() > term()) {
      vote(position.getTerm(), null);
    }
    if (!log.holds(position)) {
      log.restartAfter(position);
    }
    committedMembership = snapshot.hasMembership() ? snapshot.getMembership() : null;
    commit(position.getIndex());
  }

  /** The newest membership that any start of this replica knew to be committed. */
  Membership settled() {
    return store.state().hasSettled() ? store.state().getSettled() : founders();
  }

  /** Until its first commit a replica has only the configuration, which lists a newcomer too. */
  boolean isSettledVoter() {
    return store.state().getSettled().getVotersList().contains(self);
  }

  /** The membership in force, which is the newest in the log, committed or not. */
  Membership membership() {
    List<Membership> unsettled = unsettled();
    return unsettled.isEmpty() ? settled() : unsettled.getLast();
  }

  /** The voters and learners of the settled membership and of every later one. */
  @SuppressWarnings("ReferenceEquality") // Each tick asks, and they seldom change.
  Set<Member> everyone() {
    if (!unsettled().isEmpty()) {
      return collect(Entries::all);
    }
    if (listedMembership != settled()) {
      listedMembership = settled();
      listedMembers = ImmutableSet.copyOf(Entries.all(listedMembership));
    }
    return listedMembers;
  }

  /** The highest number among the members of its rows and of any later entry. */
  int highestNumber() {
    Membership first = committedMembership();
    return Stream.concat(Stream.of(first), log.membershipsAfter(first.getIndex()).stream())
        .flatMap(it -> Entries.all(it).stream())
        .mapToInt(Member::getNumber)
        .reduce(0, Math::max);
  }

  /** Whether the member must get no entries, and not be asked for its vote. */
  boolean isCutOff(Member member) {
    return isApart(member) && !recall.covers(member);
  }

  /** Whether a suspension, the member's or its own, keeps this replica from counting the member. */
  boolean isApart(Member member) {
    return isSuspended(member) || membership().getSuspendedList().contains(self);
  }

  /**
   * From when this log holds its suspension until its return is known to be committed. Memberships
   * change one at a time, so each in a log proves that the one before it is committed.
   */
  private boolean isSuspended(Member member) {
    List<Membership> unsettled = unsettled();
    Membership proven = unsettled.size() < 2 ? settled() : unsettled.get(unsettled.size() - 2);
    return membership().getSuspendedList().contains(member)
        || proven.getSuspendedList().contains(member);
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

  /** Until the log has passed one that was dropped, that one still says whom a survey needs. */
  Standing standing() {
    HardState state = store.state();
    Set<Member> voters = collect(Membership::getVotersList);
    Set<Member> awaited = collect(Entries::active);
    var standing = Standing.newBuilder();
    if (POSITIONS.compare(state.getDropped(), log.last()) > 0) {
      standing.setDropped(state.getDropped());
      voters.addAll(state.getDroppedVotersList());
      awaited.addAll(state.getDroppedAwaitedList());
    }
    return standing
        .setTerm(term())
        .setLast(log.last())
        .addAllTermEnds(past.surveyedTermEnds())
        .setLot(lot)
        .setBlank(isBlank())
        .setWhole(!isBlank() && !state.getRebuilding() && !standing.hasDropped())
        .setCondemned(isCondemned())
        .setVouched(recall.isVouchedFor())
        .setSettledIndex(settled().getIndex())
        .addAllVoters(voters)
        .addAllAwaited(awaited)
        .setFounders(founders())
        .build();
  }

  /** Stores what must outlast the log. */
  void prepareToDrop() {
    Standing standing = standing();
    store.save(
        store.state().toBuilder()
            .setDropped(Survey.reach(standing))
            .clearDroppedVoters()
            .addAllDroppedVoters(standing.getVotersList())
            .clearDroppedAwaited()
            .addAllDroppedAwaited(standing.getAwaitedList())
            .build());
  }

  private Set<Member> collect(Function<Membership, List<Member>> part) {
    var members = new LinkedHashSet<>(part.apply(settled()));
    unsettled().forEach(membership -> members.addAll(part.apply(membership)));
    return members;
  }

  private List<Membership> unsettled() {
    return log.membershipsAfter(settled().getIndex());
  }

  /** Stored, so that a survey after a restart does not wait for a member that has been removed. */
  private void settle(Membership membership) {
    if (!store.state().hasSettled() || membership.getIndex() > settled().getIndex()) {
      store.save(store.state().toBuilder().setSettled(membership).build());
    }
  }
}
