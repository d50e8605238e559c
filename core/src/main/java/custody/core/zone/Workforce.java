package custody.core.zone;

import com.google.common.collect.HashBasedTable;
import com.google.common.collect.Iterables;
import com.google.common.collect.Table;
import custody.api.Code;
import custody.api.SetCodeRequest;
import custody.api.Versions;
import custody.api.WorkerInfo;
import custody.core.Feature;
import custody.core.Format;
import custody.core.Key;
import custody.core.Refused;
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
import java.util.Objects;
import java.util.TreeMap;

/** The worker processes that the log names as live, and the jobs that it keeps from them. */
public final class Workforce {
  /** Before format 4, quarantined jobs were listed in the zone's row, and any more were ignored. */
  private static final int MAX_LISTED = 1000;

  private final Map<String, WorkerInfo> live = new TreeMap<>();
  private final Map<String, List<String>> idsByKind = new HashMap<>();
  private final Table<String, String, List<Integer>> unaccepted = HashBasedTable.create();
  private final Map<String, String> quarantined = new TreeMap<>();
  private final Map<String, String> quarantinedView = Collections.unmodifiableMap(quarantined);

  private final Map<String, QuarantinedJob> listed = new TreeMap<>();
  private final Store store;
  private final AcceptedCode code;

  Workforce(Store store, ZoneRow stored) {
    this.store = store;
    this.code = new AcceptedCode(store);
    stored.getWorkersList().forEach(worker -> live.put(worker.getId(), worker));
    index();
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
    return get(worker).getId();
  }

  /** The jobs that no worker may be given, each with the reason. */
  public Map<String, String> quarantined() {
    return quarantinedView;
  }

  /** The live workers that have this kind of job, in order of id. */
  public List<String> having(String kind) {
    return idsByKind.getOrDefault(kind, List.of());
  }

  /** J4: the versions of a kind that this worker has, and may not run. */
  public List<Integer> unacceptedVersions(String worker, String kind) {
    return Objects.requireNonNullElse(unaccepted.get(worker, kind), List.of());
  }

  void join(WorkerInfo worker, Format format) {
    if (format.has(Feature.PINNED_BUILDS)) {
      code.pin(worker, get(worker.getId()).getCodeList());
      worker.getKindsList().stream()
          .flatMap(kind -> Versions.ofKind(kind, worker.getCodeList()).stream())
          .filter(build -> build.getFingerprint().isEmpty())
          .forEach(pastBuilds()::add);
    } else {
      code.addNewKinds(worker.getCodeList());
    }
    live.put(worker.getId(), worker);
    index();
  }

  /** The worker as the log has it, or a blank one if it is not live. */
  public WorkerInfo get(String worker) {
    return live.getOrDefault(worker, WorkerInfo.getDefaultInstance());
  }

  public AcceptedCode code() {
    return code;
  }

  public PastBuilds pastBuilds() {
    return new PastBuilds(store);
  }

  void setCode(SetCodeRequest change, Format format) {
    String kind = change.getCode().getKind();
    int version = change.getCode().getVersion();
    if (change.getDrop()) {
      List<Code> before = code.all();
      code.drop(kind, version);
      if (format.has(Feature.PINNED_BUILDS)) {
        before.stream()
            .filter(it -> it.getKind().equals(kind) && it.getVersion() == version)
            .forEach(pastBuilds()::add);
      }
    } else {
      having(kind).forEach(worker -> requireHas(get(worker), kind, version));
      if (format.has(Feature.PINNED_BUILDS)) {
        code.accept(Versions.asOffered(change.getCode()));
      } else {
        code.add(change.getCode());
      }
    }
    index();
  }

  /** A worker that lacks an accepted version would get no more jobs of the kind. */
  private static void requireHas(WorkerInfo worker, String kind, int version) {
    if (Versions.ofKind(kind, worker.getCodeList()).stream()
        .noneMatch(it -> it.getVersion() == version)) {
      throw Refused.notNow(
          "worker %s lacks version %d of %s; restart it with that version first"
              .formatted(worker.getId(), version, kind));
    }
  }

  /** Sorts the worker's kinds into those that it may be given, and the rest. */
  private WorkerInfo judged(WorkerInfo worker) {
    WorkerInfo.Builder judged = worker.toBuilder().clearKinds().clearRefusedKinds();
    for (String kind : Iterables.concat(worker.getKindsList(), worker.getRefusedKindsList())) {
      var _ =
          code.lackOf(kind, worker.getCodeList()).isEmpty()
              ? judged.addKinds(kind)
              : judged.addRefusedKinds(kind);
    }
    return judged.build();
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
    live.replaceAll((_, worker) -> judged(worker));
    idsByKind.clear();
    unaccepted.clear();
    for (WorkerInfo worker : live.values()) {
      for (String kind : worker.getKindsList()) {
        idsByKind.computeIfAbsent(kind, _ -> new ArrayList<>()).add(worker.getId());
        unaccepted.put(worker.getId(), kind, code.unaccepted(kind, worker.getCodeList()));
      }
    }
  }
}
