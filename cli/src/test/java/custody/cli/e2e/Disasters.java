package custody.cli.e2e;

import static custody.client.CustodyClient.await;
import static org.assertj.core.api.Assertions.assertThat;

import custody.api.Request;
import custody.api.SetRosterRequest;
import custody.client.CustodyClient;
import custody.drill.LocalCluster;
import custody.drill.Node;
import custody.keys.Rotation;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/** Causes disasters, and reads their cures from the manual, so that tests run them as written. */
final class Disasters {
  private static final String PROMPT = "$ custody ";

  private Disasters() {}

  /**
   * A new leader believes no retired keys, so the zone changes both before it hears from anyone.
   */
  static void startWithoutNoticingTheRestore(
      Cluster cluster, LocalCluster processes, CustodyClient client, String zone) {
    List<Node> replicas = processes.nodes(zone).stream().filter(Node::isReplica).toList();
    List<Node> others =
        processes.nodes().stream().filter(it -> it.isReplica() && !it.site().equals(zone)).toList();
    others.forEach(processes::pause);
    replicas.forEach(processes::start);
    Path directory = cluster.home().resolve(zone);
    String roster = Rotation.nextRoster(directory, 1, Rotation.roster(directory).keys()).note();
    var install = SetRosterRequest.newBuilder().setRoster(roster);
    await(client.call(zone, Request.newBuilder().setSetRoster(install).build()));
    replicas.forEach(processes::kill);
    replicas.forEach(processes::start);
    others.forEach(processes::resume);
  }

  /** The arguments of the first command under the heading that begins so. */
  static String command(String heading, String start) throws IOException {
    String page = Files.readString(Custody.ROOT.resolve("docs/disasters.md"));
    int from = page.indexOf(PROMPT + start, page.indexOf("## " + heading));
    assertThat(from).as(start).isPositive();
    return page.substring(from + PROMPT.length(), page.indexOf('\n', from));
  }
}
