package custody.core.zone;

import custody.api.Head;
import custody.api.WorkerInfo;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** The worker processes that the log names as live. */
public final class Workforce {
  private final Map<String, WorkerInfo> live = new TreeMap<>();
  private final Map<String, List<String>> idsByKind = new HashMap<>();

  Workforce(List<WorkerInfo> workers) {
    workers.forEach(this::join);
  }

  public Collection<WorkerInfo> all() {
    return live.values();
  }

  public boolean isLive(String worker) {
    return live.containsKey(worker);
  }

  /** A live worker that has the job's kind, or "" if there is none. */
  public String choose(Head job) {
    List<String> able = having(job.getKind());
    return able.isEmpty() ? "" : able.get(Math.floorMod(job.getJob().hashCode(), able.size()));
  }

  /** The live workers that have this kind of job, in order of id. */
  public List<String> having(String kind) {
    return idsByKind.getOrDefault(kind, List.of());
  }

  void join(WorkerInfo worker) {
    live.put(worker.getId(), worker);
    index();
  }

  void drop(String worker) {
    live.remove(worker);
    index();
  }

  private void index() {
    idsByKind.clear();
    for (WorkerInfo worker : live.values()) {
      for (String kind : worker.getKindsList()) {
        idsByKind.computeIfAbsent(kind, _ -> new ArrayList<>()).add(worker.getId());
      }
    }
  }
}
