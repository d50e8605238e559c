package custody.drill;

import custody.api.Member;
import custody.api.ReplicaInfo;
import custody.api.Shards;
import custody.api.Site;
import custody.api.ZoneInfo;
import java.util.Optional;

/** Says what keeps a site from being ready for moves. */
public final class Readiness {
  private Readiness() {}

  /** What a zone lacks of its workers, the sink and its peers, if anything. */
  public static Optional<String> obstacle(ZoneInfo zone, int workers, int peers) {
    String name = zone.getSite().getName();
    if (zone.getWorkersCount() < workers) {
      return Optional.of(name + " has " + zone.getWorkersCount() + " of " + workers + " workers");
    }
    if (!zone.getSinkReachable()) {
      return Optional.of(name + " has not heard from the sink");
    }
    long heard = zone.getLinksList().stream().filter(link -> !link.getSilent()).count();
    return heard < peers
        ? Optional.of(name + " hears " + heard + " of " + peers + " other zones")
        : Optional.empty();
  }

  static Optional<String> obstacle(Site described, ClusterPlan plan, int peers, Observer observer) {
    String site = described.getName();
    Node leader = null;
    for (Member member : described.getReplicasList()) {
      Node replica = Node.replica(site, member.getNumber());
      ReplicaInfo info = observer.replica(replica).orElse(null);
      if (info == null) {
        // One that was added later is started by hand.
        if (replica.number() <= plan.replicasOf(site)) {
          return Optional.of(replica + " does not answer");
        }
      } else if (info.getRole() == ReplicaInfo.Role.WAITING) {
        return Optional.of(replica + " waits for " + info.getWaitingFor());
      } else if (info.getUnnoted() && !info.getLeader().isEmpty()) {
        return Optional.of(replica + " waits for its start to be logged");
      } else if (info.getRole() == ReplicaInfo.Role.LEADER) {
        leader = replica;
      }
    }
    if (leader == null) {
      return Optional.of(site + " has no leader");
    }
    if (Shards.isSink(site)) {
      return Optional.empty();
    }
    return observer
        .zone(leader)
        .map(zone -> obstacle(zone, plan.workers(), peers))
        .orElse(Optional.of(site + "'s leader does not answer"));
  }
}
