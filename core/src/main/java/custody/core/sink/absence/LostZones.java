package custody.core.sink.absence;

import com.google.protobuf.ByteString;
import custody.api.Request;
import custody.core.Key;
import custody.core.Refused;
import custody.core.Store;
import custody.core.rows.LostZonesRow;
import custody.core.sink.ledger.LedgerJob;
import custody.core.sink.ledger.Tables;
import custody.lineage.Succession;
import java.util.List;
import java.util.Objects;
import java.util.Set;

/**
 * The zones that a shard has declared lost, which is the first stage of a write-off. The second
 * stage marks the zone's description as written off. A zone stays in this list after that.
 */
public final class LostZones {
  private static final ByteString ROW = Key.of(Tables.LOST_ZONES);

  private final Store store;
  private LostZonesRow row;
  private long recordsTaken;

  public LostZones(Store store) {
    this.store = store;
    this.row =
        Objects.requireNonNullElse(
            store.get(ROW, LostZonesRow.parser()), LostZonesRow.getDefaultInstance());
  }

  /** Earliest first. It lacks the write-offs of releases that had only one stage. */
  public List<String> all() {
    return row.getZonesList();
  }

  public boolean contains(String zone) {
    return all().contains(zone);
  }

  public void declare(String zone) {
    if (!contains(zone)) {
      row = row.toBuilder().addZones(zone).build();
      store.put(ROW, row);
    }
  }

  /** The job has just taken a record. */
  public void onExtended(LedgerJob job) {
    if (!all().isEmpty() && Succession.involves(job.row().getHead(), Set.copyOf(all()))) {
      recordsTaken++;
    }
  }

  /**
   * How many records have left a job to a lost zone. It is not stored, so only its changes count.
   */
  long recordsTaken() {
    return recordsTaken;
  }

  /** Throws {@link Refused} if a lost zone or its worker makes the request, even by a relay. */
  public void checkSender(String site, Request request) {
    for (String zone : all()) {
      if (zone.equals(site) || zone.equals(request.getAdvance().getZone())) {
        throw Refused.denied(zone + " is declared lost, so the sink takes nothing from it");
      }
    }
  }

  /** Whether only a lost zone could write the job's next record. */
  public boolean writeNextRecordOf(LedgerJob job) {
    return contains(job.hasHead() ? Succession.nextWriter(job.row().getHead()) : job.reservedBy());
  }
}
