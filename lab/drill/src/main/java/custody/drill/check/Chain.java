package custody.drill.check;

import com.google.common.collect.Iterables;
import custody.api.CustodyRecord;
import custody.api.Head;
import custody.api.RecordType;
import custody.drill.record.JobFacts;
import custody.lineage.HashedRecord;
import custody.lineage.Succession;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** One job's lineage, put together from every zone's records. */
final class Chain {
  /**
   * A Seal and what came of it.
   *
   * @param opening the Admit, Return or Takeover that opened the next epoch, if there is one
   */
  record Transfer(CustodyRecord seal, @Nullable CustodyRecord opening) {
    boolean endedIn(RecordType type) {
      return opening != null && opening.getType() == type;
    }

    long sealedUs() {
      return seal.getTimeMs() * 1000;
    }

    @Override
    public String toString() {
      return "the transfer of epoch %d from %s to %s"
          .formatted(seal.getEpoch(), seal.getZone(), seal.getPeer());
    }
  }

  private final NavigableMap<Long, CustodyRecord> openings = new TreeMap<>();
  private final List<Transfer> transfers = new ArrayList<>();
  private final Map<Long, Transfer> transfersByEpoch = new HashMap<>();

  private Chain(List<HashedRecord> records) {
    records.stream()
        .map(HashedRecord::record)
        .filter(record -> Succession.opensEpoch(record.getType()))
        .forEach(record -> openings.put(record.getEpoch(), record));
    for (HashedRecord link : records) {
      CustodyRecord record = link.record();
      if (record.getType() == RecordType.SEAL) {
        transfers.add(
            new Transfer(
                record,
                Iterables.getFirst(openings.tailMap(record.getEpoch(), false).values(), null)));
        transfersByEpoch.put(record.getEpoch(), transfers.getLast());
      }
    }
  }

  /** Checks promise 3. Returns null if the records are not one chain, so nothing can be judged. */
  static @Nullable Chain check(JobFacts facts, Findings findings) {
    List<HashedRecord> records =
        facts.getRecordsList().stream()
            .distinct()
            .map(HashedRecord::parse)
            .sorted(Comparator.comparingLong(link -> link.record().getPosition()))
            .toList();
    findings.records.add(records.size());
    Head head = null;
    for (HashedRecord link : records) {
      CustodyRecord record = link.record();
      if (head != null && record.getPosition() == head.getPosition()) {
        findings.violation(
            Check.NO_FORK,
            facts.getJob(),
            "position %d is both %s by %s and %s by %s",
            head.getPosition(),
            head.getType(),
            head.getZone(),
            record.getType(),
            record.getZone());
        return null;
      }
      String objection = Succession.objection(head, link);
      if (objection != null) {
        findings.violation(
            Check.CHAIN_UNBROKEN,
            facts.getJob(),
            "%s's %s at position %d: %s",
            record.getZone(),
            record.getType(),
            record.getPosition(),
            objection);
        return null;
      }
      head = Succession.headAfter(head, link);
    }
    checkSinkHead(facts, records, findings);
    return new Chain(records);
  }

  /** The heads were read first, after every move had ended. Only a Reassign can be newer. */
  private static void checkSinkHead(JobFacts facts, List<HashedRecord> records, Findings findings) {
    Head head = facts.getAtSink().getHead();
    long known = facts.getAtSink().hasHead() ? head.getPosition() + 1 : 0;
    if (known > records.size()
        || (known > 0 && !records.get((int) known - 1).hash().equals(head.getHash()))) {
      findings.violation(
          Check.SINK_HEAD_ON_CHAIN,
          facts.getJob(),
          "the sink's head, %s by %s at position %d, is not among the zones' %d records",
          head.getType(),
          head.getZone(),
          head.getPosition(),
          records.size());
    } else if (records.stream()
        .skip(known)
        .anyMatch(link -> link.record().getType() != RecordType.REASSIGN)) {
      findings.violation(
          Check.TRANSFER_SETTLES,
          facts.getJob(),
          "the sink has only %d of the chain's %d records",
          known,
          records.size());
    }
  }

  /** The record that opened an epoch. */
  @Nullable CustodyRecord opening(long epoch) {
    return openings.get(epoch);
  }

  /** In order. */
  List<CustodyRecord> takeovers() {
    return openings.values().stream().filter(it -> it.getType() == RecordType.TAKEOVER).toList();
  }

  boolean opened(long epoch, String zone) {
    CustodyRecord opening = opening(epoch);
    return opening != null && opening.getZone().equals(zone);
  }

  /** In order. */
  List<Transfer> transfers() {
    return transfers;
  }

  /** The transfer whose Seal ended an epoch. */
  @Nullable Transfer transfer(long epoch) {
    return transfersByEpoch.get(epoch);
  }
}
