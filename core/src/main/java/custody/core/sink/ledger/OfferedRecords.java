package custody.core.sink.ledger;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import custody.api.Bundle;
import custody.api.Certificate;
import custody.api.CustodyRecord;
import custody.api.RecordType;
import custody.core.Checkpoints;
import custody.core.Feature;
import custody.core.KnownSites;
import custody.core.log.SinkCall;
import custody.core.sink.Ledger;
import custody.core.sink.Shard;
import custody.lineage.HashedRecord;
import custody.lineage.OpenBundle;
import custody.lineage.Roster;
import custody.lineage.Succession;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/**
 * The records of one advance, and the rule for which of them the sink believes (Z5).
 *
 * <p>A record counts by itself if its zone is in service, and a roster that the shard has not
 * retired certifies it. Retired keys may be in a thief's hands, so a sound zone's abort no move:
 * they can only replace an Abort that the shard has taken.
 *
 * <p>A zone that is lost, or is being recovered under new keys, cannot sign its records again. So
 * any unrevoked roster of that zone will do if a second zone relies on the record: a believed
 * record descends from it, or it is the verdict on the caller's own Seal. A revoked roster will do
 * only while the zone's operator says so.
 */
final class OfferedRecords {
  /** What a bundle's signatures are worth. */
  enum Weight {
    /** Its roster is the shard's, or a newer one. */
    FULL,

    /**
     * Its roster is retired, and its zone could sign again. Only an Abort for the caller is kept.
     */
    RETIRED,

    /** Its roster is retired, and its zone is lost or is being recovered. */
    LAST_COPY
  }

  /** A bundle with the roster that certifies it, and the numbers of its parts that are stored. */
  record Source(OpenBundle bundle, Roster roster, Weight weight, Map<Integer, Long> storedParts) {}

  /** One record of a bundle. */
  record Offered(Source source, int offset) {
    HashedRecord record() {
      return source.bundle().records().get(offset);
    }

    long position() {
      return record().record().getPosition();
    }

    boolean isAbortOnBackup() {
      return source.bundle().bundle().getCertificate().getByRestoredZone()
          && record().record().getType() == RecordType.ABORT;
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
  private final KnownSites trust;
  private final SinkCall call;
  private final OfferedRosters rosters;
  private final Map<String, List<Offered>> byJob;
  private boolean areAllBelieved = true;

  OfferedRecords(Shard shard, Ledger ledger, KnownSites trust, SinkCall call) {
    this.shard = shard;
    this.ledger = ledger;
    this.trust = trust;
    this.call = call;
    this.rosters = new OfferedRosters(trust, call, ledger.has(Feature.STAGED_ROTATION));
    this.byJob =
        LinkedHashMap.newLinkedHashMap(
            call.getRequest().getAdvance().getBundles(0).getRecordsCount());
  }

  /** Adds those of a bundle's records that may count, and keeps its checkpoint if all do (Z2). */
  void add(OpenBundle bundle) {
    if (!ledger.has(Feature.TAKEOVERS) && hasTakeover(bundle)) {
      return; // A replica of 0.4.1 cannot read such a bundle.
    }
    Certificate certificate = bundle.bundle().getCertificate();
    if (trust.certifies(certificate)) {
      keep(certificate);
      add(bundle, requireNonNull(trust.roster(certificate.getZone())), Weight.FULL, _ -> true);
    } else if (ledger.has(Feature.RESTORE_CHECK)) {
      Roster other = rosters.thatSigned(certificate);
      if (other != null) {
        addUnder(other, bundle, certificate);
      }
    }
  }

  private void addUnder(Roster other, OpenBundle bundle, Certificate certificate) {
    Predicate<CustodyRecord> isVerdictForCaller =
        record -> rosters.isVerdictForCaller(other, certificate, record);
    if (!ledger.has(Feature.STAGED_ROTATION)) {
      add(bundle, other, Weight.FULL, isVerdictForCaller);
    } else if (rosters.isAhead(other, certificate)) {
      ledger.checkpoints().keepRosterAhead(other);
      keep(certificate);
      add(bundle, other, Weight.FULL, _ -> true);
    } else if (isRetired(other) && cannotSignAgain(other.zone())) {
      add(
          bundle,
          other,
          Weight.LAST_COPY,
          it -> rosters.mayCertifyLastCopy(other, certificate, it));
    } else {
      Weight weight =
          call.getDoubtsRetiredKeys() && isRetired(other) ? Weight.RETIRED : Weight.FULL;
      add(bundle, other, weight, isVerdictForCaller.and(it -> it.getType() == RecordType.ABORT));
    }
  }

  private void add(
      OpenBundle bundle, Roster roster, Weight weight, Predicate<CustodyRecord> counts) {
    var source = new Source(bundle, roster, weight, new HashMap<>());
    areAllBelieved &= isBelievedAlone(source);
    for (int offset = 0; offset < bundle.records().size(); offset++) {
      CustodyRecord record = bundle.records().get(offset).record();
      String job = record.getJob();
      // A relay may bring them to the wrong shard, which must then say nothing of them.
      if (shard.owns(job) && counts.test(record)) {
        byJob.computeIfAbsent(job, _ -> new ArrayList<>(2)).add(new Offered(source, offset));
      }
    }
  }

  private static boolean hasTakeover(OpenBundle bundle) {
    return bundle.records().stream().anyMatch(it -> it.record().getType() == RecordType.TAKEOVER);
  }

  private void keep(Certificate checkpoint) {
    if (Checkpoints.isProof(checkpoint, ledger.format())) {
      ledger.checkpoints().keep(checkpoint, ledger.format());
    }
  }

  private boolean isRetired(Roster roster) {
    Roster adopted = trust.roster(roster.zone());
    return adopted != null && roster.version() < adopted.version();
  }

  private boolean cannotSignAgain(String zone) {
    return ledger.has(Feature.ZONE_RECOVERY)
        && (ledger.lostZones().contains(zone) || call.getRestoredZonesList().contains(zone));
  }

  private boolean isBelievedAlone(Source source) {
    return source.weight() != Weight.LAST_COPY
        && !ledger.lostZones().contains(source.roster().zone());
  }

  /** Each job's believed records, oldest first. A list may be empty. */
  Map<String, List<Offered>> believedByJob() {
    byJob.values().forEach(records -> records.sort(BY_POSITION));
    if (!areAllBelieved) {
      byJob.values().forEach(this::dropUnbelieved);
    }
    return byJob;
  }

  private void dropUnbelieved(List<Offered> records) {
    var cited = new HashSet<ByteString>();
    for (Iterator<Offered> newestFirst = records.reversed().iterator(); newestFirst.hasNext(); ) {
      Offered offered = newestFirst.next();
      boolean isCited = cited.contains(offered.record().hash());
      if (!isCited && !isBelievedAlone(offered.source()) && !isBroughtBySender(offered)) {
        newestFirst.remove();
      } else if (isCited || vouchesForAncestors(offered.source())) {
        cited.add(offered.record().record().getPrevious());
      }
    }
  }

  /** A verdict under retired keys does not, since its sender signs the Seal with present ones. */
  private boolean vouchesForAncestors(Source source) {
    return source.weight() == Weight.FULL || !ledger.has(Feature.ZONE_RECOVERY);
  }

  /** A relay may bring a verdict for its sender, but not one under retired keys. */
  private boolean isBroughtBySender(Offered offered) {
    CustodyRecord record = offered.record().record();
    boolean isLastCopy = offered.source().weight() == Weight.LAST_COPY;
    String bringer = isLastCopy ? call.getSite() : call.getRequest().getAdvance().getZone();
    return Succession.isVerdict(record.getType())
        && record.getPeer().equals(bringer)
        && !(isLastCopy && record.getZone().equals(bringer));
  }
}
