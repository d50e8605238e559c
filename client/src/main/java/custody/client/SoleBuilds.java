package custody.client;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toSet;

import custody.api.Code;
import custody.api.GetZoneRequest;
import custody.api.Request;
import custody.api.ResolveInDoubtRequest;
import custody.api.Site;
import custody.api.Versions;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/**
 * Finds the kinds whose steps only one build can have computed. A zone keeps its earlier builds, so
 * a kind that ever had two is not among them.
 */
final class SoleBuilds {
  private static final Duration PATIENCE = Duration.ofSeconds(5);

  private SoleBuilds() {}

  /** Fills in the request's part on builds, unless some zone does not answer. It blocks. */
  static void tell(CustodyClient client, ResolveInDoubtRequest.Builder request) {
    var get = Request.newBuilder().setGetZone(GetZoneRequest.getDefaultInstance()).build();
    List<CompletableFuture<List<Code>>> answers =
        client.directory().zones().stream()
            .map(Site::getName)
            .filter(zone -> !client.isWrittenOff(zone))
            .map(zone ->
                client.call(zone, get, PATIENCE).thenApply(it -> it.getGetZone().getCodeList()))
            .toList();
    try {
      List<Code> builds = answers.stream().flatMap(it -> CustodyClient.await(it).stream()).toList();
      request.setBuildsChecked(true).addAllKindsWithSeveralBuilds(withSeveral(builds));
    } catch (CustodyException _) {
      // The sink then releases only the steps that their workers have proved, and says why.
      request.setBuildsChecked(false);
    }
  }

  static List<String> withSeveral(List<Code> builds) {
    return builds.stream()
        .map(Versions::asOffered)
        .collect(groupingBy(code -> List.of(code.getKind(), code.getVersion()), toSet()))
        .values()
        .stream()
        .filter(ofVersion -> ofVersion.size() > 1)
        .flatMap(Set::stream)
        .map(Code::getKind)
        .distinct()
        .sorted()
        .toList();
  }
}
