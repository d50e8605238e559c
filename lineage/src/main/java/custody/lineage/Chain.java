package custody.lineage;

import custody.api.CustodyRecord;
import custody.api.Head;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One job's records from its Create onwards, each checked against the one before. */
public final class Chain {
  private final String job;
  private final List<HashedRecord> records = new ArrayList<>();
  private @Nullable Head head;
  private boolean confirmed;
  private int recordsUnderRevokedKeys;

  public Chain(String job) {
    this.job = job;
  }

  /**
   * Extends the chain.
   *
   * @throws LineageException saying why the record cannot come next
   */
  public void append(HashedRecord next) {
    CustodyRecord record = next.record();
    long position = record.getPosition();
    if (!record.getJob().equals(job)) {
      throw new LineageException("it belongs to the job " + record.getJob());
    }
    if (position > records.size()) {
      throw new LineageException(
          "it is missing or out of order: record " + position + " is in its place");
    }
    if (position < records.size()) {
      boolean same = records.get((int) position).hash().equals(next.hash());
      throw new LineageException(
          same
              ? "record " + position + " is repeated in its place"
              : "fork: a second record "
                  + position
                  + ", by "
                  + record.getZone()
                  + ", is in its place");
    }
    if (head != null && !record.getPrevious().equals(head.getHash())) {
      throw new LineageException(
          "fork: it follows another record " + (position - 1) + " than the one here");
    }
    String objection = Succession.objection(head, next);
    if (objection != null) {
      throw new LineageException(objection);
    }
    head = Succession.headAfter(head, next);
    records.add(next);
    confirmed = false;
  }

  /**
   * Whether it comes from an export in which the sink confirms its last record. Of two confirmed
   * chains of a job, one begins with the other.
   */
  public boolean isConfirmed() {
    return confirmed;
  }

  void markConfirmed() {
    confirmed = true;
  }

  /** How many of its records rest on the sink's confirmation, since their signers are revoked. */
  public int recordsUnderRevokedKeys() {
    return recordsUnderRevokedKeys;
  }

  void countUnderRevokedKeys() {
    recordsUnderRevokedKeys++;
  }

  public String job() {
    return job;
  }

  /** Each at the index that is its position. */
  public List<HashedRecord> records() {
    return Collections.unmodifiableList(records);
  }

  public Head head() {
    if (head == null) {
      throw new IllegalStateException("the chain of " + job + " has no record yet");
    }
    return head;
  }
}
