package custody.cli.console;

import custody.api.GrownList;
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
import java.util.stream.Stream;

/** The federation's write-offs. A final one's list is read once, and again if it has grown. */
final class KnownWriteOffs {
  private record Edition(String zone, long added) {}

  private final CustodyClient client;
  private final Map<String, Long> added = new ConcurrentHashMap<>();
  private final Map<Edition, Future<Stranded>> lists = new ConcurrentHashMap<>();

  KnownWriteOffs(CustodyClient client) {
    this.client = client;
  }

  List<WriteOffStatus> among(List<SiteReport> reports) {
    return WriteOffStatus.findAll(client.directory(), reports).stream()
        .map(writeOff -> writeOff.isFinal() ? withList(writeOff, reports) : writeOff)
        .toList();
  }

  /** The list is read in the background, and again if that fails. */
  private WriteOffStatus withList(WriteOffStatus writeOff, List<SiteReport> reports) {
    String zone = writeOff.zone();
    long reported =
        reports.stream()
            .flatMap(report -> Stream.ofNullable(report.sink()))
            .flatMap(shard -> shard.getGrownListsList().stream())
            .filter(list -> list.getZone().equals(zone))
            .mapToLong(GrownList::getAdded)
            .sum();
    var edition = new Edition(zone, added.merge(zone, reported, Math::max));
    Future<Stranded> list = lists.computeIfAbsent(edition, _ -> onFinal(zone));
    if (list.state() == Future.State.FAILED) {
      lists.remove(edition, list);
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
