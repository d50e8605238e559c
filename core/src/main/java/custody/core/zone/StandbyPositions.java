package custody.core.zone;

import com.google.common.collect.Iterables;
import custody.api.CopyPosition;
import custody.core.Key;
import custody.core.log.CheckStandby;
import custody.core.rows.StandbyRow;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BinaryOperator;

/**
 * How far each standby had got when it acknowledged this zone's copies. Copies leave no trace in a
 * standby's tree, so only this shows that a restore has lost some.
 */
public final class StandbyPositions {
  private final ZoneState zone;
  private final Map<String, StandbyRow> rows = new TreeMap<>();

  StandbyPositions(ZoneState zone) {
    this.zone = zone;
    zone.store()
        .forEach(
            Key.of(Keys.STANDBYS), StandbyRow.parser(), (key, row) -> rows.put(Key.name(key), row));
  }

  public StandbyRow of(String standby) {
    return rows.getOrDefault(standby, StandbyRow.getDefaultInstance());
  }

  void add(String standby, CopyPosition position) {
    var byLeader = new LinkedHashMap<Long, CopyPosition>();
    Comparator<CopyPosition> bySerial = Comparator.comparingLong(CopyPosition::getSerial);
    for (CopyPosition each : Iterables.concat(of(standby).getPositionsList(), List.of(position))) {
      byLeader.merge(each.getLeader(), each, BinaryOperator.maxBy(bySerial));
    }
    put(
        standby,
        StandbyRow.newBuilder()
            .addAllPositions(byLeader.values().stream().sorted(bySerial).toList()));
  }

  void apply(CheckStandby command) {
    String standby = command.getStandby();
    if (command.hasKept()) {
      List<CopyPosition> kept = command.getKept().getPositionsList();
      var left = new ArrayList<>(of(standby).getPositionsList());
      left.removeAll(kept.subList(0, kept.size() - 1));
      put(standby, of(standby).toBuilder().clearPositions().addAllPositions(left));
      return;
    }
    put(standby, StandbyRow.newBuilder().setLost(command.getLost()));
    // The leader goes through the held jobs. A sealed one may return after it has finished.
    for (Transfer transfer : zone.transfers().all().toList()) {
      if (transfer.sealed.standby.equals(standby)) {
        transfer.sealed.standby = "";
        ZoneJob job = zone.jobs().find(transfer.job());
        // A disputed job and its transfer share a stay only until the replica restarts.
        job.standby = job.isStillAwayBy(transfer) ? "" : job.standby;
        zone.jobs().save(job);
      }
    }
  }

  /** Has every copy made again. A restored zone may count copies that it has since withdrawn. */
  void forgetCopies() {
    for (String standby : List.copyOf(rows.keySet())) {
      apply(CheckStandby.newBuilder().setStandby(standby).setLost(true).build());
    }
  }

  private void put(String standby, StandbyRow.Builder next) {
    StandbyRow row = next.build();
    rows.put(standby, row);
    zone.store().put(Key.of(Keys.STANDBYS, standby), row);
  }
}
