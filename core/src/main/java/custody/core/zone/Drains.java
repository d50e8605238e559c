package custody.core.zone;

import com.google.protobuf.ByteString;
import custody.api.DrainInfo;
import custody.api.DrainInfo.State;
import custody.api.DrainPlan;
import custody.api.GetDrainReply;
import custody.api.LeftJob;
import custody.api.Limits;
import custody.api.UpdateDrainRequest;
import custody.core.Key;
import custody.core.Refused;
import custody.core.Store;
import custody.core.log.LeaveBehind;
import custody.core.rows.DrainRow;
import custody.core.rows.Transfer;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Drain plans and their progress. */
public final class Drains {
  private static final int MAX_UNFINISHED = 32;
  private static final int ENDED_IN_MEMORY = 20;

  private final Store store;
  private final Map<String, DrainRow> recent = new TreeMap<>();

  Drains(Store store) {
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
    return plan.getLabelsCount() == 0 && plan.getUnless().isEmpty();
  }

  public static boolean hasEnded(DrainInfo drain) {
    return drain.getState() == State.FINISHED || drain.getState() == State.CANCELLED;
  }

  /** Every unfinished drain, and the last few others. */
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

  Stream<DrainInfo> unfinished() {
    return recent.values().stream().map(DrainRow::getInfo).filter(drain -> !hasEnded(drain));
  }

  void checkRoom() {
    if (unfinished().count() >= MAX_UNFINISHED) {
      throw Refused.notNow(MAX_UNFINISHED + " drains are unfinished; wait for one or cancel one");
    }
  }

  void start(DrainInfo.Builder drain, long horizon) {
    put(DrainRow.newBuilder().setHorizon(horizon).build(), drain.setState(State.RUNNING));
  }

  void update(UpdateDrainRequest request, long timeMs) {
    DrainRow row = get(request.getId());
    var drain = row.getInfo().toBuilder();
    if (hasEnded(row.getInfo())) {
      if (request.getState() == drain.getState()) {
        return;
      }
      throw Refused.notNow("drain " + request.getId() + " has ended; start another");
    }
    if (request.hasPerMinute()) {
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
      }
      store.put(key, left);
    }
    put(row, command.getLast() ? drain.setState(State.FINISHED).setEndedMs(timeMs) : drain);
    forgetOldest();
  }

  /** A job can be admitted after its drain gave up on it, and then is no longer left behind. */
  void countMoved(String id, List<Transfer> admitted) {
    DrainRow row = get(id);
    var drain = row.getInfo().toBuilder().setMoved(row.getInfo().getMoved() + admitted.size());
    for (int i = 0; i < admitted.size() && drain.getLeft() > 0; i++) {
      ByteString key = Keys.leftJob(id, admitted.get(i).getSeal().getJob());
      if (store.get(key, LeftJob.parser()) != null) {
        store.delete(key);
        drain.setLeft(drain.getLeft() - 1);
      }
    }
    put(row, drain);
  }

  private void put(DrainRow row, DrainInfo.Builder drain) {
    // A job that was in another move at the start is counted only if it comes back.
    drain.setTotal(Math.max(drain.getTotal(), drain.getMoved() + drain.getLeft()));
    DrainRow next = row.toBuilder().setInfo(drain).build();
    recent.put(drain.getPlan().getId(), next);
    store.put(Key.of(Keys.DRAINS, drain.getPlan().getId()), next);
  }

  private void forgetOldest() {
    recent.values().stream()
        .map(DrainRow::getInfo)
        .filter(Drains::hasEnded)
        .sorted(Comparator.comparingLong(DrainInfo::getEndedMs).reversed())
        .skip(ENDED_IN_MEMORY)
        .toList()
        .forEach(old -> recent.remove(old.getPlan().getId()));
  }
}
