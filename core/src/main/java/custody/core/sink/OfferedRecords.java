package custody.core.sink;

import com.google.protobuf.ByteString;
import custody.api.Bundle;
import custody.api.Certificate;
import custody.api.CustodyRecord;
import custody.api.Shards;
import custody.core.Trust;
import custody.core.log.SinkCall;
import custody.lineage.HashedRecord;
import custody.lineage.LineageException;
import custody.lineage.OpenBundle;
import custody.lineage.Roster;
import custody.lineage.Rosters;
import custody.lineage.Succession;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The records of one advance, and the rule for which of them the sink believes (Z5).
 *
 * <p>A record is believed by itself if its zone is in service, and the newest roster that the sink
 * has from that zone certifies it. A zone that is lost, or restored and under new keys, cannot
 * provide that. So any unrevoked roster of that zone will do if a second zone relies on the record:
 * a believed record descends from it, or it is the verdict on the caller's own Seal.
 *
 * <p>Retired keys may be in a thief's hands. So unless their zone is lost, or says that it was
 * restored, they count only for a verdict, which takes no job from that zone.
 */
final class OfferedRecords {
  /** A bundle with the roster that certifies it, and the numbers of its parts that are stored. */
  record Source(
      OpenBundle bundle, Roster roster, boolean isBelievedAlone, Map<Integer, Long> storedParts) {}

  /** One record of a bundle. */
  record Offered(Source source, int offset) {
    HashedRecord record() {
      return source.bundle().records().get(offset);
    }

    long position() {
      return record().record().getPosition();
    }

    /** Stores the part of the bundle that has this record, once, and returns that part's number. */
    long storeIn(Ledger ledger) {
      return source
          .storedParts()
          .computeIfAbsent(
              offset / Bundles.MAX_RECORDS,
              part -> {
                int first = part * Bundles.MAX_RECORDS;
                int end = Math.min(first + Bundles.MAX_RECORDS, source.bundle().records().size());
                Bundle bundle = source.bundle().select(IntStream.range(first, end).toArray());
                return ledger.bundles().add(bundle, source.roster(), ledger.payments().last() + 1);
              });
    }

    long leaf() {
      return source.bundle().bundle().getIndexes(offset);
    }
  }

  private static final Comparator<Offered> BY_POSITION =
      Comparator.comparingLong(Offered::position);

  private final Shard shard;
  private final Ledger ledger;
  private final Trust trust;
  private final SinkCall call;
  private final boolean hasFormat5;
  private final Map<String, List<Offered>> byJob;
  private boolean areAllBelieved = true;
  private @Nullable Rosters rosters;

  OfferedRecords(Shard shard, Ledger ledger, Trust trust, SinkCall call, boolean hasFormat5) {
    this.shard = shard;
    this.ledger = ledger;
    this.trust = trust;
    this.call = call;
    this.hasFormat5 = hasFormat5;
    this.byJob =
        LinkedHashMap.newLinkedHashMap(
            call.getRequest().getAdvance().getBundles(0).getRecordsCount());
  }

  /** Adds a bundle's records if some roster certifies them, and keeps a current checkpoint (Z2). */
  void add(OpenBundle bundle) {
    Certificate certificate = bundle.bundle().getCertificate();
    boolean isCurrent = trust.certifies(certificate);
    Roster roster = isCurrent ? trust.roster(certificate.getZone()) : otherRosterOf(certificate);
    if (roster == null) {
      return;
    }
    if (isCurrent && hasFormat5) {
      ledger.checkpoints().keep(certificate);
    }
    var source =
        new Source(
            bundle,
            roster,
            isCurrent && !ledger.lostZones().contains(certificate.getZone()),
            new HashMap<>());
    areAllBelieved &= source.isBelievedAlone();
    for (int offset = 0; offset < bundle.records().size(); offset++) {
      CustodyRecord record = bundle.records().get(offset).record();
      String job = record.getJob();
      // A relay may bring them to the wrong shard, which must then say nothing of them.
      if (shard.owns(job) && (isCurrent || mayCertify(roster, certificate, record))) {
        byJob.computeIfAbsent(job, _ -> new ArrayList<>(2)).add(new Offered(source, offset));
      }
    }
  }

  private boolean mayCertify(Roster other, Certificate certificate, CustodyRecord record) {
    String zone = other.zone();
    return rosters().objection(other, certificate, record) == null
        && (Succession.isVerdict(record.getType())
            || trust.isNewer(zone, other.note())
            || ledger.lostZones().contains(zone)
            || call.getRestoredZonesList().contains(zone));
  }

  /** Each job's believed records, oldest first. No list is empty. */
  Map<String, List<Offered>> believedByJob() {
    byJob.values().forEach(records -> records.sort(BY_POSITION));
    if (!areAllBelieved) {
      byJob.values().forEach(this::dropUnbelieved);
      byJob.values().removeIf(List::isEmpty);
    }
    return byJob;
  }

  private void dropUnbelieved(List<Offered> records) {
    var cited = new HashSet<ByteString>();
    for (Iterator<Offered> newestFirst = records.reversed().iterator(); newestFirst.hasNext(); ) {
      Offered offered = newestFirst.next();
      CustodyRecord record = offered.record().record();
      if (offered.source().isBelievedAlone()
          || cited.contains(offered.record().hash())
          || (Succession.isVerdict(record.getType()) && record.getPeer().equals(call.getSite()))) {
        cited.add(record.getPrevious());
      } else {
        newestFirst.remove();
      }
    }
  }

  /** The roster, among those that the caller has brought, that certifies this. */
  private @Nullable Roster otherRosterOf(Certificate certificate) {
    List<String> notes = call.getRequest().getAdvance().getOtherRostersList();
    if (!hasFormat5 || notes.isEmpty()) {
      return null;
    }
    try {
      Roster roster =
          Rosters.find(
              notes.stream()
                  .filter(note -> Roster.zoneOf(note).equals(certificate.getZone()))
                  .map(rosters()::open)
                  .toList(),
              certificate.getZone(),
              certificate.getRosterVersion());
      roster.check(certificate);
      return roster;
    } catch (LineageException _) {
      return null;
    }
  }

  private Rosters rosters() {
    if (rosters == null) {
      rosters = new Rosters(Shards.federationOf(trust.sites()));
    }
    return rosters;
  }
}
