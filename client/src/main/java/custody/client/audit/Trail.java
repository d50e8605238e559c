package custody.client.audit;

import com.google.protobuf.ByteString;
import custody.api.CustodyRecord;
import custody.api.Head;
import custody.api.SinkJob;
import custody.client.audit.Lineage.Status;
import custody.lineage.CertifiedRecord;
import custody.lineage.Chain;
import custody.lineage.LineageException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** What has been found of one job's chain, traced back from the sink's head by its hashes. */
final class Trail {
  private final Head head;
  private final String strandedBy;
  private final Map<ByteString, CertifiedRecord> found = new HashMap<>();
  private final Set<String> namedZones = new HashSet<>();
  private final List<String> leads = new ArrayList<>();
  private @Nullable String falseEvidence;

  /** The newest record that is not yet traced, or null once the trail has reached its start. */
  private @Nullable Wanted wanted;

  private record Wanted(ByteString hash, long position, String writer) {}

  Trail(SinkJob job) {
    head = job.getHead();
    strandedBy = job.getStrandedBy();
    wanted = new Wanted(head.getHash(), head.getPosition(), head.getZone());
    name(head.getZone());
    name(job.getReservedBy());
  }

  String job() {
    return head.getJob();
  }

  /** The zones that the chain passes through, each given out once. */
  List<String> takeLeads() {
    List<String> taken = List.copyOf(leads);
    leads.clear();
    return taken;
  }

  void add(CertifiedRecord certified) {
    CustodyRecord record = certified.record();
    if (record.getPosition() > head.getPosition()) {
      return; // The job has moved on since the sink was asked.
    }
    found.putIfAbsent(certified.hashed().hash(), certified);
    name(record.getPeer());
    while (wanted != null && found.containsKey(wanted.hash())) {
      wanted = before(found.get(wanted.hash()).record());
    }
  }

  void reject(String problem) {
    falseEvidence = problem;
  }

  /** The zone that wrote the newest missing record, or null if there is no more to look for. */
  @Nullable String missingWriter() {
    return wanted == null || falseEvidence != null ? null : wanted.writer();
  }

  Lineage judge(Inquiry inquiry) {
    List<CertifiedRecord> records =
        found.values().stream()
            .sorted(Comparator.comparingLong(r -> r.record().getPosition()))
            .toList();
    String fault = falseEvidence != null ? falseEvidence : forkIn(records);
    if (fault == null && wanted != null) {
      String unreachable = inquiry.whyUnreachable(wanted.writer());
      if (unreachable != null) {
        String problem = "record " + wanted.position() + " is missing because " + unreachable;
        return new Lineage(job(), Status.INCOMPLETE, problem, head, records, strandedBy);
      }
      fault =
          "record "
              + wanted.position()
              + " is missing: "
              + wanted.writer()
              + " wrote it and no longer has it";
    }
    if (fault == null) {
      fault = faultInLinks(records);
    }
    return fault == null
        ? new Lineage(job(), Status.VERIFIED, "", head, records, strandedBy)
        : new Lineage(job(), Status.BROKEN, fault, head, records, strandedBy);
  }

  private static @Nullable String forkIn(List<CertifiedRecord> sorted) {
    for (int i = 1; i < sorted.size(); i++) {
      CustodyRecord one = sorted.get(i - 1).record();
      CustodyRecord other = sorted.get(i).record();
      if (one.getPosition() == other.getPosition()) {
        return "fork: record %d is both a %s by %s and a %s by %s"
            .formatted(
                one.getPosition(), one.getType(), one.getZone(), other.getType(), other.getZone());
      }
    }
    return null;
  }

  private @Nullable String faultInLinks(List<CertifiedRecord> records) {
    var chain = new Chain(job());
    try {
      records.forEach(record -> chain.append(record.hashed()));
    } catch (LineageException e) {
      return "record " + chain.records().size() + ": " + e.getMessage();
    }
    return chain.head().equals(head)
        ? null
        : "the sink's head does not match the record that it cites";
  }

  private static @Nullable Wanted before(CustodyRecord record) {
    if (record.getPosition() == 0) {
      return null;
    }
    String writer =
        switch (record.getType()) {
          case ADMIT, ABORT, RETURN -> record.getPeer();
          case CREATE, SEAL, REASSIGN, RETIRE, RECORD_TYPE_UNSPECIFIED, UNRECOGNIZED ->
              record.getZone();
        };
    return new Wanted(record.getPrevious(), record.getPosition() - 1, writer);
  }

  private void name(String zone) {
    if (!zone.isEmpty() && namedZones.add(zone)) {
      leads.add(zone);
    }
  }
}
