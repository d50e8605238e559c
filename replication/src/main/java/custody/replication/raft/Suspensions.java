package custody.replication.raft;

import custody.replication.proto.Member;
import custody.replication.proto.Membership;
import java.util.HashSet;
import java.util.Optional;
import java.util.Set;

/**
 * Decides, for one leader, which voter to suspend and which to take back. A survey need not wait
 * for a suspended voter, so one dead machine does not keep a second from rejoining after a restart.
 */
final class Suspensions {
  private static final int PROBE_EVERY_TICKS = 4;

  private final Node node;
  private final int suspendTicks;
  private final Set<Member> answered = new HashSet<>();
  private long now;

  Suspensions(Node node, int suspendTicks) {
    this.node = node;
    this.suspendTicks = suspendTicks;
  }

  /** Only an answer shows that messages pass both ways. */
  void onAnswer(Member member) {
    answered.add(member);
    node.silences.onAnswer(member);
  }

  void tick() {
    node.silences.tick(node.membership().getVotersList(), node.self);
    if (++now % PROBE_EVERY_TICKS == 0) {
      node.membership().getSuspendedList().forEach(node::probe);
    }
  }

  /** The membership to append, if one is due. At most a minority is ever suspended. */
  Optional<Membership.Builder> next(Membership current) {
    for (Member member : current.getSuspendedList()) {
      if (member.equals(node.self) || (answered.contains(member) && !isSilent(member))) {
        return Optional.of(without(current, member));
      }
    }
    boolean hasRoom = 2 * (current.getSuspendedCount() + 1) < current.getVotersCount();
    return current.getVotersList().stream()
        .filter(voter -> hasRoom && !voter.equals(node.self) && isSilent(voter))
        .filter(voter -> !current.getSuspendedList().contains(voter))
        .findFirst()
        .map(current.toBuilder()::addSuspended);
  }

  /** The membership in which the member is not suspended. */
  static Membership.Builder without(Membership membership, Member member) {
    return membership.toBuilder()
        .clearSuspended()
        .addAllSuspended(
            membership.getSuspendedList().stream().filter(it -> !it.equals(member)).toList());
  }

  private boolean isSilent(Member member) {
    return node.silences.ticks(member) >= suspendTicks;
  }
}
