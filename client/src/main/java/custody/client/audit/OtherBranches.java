package custody.client.audit;

import static java.util.stream.Collectors.toSet;

import com.google.common.collect.Comparators;
import com.google.protobuf.ByteString;
import custody.api.CustodyRecord;
import custody.api.RecordType;
import custody.lineage.CertifiedRecord;
import custody.lineage.Succession;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Finds every branch beside a verified chain that is known, or that no witness rules out. A restore
 * or a Takeover can leave one.
 *
 * @param chain the records from the Create to the sink's head
 */
record OtherBranches(Inquiry inquiry, List<CustodyRecord> chain) {
  /** Those of the records, which are in order of position, that follow the one with this hash. */
  static List<CertifiedRecord> after(ByteString start, List<CertifiedRecord> among) {
    var cited = new HashSet<>(Set.of(start));
    var branch = new ArrayList<CertifiedRecord>();
    for (CertifiedRecord next : among) {
      if (cited.contains(next.record().getPrevious())) {
        cited.add(next.hashed().hash());
        branch.add(next);
      }
    }
    return branch;
  }

  /** The branches that these records make up. They are off the chain, and in order of position. */
  Stream<OverruledBranch> madeOf(List<CertifiedRecord> records) {
    Set<ByteString> hashes = records.stream().map(it -> it.hashed().hash()).collect(toSet());
    return records.stream()
        .filter(it -> !hashes.contains(it.record().getPrevious()) && isOverruled(it.record()))
        .map(first ->
            Stream.concat(Stream.of(first), after(first.hashed().hash(), records).stream()))
        .map(branch -> describe(branch.toList()));
  }

  /** During each visit, its zone may have passed the job on, unknown to the sink. */
  Stream<OverruledBranch> possibleDuring(List<Visit> visits) {
    return visits.stream()
        .map(it ->
            new OverruledBranch(
                List.of(),
                unwitnessedPart(it),
                inquiry.whyNoWitness(it.zone(), it.dates().earliest())))
        .filter(branch -> !branch.doubt().isEmpty());
  }

  /** The sink may yet take a record that is above its head, unless a Takeover has voided it. */
  private boolean isOverruled(CustodyRecord record) {
    CustodyRecord head = chain.getLast();
    return record.getPosition() <= head.getPosition()
        || record.getEpoch() < Succession.lastTakeoverEpoch(head.getEpoch());
  }

  /** Only the zones on a branch can show that there is no more of it. */
  private OverruledBranch describe(List<CertifiedRecord> branch) {
    List<CustodyRecord> records = branch.stream().map(CertifiedRecord::record).toList();
    long start = records.getFirst().getPosition();
    // It is also dated by the record that the sink took in its place, and by a Seal that both
    // answer.
    Stream<CustodyRecord> beside =
        chain.stream()
            .filter(it ->
                it.getPosition() == start
                    || (it.getPosition() == start - 1 && it.getType() == RecordType.SEAL));
    Dates dates = Dates.of(Stream.concat(records.stream(), beside).toList(), /* goesOn= */ false);
    Stream<String> zones = records.stream().flatMap(it -> Stream.of(it.getZone(), it.getPeer()));
    return new OverruledBranch(branch, dates, inquiry.whyNoWitnesses(zones, dates.earliest()));
  }

  /** A zone that was recovered knows all that it has done since. */
  private Dates unwitnessedPart(Visit visit) {
    Dates dates = visit.dates();
    if (!inquiry.whyNoWitness(visit.zone(), Instant.MAX).isEmpty()) {
      return dates;
    }
    Instant recovered =
        Instant.ofEpochMilli(inquiry.infoOfZone(visit.zone()).getRecovery().getTimeMs());
    Instant latest = dates.latest();
    return new Dates(
        dates.earliest(), latest == null ? recovered : Comparators.min(latest, recovered));
  }
}
