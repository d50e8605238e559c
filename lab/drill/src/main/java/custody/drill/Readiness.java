package custody.drill;

import custody.api.Losses;
import custody.api.Member;
import custody.api.OffsiteInfo;
import custody.api.ReplicaInfo;
import custody.api.Shards;
import custody.api.SinkInfo;
import custody.api.Site;
import custody.api.ZoneInfo;
import java.util.Optional;
import java.util.function.Consumer;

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
    long heard =
        zone.getLinksList().stream()
            .filter(link -> !link.getSilent() && !link.getWrittenOff())
            .count();
    return heard < peers
        ? Optional.of(name + " hears " + heard + " of " + peers + " other zones")
        : Optional.empty();
  }

  /** A halt, or a database or log that fails, needs an operator, who needs the cluster to run. */
  private static Optional<String> obstacle(String site, SinkInfo shard) {
    if (Losses.in(shard).isPresent()) {
      return Optional.empty();
    }
    if (shard.getAwaitedZonesCount() > 0) {
      return Optional.of(site + " " + shard.getAwaiting());
    }
    OffsiteInfo log = shard.getOffsite();
    boolean isNew = shard.getJobs() == 0 && shard.hasOffsite() && shard.getFormat() >= 5;
    String problems = log.getProblem() + log.getBackupProblem() + shard.getDatabase().getProblem();
    return isNew && log.getBackupTimeMs() == 0 && problems.isEmpty()
        ? Optional.of(site + " is beginning its off-site log")
        : Optional.empty();
  }

  /** {@code onShard} is told what the site says of itself, if it is a shard. */
  static Optional<String> obstacle(
      Site described, ClusterPlan plan, int peers, Observer observer, Consumer<SinkInfo> onShard) {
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
    Optional<String> silent = Optional.of(site + "'s leader does not answer");
    if (!Shards.isSink(site)) {
      return observer.zone(leader).map(it -> obstacle(it, plan.workers(), peers)).orElse(silent);
    }
    Optional<SinkInfo> shard = observer.sink(leader);
    shard.ifPresent(onShard);
    return shard.map(it -> obstacle(site, it)).orElse(silent);
  }
}
