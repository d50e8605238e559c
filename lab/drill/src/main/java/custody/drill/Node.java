package custody.drill;

import custody.api.Shards;
import custody.keys.SiteDirectory;

/** One process of a cluster. Numbers start at 1. */
public record Node(String site, Role role, int number) {
  /** What a process is to its site. */
  public enum Role {
    REPLICA,
    WORKER
  }

  public static Node replica(String site, int number) {
    return new Node(site, Role.REPLICA, number);
  }

  public static Node worker(String site, int number) {
    return new Node(site, Role.WORKER, number);
  }

  public boolean isReplica() {
    return role == Role.REPLICA;
  }

  public boolean isOfSink() {
    return Shards.isSink(site);
  }

  /** Its name within its site, such as "replica-2". */
  public String name() {
    return isReplica() ? SiteDirectory.replicaName(number) : "worker-" + number;
  }

  @Override
  public String toString() {
    return site + "/" + name();
  }
}
