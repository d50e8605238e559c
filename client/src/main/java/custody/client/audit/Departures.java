package custody.client.audit;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.mapping;
import static java.util.stream.Collectors.toSet;

import com.google.protobuf.ByteString;
import custody.api.Certificate;
import custody.api.CustodyRecord;
import custody.api.ListRecordsRequest;
import custody.api.RecordType;
import custody.api.RecordsReply;
import custody.api.Reply;
import custody.api.Request;
import custody.api.RosterLeaf;
import custody.client.audit.Departure.Outcome;
import custody.client.audit.ZoneRecords.Scope;
import custody.lineage.CertifiedRecord;
import custody.lineage.HashedRecord;
import custody.lineage.LineageException;
import custody.lineage.Proofs;
import custody.lineage.Roster;
import custody.lineage.Rosters;
import custody.lineage.Succession;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.LongStream;

/** Finds a zone's Seals and their verdicts. Clocks can step back, so it reads the whole tree. */
final class Departures {
  private final Inquiry inquiry;
  private final String zone;

  Departures(Inquiry inquiry, String zone) {
    this.inquiry = inquiry;
    this.zone = zone;
  }

  void scan(Instant from, Instant until, Consumer<Departure> each) {
    // Stopping at the size first seen ends the scan however fast the tree grows.
    long end = Long.MAX_VALUE;
    for (long index = 0; index < end; ) {
      RecordsReply page = page(index);
      end = Math.min(end, page.getSize());
      List<CertifiedRecord> records = ZoneRecords.check(inquiry, zone, page);
      requireEveryLeaf(index, page, records);
      List<HashedRecord> seals =
          records.stream()
              .map(CertifiedRecord::hashed)
              .filter(hashed -> isSealBetween(hashed.record(), from, until))
              .toList();
      Map<ByteString, HashedRecord> successors = successorsOf(seals);
      seals.forEach(seal -> each.accept(departure(seal, successors)));
      index = page.getNextIndex();
    }
  }

  /** A zone could otherwise hide a Seal, or the end of its tree, behind honest proofs. */
  private void requireEveryLeaf(long from, RecordsReply page, List<CertifiedRecord> records) {
    var proven = new ArrayList<Long>();
    for (CertifiedRecord record : records) {
      requireWholeTree(record.certificate(), page);
      proven.add(record.index());
    }
    for (RosterLeaf leaf : page.getRosterLeavesList()) {
      Certificate certificate = leaf.getCertificate();
      requireWholeTree(certificate, page);
      Rosters.find(ZoneRecords.rosters(inquiry, page), zone, certificate.getRosterVersion())
          .check(certificate);
      Proofs.checkInclusion(
          Roster.leafHash(inquiry.rosters().open(leaf.getRoster()).note()),
          leaf.getIndex(),
          certificate.getSize(),
          certificate.getRoot(),
          leaf.getProofList());
      proven.add(leaf.getIndex());
    }
    List<Long> due =
        LongStream.range(from, page.getNextIndex()).limit(proven.size() + 1L).boxed().toList();
    if (due.isEmpty() || !due.equals(proven.stream().sorted().toList())) {
      throw new LineageException(zone + " withholds or repeats records, from leaf " + from + " on");
    }
  }

  private void requireWholeTree(Certificate certificate, RecordsReply page) {
    if (!certificate.getZone().equals(zone) || certificate.getSize() != page.getSize()) {
      throw new LineageException(zone + " lists its records under another tree's certificate");
    }
  }

  private RecordsReply page(long index) {
    var request = ListRecordsRequest.newBuilder().setFromIndex(index);
    Reply reply = inquiry.ask(zone, Request.newBuilder().setListRecords(request));
    if (reply == null) {
      throw new IncompleteException(String.valueOf(inquiry.whyUnreachable(zone)));
    }
    return reply.getListRecords();
  }

  private boolean isSealBetween(CustodyRecord record, Instant from, Instant until) {
    Instant time = Instant.ofEpochMilli(record.getTimeMs());
    return record.getType() == RecordType.SEAL
        && record.getZone().equals(zone)
        && !time.isBefore(from)
        && time.isBefore(until);
  }

  /** The destinations' records of these jobs, by the hash that each cites. */
  private Map<ByteString, HashedRecord> successorsOf(List<HashedRecord> seals) {
    Map<String, Set<String>> jobsByDestination =
        seals.stream()
            .map(HashedRecord::record)
            .collect(groupingBy(CustodyRecord::getPeer, mapping(CustodyRecord::getJob, toSet())));
    var successors = new HashMap<ByteString, HashedRecord>();
    Inquiry.concurrently(jobsByDestination.entrySet(), e -> recordsOf(e.getKey(), e.getValue()))
        .stream()
        .flatMap(List::stream)
        .forEach(found -> successors.put(found.record().getPrevious(), found.hashed()));
    return successors;
  }

  private List<CertifiedRecord> recordsOf(String destination, Set<String> jobs) {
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
