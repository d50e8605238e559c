package custody.core.workers;

import static com.google.common.base.Verify.verify;

import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** The zone's own jobs that no worker can have yet, and the room that they wait for. */
final class Unplaced {
  private record Need(String kind, long bytes) {}

  /** Those whose kind some worker has, longest waiting first. */
  final Set<String> withoutRoom = new LinkedHashSet<>();

  private final Map<String, Need> byJob = new HashMap<>();
  private final Map<String, Long> bytesByKind = new HashMap<>();

  void add(String job, String kind, long bytes, boolean lacksOnlyRoom) {
    remove(job);
    byJob.put(job, new Need(kind, bytes));
    bytesByKind.merge(kind, bytes, Long::sum);
    if (lacksOnlyRoom) {
      withoutRoom.add(job);
    }
  }

  void remove(String job) {
    Need need = byJob.remove(job);
    if (need != null) {
      withoutRoom.remove(job);
      bytesByKind.merge(
          need.kind(), need.bytes(), (all, one) -> all.equals(one) ? null : all - one);
    }
  }

  int count() {
    return byJob.size();
  }

  long bytesOf(List<String> kinds) {
    return byJob.isEmpty()
        ? 0
        : kinds.stream().mapToLong(kind -> bytesByKind.getOrDefault(kind, 0L)).sum();
  }

  void checkInvariants() {
    verify(
        byJob.values().stream().mapToLong(Need::bytes).sum()
            == bytesByKind.values().stream().mapToLong(Long::longValue).sum(),
        "the room that jobs wait for equals their needs");
  }
}
