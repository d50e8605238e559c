package custody.client.audit;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import custody.api.CustodyRecord;
import custody.api.Head;
import custody.lineage.CertifiedRecord;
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
 * @param declaredLost the same for a zone whose write-off is not final yet
 * @param overruled if it is verified, the other branches that it has or may have
 */
public record Lineage(
    String job,
    Status status,
    String problem,
    @Nullable Head head,
    List<CertifiedRecord> records,
    String strandedBy,
    String declaredLost,
    Sequel sequel,
    List<OverruledBranch> overruled,
    Lifetime lifetime) {
  /** One that ends at the sink's head. */
  public Lineage(
      String job,
      Status status,
      String problem,
      @Nullable Head head,
      List<CertifiedRecord> records,
      String strandedBy) {
    this(
        job,
        status,
        problem,
        head,
        records,
        strandedBy,
        "",
        Sequel.NONE,
        List.of(),
        Lifetime.UNDATED);
  }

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

  /** The records that the sink's branch has another record in place of, or has overruled. */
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
    overruled.forEach(branch -> refused.addAll(branch.records()));
    return refused;
  }

  /**
   * Writes a verified lineage as an unconfirmed export. {@link Auditor#exports} gives confirmed
   * ones.
   */
  public void export(Writer out) throws IOException {
    new Export(this, List.of(), null, "it was not asked to").writeTo(out);
  }

  /** How many of its records count only because the sink has taken them. */
  public long countUnderRevokedKeys() {
    return records.stream().filter(CertifiedRecord::isUnderRevokedKeys).count();
  }

  /**
   * Where a verified lineage puts the job at a time, by its zones' clocks.
   *
   * @throws IncompleteException if the clocks disagree about that time, or as {@link #during} does
   */
  public Whereabouts at(Instant time) {
    List<Whereabouts> places = during(time, time.equals(Instant.MAX) ? time : time.plusNanos(1));
    if (places.size() > 1) {
      throw new IncompleteException(
          "the clocks of the zones of %s disagree about %s".formatted(job, time));
    }
    return places.getFirst();
  }

  /**
   * Each place where a verified lineage puts the job, from {@code start} until before {@code end}.
   * A place lasts between the dates of its record and the next, even if those run backwards.
   *
   * @throws IncompleteException if the job may have gone on in that time, unknown to the sink, or
   *     an overruled copy may have
   */
  public List<Whereabouts> during(Instant start, Instant end) {
    requireNoSequelUntil(end);
    for (OverruledBranch branch : overruled) {
      if (!branch.dates().overlap(start, end)) {
        continue;
      }
      if (!Visit.along(branch).isEmpty()) {
        throw new IncompleteException(
            "a copy of %s that the sink has overruled may have been elsewhere at that time: see `custody lineage visits`"
                .formatted(job));
      }
      requireWhole(branch);
    }
    return knownDuring(start, end);
  }

  /** Those of the places that were found, as with {@link #knownVisits}. */
  public List<Whereabouts> knownDuring(Instant start, Instant end) {
    List<CustodyRecord> chain = chain();
    var places = new ArrayList<Whereabouts>();
    List<Dates> written = lifetime.whenWritten(chain);
    for (int i = 0; i < chain.size(); i++) {
      Dates began = written.get(i);
      Dates lasted =
          i + 1 < chain.size() ? began.and(written.get(i + 1)) : new Dates(began.earliest(), null);
      if (lasted.overlap(start, end)) {
        places.add(Whereabouts.after(chain.get(i)));
      }
    }
    if (!places.isEmpty() && !end.isAfter(requireNonNull(written.getFirst().latest()))) {
      places.addFirst(Whereabouts.NOT_CREATED);
    }
    return places.isEmpty() ? List.of(Whereabouts.NOT_CREATED) : places;
  }

  /**
   * The zones that a verified lineage puts the job in, oldest first, and then those of overruled
   * copies.
   *
   * @throws IncompleteException if the job may have gone on, unknown to the sink
   */
  public List<Visit> visits() {
    requireKnownUntil(Instant.MAX);
    return knownVisits();
  }

  /**
   * Those of the visits that were found. Only {@link #requireKnownUntil} shows that they are all.
   */
  public List<Visit> knownVisits() {
    var visits = new ArrayList<>(Visit.along(chain(), lifetime));
    overruled.forEach(branch -> visits.addAll(Visit.along(branch)));
    return visits;
  }

  /** Throws {@link IncompleteException} unless the records show all that happened before then. */
  public void requireKnownUntil(Instant end) {
    requireNoSequelUntil(end);
    overruled.stream()
        .filter(branch -> branch.dates().earliest().isBefore(end))
        .forEach(this::requireWhole);
  }

  private void requireWhole(OverruledBranch branch) {
    if (!branch.doubt().isEmpty()) {
      throw new IncompleteException(
          "a copy of %s may have been in other zones, unknown to the sink, and %s"
              .formatted(job, branch.doubt()));
    }
  }

  private void requireNoSequelUntil(Instant end) {
    if (!sequel.doubt().isEmpty()
        && Visit.along(chain().subList(0, records.size()), lifetime).stream()
            .anyMatch(it -> it.until() == null && it.overlaps(Instant.MIN, end))) {
      throw new IncompleteException(
          "%s may have moved on, unknown to the sink, and %s".formatted(job, sequel.doubt()));
    }
  }

  private List<CustodyRecord> chain() {
    var _ = verifiedHead();
    return Stream.concat(records.stream(), sequel.records().stream())
        .map(CertifiedRecord::record)
        .toList();
  }

  Head verifiedHead() {
    if (head == null || !isVerified()) {
      throw new IllegalStateException("the lineage of " + job + " is not verified: " + problem);
    }
    return head;
  }
}
