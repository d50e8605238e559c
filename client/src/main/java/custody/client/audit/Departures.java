package custody.client.audit;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toMap;

import com.google.protobuf.ByteString;
import custody.api.CustodyRecord;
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
import java.util.stream.Stream;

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
    new Period(inquiry, zone, from, until)
        .read(records -> {
          List<HashedRecord> seals =
              records.stream().filter(it -> it.record().getType() == RecordType.SEAL).toList();
          Map<ByteString, HashedRecord> successors = successorsOf(seals);
          addForgottenVerdicts(seals, successors);
          seals.forEach(seal -> each.accept(departure(seal, successors)));
          if (mayLackSeals) {
            seals.forEach(seal -> inTree.add(seal.hash()));
          }
        });
    if (mayLackSeals) {
      everyLineage.accept(lineage -> forgottenIn(lineage, inTree).forEach(each));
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

  /** The destinations' records of these jobs, by the hash that each cites. */
  private Map<ByteString, HashedRecord> successorsOf(List<HashedRecord> seals) {
    Map<String, Map<String, Span>> byDestination =
        seals.stream()
            .map(HashedRecord::record)
            .collect(
                groupingBy(
                    CustodyRecord::getPeer,
                    toMap(CustodyRecord::getJob, Departures::epochOf, Departures::enclosing)));
    var successors = new HashMap<ByteString, HashedRecord>();
    Inquiry.concurrently(byDestination.entrySet(), e -> recordsOf(e.getKey(), e.getValue()))
        .stream()
        .flatMap(List::stream)
        .forEach(found -> successors.put(found.record().getPrevious(), found.hashed()));
    return successors;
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

  private List<CertifiedRecord> recordsOf(String destination, Map<String, Span> jobs) {
    List<CertifiedRecord> own = ZoneRecords.fetch(inquiry, destination, jobs, Scope.OWN);
    return inquiry.whyUnreachable(destination) == null
        ? own
        : ZoneRecords.fetch(inquiry, zone, jobs, Scope.WITH_COPIES);
  }

  private Departure departure(HashedRecord seal, Map<ByteString, HashedRecord> successors) {
    HashedRecord verdict = successors.get(seal.hash());
    if (verdict == null
        || Succession.objection(Succession.headAfter(null, seal), verdict) != null) {
      boolean asked = inquiry.whyUnreachable(seal.record().getPeer()) == null;
      return new Departure(seal.record(), asked ? Outcome.UNSETTLED : Outcome.UNKNOWN, null);
    }
    boolean admitted = verdict.record().getType() == RecordType.ADMIT;
    return new Departure(
        seal.record(), admitted ? Outcome.ADMITTED : Outcome.ABORTED, verdict.record());
  }
}
