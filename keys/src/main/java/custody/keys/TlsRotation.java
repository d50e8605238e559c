package custody.keys;

import static java.util.stream.Collectors.joining;

import custody.api.Caller;
import custody.api.ReplicaInfo;
import custody.api.Shards;
import custody.api.Site;
import custody.api.WorkerInfo;
import custody.lineage.Authorities;
import custody.transport.Credentials;
import custody.transport.Trust;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;

/** Replaces a site's TLS authority, checking before each step that it will lock nobody out. */
public record TlsRotation(SiteChange change) {
  /** Lists a new authority beside the old and, once every site trusts it, renews from it. */
  public List<Caller> begin(List<String> without) {
    Rotation.addAuthority(change.directory());
    change.tellItself();
    change.tellOthers(without);
    Rotation.promoteAuthority(change.directory());
    return Rotation.renewCertificates(change.directory());
  }

  /**
   * Drops the old authorities at every site, and returns the others.
   *
   * @param lockOutWorkers whether to go on while workers use an old certificate, as a thief's
   *     would, or trust only an old authority of the sink
   */
  public List<String> finish(boolean lockOutWorkers) {
    Site next = Rotation.withoutOldAuthorities(change.directory());
    checkRenewed(next);
    if (!lockOutWorkers) {
      boolean isSink = Shards.isSink(next.getName());
      change.sites().await(() -> isSink ? workersThatDistrust(next) : workersAtRisk(next));
    }
    Rotation.dropOldAuthorities(change.directory());
    change.tellItself();
    return change.tellOthers(List.of());
  }

  /** A worker learns of the sink's authorities only from its own federation file. */
  private Optional<String> workersThatDistrust(Site shard) {
    int index = Shards.including(shard.getName()).sites().indexOf(shard.getName());
    long generation = Authorities.newestGeneration(shard);
    var behind = new ArrayList<String>();
    for (String site : change.sites().names()) {
      for (WorkerInfo worker :
          Shards.isSink(site) ? List.<WorkerInfo>of() : change.sites().workers(site)) {
        if (worker.getSinkAuthoritiesCount() <= index
            || worker.getSinkAuthorities(index) < generation) {
          behind.add(worker.getId() + " of " + site);
        }
      }
    }
    return behind.isEmpty()
        ? Optional.empty()
        : Optional.of(
            "these workers have not said that they trust the new authority of %s, so nothing was revoked: %s. Give them the federation file, and upgrade any that has it, or add --lock-out-workers"
                .formatted(shard.getName(), String.join(", ", behind)));
  }

  /** Every running worker calls the leader, so only its answer shows that there is none. */
  private Optional<String> workersAtRisk(Site zone) {
    List<ReplicaInfo> answers =
        change.sites().askReplicas(zone).stream()
            .map(RunningSites.Replica::info)
            .filter(Objects::nonNull)
            .toList();
    String hosts =
        answers.stream()
            .flatMap(it -> it.getOutdatedWorkersList().stream())
            .distinct()
            .sorted()
            .collect(joining(", "));
    if (!hosts.isEmpty()) {
      return Optional.of(
          "workers at %s still use an old certificate, so nothing was revoked. Give them the federation file and a new tls.key and tls.crt, and restart any that has them, or add --lock-out-workers"
              .formatted(hosts));
    }
    return answers.stream().anyMatch(it -> it.getRole() == ReplicaInfo.Role.LEADER)
        ? Optional.empty()
        : Optional.of(
            "%1$s has no leader to ask about its workers, so nothing was revoked. See `custody status %1$s`"
                .formatted(zone.getName()));
  }

  private void checkRenewed(Site next) {
    for (Credentials ours : change.sites().credentials()) {
      if (ours.caller().site().equals(next.getName()) && !Trust.of(next).accepts(ours)) {
        throw new ChangeException(
            "your own certificate, %s, would be revoked. Use a renewed one", ours.caller());
      }
    }
    List<RunningSites.Replica> now = change.sites().askReplicas(next);
    List<RunningSites.Replica> then = change.sites().askStrictly(next);
    for (int i = 0; i < now.size(); i++) {
      if (now.get(i).info() != null && then.get(i).info() == null) {
        throw new ChangeException(
            "replica %d still has its old certificate. Copy its tls.key and tls.crt from %s, then run this again",
            now.get(i).number(), change.directory());
      }
    }
  }
}
