package custody.cli.e2e;

import static custody.client.CustodyClient.await;
import static java.util.Objects.requireNonNullElse;

import com.google.protobuf.ByteString;
import custody.api.Request;
import custody.api.SetSiteRequest;
import custody.client.CustodyClient;
import custody.core.Key;
import custody.core.rows.ZoneRow;
import custody.drill.LocalCluster;
import custody.drill.Node;
import custody.keys.Rotation;
import custody.keys.SigningKeys;
import custody.keys.SiteDirectory;
import custody.replication.rows.RowStore;
import custody.replication.rows.WriteBehind;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;

/** Starts a restored zone's replicas so that they do not notice the restore. */
final class HiddenRestore {
  private HiddenRestore() {}

  /**
   * A zone believes a checkpoint by its tag, or by a roster with no revoked key. So it gets another
   * key for tags and a new roster, and an old key is revoked, before it hears anyone.
   */
  static void start(Cluster cluster, LocalCluster processes, CustodyClient client, String zone) {
    List<Node> others =
        processes.nodes().stream().filter(it -> it.isReplica() && !it.site().equals(zone)).toList();
    others.forEach(processes::pause);
    Path directory = cluster.home().resolve(zone);
    var keys = new ArrayList<>(Rotation.roster(directory).keys());
    String old = keys.set(0, SigningKeys.add(directory.resolve("replica-1")));
    for (Node replica : processes.nodes(zone).stream().filter(Node::isReplica).toList()) {
      replaceKeyForTags(processes.layout().data(replica));
      processes.start(replica);
    }
    String roster = Rotation.nextRoster(directory, 1, keys).note();
    await(client.zone(zone).setRoster(roster, /* acceptsRisk= */ true));
    Rotation.retireOldRosters(directory, Instant.now(), List.of(old));
    var revocation = SetSiteRequest.newBuilder().setSite(new SiteDirectory(directory).site());
    await(client.call(zone, Request.newBuilder().setSetSite(revocation).build()));
    others.forEach(processes::resume);
  }

  private static void replaceKeyForTags(Path data) {
    try (var store = new RowStore(data.resolve("replica"), 1 << 20)) {
      WriteBehind rows = store.view(Runnable::run);
      ByteString key = Key.of('z');
      ZoneRow row =
          requireNonNullElse(rows.get(key, ZoneRow.parser()), ZoneRow.getDefaultInstance());
      ZoneRow changed = row.toBuilder().setAdvertTagKey(ByteString.copyFromUtf8("another")).build();
      rows.holdBack(() -> rows.put(key, changed));
      rows.flush().run();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
