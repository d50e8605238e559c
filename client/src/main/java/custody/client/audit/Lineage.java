package custody.client.audit;

import com.google.protobuf.ByteString;
import custody.api.CustodyRecord;
import custody.api.Head;
import custody.lineage.CertifiedRecord;
import custody.lineage.ExportWriter;
import java.io.IOException;
import java.io.Writer;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A job's history, and how far it can be believed.
 *
 * @param problem why it is not verified, naming the record or the zone; otherwise empty
 * @param head the sink's head, if the sink gave one
 * @param records the certified records up to that head, in order; if it is not verified, whichever
 *     were found
 * @param strandedBy the written-off zone that has a part in the job, or "". No record shows that
 */
public record Lineage(
    String job,
    Status status,
    String problem,
    @Nullable Head head,
    List<CertifiedRecord> records,
    String strandedBy) {

  /** The verdict on a lineage. */
  public enum Status {
    /** One unbroken, certified chain leads from the Create to the sink's head. */
    VERIFIED,
    /** Nothing was found wrong, but a site that holds part of it could not be read. */
    INCOMPLETE,
    /** It has a fork, a forbidden link, false evidence, or a record that its zone has lost. */
    BROKEN,
    /** The sink has no record of the job. */
    UNKNOWN_JOB
  }

  public boolean isVerified() {
    return status == Status.VERIFIED;
  }

  /** Where the sink's head puts the job. Only that branch pays, whatever else was found. */
  public @Nullable Whereabouts bySink() {
    return head == null
        ? null
        : Whereabouts.after(
            CustodyRecord.newBuilder()
                .setJob(job)
                .setType(head.getType())
                .setPosition(head.getPosition())
                .setEpoch(head.getEpoch())
                .setZone(head.getZone())
                .setPeer(head.getPeer())
                .build());
  }

  /** The records that the sink's branch has another record in place of. */
  public List<CertifiedRecord> falseRecords() {
    var refused = new ArrayList<CertifiedRecord>();
    ByteString wanted = head == null ? ByteString.EMPTY : head.getHash();
    var taken = new HashMap<Long, ByteString>();
    if (head != null) {
      taken.put(head.getPosition(), wanted);
    }
    for (CertifiedRecord found : records.reversed()) {
      if (found.hashed().hash().equals(wanted)) {
        wanted = found.record().getPrevious();
        taken.put(found.record().getPosition() - 1, wanted);
      }
    }
    for (CertifiedRecord found : records) {
      ByteString hash = taken.get(found.record().getPosition());
      if (hash != null && !hash.equals(found.hashed().hash())) {
        refused.add(found);
      }
    }
    return refused;
  }

  /** Writes a verified lineage in the form that {@code ExportVerifier} checks offline. */
  public void export(Writer out) throws IOException {
    ExportWriter.write(verifiedHead(), records, out);
  }

  /**
   * Where a verified lineage puts the job at a time, by its zones' clocks. If they disagree the
   * chain's order wins: a record counts only once all before it do.
   */
  public Whereabouts at(Instant time) {
    var _ = verifiedHead();
    return records.stream()
        .map(CertifiedRecord::record)
        .takeWhile(record -> !Instant.ofEpochMilli(record.getTimeMs()).isAfter(time))
        .reduce((_, later) -> later)
        .map(Whereabouts::after)
        .orElse(Whereabouts.NOT_CREATED);
  }

  /**
   * Each place where a verified lineage puts the job, from {@code start} until before {@code end}.
   */
  public List<Whereabouts> during(Instant start, Instant end) {
    Whereabouts first = at(start);
    int known = first.since() == null ? 0 : (int) first.since().getPosition() + 1;
    List<Whereabouts> later =
        records.stream()
            .skip(known)
            .map(CertifiedRecord::record)
            .takeWhile(record -> Instant.ofEpochMilli(record.getTimeMs()).isBefore(end))
            .map(Whereabouts::after)
            .toList();
    return known == 0 && !later.isEmpty()
        ? later
        : Stream.concat(Stream.of(first), later.stream()).toList();
  }

  /** The zones that a verified lineage puts the job in, oldest first. */
  public List<Visit> visits() {
    var _ = verifiedHead();
    return Visit.along(records.stream().map(CertifiedRecord::record).toList());
  }

  private Head verifiedHead() {
    if (head == null || !isVerified()) {
      throw new IllegalStateException("the lineage of " + job + " is not verified: " + problem);
    }
    return head;
  }
}
