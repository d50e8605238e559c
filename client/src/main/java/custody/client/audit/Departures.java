package custody.client.audit;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toMap;

import com.google.protobuf.ByteString;
import custody.api.CustodyRecord;
import custody.api.RecordType;
import custody.api.Span;
import custody.client.audit.Departure.Outcome;
import custody.client.audit.ZoneRecords.Scope;
import custody.lineage.CertifiedRecord;
import custody.lineage.HashedRecord;
import custody.lineage.Succession;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/** Finds a zone's Seals and their verdicts. */
final class Departures {
  private final Inquiry inquiry;
  private final String zone;

  Departures(Inquiry inquiry, String zone) {
    this.inquiry = inquiry;
    this.zone = zone;
  }

  void scan(Instant from, Instant until, Consumer<Departure> each) {
    new Period(inquiry, zone, from, until)
        .read(records -> {
          List<HashedRecord> seals =
              records.stream().filter(it -> it.record().getType() == RecordType.SEAL).toList();
          Map<ByteString, HashedRecord> successors = successorsOf(seals);
          seals.forEach(seal -> each.accept(departure(seal, successors)));
        });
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
