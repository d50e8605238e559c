package custody.core.restore;

import com.google.protobuf.ByteString;
import custody.api.Head;
import custody.api.HeadsReply;
import custody.api.RecordType;
import custody.api.SinkJob;
import custody.core.rows.JobRow.Standing;
import custody.core.term.Term;
import custody.core.zone.ZoneJob;
import custody.lineage.Succession;
import java.util.HashMap;
import java.util.Map;

/**
 * Z4: finds the jobs whose head here follows a record that a recovered shard has lost for good.
 *
 * <p>The shard had confirmed that record, and its writer was restored without it. So the shard can
 * neither take nor refuse what follows. The zone's recovery goes back to the shard's head instead.
 */
final class LostBranches {
  /** A zone offers a recovered shard its records every 5 s, and the head may be a moment old. */
  private static final int PATIENCE_MS = 15_000;

  /** The shard's head, and when it was first and last seen to be behind. */
  private record Behind(ByteString head, long firstMs, long lastMs) {}

  private final Term term;
  private final Map<String, Behind> byJob = new HashMap<>();

  LostBranches(Term term) {
    this.term = term;
  }

  void onHeads(HeadsReply reply) {
    boolean isRecovering = term.state().restoration().recovery().getSearching();
    for (SinkJob atSink : reply.getJobsList()) {
      Behind before = byJob.remove(atSink.getJob());
      if (isRecovering && isBehind(atSink, term.state().jobs().find(atSink.getJob()))) {
        ByteString head = atSink.getHead().getHash();
        long nowMs = term.nowMs();
        long firstMs =
            before != null && before.head().equals(head) && !reply.getAwaitsRecords()
                ? before.firstMs()
                : nowMs;
        byJob.put(atSink.getJob(), new Behind(head, firstMs, nowMs));
      }
    }
  }

  /** Whether the shard seemed to lack a record that it had confirmed. */
  boolean isInDoubt(String job) {
    return byJob.containsKey(job);
  }

  /** Whether that has lasted, though every zone has brought all that it can. */
  boolean isLost(String job) {
    Behind behind = byJob.get(job);
    return behind != null && behind.lastMs() - behind.firstMs() >= PATIENCE_MS;
  }

  private boolean isBehind(SinkJob atSink, ZoneJob job) {
    Head head = atSink.getHead();
    boolean isHere = atSink.hasHead() && Succession.holder(head).equals(term.state().name());
    if (!atSink.getStrandedBy().isEmpty() || !(isHere || isOpen(job))) {
      return false;
    }
    // Z1: another verdict may replace an Abort, so the shard still waits for its position.
    boolean isFirm = atSink.hasHead() && head.getType() != RecordType.ABORT;
    long nextAtSink = head.getPosition() + (isFirm ? 1 : 0);
    return nextAtSink < confirmedBelow(job)
        || (atSink.hasHead() && Succession.endedEpoch(head) < job.endedEpoch());
  }

  private static boolean isOpen(ZoneJob job) {
    return job.awaitsSink()
        || !job.transfers().isEmpty()
        || job.hasState()
        || job.standing() == Standing.LOST
        || job.standing() == Standing.DISPUTED;
  }

  /** A position before which the shard has confirmed every record of the zone's branch. */
  private static long confirmedBelow(ZoneJob job) {
    if (!job.unconfirmed().isEmpty()) {
      return job.unconfirmed().getFirst().position();
    }
    return switch (job.standing()) {
      case HELD, SEALED, DEPARTED, RETIRED, LOST -> job.head().getPosition() + 1;
      case STRANGER, DISPUTED, TAKEN_OVER, STRANDED, UNRECOGNIZED -> 0;
    };
  }
}
