package custody.core.sink.ledger;

import custody.api.Bundle;
import custody.api.HistoryPlace;
import custody.api.OldRecords;
import custody.api.SinkInfo;
import custody.api.SinkJob;
import custody.api.Site;
import custody.api.WantedOldRecords;
import custody.core.Committed;
import custody.core.KnownSites;
import custody.core.log.SinkCall;
import custody.core.sink.Ledger;
import custody.core.sink.Shard;
import custody.lineage.HashedRecord;
import custody.lineage.OpenBundle;
import custody.lineage.Roster;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;

/**
 * Z8: a shard has only the hashes of the records that it took before format 7. So each zone offers
 * it its whole history once, and the shard keeps any record whose hash it has and whose bytes it
 * lacks. The hash is the proof, and no offer changes a chain.
 *
 * <p>The zones' own trees come first, since their present keys certify those. Their copies then
 * fill the gaps that lost and restored zones have left.
 */
public record OwedRecords(Shard shard, Ledger ledger, KnownSites trust, SinkInfo.Builder totals) {
  /** The shard takes about one offer in this time, however many zones owe. */
  private static final int PAUSE_MS = 50;

  /** Call it as the shard reaches format 8. */
  public void begin() {
    if (ledger.hashes().hasBareHashes()) {
      trust.sites().stream()
          .map(Site::getName)
          .filter(trust::isZone)
          .sorted()
          .forEach(zone -> totals.addOwedOldRecordsBuilder().setZone(zone));
    }
  }

  /** How far each zone has got that has not finished, and still could. */
  public List<HistoryPlace> places() {
    return totals.getOwedOldRecordsList().stream()
        .filter(it -> !trust.isWrittenOff(it.getZone()))
        .filter(it -> !ledger.lostZones().contains(it.getZone()))
        .toList();
  }

  /** What the zone should offer now, if anything. */
  Optional<WantedOldRecords> wantedFrom(String zone) {
    List<HistoryPlace> owed = places();
    boolean awaitsTrees =
        owed.stream()
            .anyMatch(it -> !it.getInCopies() && ledger.absences().of(it.getZone()) == null);
    return owed.stream()
        .filter(it -> it.getZone().equals(zone) && !(it.getInCopies() && awaitsTrees))
        .findAny()
        .map(it ->
            WantedOldRecords.newBuilder().setFrom(it).setPauseMs(PAUSE_MS * owed.size()).build());
  }

  /** An offer counts only if it is the very one that the shard wants from its caller. */
  void apply(SinkCall call, Committed entry) {
    OldRecords offer = call.getRequest().getAdvance().getOldRecords();
    if (wantedFrom(call.getSite()).filter(it -> it.getFrom().equals(offer.getFrom())).isEmpty()) {
      return;
    }
    var rosters = new OfferedRosters(trust, call, /* revokesByKeyId= */ true);
    for (Bundle bundle : offer.getBundlesList()) {
      OpenBundle open = entry.opened(bundle);
      boolean isOwn = bundle.getCertificate().getZone().equals(call.getSite());
      if (open != null && (isOwn || offer.getFrom().getInCopies())) {
        keepLacking(open, rosters);
      }
    }
    int at = totals.getOwedOldRecordsList().indexOf(offer.getFrom());
    if (offer.hasNext()) {
      totals.setOwedOldRecords(
          at,
          offer.getFrom().toBuilder()
              .setInCopies(offer.getNext().getInCopies())
              .setIndex(offer.getNext().getIndex()));
    } else {
      totals.removeOwedOldRecords(at);
    }
    ledger.onDecided();
  }

  private void keepLacking(OpenBundle bundle, OfferedRosters rosters) {
    List<HashedRecord> records = bundle.records();
    int[] lacking = IntStream.range(0, records.size()).filter(i -> lacks(records.get(i))).toArray();
    Roster roster =
        lacking.length == 0 ? null : rosters.thatSignedOrAdopted(bundle.bundle().getCertificate());
    for (int first = 0; roster != null && first < lacking.length; first += Bundles.MAX_RECORDS) {
      int[] part =
          Arrays.copyOfRange(lacking, first, Math.min(first + Bundles.MAX_RECORDS, lacking.length));
      long number = ledger.bundles().add(bundle.select(part), roster, ledger.payments().last() + 1);
      for (int offset : part) {
        ledger.hashes().addLateBundle(records.get(offset).record(), number);
      }
    }
  }

  private boolean lacks(HashedRecord hashed) {
    String id = hashed.record().getJob();
    long position = hashed.record().getPosition();
    SinkJob job = shard.owns(id) ? ledger.job(id) : null;
    return job != null
        && job.hasHead()
        && Long.compareUnsigned(position, job.getHead().getPosition()) <= 0
        && ledger.hashes().bundleOf(job, position) == 0
        && ledger.recordHash(job, position).equals(hashed.hash());
  }
}
