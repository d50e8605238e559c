package custody.client;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toSet;

import custody.api.Code;
import custody.api.GetZoneRequest;
import custody.api.Reply;
import custody.api.Request;
import custody.api.ResolveInDoubtRequest;
import custody.api.Site;
import custody.api.Versions;
import custody.api.WorkerInfo;
import custody.api.ZoneInfo;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/**
 * Finds the kinds whose steps only one build can have computed. A zone keeps its earlier builds, so
 * a kind that ever had two is not among them. Nor is code with no fingerprint, which may be any.
 */
final class SoleBuilds {
  private static final Duration PATIENCE = Duration.ofSeconds(5);
  private static final int FORMAT_WITH_PAST_CODE = 8;

  private SoleBuilds() {}

  /** Asks every zone, and blocks. It adds no kind if some zone does not answer. */
  static void addTo(ResolveInDoubtRequest.Builder release, CustodyClient client) {
    var get = Request.newBuilder().setGetZone(GetZoneRequest.getDefaultInstance()).build();
    List<CompletableFuture<ZoneInfo>> answers =
        client.directory().zones().stream()
            .map(Site::getName)
            .filter(zone -> !client.isWrittenOff(zone))
            .map(zone -> client.call(zone, get, PATIENCE).thenApply(Reply::getGetZone))
            .toList();
    try {
      List<ZoneInfo> zones = answers.stream().map(CustodyClient::await).toList();
      release.addAllKindsWithOneBuild(among(zones)).addAllZonesAsked(knowingTheirBuilds(zones));
    } catch (CustodyException _) {
      // The sink then releases only the steps that their workers have proved, and says why.
    }
  }

  /** A backup may lack a build that the zone ran. */
  static List<String> knowingTheirBuilds(List<ZoneInfo> zones) {
    return zones.stream()
        .filter(it -> it.getFormat() >= FORMAT_WITH_PAST_CODE)
        .filter(it -> it.getRestored().isEmpty() && !it.hasRecovery())
        .map(it -> it.getSite().getName())
        .toList();
  }

  static List<String> among(List<ZoneInfo> zones) {
    Map<String, Set<Code>> byKind =
        zones.stream()
            .flatMap(
                zone -> Stream.concat(zone.getCodeList().stream(), zone.getPastCodeList().stream()))
            .map(Versions::asOffered)
            .collect(groupingBy(Code::getKind, toSet()));
    List<WorkerInfo> workers = zones.stream().flatMap(it -> it.getWorkersList().stream()).toList();
    return byKind.entrySet().stream()
        .filter(kind -> isOneOfEachVersion(kind.getValue()))
        .map(Map.Entry::getKey)
        .filter(kind -> workers.stream().noneMatch(it -> runsWithoutFingerprint(it, kind)))
        .sorted()
        .toList();
  }

  private static boolean isOneOfEachVersion(Set<Code> builds) {
    return builds.stream().noneMatch(SoleBuilds::isBlank)
        && builds.stream().map(Code::getVersion).distinct().count() == builds.size();
  }

  private static boolean runsWithoutFingerprint(WorkerInfo worker, String kind) {
    return worker.getKindsList().contains(kind)
        && Versions.ofKind(kind, worker.getCodeList()).stream().anyMatch(SoleBuilds::isBlank);
  }

  private static boolean isBlank(Code build) {
    return build.getFingerprint().isEmpty();
  }
}
