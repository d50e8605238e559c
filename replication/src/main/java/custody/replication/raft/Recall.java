package custody.replication.raft;

import custody.replication.proto.Member;
import custody.replication.proto.Standing;
import java.util.HashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Lets a suspended voter count again in a group that cannot elect the leader who would take it
 * back. It is cut off because an absent replica's survey would skip it, so this needs an operator's
 * word, at both ends, that the absent ones are gone for good. That word lasts until there is a
 * leader.
 */
final class Recall {
  private final Node node;
  private final Set<Member> recalled = new HashSet<>();
  private boolean vouched;

  Recall(Node node) {
    this.node = node;
  }

  void vouch() {
    vouched = true;
  }

  boolean isVouchedFor() {
    return vouched;
  }

  boolean covers(Member member) {
    return member.equals(node.self) ? !recalled.isEmpty() : recalled.contains(member);
  }

  void onStanding(Member from, Standing standing) {
    if (vouched && standing.getVouched() && node.isApart(from)) {
      recalled.add(from);
    }
  }

  void tick(@Nullable Member leader) {
    recalled.removeIf(member -> !node.isApart(member));
    if (leader != null && (!leader.equals(node.self) || recalled.isEmpty())) {
      vouched = false;
      recalled.clear();
    }
  }
}
