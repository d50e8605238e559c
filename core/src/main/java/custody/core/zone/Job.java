package custody.core.zone;

import com.google.protobuf.ByteString;
import custody.api.Head;
import custody.core.rows.JobRow;
import custody.core.rows.JobRow.Standing;
import custody.core.rows.Stay;
import custody.core.rows.Transfer;
import custody.core.rows.Unconfirmed;
import custody.core.rows.UncountedMove;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A job's {@link JobRow}, which applying an entry changes in place. An active job has one of these,
 * so whoever keeps it need not look the job up again. Once it is not active, this changes no more.
 */
public final class Job {
  /** The leader's own, which is lost once the job is not active. No replica reads it. */
  public @Nullable Object note;

  final String id;
  Standing standing = Standing.STRANGER;
  Head head = Head.getDefaultInstance();
  Stay stay = Stay.getDefaultInstance();
  String worker = "";
  List<Unconfirmed> unconfirmed = List.of();
  List<Transfer> transfers = List.of();
  List<UncountedMove> uncounted = List.of();
  long endedEpoch;
  long lastStep;
  long judgedEpoch;
  ByteString hops = ByteString.EMPTY;

  // How Jobs has counted and stored it. The standing is null unless it is counted as active.
  @Nullable Standing countedStanding;
  List<Unconfirmed> countedUnconfirmed = List.of();
  int countedBytes;
  boolean isStoredAsActive;
  boolean isHeldBack;

  Job(String id) {
    this.id = id;
  }

  Job(String id, JobRow row) {
    this.id = id;
    standing = row.getStanding();
    head = row.getHead();
    stay = row.getStay();
    worker = row.getWorker();
    unconfirmed = List.copyOf(row.getUnconfirmedList());
    transfers = List.copyOf(row.getTransfersList());
    uncounted = List.copyOf(row.getUncountedList());
    endedEpoch = row.getEndedEpoch();
    lastStep = row.getLastStep();
    judgedEpoch = row.getJudgedEpoch();
    hops = row.getHops();
  }

  public JobRow row() {
    var row =
        JobRow.newBuilder()
            .setStanding(standing)
            .setWorker(worker)
            .setEndedEpoch(endedEpoch)
            .setLastStep(lastStep)
            .setJudgedEpoch(judgedEpoch)
            .setHops(hops);
    if (hasHead()) {
      row.setHead(head);
    }
    if (hasStay()) {
      row.setStay(stay);
    }
    unconfirmed.forEach(row::addUnconfirmed);
    transfers.forEach(row::addTransfers);
    uncounted.forEach(row::addUncounted);
    return row.build();
  }

  public String id() {
    return id;
  }

  public Standing standing() {
    return standing;
  }

  /** Whether this zone has ever held it. */
  public boolean hasHead() {
    return head.getEpoch() != 0;
  }

  public Head head() {
    return head;
  }

  public boolean hasStay() {
    return !stay.getStateHash().isEmpty();
  }

  public Stay stay() {
    return stay;
  }

  public String worker() {
    return worker;
  }

  public List<Unconfirmed> unconfirmed() {
    return unconfirmed;
  }

  /** Those that are unsettled, oldest first. The job may be back already (R3). */
  public List<Transfer> transfers() {
    return transfers;
  }

  public @Nullable Transfer transfer(long epoch) {
    for (int i = 0; i < transfers.size(); i++) {
      if (transfers.get(i).getSeal().getEpoch() == epoch) {
        return transfers.get(i);
      }
    }
    return null;
  }

  public long endedEpoch() {
    return endedEpoch;
  }

  public long lastStep() {
    return lastStep;
  }

  public long judgedEpoch() {
    return judgedEpoch;
  }

  public boolean holds(long epoch) {
    return standing == Standing.HELD && head.getEpoch() == epoch;
  }

  /** R5: whether its opening record is known to be the sink's head. */
  public boolean mayRun() {
    return Confirmations.mayRun(standing, unconfirmed.size());
  }

  /** R10: whether it may get another Seal or Reassign. */
  public boolean hasRoom() {
    return unconfirmed.size() < Confirmations.MAX_UNCONFIRMED;
  }

  /** Whether the zone has yet to finish with it. */
  public boolean isActive() {
    return standing == Standing.HELD
        || standing == Standing.SEALED
        || standing == Standing.DISPUTED
        || (standing == Standing.STRANDED && hasStay())
        || !unconfirmed.isEmpty()
        || !transfers.isEmpty();
  }
}
