package custody.drill.run;

import custody.api.ReplicaInfo;
import custody.drill.Node;
import java.util.Comparator;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/**
 * The replicas of one site that have lost a disk and not caught up since. Nothing is promised once
 * they are a majority, and on a busy machine catching up can outlast the gap between two harms.
 */
final class LostDisks {
  private final int replicas;
  private final Set<Node> lacking = new HashSet<>();

  LostDisks(int replicas) {
    this.replicas = replicas;
  }

  /** Takes what the replicas that are not being harmed say of themselves. */
  void observe(Map<Node, ReplicaInfo> answers) {
    answers.values().stream()
        .filter(info -> info.getRole() == ReplicaInfo.Role.LEADER)
        .max(Comparator.comparingLong(ReplicaInfo::getTerm))
        .ifPresent(leader ->
            answers.forEach((node, info) -> {
              if (hasCaughtUp(info, leader)) {
                lacking.remove(node);
              }
            }));
  }

  private static boolean hasCaughtUp(ReplicaInfo info, ReplicaInfo leader) {
    return info.getRole() != ReplicaInfo.Role.WAITING
        && info.getTerm() == leader.getTerm()
        && !leader.getStragglersList().contains(info.getNumber());
  }

  boolean canSpare(Node replica) {
    return lacking.contains(replica) || lacking.size() < replicas / 2;
  }

  void add(Node replica) {
    lacking.add(replica);
  }
}
