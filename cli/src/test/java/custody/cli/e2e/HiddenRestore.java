package custody.cli.e2e;

import static custody.client.CustodyClient.await;

import custody.client.CustodyClient;
import custody.drill.LocalCluster;
import custody.drill.Node;
import custody.keys.Rotation;
import java.nio.file.Path;
import java.util.List;

/** Starts a restored zone's replicas so that they do not notice the restore. */
final class HiddenRestore {
  private HiddenRestore() {}

  /**
   * A zone believes only its present roster, so a new one is forced on it before it hears anyone.
   */
  static void start(Cluster cluster, LocalCluster processes, CustodyClient client, String zone) {
    List<Node> others =
        processes.nodes().stream().filter(it -> it.isReplica() && !it.site().equals(zone)).toList();
    others.forEach(processes::pause);
    processes.nodes(zone).stream().filter(Node::isReplica).forEach(processes::start);
    Path directory = cluster.home().resolve(zone);
    String roster = Rotation.nextRoster(directory, 1, Rotation.roster(directory).keys()).note();
    await(client.zone(zone).setRoster(roster, /* acceptsRisk= */ true));
    others.forEach(processes::resume);
  }
}
