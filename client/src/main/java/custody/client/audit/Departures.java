package custody.client.audit;

import static java.util.Comparator.comparing;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toMap;

import com.google.protobuf.ByteString;
import custody.api.CustodyRecord;
import custody.api.Limits;
import custody.api.RecordType;
import custody.api.Span;
import custody.api.WantedRecord;
import custody.client.audit.Departure.Outcome;
import custody.client.audit.ZoneRecords.Scope;
import custody.lineage.CertifiedRecord;
import custody.lineage.HashedRecord;
import custody.lineage.Succession;
import java.time.Instant;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Finds a zone's Seals of one period, and their verdicts. The sink supplies those that a restored
 * zone has forgotten.
 */
final class Departures {
  private static final Set<RecordType> VERDICTS = Set.of(RecordType.ADMIT, RecordType.ABORT);

  private final Inquiry inquiry;
  private final String zone;
  private final Instant from;
  private final Instant until;

  Departures(Inquiry inquiry, String zone, Instant from, Instant until) {
    this.inquiry = inquiry;
    this.zone = zone;
    this.from = from;
    this.until = until;
  }

  /** It calls {@code everyLineage} only if the zone's tree may lack a Seal, since that is slow. */
  void scan(Consumer<Consumer<Lineage>> everyLineage, Consumer<Departure> each) {
    boolean mayLackSeals = Restores.mayHaveForgotten(inquiry.infoOfZone(zone), from);
    var inTree = new HashSet<ByteString>();
    var period = new Period(inquiry, zone, from, until);
    period.read(records -> {
      List<HashedRecord> seals =
          records.stream().filter(it -> it.record().getType() == RecordType.SEAL).toList();
      Map<ByteString, HashedRecord> successors = successorsOf(seals, period);
      addForgottenVerdicts(seals, successors);
      seals.stream()
          .filter(seal -> isIn(period, seal, successors.get(seal.hash())))
          .forEach(seal -> each.accept(departure(seal, successors)));
      if (mayLackSeals) {
        seals.forEach(seal -> inTree.add(seal.hash()));
      }
    });
    if (mayLackSeals && inquiry.shards().sites().stream().allMatch(it -> SinkRecords.areKeptBy(inquiry, it))) {
      everyLineage.accept(lineage -> forgottenIn(lineage, inTree).forEach(each));
    }
    String doubt = inquiry.whyNoWitness(zone);
    if (!doubt.isEmpty()) {
      throw new IncompleteException(doubt);
    }
  }

  private Stream<Departure> forgottenIn(Lineage lineage, Set<ByteString> inTree) {
    if (!lineage.isVerified()) {
      throw new IncompleteException(
          "%s was restored from a backup, and the lineage of %s does not verify: %s"
              .formatted(zone, lineage.job(), lineage.problem()));
    }
    var verdicts = new HashMap<ByteString, HashedRecord>();
    addVerdicts(lineage.records(), verdicts);
    return lineage.records().stream()
        .map(CertifiedRecord::hashed)
        .filter(it -> isWantedSeal(it.record()) && !inTree.contains(it.hash()))
        .map(seal -> departure(seal, verdicts));
  }

  private boolean isWantedSeal(CustodyRecord record) {
    Instant time = Instant.ofEpochMilli(record.getTimeMs());
    return record.getType() == RecordType.SEAL
        && record.getZone().equals(zone)
        && !time.isBefore(from)
        && time.isBefore(until);
  }

  /** A restored destination may also have given a second verdict, which the sink's replaces. */
  private void addForgottenVerdicts(
      List<HashedRecord> seals, Map<ByteString, HashedRecord> verdicts) {
    seals.stream()
        .map(HashedRecord::record)
        .filter(seal -> Restores.mayHaveForgotten(inquiry.infoOfZone(seal.getPeer()), Instant.MIN))
        .filter(seal -> SinkRecords.areKeptBy(inquiry, inquiry.shards().siteOf(seal.getJob())))
        .map(seal ->
            WantedRecord.newBuilder()
                .setJob(seal.getJob())
                .setPosition(seal.getPosition() + 1)
                .build())
        .collect(groupingBy(wanted -> inquiry.shards().siteOf(wanted.getJob())))
        .forEach((shard, wanted) -> {
          addVerdicts(SinkRecords.fetch(inquiry, shard, wanted), verdicts);
          inquiry.requireReachable(shard);
        });
  }

  private static void addVerdicts(
      List<CertifiedRecord> records, Map<ByteString, HashedRecord> bySeal) {
    records.stream()
        .filter(it -> VERDICTS.contains(it.record().getType()))
        .forEach(it -> bySeal.put(it.record().getPrevious(), it.hashed()));
  }

  /** Where the two zones' clocks disagree about a move, either may be the right one. */
  private static boolean isIn(Period period, HashedRecord seal, @Nullable HashedRecord verdict) {
    return period.dates(seal)
        || (verdict != null
            && period.dates(verdict)
            && Math.abs(verdict.record().getTimeMs() - seal.record().getTimeMs())
                > Limits.DATES_AGREE_MS);
  }

  /**
   * Records of these jobs, by the hash that each cites. The sender's copies come first, since a
   * restored destination may have forgotten the verdict that counted, or given another.
   */
  private Map<ByteString, HashedRecord> successorsOf(List<HashedRecord> seals, Period period) {
    var successors = new HashMap<ByteString, HashedRecord>();
    addMissing(seals, _ -> zone, Scope.WITH_COPIES, successors);
    List<HashedRecord> within = seals.stream().filter(period::dates).toList();
    addMissing(within, CustodyRecord::getPeer, Scope.OWN, successors);
    return successors;
  }

  private void addMissing(
      List<HashedRecord> seals,
      Function<CustodyRecord, String> keeper,
      Scope scope,
      Map<ByteString, HashedRecord> successors) {
    Map<String, Map<String, Span>> byKeeper =
        seals.stream()
            .filter(seal -> !successors.containsKey(seal.hash()))
            .map(HashedRecord::record)
            .collect(
                groupingBy(
                    keeper,
                    toMap(CustodyRecord::getJob, Departures::epochOf, Departures::enclosing)));
    Inquiry.concurrently(
            byKeeper.entrySet(), e -> ZoneRecords.fetch(inquiry, e.getKey(), e.getValue(), scope))
        .stream()
        .flatMap(List::stream)
        // Z6: the sender may have closed that move as done.
        .filter(found ->
            scope == Scope.WITH_COPIES ? !isOverruled(found) : !mayFollowAForgottenAdmit(found))
        // The sender took an Abort if it has a copy, even one under keys that are now revoked.
        .sorted(comparing(found -> !inquiry.voidedAborts.contains(found.hashed().hash())))
        .forEach(found -> successors.putIfAbsent(found.record().getPrevious(), found.hashed()));
  }

  /** The sender may have taken a backup's Abort just as the sink took the true disks' Admit. */
  private boolean isOverruled(CertifiedRecord copy) {
    if (!ZoneRecords.isAbortOnBackup(copy)) {
      return false;
    }
    var fetcher = new LineageFetcher(inquiry);
    Lineage lineage = fetcher.fetch(fetcher.heads(List.of(copy.record().getJob()))).getFirst();
    return lineage.falseRecords().stream()
        .map(CertifiedRecord::record)
        .anyMatch(copy.record()::equals);
  }

  /** A restored zone of 0.4.0 does not mark its certificates. */
  private boolean mayFollowAForgottenAdmit(CertifiedRecord found) {
    CustodyRecord record = found.record();
    return ZoneRecords.isAbortOnBackup(found)
        || (record.getType() == RecordType.ABORT && inquiry.isRestored(record.getZone()));
  }

  private static Span epochOf(CustodyRecord seal) {
    return Span.newBuilder().setFirst(seal.getEpoch()).setEnd(seal.getEpoch() + 1).build();
  }

  private static Span enclosing(Span one, Span other) {
    return Span.newBuilder()
        .setFirst(Math.min(one.getFirst(), other.getFirst()))
        .setEnd(Math.max(one.getEnd(), other.getEnd()))
        .build();
  }

  private Departure departure(HashedRecord seal, Map<ByteString, HashedRecord> successors) {
    HashedRecord verdict = successors.get(seal.hash());
    if (verdict == null
        || Succession.objection(Succession.headAfter(null, seal), verdict) != null) {
      boolean asked = inquiry.whyNoWitness(seal.record().getPeer()).isEmpty();
      return new Departure(seal.record(), asked ? Outcome.UNSETTLED : Outcome.UNKNOWN, null);
    }
    boolean admitted = verdict.record().getType() == RecordType.ADMIT;
    return new Departure(
        seal.record(), admitted ? Outcome.ADMITTED : Outcome.ABORTED, verdict.record());
  }
}
