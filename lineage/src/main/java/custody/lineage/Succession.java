package custody.lineage;

import static custody.api.RecordType.ABORT;
import static custody.api.RecordType.ADMIT;
import static custody.api.RecordType.CREATE;
import static custody.api.RecordType.REASSIGN;
import static custody.api.RecordType.RETIRE;
import static custody.api.RecordType.RETURN;
import static custody.api.RecordType.SEAL;
import static custody.api.RecordType.TAKEOVER;

import com.google.protobuf.ByteString;
import custody.api.CustodyRecord;
import custody.api.Head;
import custody.api.RecordType;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Which record may follow which. Zones, the sink and auditors all judge by this one rule. */
public final class Succession {
  /** T8: a zone that is only cut off cannot open so many epochs that it reaches a Takeover's. */
  private static final long TAKEOVER_STEP = 1L << 32;

  private Succession() {}

  /** The epoch that a Takeover opens after this one. */
  public static long nextTakeoverEpoch(long epoch) {
    return lastTakeoverEpoch(epoch) + TAKEOVER_STEP;
  }

  /** The epoch of the last Takeover in a chain that has reached this epoch, or 0 if it has none. */
  public static long lastTakeoverEpoch(long epoch) {
    return epoch - epoch % TAKEOVER_STEP;
  }

  /** How many Takeovers a chain has that has reached this epoch. */
  public static long countTakeovers(long epoch) {
    return epoch / TAKEOVER_STEP;
  }

  /** Why {@code next} may not follow {@code head} (null for an empty chain), or null if it may. */
  public static @Nullable String objection(@Nullable Head head, HashedRecord next) {
    CustodyRecord record = next.record();
    if (head == null) {
      return objectionToFirst(record);
    }
    if (!record.getJob().equals(head.getJob())) {
      return "it belongs to the job " + record.getJob() + ", not " + head.getJob();
    }
    return objectionAfter(new ChainEnd.Of(head), next);
  }

  /** The same, given the end of the chain of the job that {@code next} names. */
  public static @Nullable String objectionAfter(ChainEnd head, HashedRecord next) {
    CustodyRecord record = next.record();
    if (record.getPosition() != head.position() + 1) {
      return "its position is " + record.getPosition() + ", not " + (head.position() + 1);
    }
    if (!head.hasHash(record.getPrevious())) {
      return "it does not cite the hash of the record before it";
    }
    if (!mayFollow(head.type(), record.getType())) {
      return record.getType() + " cannot follow " + head.type();
    }
    if (record.getType() == TAKEOVER) {
      return objectionToTakeover(head, record);
    }
    long epoch = head.epoch() + (opensEpoch(record.getType()) ? 1 : 0);
    if (record.getEpoch() != epoch) {
      return "its epoch is " + record.getEpoch() + ", not " + epoch;
    }
    String writer = nextWriter(head);
    if (!record.getZone().equals(writer)) {
      return "it was written by " + record.getZone() + ", and only " + writer + " may write it";
    }
    if (!opensEpoch(head.type()) && !record.getPeer().equals(head.zone())) {
      return "it answers " + head.zone() + " but names " + record.getPeer() + " as its peer";
    }
    return record.getType() == SEAL ? objectionToSeal(head, record) : null;
  }

  /** Whether one of these zones holds the job, or is either end of its unsettled transfer. */
  public static boolean involves(Head head, Set<String> zones) {
    return head.getType() != RecordType.RETIRE
        && (zones.contains(head.getZone()) || zones.contains(nextWriter(head)));
  }

  /**
   * The head once {@code next} is added, whether or not it may be. Only a Create or a Seal names
   * the kind and labels, so a chain picked up midway should start at a Seal.
   */
  public static Head headAfter(@Nullable Head head, HashedRecord next) {
    CustodyRecord record = next.record();
    Head.Builder after =
        Head.newBuilder()
            .setJob(record.getJob())
            .setType(record.getType())
            .setPosition(record.getPosition())
            .setEpoch(record.getEpoch())
            .setZone(record.getZone())
            .setPeer(record.getPeer())
            .setHash(next.hash());
    if (head == null || record.getType() == CREATE || record.getType() == SEAL) {
      return after.setKind(record.getKind()).setLabels(record.getLabels()).build();
    }
    return after.setKind(head.getKind()).setLabels(head.getLabels()).build();
  }

  /** Whether a record of this type lets its writer run the job. */
  public static boolean opensEpoch(RecordType type) {
    return type == CREATE
        || type == ADMIT
        || type == RETURN
        || type == REASSIGN
        || type == TAKEOVER;
  }

  /** Whether a record of this type is a receiver's answer to a Seal. */
  public static boolean isVerdict(RecordType type) {
    return type == ADMIT || type == ABORT;
  }

  /** The head as it was before this Abort, given the hash of the Seal that it answers. */
  public static Head sealBefore(Head abort, ByteString sealHash) {
    return abort.toBuilder()
        .setType(SEAL)
        .setPosition(abort.getPosition() - 1)
        .setZone(abort.getPeer())
        .setPeer(abort.getZone())
        .setHash(sealHash)
        .build();
  }

  /** The highest epoch that can no longer write. */
  public static long endedEpoch(Head head) {
    return endedEpoch(new ChainEnd.Of(head));
  }

  public static long endedEpoch(ChainEnd head) {
    return endedEpoch(head.type(), head.epoch());
  }

  public static long endedEpoch(RecordType type, long epoch) {
    return opensEpoch(type) ? epoch - 1 : epoch;
  }

  /** The zone that holds the job, or last held it. */
  public static String holder(Head head) {
    return head.getType() == ABORT ? head.getPeer() : head.getZone();
  }

  /** The zone that held this epoch, or null if the head does not name it. */
  public static @Nullable String holderOf(long epoch, Head head) {
    if (head.getEpoch() == epoch) {
      return holder(head);
    } else if (head.getEpoch() != epoch + 1) {
      return null;
    } else if (head.getType() == ADMIT) {
      return head.getPeer();
    }
    return head.getType() == RETURN || head.getType() == REASSIGN ? head.getZone() : null;
  }

  /** The only zone that may write the record after this head. */
  public static String nextWriter(Head head) {
    return nextWriter(new ChainEnd.Of(head));
  }

  public static String nextWriter(ChainEnd head) {
    return head.type() == SEAL || head.type() == ABORT ? head.peer() : head.zone();
  }

  private static boolean mayFollow(RecordType before, RecordType after) {
    return switch (before) {
      case CREATE, ADMIT, RETURN, REASSIGN, TAKEOVER ->
          after == TAKEOVER || after == SEAL || after == REASSIGN || after == RETIRE;
      case SEAL -> isVerdict(after) || after == TAKEOVER;
      case ABORT -> after == RETURN;
      case RETIRE, RECORD_TYPE_UNSPECIFIED, UNRECOGNIZED -> false;
    };
  }

  private static @Nullable String objectionToFirst(CustodyRecord record) {
    boolean begins =
        record.getType() == CREATE
            && record.getPosition() == 0
            && record.getEpoch() == 1
            && record.getPrevious().isEmpty();
    return begins ? null : "a chain starts with a CREATE at position 0 and epoch 1, citing nothing";
  }

  /** Whether its writer had the right to it is for the sink to judge. */
  private static @Nullable String objectionToTakeover(ChainEnd head, CustodyRecord takeover) {
    if (takeover.getEpoch() != nextTakeoverEpoch(head.epoch())) {
      return "its epoch is " + takeover.getEpoch() + ", not " + nextTakeoverEpoch(head.epoch());
    } else if (!takeover.getPeer().equals(head.zone())) {
      return "it follows " + head.zone() + " but names " + takeover.getPeer() + " as its peer";
    }
    return head.type() != SEAL && takeover.getZone().equals(head.zone())
        ? "a zone cannot take over a job that it holds"
        : null;
  }

  private static @Nullable String objectionToSeal(ChainEnd head, CustodyRecord seal) {
    if (seal.getPeer().isEmpty() || seal.getPeer().equals(seal.getZone())) {
      return "it does not name another zone as its destination";
    }
    if (!seal.getKind().equals(head.kind()) || !seal.getLabels().equals(head.labels())) {
      return "it changes the job's kind or labels";
    }
    return null;
  }
}
