package custody.core.zone;

import custody.api.RecordType;
import custody.core.rows.Episode;
import custody.core.rows.Place;
import java.util.ArrayList;
import java.util.List;

/** Finds the records that lead up to a job's Seal, from the newest back. */
public record RecordsBeforeSeal(ZoneState zone, ZoneJob job, Transfer transfer) {
  /**
   * The records of the sealed stay from this leaf on, as far as a receiver takes them.
   *
   * @param withArrival whether that includes the Admit, its Seal and what came with that
   */
  public List<Place> since(long leaf, boolean withArrival) {
    if (hasNone(leaf, withArrival)) {
      return List.of();
    }
    var places = new ArrayList<Place>();
    for (long epoch = transfer.epoch() - 1; epoch >= 0 && hasRoom(places); epoch--) {
      Episode ending = zone.history().ending(job, epoch);
      if (ending == null) {
        Hop arrival = withArrival ? zone.history().hop(job, Hop.rank(epoch, false)) : null;
        if (arrival != null && arrival.leaf() >= leaf) {
          places.addAll(arrival.episode().getRecordsList());
          places.addAll(zone.archive().carriedBefore(arrival.leaf()));
        }
        break;
      } else if (!opensNextEpoch(ending, leaf)) {
        break;
      }
      places.addAll(ending.getRecordsList());
    }
    return places;
  }

  /** Nearly every Seal ends here, with no read from the disk. */
  private boolean hasNone(long leaf, boolean withArrival) {
    Hop opening = Hop.first(job.hops);
    if (opening == null || opening.epoch() != transfer.epoch() - 1) {
      return transfer.epoch() == 1 && transfer.sealed.arrival < leaf;
    }
    return opening.leaf() < leaf || (opening.copy() != 0 && !withArrival);
  }

  private static boolean hasRoom(List<Place> places) {
    return places.size() < Confirmations.MAX_UNCONFIRMED;
  }

  /** Whether it does so with a record from the leaf on. A Takeover is always shipped. */
  private boolean opensNextEpoch(Episode ending, long leaf) {
    Place last = ending.getRecordsList().getLast();
    if (last.getCopy() != 0 || last.getIndex() < leaf) {
      return false;
    }
    RecordType type = zone.archive().record(last).getType();
    return type == RecordType.CREATE || type == RecordType.REASSIGN || type == RecordType.RETURN;
  }
}
