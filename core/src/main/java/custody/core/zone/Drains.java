package custody.core.zone;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import custody.api.CustodyRecord;
import custody.api.DrainInfo;
import custody.api.DrainInfo.State;
import custody.api.DrainPlan;
import custody.api.GetDrainReply;
import custody.api.LeftJob;
import custody.api.Limits;
import custody.api.Policy;
import custody.api.RecordType;
import custody.api.UpdateDrainRequest;
import custody.core.Key;
import custody.core.Refused;
import custody.core.Store;
import custody.core.log.DrainCanaries;
import custody.core.log.LeaveBehind;
import custody.core.rows.CountedMoves;
import custody.core.rows.DrainRow;
import custody.core.rows.UncountedMove;
import custody.lineage.Labels;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Drain plans and their progress. */
public final class Drains {
  /** Why a stranded job does not move. */
  public static final String STRANDED =
      "a written-off zone has a part in the job, so it never pays again";

  /** Why a disputed job does not. */
  public static final String DISPUTED = "the sink has another branch of the job's chain";

  private static final String TAKEN_OVER =
      "this zone took it over from the zone that it was sent to";

  private static final int MAX_UNFINISHED = 32;
  private static final int ENDED_IN_MEMORY = 20;

  private record Counted(List<String> jobs, CountedMoves.Builder leaves) {}

  private final Store store;
  private final BooleanSupplier usesFormat4;
  private final Map<String, DrainRow> recent = new TreeMap<>();

  /** The jobs that each drain has moved in the entry that is being applied. */
  private final Map<String, Counted> moved = new TreeMap<>();

  /** The size of their states, which counts from the verdict on. */
  private final Map<String, Long> admittedBytes = new TreeMap<>();

  Drains(Store store, BooleanSupplier usesFormat4) {
    this.usesFormat4 = usesFormat4;
    this.store = store;
    store.forEach(
        Key.of(Keys.DRAINS),
        DrainRow.parser(),
        (_, row) -> {
          recent.put(row.getInfo().getPlan().getId(), row);
          forgetOldest();
        });
  }

  public static boolean takesEverything(DrainPlan plan) {
    return plan.getLabelsCount() == 0 && plan.getUnless().isEmpty() && !plan.hasUndoes();
  }

  /** What its Seals give as their reason. */
  public static String reasonOf(DrainPlan plan) {
    return plan.getReason().isEmpty() ? "drain" : plan.getReason();
  }

  /** Whether the record is like the drain's Seals. A move by name may have its id too. */
  public static boolean mayHaveWritten(DrainInfo drain, CustodyRecord record) {
    DrainPlan plan = drain.getPlan();
    return record.getType() == RecordType.SEAL
        && record.getRequestId().equals(plan.getId())
        && record.getRequestedBy().equals(drain.getRequestedBy())
        && record.getReason().equals(reasonOf(plan))
        && (plan.getToCount() == 0 || plan.getToList().contains(record.getPeer()))
        && Labels.decode(record.getLabels()).entrySet().containsAll(plan.getLabelsMap().entrySet());
  }

  public static boolean hasEnded(DrainInfo drain) {
    return drain.getState() == State.FINISHED || drain.getState() == State.CANCELLED;
  }

  /** Whether the two take the same jobs. */
  public static boolean selectAlike(DrainPlan one, DrainPlan other) {
    return one.getLabelsMap().equals(other.getLabelsMap())
        && one.getUnless().equals(other.getUnless())
        && one.getUndoes().equals(other.getUndoes());
  }

  public static boolean isSamePlan(DrainPlan one, DrainPlan other) {
    return one.toBuilder().clearTo().build().equals(other.toBuilder().clearTo().build())
        && one.getToStandbys() == other.getToStandbys()
        && Set.copyOf(one.getToList()).equals(Set.copyOf(other.getToList()));
  }

  /** The drain that enforces the policy's {@code stay} rule, ended or not, if there is a rule. */
  public @Nullable DrainInfo evictionFor(Policy policy) {
    return evictionAmong(recentInfo(), policy);
  }

  /** The same, given the drains that a zone lists. */
  public static @Nullable DrainInfo evictionAmong(Stream<DrainInfo> drains, Policy policy) {
    return newestEviction(drains)
        .filter(drain -> drain.getPlan().getUnless().equals(policy.getStay()))
        .orElse(null);
  }

  private static Optional<DrainInfo> newestEviction(Stream<DrainInfo> drains) {
    // The ids differ only in a number.
    Comparator<String> byVersion =
        Comparator.comparingInt(String::length).thenComparing(Comparator.naturalOrder());
    return drains
        .filter(drain -> Governance.isEviction(drain.getPlan().getId()))
        .max(Comparator.comparing(drain -> drain.getPlan().getId(), byVersion));
  }

  private Stream<DrainInfo> recentInfo() {
    return recent.values().stream().map(DrainRow::getInfo);
  }

  /** Every unfinished drain, the newest eviction, and the last few others. */
  public Collection<DrainRow> recent() {
    return recent.values();
  }

  public @Nullable DrainRow find(String id) {
    DrainRow row = recent.get(id);
    return row != null ? row : store.get(Key.of(Keys.DRAINS, id), DrainRow.parser());
  }

  public DrainRow get(String id) {
    DrainRow row = find(id);
    if (row == null) {
      throw Refused.notFound("this zone has no drain " + id + "; its status lists them");
    }
    return row;
  }

  public boolean isRunning(String id) {
    DrainRow row = recent.get(id);
    return row != null && row.getInfo().getState() == State.RUNNING;
  }

  public GetDrainReply.Builder describe(String id, String after) {
    var reply = GetDrainReply.newBuilder().setDrain(get(id).getInfo());
    ByteString last =
        store.page(
            Key.of(Keys.LEFT_JOBS, id),
            Keys.leftJob(id, after),
            Limits.PAGE_ITEMS,
            LeftJob.parser(),
            (_, left) -> reply.addLeftJobs(left));
    return last == null ? reply : reply.setNext(reply.getLeftJobs(Limits.PAGE_ITEMS - 1).getJob());
  }

  /** Whether the drain has named such a job. */
  public boolean hasLeft(String id, Predicate<LeftJob> which) {
    var found = new boolean[1];
    ByteString names = Key.of(Keys.LEFT_JOBS, id);
    store.scan(
        names,
        names,
        LeftJob.parser(),
        (_, left) -> {
          found[0] = which.test(left);
          return !found[0];
        });
    return found[0];
  }

  public Stream<DrainInfo> unfinished() {
    return recentInfo().filter(drain -> !hasEnded(drain));
  }

  /** Other zones start undos, and one eviction runs at a time, so each sort is counted apart. */
  void checkRoom(DrainPlan plan, boolean countsSortsApart) {
    Stream<DrainPlan> rivals = unfinished().map(DrainInfo::getPlan);
    if (rivals.filter(it -> !countsSortsApart || areOfOneSort(it, plan)).count()
        >= MAX_UNFINISHED) {
      throw Refused.notNow(MAX_UNFINISHED + " drains are unfinished; wait for one or cancel one");
    }
  }

  private static boolean areOfOneSort(DrainPlan one, DrainPlan other) {
    return one.hasUndoes() == other.hasUndoes()
        && Governance.isEviction(one.getId()) == Governance.isEviction(other.getId());
  }

  void start(DrainInfo.Builder drain, long horizon) {
    put(DrainRow.newBuilder().setHorizon(horizon).build(), drain.setState(State.RUNNING));
  }

  void update(UpdateDrainRequest request, long timeMs) {
    DrainRow row = get(request.getId());
    var drain = row.getInfo().toBuilder();
    // An eviction may start again, and so still has a pace.
    boolean onlyPaces =
        Governance.isEviction(request.getId()) && request.getState() == State.STATE_UNSPECIFIED;
    if (hasEnded(row.getInfo()) && !onlyPaces) {
      if (request.getState() == drain.getState()) {
        return;
      }
      throw Refused.notNow("drain " + request.getId() + " has ended; start another");
    }
    if (request.hasPerMinute()) {
      if (!row.hasFirstPerMinute()) {
        row = row.toBuilder().setFirstPerMinute(drain.getPlan().getPerMinute()).build();
      }
      drain.getPlanBuilder().setPerMinute(request.getPerMinute());
    }
    if (request.getState() != State.STATE_UNSPECIFIED) {
      drain.setState(request.getState());
    }
    put(row, request.getState() == State.CANCELLED ? drain.setEndedMs(timeMs) : drain);
    forgetOldest();
  }

  void leaveBehind(LeaveBehind command, long timeMs) {
    DrainRow row = get(command.getDrain());
    if (hasEnded(row.getInfo())) {
      return;
    }
    var drain = row.getInfo().toBuilder();
    for (LeftJob left : command.getJobsList()) {
      ByteString key = Keys.leftJob(command.getDrain(), left.getJob());
      if (store.get(key, LeftJob.parser()) == null) {
        drain.setLeft(drain.getLeft() + 1);
        drain.setRuleFailed(drain.getRuleFailed() + (left.getRuleFailed() ? 1 : 0));
      }
      store.put(key, left);
    }
    put(
        row.toBuilder().setIdleMs(command.getIdleMs()).build(),
        command.getLast() ? drain.setState(State.FINISHED).setEndedMs(timeMs) : drain);
    forgetOldest();
  }

  public List<DrainCanaries.Canary> canariesOf(String id) {
    DrainCanaries row = store.get(Key.of(Keys.CANARIES, id), DrainCanaries.parser());
    return row == null ? List.of() : row.getCanariesList();
  }

  void note(DrainCanaries canaries) {
    ByteString key = Key.of(Keys.CANARIES, canaries.getDrain());
    if (canaries.getCanariesCount() == 0) {
      store.delete(key);
    } else {
      store.put(key, canaries);
    }
  }

  void restartEviction(String id, Policy policy, long horizon) {
    DrainInfo drain = evictionFor(policy);
    if (drain == null || !drain.getPlan().getId().equals(id) || !hasEnded(drain)) {
      return;
    }
    var named = new ArrayList<ByteString>();
    store.forEach(Key.of(Keys.LEFT_JOBS, id), LeftJob.parser(), (key, _) -> named.add(key));
    named.forEach(store::delete);
    put(
        get(id).toBuilder().setHorizon(horizon).build(),
        drain.toBuilder().setState(State.RUNNING).clearLeft().clearRuleFailed().clearEndedMs());
  }

  void onAdmitted(ZoneJob job, Transfer transfer) {
    long epoch = transfer.epoch();
    if (transfer.drain().isEmpty()) {
      return;
    }
    admittedBytes.merge(transfer.drain(), (long) transfer.stateBytes(), Long::sum);
    if (isFenced(job, epoch, transfer.leaf())) {
      count(transfer.drain(), job, transfer.leaf());
    } else {
      job.uncounted = Few.with(job.uncounted, moveOf(transfer));
    }
  }

  /** The job's uncounted moves. One that it has come back from was admitted, settled or not. */
  static List<UncountedMove> admitted(ZoneJob job) {
    Stream<UncountedMove> unsettled =
        job.transfers.stream()
            .filter(transfer -> transfer.epoch() < job.epoch && !transfer.drain().isEmpty())
            .map(Drains::moveOf);
    return Stream.concat(job.uncounted.stream(), unsettled).toList();
  }

  private static UncountedMove moveOf(Transfer transfer) {
    return UncountedMove.newBuilder()
        .setDrain(transfer.drain())
        .setEpoch(transfer.epoch())
        .setLeaf(transfer.leaf())
        .build();
  }

  /** R6: counts the job's admitted moves whose epochs the sink has ended. */
  void countEnded(ZoneJob job) {
    for (int i = job.uncounted.size() - 1; i >= 0; i--) {
      UncountedMove move = job.uncounted.get(i);
      if (isFenced(job, move.getEpoch(), move.getLeaf())) {
        count(move.getDrain(), job, move.getLeaf());
        job.uncounted = Few.without(job.uncounted, i, i + 1);
      }
    }
  }

  /**
   * Counts the moves whose Seals the sink has taken, and names the job for the others. No leader
   * would find it later, if its state has gone or it has arrived again.
   */
  void onStranded(ZoneJob job, List<UncountedMove> admitted, long timeMs) {
    countEnded(job);
    for (UncountedMove move : admitted) {
      if (move.getEpoch() > job.endedEpoch) {
        name(job, move, STRANDED, timeMs);
      }
    }
  }

  /** Likewise names the job for the moves whose Seals the sink has just refused as a fork. */
  void onForked(ZoneJob job, List<UncountedMove> admitted, long timeMs) {
    for (UncountedMove move : admitted) {
      if (job.wasRefusedAt(move.getLeaf())) {
        name(job, move, DISPUTED, timeMs);
      }
    }
  }

  /**
   * Names a job that is back by this zone's Takeover before these moves of it have settled. It has
   * arrived anew, so their drains would pass over it.
   */
  void onBackByTakeover(ZoneJob job, List<Transfer> unsettled, long timeMs) {
    unsettled.stream()
        .filter(transfer -> !transfer.drain().isEmpty())
        .forEach(transfer -> name(job, moveOf(transfer), TAKEN_OVER, timeMs));
  }

  private void name(ZoneJob job, UncountedMove move, String reason, long timeMs) {
    var left = LeftJob.newBuilder().setJob(job.id).setReason(reason);
    leaveBehind(LeaveBehind.newBuilder().setDrain(move.getDrain()).addJobs(left).build(), timeMs);
  }

  /** Until the sink has judged this very Seal, another branch may be what ended its epoch. */
  private boolean isFenced(ZoneJob job, long epoch, long leaf) {
    return epoch <= job.endedEpoch
        && !(usesFormat4.getAsBoolean() && Confirmations.hasLeaf(job.unconfirmed, leaf));
  }

  private void count(String drain, ZoneJob job, long leaf) {
    Counted counted =
        moved.computeIfAbsent(
            drain, _ -> new Counted(new ArrayList<>(), CountedMoves.newBuilder()));
    counted.jobs().add(job.id);
    counted.leaves().addLeaves(leaf);
  }

  /** Stores the counts, once for each entry. */
  void flush() {
    moved.forEach(this::countMoved);
    moved.clear();
    admittedBytes.forEach(this::countBytes);
    admittedBytes.clear();
  }

  /** A drain that began before format 7 has no total, and counts no bytes. States can grow. */
  private void countBytes(String id, long bytes) {
    DrainRow row = get(id);
    DrainInfo drain = row.getInfo();
    if (drain.getTotalBytes() > 0) {
      long movedBytes = drain.getMovedBytes() + bytes;
      put(
          row,
          drain.toBuilder()
              .setMovedBytes(movedBytes)
              .setTotalBytes(Math.max(drain.getTotalBytes(), movedBytes)));
    }
  }

  /** A move can end after its drain gave up on it, and then the job is no longer left behind. */
  private void countMoved(String id, Counted counted) {
    List<String> jobs = counted.jobs();
    DrainRow row = get(id);
    var drain = row.getInfo().toBuilder().setMoved(row.getInfo().getMoved() + jobs.size());
    for (int i = 0; i < jobs.size() && drain.getLeft() > 0; i++) {
      ByteString key = Keys.leftJob(id, jobs.get(i));
      if (store.get(key, LeftJob.parser()) != null) {
        store.delete(key);
        drain.setLeft(drain.getLeft() - 1);
      }
    }
    store.put(Key.of(Keys.COUNTED_MOVES, id, row.getCounts()), counted.leaves().build());
    put(row.toBuilder().setCounts(row.getCounts() + 1).build(), drain);
  }

  /** Takes a number below the drain's {@code counts}. */
  public CountedMoves counted(String id, long number) {
    return requireNonNull(store.get(Key.of(Keys.COUNTED_MOVES, id, number), CountedMoves.parser()));
  }

  private void put(DrainRow row, DrainInfo.Builder drain) {
    // A job that was in another move at the start is counted only if it comes back.
    drain.setTotal(Math.max(drain.getTotal(), drain.getMoved() + drain.getLeft()));
    DrainRow next = row.toBuilder().setInfo(drain).build();
    recent.put(drain.getPlan().getId(), next);
    store.put(Key.of(Keys.DRAINS, drain.getPlan().getId()), next);
  }

  private void forgetOldest() {
    DrainInfo eviction = newestEviction(recentInfo()).orElse(null);
    recentInfo()
        .filter(Drains::hasEnded)
        .sorted(Comparator.comparingLong(DrainInfo::getEndedMs).reversed())
        .skip(ENDED_IN_MEMORY)
        .filter(drain -> !drain.equals(eviction))
        .toList()
        .forEach(old -> recent.remove(old.getPlan().getId()));
  }
}
