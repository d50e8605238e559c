package custody.replication.raft;

import static java.util.Comparator.comparingDouble;
import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import custody.replication.proto.Appended;
import custody.replication.proto.Capacity;
import custody.replication.proto.Floor;
import custody.replication.proto.Member;
import custody.replication.proto.Membership;
import custody.replication.raft.Entries.Change;
import custody.replication.raft.Entries.Payload;
import custody.replication.raft.Entries.Peer;
import io.microraft.QueryPolicy;
import io.microraft.impl.RaftNodeImpl;
import io.microraft.impl.state.FollowerState;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One term in which this replica leads. */
final class Leadership {
  /** For this long a leader that is leaving waits for an heir that has applied its log. */
  private static final int CHOOSY_TICKS = 2;

  private static final int OVERDUE_TICKS = 20;

  /** For so many election timeouts a leader waits for a confirmation that it must have. */
  private static final int CONFIRMATION_PATIENCE = 5;

  private record Barrier(long index, Runnable passed) {}

  final long term;

  /** The index of the term's first entry. Once it is committed, so is all that came before. */
  final long termStart;

  final int electionTicks;

  final Reserve reserve;
  private final Node node;
  private final RaftNodeImpl library;
  private final Timers timers;
  private final Map<Member, FollowerFeed> feeds = new HashMap<>();
  private final Suspensions suspensions;
  private final Capacities capacities = new Capacities();
  private final Queue<Barrier> confirmed = new ArrayDeque<>();
  private final List<Runnable> unasked = new ArrayList<>();
  private final LeaderTransferPolicy transferPolicy;
  private @Nullable Member chosen;
  private @Nullable MemberChange change;
  private boolean majorityHasDisk;
  private boolean isConfirming;
  private boolean reconfiguring;
  private boolean established;
  private boolean leaving;
  private boolean invited;
  private int leavingTicks;
  private long spareThrough;
  private long committedLately;
  private long ticks;
  private long confirmByTick = Long.MAX_VALUE;
  private long overdue;
  private long overdueNext;

  Leadership(Node node, RaftNodeImpl library, Timers timers, int electionTicks, int suspendTicks) {
    this.node = node;
    this.library = library;
    this.timers = timers;
    this.electionTicks = electionTicks;
    suspensions = new Suspensions(node, suspendTicks);
    reserve = new Reserve(node, electionTicks, this::sendAgain);
    transferPolicy = new LeaderTransferPolicy(node.replicaHealth);
    node.replicaHealth.onLeading();
    term = node.term();
    termStart = node.log.last().getIndex() + 1;
  }

  boolean isCurrent() {
    return library.state().leaderState() != null && library.state().term() == term;
  }

  void end() {
    if (change != null) {
      change.abandon();
    }
    reserve.end();
    node.replicaHealth.onDeposed();
    node.host.onDeposed();
  }

  /** Null for this replica, and for one that is not a member. */
  @Nullable FollowerFeed feed(Member member) {
    FollowerState progress = library.state().leaderState().getFollowerStateOrNull(new Peer(member));
    if (progress == null) {
      return null;
    }
    return feeds.compute(
        member,
        (_, feed) ->
            feed != null && feed.tracks(progress) ? feed : new FollowerFeed(node, progress));
  }

  /** For how many election timeouts the member has been silent. */
  long silence(Member member) {
    FollowerFeed feed = feed(member);
    long millis = feed == null ? 0 : timers.millis() - feed.heardMillis();
    return millis * Engine.LEADER_PATIENCE / (electionTicks * Timers.TICK_MILLIS);
  }

  boolean isInTouch(Member member) {
    return silence(member) < Engine.LEADER_PATIENCE && !node.isCutOff(member);
  }

  long stored(Member member) {
    FollowerFeed feed = feed(member);
    return feed == null ? node.log.last().getIndex() : feed.stored();
  }

  /** How much of the log every member had at the last tick. */
  long spareThrough() {
    return spareThrough;
  }

  /** The voters that lack the term's first entry, or one that was committed a second or two ago. */
  List<Member> stragglers() {
    return otherVoters().filter(voter -> stored(voter) < termStart || isOverdue(voter)).toList();
  }

  boolean isOverdue(Member member) {
    return stored(member) < overdue;
  }

  Capacity capacity() {
    return capacities.ofMajority(
        node.replicaHealth.capacity(),
        otherVoters().filter(this::isInTouch).toList(),
        node.membership().getVotersCount());
  }

  /** As of the last tick. */
  boolean majorityHasDisk() {
    return majorityHasDisk;
  }

  long pinnedAfter() {
    return Entries.all(node.membership()).stream()
        .filter(member -> isInTouch(member) && !isOutOfDisk(member))
        .mapToLong(this::stored)
        .filter(stored -> stored >= node.log.base().getIndex())
        .min()
        .orElse(Long.MAX_VALUE);
  }

  void propose(ByteString command) {
    if (!leaving) {
      reserve.onProposing(command.size());
      orStepDown(
          library.replicate(new Payload(command, node.past.stamp(node.committed()))), () -> {});
    }
  }

  void afterBarrier(Runnable passed) {
    // A follower may know of a commit before its leader does.
    var barrier = new Barrier(node.log.last().getIndex(), passed);
    afterConfirmation(() -> confirmed.add(barrier));
  }

  void afterConfirmation(Runnable passed) {
    unasked.add(passed);
    askForConfirmation();
  }

  /** The same, but it steps down if none comes. It does nothing while an earlier call waits. */
  void requireConfirmation(Runnable passed) {
    if (confirmByTick == Long.MAX_VALUE && !invited) {
      confirmByTick = ticks + (long) CONFIRMATION_PATIENCE * electionTicks;
      afterConfirmation(() -> {
        confirmByTick = Long.MAX_VALUE;
        passed.run();
      });
    }
  }

  /** One round at a time, or the library would let a newcomer join a round that began before it. */
  private void askForConfirmation() {
    if (isConfirming || unasked.isEmpty()) {
      return;
    }
    List<Runnable> round = List.copyOf(unasked);
    unasked.clear();
    isConfirming = true;
    var read = new Payload(null);
    orStepDown(
        library.query(read, QueryPolicy.LINEARIZABLE, Optional.empty(), Optional.empty()),
        () -> {
          isConfirming = false;
          round.forEach(Runnable::run);
          askForConfirmation();
        });
  }

  /** Counts this replica's own disk, and tells the followers. */
  void onSynced() {
    library.state().leaderState().flushedLogIndex(node.log.synced());
    if (!library.tryAdvanceCommitIndex()) {
      library.broadcastAppendEntriesRequest();
    }
  }

  /**
   * How much of the log is committed once the member has it, or 0. No third replica's copy may be
   * counted: it could be lost, with this one's, before the member hears of it.
   */
  long committedIfStoredBy(Member member) {
    Membership members = node.membership();
    boolean twoAreAMajority =
        members.getIndex() <= node.committed()
            && members.getVotersCount() <= 3
            && members.getVotersList().contains(member)
            && members.getVotersList().contains(node.self);
    return twoAreAMajority ? node.log.synced() : 0;
  }

  /** Takes the place of any change that is under way, from wherever that has got to. */
  void changeMembers(Set<Member> target, CompletableFuture<Void> done) {
    if (change != null) {
      change.giveWay();
    }
    change = new MemberChange(node, this, target, done);
  }

  /** Those whom a change under way is to make the voters. */
  Set<Member> target() {
    return change == null || change.isOver() ? Set.of() : change.target;
  }

  /** Membership entries take turns: each is committed before the next is appended. */
  boolean mayReconfigure() {
    return established
        && !leaving
        && !reconfiguring
        && node.membership().getIndex() <= node.committed();
  }

  /**
   * The library's changeMembership would not move the vacant seat, or take back a removed member.
   */
  void reconfigure(Membership.Builder next) {
    reconfiguring = true;
    reserve.release();
    List<Member> suspended = node.membership().getSuspendedList();
    orStepDown(
        library.replicate(new Change(next.build())),
        () -> {
          reconfiguring = false;
          // The library has been backing off from requests that were never sent.
          suspended.stream()
              .map(this::feed)
              .filter(Objects::nonNull)
              .forEach(FollowerFeed::stopBackingOff);
        });
  }

  void onAnswer(Member member) {
    suspensions.onAnswer(member);
    if (change != null) {
      change.onAnswer(member);
    }
  }

  /** Of two followers, the one that stores an entry first is relied on for the next. */
  void onStored(Member member) {
    FollowerFeed feed = isCurrent() ? feed(member) : null;
    if (feed == null) {
      return;
    }
    // The library skips this after an answer that brings a follower forward and commits nothing.
    library.tryRunQueries();
    reserve.onAnswer(feed);
    if (reserve.isVacant() && mayReconfigure() && !feed.behind && committedIfStoredBy(member) > 0) {
      for (Member other : otherVoters().toList()) {
        FollowerFeed slower = requireNonNull(feed(other));
        if (slower.stored() < feed.stored()) {
          reserve.hold(other, slower, feed);
        }
      }
    }
  }

  /** Has the library offer the member a request now. */
  void sendAgain(Member to) {
    FollowerFeed feed = isCurrent() ? feed(to) : null;
    if (feed != null) {
      feed.stopBackingOff();
      library.sendAppendEntriesRequest(new Peer(to));
    }
  }

  void onReport(Member member, Appended answer) {
    transferPolicy.onReport(member, answer.getCondition());
    capacities.onReport(member, answer.getCondition());
    answer.getHeardList().forEach(suspensions::onAnswer);
  }

  /** Takes no more proposals, and hands over once those taken are committed. */
  void leave() {
    leaving = true;
    reserve.release();
  }

  void tick() {
    feeds.values().forEach(FollowerFeed::tick);
    spareThrough = Entries.all(node.membership()).stream().mapToLong(this::stored).min().orElse(0);
    if (!hearsAMajority() || ticks > confirmByTick || (leaving && ++leavingTicks > electionTicks)) {
      library.toFollower(library.state().term());
      return;
    }
    majorityHasDisk = Capacities.hasDiskToSpare(capacity());
    node.replicaHealth.onDiskOfMajority(majorityHasDisk, /* isBehind= */ false);
    transferPolicy.tick();
    reserve.tick(transferPolicy.anyHearsMore());
    if (established && !leaving) {
      transferPolicy
          .choose(otherVoters().filter(it -> isInTouch(it) && isReady(it)).toList())
          .ifPresent(this::handOver);
    }
    committedLately = node.committed();
    if (++ticks % OVERDUE_TICKS == 0) {
      overdue = overdueNext;
      overdueNext = committedLately;
    }
    suspensions.tick();
    if (mayReconfigure()) {
      suspensions.next(node.membership()).ifPresent(this::reconfigure);
    }
    if (change != null) {
      change.tick();
    }
  }

  void onStarted(Member member) {
    feeds.remove(member);
    FollowerFeed feed = feed(member);
    if (feed != null) {
      feed.forget();
      library.sendAppendEntriesRequest(new Peer(member));
    }
    reserve.release();
  }

  /** R11, way 2. */
  void onWaiting(Member member) {
    FollowerFeed feed = feed(member);
    if (feed != null && !leaving && feed.wantFloor()) {
      var fresh = Messages.position(term, node.log.last().getIndex() + 1);
      var floor = Floor.newBuilder().setTerm(term).setPosition(fresh).setFounders(node.founders());
      afterFreshEntry(() -> feed.offer(floor.build()));
    }
  }

  /** Appends an empty entry, and runs the action if it is committed in this term. */
  void afterFreshEntry(Runnable committed) {
    if (!leaving) {
      orStepDown(library.replicate(new Payload(null)), committed);
    }
  }

  /** Acts on what the library's last step brought about. */
  void advance() {
    if (node.committed() < termStart) {
      return;
    }
    if (!established) {
      established = true;
      node.host.onLeading(term);
    }
    while (!confirmed.isEmpty() && confirmed.element().index <= node.committed()) {
      confirmed.remove().passed.run();
    }
    if (change != null && !change.isOver() && mayReconfigure()) {
      change.advance();
    }
    if (leaving) {
      inviteHeir();
    }
  }

  /** The library's own check counts learners too. */
  private boolean hearsAMajority() {
    List<Member> voters = node.membership().getVotersList();
    return 2 * voters.stream().filter(this::isInTouch).count() > voters.size();
  }

  private void handOver(LeaderTransferPolicy.Choice choice) {
    node.host.onHandingOver(choice.heir(), choice.reason());
    node.replicaHealth.onLeaving(choice.slowdown(), choice.unheard());
    chosen = choice.heir();
    leave();
  }

  private void inviteHeir() {
    long last = node.log.last().getIndex();
    if (!invited && node.committed() == last) {
      (chosen == null ? otherVoters() : Stream.of(chosen))
          .filter(voter -> stored(voter) == last)
          .filter(voter -> !isBehind(voter) || leavingTicks >= CHOOSY_TICKS)
          .min(comparingDouble(transferPolicy::speed).reversed().thenComparingLong(this::silence))
          .ifPresent(heir -> {
            invited = true;
            var _ = library.transferLeadership(new Peer(heir));
          });
    }
  }

  private Stream<Member> otherVoters() {
    return node.membership().getVotersList().stream().filter(voter -> !voter.equals(node.self));
  }

  /** Whether it could take over without first catching up. */
  private boolean isReady(Member member) {
    return !isBehind(member) && !isOutOfDisk(member) && stored(member) >= committedLately;
  }

  private boolean isOutOfDisk(Member member) {
    FollowerFeed feed = feed(member);
    return feed != null && feed.isOutOfDisk;
  }

  private boolean isBehind(Member member) {
    FollowerFeed feed = feed(member);
    return feed != null && feed.behind;
  }

  /** The library may refuse a request and lead on, but callers count on none being skipped. */
  private void orStepDown(CompletableFuture<?> request, Runnable done) {
    var _ =
        request.whenComplete((_, refusal) ->
            timers.execute(() -> {
              if (isCurrent() && refusal == null) {
                done.run();
              } else if (isCurrent()) {
                library.toFollower(library.state().term());
              }
            }));
  }
}
