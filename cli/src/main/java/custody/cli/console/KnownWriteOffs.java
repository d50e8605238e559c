package custody.cli.console;

import custody.api.Site;
import custody.cli.zone.WriteOffStatus;
import custody.cli.zone.WriteOffStatus.Stranded;
import custody.client.CustodyClient;
import custody.lineage.Descriptions;
import custody.server.health.SiteReport;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Future;

/** The federation's write-offs. A final one's list never changes, so it is read only once. */
final class KnownWriteOffs {
  private final CustodyClient client;
  private final Map<String, Future<Stranded>> lists = new ConcurrentHashMap<>();

  KnownWriteOffs(CustodyClient client) {
    this.client = client;
  }

  List<WriteOffStatus> among(List<SiteReport> reports) {
    return WriteOffStatus.findAll(client.directory(), reports).stream()
        .map(writeOff -> writeOff.isFinal() ? withList(writeOff) : writeOff)
        .toList();
  }

  /** The list is read in the background, and again if that fails. */
  private WriteOffStatus withList(WriteOffStatus writeOff) {
    Future<Stranded> list = lists.computeIfAbsent(writeOff.zone(), this::onFinal);
    if (list.state() == Future.State.FAILED) {
      lists.remove(writeOff.zone(), list);
    }
    return list.state() == Future.State.SUCCESS ? writeOff.with(list.resultNow()) : writeOff;
  }

  /** The federation file may not note the write-off. From now on nothing here asks the zone. */
  private Future<Stranded> onFinal(String zone) {
    Site site = client.directory().site(zone);
    if (site != null) {
      client.directory().learn(Descriptions.writtenOff(site));
    }
    return CompletableFuture.supplyAsync(
        () -> Stranded.list(client, zone), Thread::startVirtualThread);
  }
}
