package custody.core.zone;

import custody.api.WorkerInfo;
import custody.core.Key;
import custody.core.Store;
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
  /** Before format 4, quarantined jobs were listed in the zone's row, and any more were ignored. */
  private static final int MAX_LISTED = 1000;

  private final Map<String, WorkerInfo> live = new TreeMap<>();
  private final Map<String, List<String>> idsByKind = new HashMap<>();
  private final Map<String, String> quarantined = new TreeMap<>();
  private final Map<String, String> quarantinedView = Collections.unmodifiableMap(quarantined);

  private final Map<String, QuarantinedJob> listed = new TreeMap<>();
  private final Store store;

  Workforce(Store store, ZoneRow stored) {
    this.store = store;
    stored.getWorkersList().forEach(this::join);
    stored.getQuarantinedList().forEach(each -> listed.put(each.getJob(), each));
    listed.values().forEach(this::hold);
    store.forEach(Key.of(Keys.QUARANTINED), QuarantinedJob.parser(), (_, each) -> hold(each));
  }

  ZoneRow.Builder writeTo(ZoneRow.Builder row) {
    return row.clearWorkers()
        .addAllWorkers(all())
        .clearQuarantined()
        .addAllQuarantined(listed.values());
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

  void quarantine(Quarantine command, boolean inOwnRow) {
    String job = command.getJob();
    var held = QuarantinedJob.newBuilder().setJob(job).setProblem(command.getProblem()).build();
    if (command.getProblem().isEmpty()) {
      if (quarantined.remove(job) != null && listed.remove(job) == null) {
        store.delete(Key.of(Keys.QUARANTINED, job));
      }
    } else if (inOwnRow) {
      listed.remove(job);
      store.put(Key.of(Keys.QUARANTINED, job), held);
      hold(held);
    } else if (listed.size() < MAX_LISTED) {
      listed.put(job, held);
      hold(held);
    }
  }

  private void hold(QuarantinedJob job) {
    quarantined.put(job.getJob(), job.getProblem());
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
