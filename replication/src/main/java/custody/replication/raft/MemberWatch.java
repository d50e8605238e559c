package custody.replication.raft;

import com.google.common.collect.Sets;
import custody.replication.proto.Member;
import custody.replication.proto.Standing;
import java.util.Set;

/**
 * Finds out about changes of members that this replica's log has missed: its own removal, or a
 * newcomer that now leads. No leader can tell it of either, so while it has none it asks the
 * others.
 */
final class MemberWatch {
  private static final int ASK_EVERY_TICKS = 20;

  private static final long NEVER = Long.MAX_VALUE;

  private final Node node;

  /** The newest committed membership known to have this replica as a voter. A newcomer has none. */
  private long voterAt = NEVER;

  /** Of the longest log that a member has reported. */
  private Standing longest = Standing.getDefaultInstance();

  private int leaderlessTicks;

  MemberWatch(Node node) {
    this.node = node;
  }

  void tick(boolean leaderless) {
    if (node.isSettledVoter()) {
      voterAt = node.settled().getIndex();
    }
    leaderlessTicks = leaderless ? leaderlessTicks + 1 : 1;
    if (leaderlessTicks % ASK_EVERY_TICKS == 0) {
      Sets.union(node.everyone(), strangers()).stream()
          .filter(member -> !member.equals(node.self))
          .forEach(node::probe);
    }
  }

  /** Whom to ask besides the members that its log names, all of whom may have been replaced. */
  Set<Member> strangers() {
    return leaderlessTicks < ASK_EVERY_TICKS
        ? reported()
        : Sets.union(reported(), node.host.listed());
  }

  /** The members that a log ahead of this replica's names. */
  private Set<Member> reported() {
    return Node.POSITIONS.compare(Survey.reach(longest), node.log.last()) > 0
        ? Survey.named(longest)
        : Set.of();
  }

  void onStanding(Standing standing) {
    if (Survey.BY_LOG.compare(standing, longest) > 0) {
      longest = standing;
    }
    // Only a committed removal counts, so any one member's word will do.
    boolean hasLostItsVote =
        standing.getSettledIndex() > voterAt && !standing.getVotersList().contains(node.self);
    // A learner, or one whose disk was lost, cannot tell a removal from an addition yet to come.
    // A leader with a shorter log may have missed that addition.
    boolean isDismissed =
        standing.getDismissed() && Node.POSITIONS.compare(standing.getLast(), node.log.last()) >= 0;
    if (hasLostItsVote || isDismissed) {
      node.host.onRemoved(standing.getSettledIndex());
    }
  }
}
