package custody.core.zone;

import custody.api.WorkerInfo;
import custody.core.log.Quarantine;
import custody.core.rows.QuarantinedJob;
import custody.core.rows.ZoneRow;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** The worker processes that the log names as live, and the jobs that it keeps from them. */
public final class Workforce {
  private static final int MAX_QUARANTINED = 1000;

  private final Map<String, WorkerInfo> live = new TreeMap<>();
  private final Map<String, List<String>> idsByKind = new HashMap<>();
  private final Map<String, String> quarantined = new TreeMap<>();
  private final Map<String, String> quarantinedView = Collections.unmodifiableMap(quarantined);

  Workforce(ZoneRow stored) {
    stored.getWorkersList().forEach(this::join);
    stored.getQuarantinedList().forEach(each -> quarantined.put(each.getJob(), each.getProblem()));
  }

  ZoneRow.Builder writeTo(ZoneRow.Builder row) {
    row.clearWorkers().addAllWorkers(all()).clearQuarantined();
    quarantined.forEach((job, problem) ->
        row.addQuarantined(QuarantinedJob.newBuilder().setJob(job).setProblem(problem)));
    return row;
  }

  public Collection<WorkerInfo> all() {
    return live.values();
  }

  public boolean isLive(String worker) {
    return live.containsKey(worker);
  }

  /** The worker's id, as all of its jobs share it, or "" if it is not live. */
  String ifLive(String worker) {
    return live.getOrDefault(worker, WorkerInfo.getDefaultInstance()).getId();
  }

  /** The jobs that no worker may be given, each with the reason. */
  public Map<String, String> quarantined() {
    return quarantinedView;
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

  void quarantine(Quarantine command) {
    if (command.getProblem().isEmpty()) {
      quarantined.remove(command.getJob());
    } else if (quarantined.size() < MAX_QUARANTINED) {
      quarantined.put(command.getJob(), command.getProblem());
    }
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
