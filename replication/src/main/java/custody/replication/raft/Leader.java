package custody.replication.raft;

import static java.util.Comparator.comparingInt;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.Sets;
import com.google.protobuf.ByteString;
import custody.replication.proto.Appended;
import custody.replication.proto.LogRecord;
import custody.replication.proto.Member;
import custody.replication.proto.Membership;
import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/** Leads for one term: appends, commits, confirms reads, changes the members and hands over. */
final class Leader implements Role {
  private static final int HEARTBEAT_TICKS = 2;

  /** In election timeouts: how long its own disk may stall, and a recruit stay silent. */
  private static final int STALL_TIMEOUTS = 10;

  private static final int RECRUIT_TIMEOUTS = 60;

  private record Barrier(long round, Runnable passed) {}

  /** Recruits must have stored the entry at {@code index} before they get a vote. */
  private record Change(Set<Member> target, long index, CompletableFuture<Void> done) {}

  private final Node node;
  private final int electionTicks;
  private final Map<Member, Feed> feeds = new LinkedHashMap<>();
  private final Queue<Barrier> barriers = new ArrayDeque<>();
  private final long firstIndex;
  private @Nullable Change change;
  private boolean established;
  private boolean finished;
  private long round = 1;
  private long ticks;
  private long syncedTick;
  private long leaveByTick = Long.MAX_VALUE;

  Leader(Node node, int electionTicks) {
    this.node = node;
    this.electionTicks = electionTicks;
    firstIndex = node.log.last().getIndex() + 1;
  }

  /** Entries of earlier terms commit only behind one of this term, so it begins with one. */
  void begin() {
    enlist();
    if (node.membership().getIndex() == 0) {
      appendMembership(node.membership().toBuilder());
    } else {
      append(LogRecord.newBuilder());
    }
  }

  /** Whether it has handed over, given up or lost its majority. */
  boolean isFinished() {
    return finished;
  }

  void end() {
    failChange("the leader changed; ask the new one");
  }

  Set<Member> followers() {
    return feeds.keySet();
  }

  /** The highest index that every follower in touch has stored. */
  long storedByAll() {
    return feeds.values().stream()
        .filter(this::isInTouch)
        .mapToLong(Feed::stored)
        .min()
        .orElse(Long.MAX_VALUE);
  }

  /** Leaving is never undone, so no proposal after a dropped one is taken. */
  void propose(ByteString command) {
    if (!isLeaving()) {
      append(LogRecord.newBuilder().setCommand(command));
    }
  }

  void afterBarrier(Runnable passed) {
    beginRound();
    barriers.add(new Barrier(round, passed));
    advance();
  }

  void changeMembers(Set<Member> target, CompletableFuture<Void> done) {
    if (change != null) {
      done.completeExceptionally(
          new IllegalStateException("another change of members is under way; wait for it"));
      return;
    }
    change = new Change(target, node.log.last().getIndex(), done);
    enlist();
    advance();
  }

  /** Stops taking proposals, and hands over once those taken are committed. */
  void leave() {
    leaveByTick = Math.min(leaveByTick, ticks + electionTicks);
    handOverIfReady();
  }

  void tick() {
    ticks++;
    feeds.values().forEach(Feed::tick);
    if (ticks % HEARTBEAT_TICKS == 0) {
      beginRound();
    }
    if (node.log.synced() == node.log.last().getIndex()) {
      syncedTick = ticks;
    } else if (ticks - syncedTick > (long) STALL_TIMEOUTS * electionTicks) {
      leave();
    }
    finished |= ticks >= leaveByTick || !isInTouch(node.membership());
    advance();
  }

  void onSynced() {
    syncedTick = ticks;
    advance();
  }

  /** The member may have lost what it acknowledged, so its feed begins anew. */
  void onStarted(Member member) {
    Feed feed = feeds.computeIfPresent(member, (_, _) -> new Feed(node, member));
    if (feed != null) {
      feed.announce(round);
    }
  }

  void onHeard(Member from) {
    Feed feed = feeds.get(from);
    if (feed != null) {
      feed.onHeard();
    }
  }

  void onAppended(Member from, Appended reply) {
    Feed feed = feeds.get(from);
    if (feed == null) {
      return;
    }
    if (!reply.getWaiting()) {
      feed.onAppended(reply);
      feed.sendEntries(round);
      advance();
    } else if (!feed.hasFreshEntry() && !isLeaving()) {
      feed.setFreshEntry(append(LogRecord.newBuilder()));
    }
  }

  private long append(LogRecord.Builder record) {
    long index = node.log.last().getIndex() + 1;
    node.log.append(record.setIndex(index).setTerm(node.term()).build());
    feeds.values().forEach(feed -> feed.sendEntries(round));
    return index;
  }

  private void appendMembership(Membership.Builder membership) {
    membership.setIndex(node.log.last().getIndex() + 1);
    append(LogRecord.newBuilder().setMembership(membership));
  }

  private void beginRound() {
    round++;
    announce();
  }

  private void announce() {
    feeds.values().forEach(feed -> feed.announce(round));
  }

  private void advance() {
    long stored = reached(node.log.synced(), Feed::stored);
    if (stored >= firstIndex && stored > node.committed()) {
      Membership before = node.settled();
      node.commit(stored);
      // Followers sign what they have applied, so they cannot wait for a heartbeat.
      announce();
      if (node.settled().getIndex() != before.getIndex()) {
        enlist();
      }
      if (!established) {
        established = true;
        node.host.onLeading(node.term());
      }
    }
    if (established) {
      long confirmed = reached(round, Feed::answeredRound);
      while (!barriers.isEmpty() && barriers.element().round <= confirmed) {
        barriers.remove().passed.run();
      }
      advanceMembership();
    }
    handOverIfReady();
  }

  /** Each step waits for the last to commit: old and new voters together, then the new alone. */
  private void advanceMembership() {
    Membership current = node.membership();
    if (current.getIndex() > node.committed() || isLeaving()) {
      return;
    }
    if (current.getFormerVotersCount() > 0) {
      appendMembership(current.toBuilder().clearFormerVoters());
    } else if (change != null && change.target.equals(Set.copyOf(current.getVotersList()))) {
      change.done.complete(null);
      change = null;
    } else if (!current.getVotersList().contains(node.self)) {
      leave();
    } else if (change != null) {
      recruit(change, current.getVotersList());
    }
  }

  /** Waits for every newcomer, and for enough of the others that the change cannot stall. */
  private void recruit(Change wanted, List<Member> voters) {
    var joint = Membership.newBuilder().addAllVoters(wanted.target).addAllFormerVoters(voters);
    boolean ready = isInTouch(joint.build());
    for (Member member : Sets.difference(wanted.target, Set.of(node.self))) {
      Feed feed = feed(member);
      if (!voters.contains(member)) {
        ready &= isInTouch(feed) && feed.hasCaughtUp(wanted.index);
      } else if (isInTouch(joint.build())) {
        continue;
      }
      if (feed.silentTicks() > RECRUIT_TIMEOUTS * electionTicks) {
        failChange(
            "replica %d at %s does not answer; start it, then ask again"
                .formatted(member.getNumber(), member.getAddress()));
        enlist();
        return;
      }
    }
    if (ready) {
      appendMembership(joint);
    }
  }

  private void failChange(String reason) {
    if (change != null) {
      change.done.completeExceptionally(new IllegalStateException(reason));
      change = null;
    }
  }

  private void enlist() {
    Set<Member> wanted = node.everyone();
    if (change != null) {
      wanted.addAll(change.target);
    }
    wanted.remove(node.self);
    feeds.keySet().retainAll(wanted);
    wanted.forEach(member -> feeds.computeIfAbsent(member, _ -> new Feed(node, member)));
  }

  private void handOverIfReady() {
    long last = node.log.last().getIndex();
    if (!isLeaving() || finished || node.committed() < last) {
      return;
    }
    finished = feeds.isEmpty();
    node.membership().getVotersList().stream()
        .filter(voter -> !voter.equals(node.self) && feed(voter).stored() == last)
        .min(comparingInt(voter -> feed(voter).silentTicks()))
        .ifPresent(heir -> {
          node.host.request(heir, node.message().setTakeOver(true).build());
          finished = true;
        });
  }

  private boolean isLeaving() {
    return leaveByTick != Long.MAX_VALUE;
  }

  private boolean isInTouch(Feed feed) {
    return feed.silentTicks() <= 2 * electionTicks;
  }

  private boolean isInTouch(Membership membership) {
    return Quorums.agree(membership, member -> member.equals(node.self) || isInTouch(feed(member)));
  }

  private long reached(long own, ToLongFunction<Feed> value) {
    return Quorums.reached(
        node.membership(),
        member -> member.equals(node.self) ? own : value.applyAsLong(feed(member)));
  }

  private Feed feed(Member member) {
    return requireNonNull(feeds.get(member));
  }
}
