package custody.client;

import static java.util.stream.Collectors.joining;

import custody.api.Site;
import custody.transport.Protocol;
import io.grpc.Status;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Why each of a site's replicas last failed to take a stream. */
final class FailedDials {
  private final Map<String, Status> byAddress = new TreeMap<>();

  void add(String address, Status status) {
    byAddress.put(address, Failures.explain(status));
  }

  void clear() {
    byAddress.clear();
  }

  boolean hasRejection() {
    return byAddress.values().stream().anyMatch(Failures::isPermanent);
  }

  /** A reason that waiting will not cure, if the leader has one or all replicas do. */
  @Nullable Status rejectionByAll(Site site) {
    Status reason = byAddress.values().stream().filter(Protocol::isTooOld).findAny().orElse(null);
    if (reason != null) {
      return reason;
    }
    for (var replica : site.getReplicasList()) {
      reason = byAddress.get(replica.getAddress());
      if (reason == null || !Failures.isPermanent(reason)) {
        return null;
      }
    }
    return reason;
  }

  String describe() {
    return byAddress.isEmpty()
        ? "no replica answered"
        : byAddress.entrySet().stream()
            .map(it -> it.getKey() + ": " + it.getValue().getDescription())
            .collect(joining("; "));
  }
}
