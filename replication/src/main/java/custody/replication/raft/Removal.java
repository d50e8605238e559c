package custody.replication.raft;

import custody.replication.proto.Message;
import custody.replication.proto.Standing;

/**
 * Finds out that this replica has been removed. A leader stops sending to a member at the entry
 * that removes it, and the member may be down then, so one that has no leader asks the others.
 */
final class Removal {
  private static final int ASK_EVERY_TICKS = 20;

  /** No survey has this round, so the gate ignores the answers. */
  private static final long ROUND = 0;

  private static final long NEVER = Long.MAX_VALUE;

  private final Node node;

  /** The newest committed membership known to have this replica as a voter. A newcomer has none. */
  private long voterAt = NEVER;

  private int leaderlessTicks;

  Removal(Node node) {
    this.node = node;
  }

  void tick(boolean leaderless) {
    if (node.isSettledVoter()) {
      voterAt = node.settled().getIndex();
    }
    leaderlessTicks = leaderless ? leaderlessTicks + 1 : 1;
    if (voterAt != NEVER && leaderlessTicks % ASK_EVERY_TICKS == 0) {
      Message question = node.message().setSurvey(ROUND).build();
      node.everyone().stream()
          .filter(member -> !member.equals(node.self))
          .forEach(member -> node.host.request(member, question));
    }
  }

  /** Only a committed change counts, so any one replica's word will do. */
  void onStanding(Standing standing) {
    if (standing.getSettledIndex() > voterAt && !standing.getMembersList().contains(node.self)) {
      node.host.onRemoved(standing.getSettledIndex());
    }
  }
}
