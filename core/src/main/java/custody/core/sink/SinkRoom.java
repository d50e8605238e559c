package custody.core.sink;

import custody.api.DiskLevel;
import custody.api.Request;
import custody.core.DiskRoom;
import custody.core.Refused;
import custody.core.sink.live.WaitingBytes;
import java.util.HashMap;
import java.util.Map;

/**
 * Keeps a shard's disks from filling, whether with inboxes, payments, or entries that wait for the
 * off-site log. Records are always taken, so every move that has begun can end.
 *
 * <p>The zones share the last of the room: each must leave the others as much as it has taken.
 */
public final class SinkRoom {
  private final String shard;
  private final DiskRoom disk;
  private final WaitingBytes waiting;

  /** By zone, the bytes of new work that this leader has let in since the room became scarce. */
  private final Map<String, Long> taken = new HashMap<>();

  SinkRoom(String shard, DiskRoom disk, WaitingBytes waiting) {
    this.shard = shard;
    this.disk = disk;
    this.waiting = waiting;
  }

  /**
   * The zone hears it, so it refuses a create at once, and begins no move that would add records.
   */
  DiskLevel levelFor(String zone) {
    return levelAfter(Math.max(waiting.of(zone), taken.getOrDefault(zone, 0L)));
  }

  /** That of the zone which has taken most. */
  DiskLevel worstLevel() {
    return levelAfter(taken.values().stream().reduce(waiting.most(), Math::max));
  }

  private DiskLevel levelAfter(long takenBytes) {
    if (roomBytes() > Math.min(takenBytes, sharedBytes())) {
      return DiskLevel.DISK_LEVEL_ENOUGH;
    }
    return disk.forUpkeep() > 0 ? DiskLevel.DISK_LEVEL_SHORT : DiskLevel.DISK_LEVEL_OUT;
  }

  /** A step stores its instructions again, long before their inbox's disk comes free. */
  private long roomBytes() {
    return disk.forNewWork() - waiting.total();
  }

  private long sharedBytes() {
    return disk.host().diskMarginBytes() / 2;
  }

  /** Throws {@link Refused} unless there is disk for what this site's call would store. */
  void admit(String site, Request request) {
    if (request.hasAddInstructions() || request.getReserve().getJobsCount() > 0) {
      if (levelFor(site) != DiskLevel.DISK_LEVEL_ENOUGH) {
        throw refusal(levelFor(site));
      } else if (roomBytes() > 2 * sharedBytes()) {
        taken.clear();
      } else {
        taken.merge(site, (long) request.getSerializedSize(), Long::sum);
      }
    } else if (request.hasWrite() && disk.forUpkeep() <= 0) {
      throw refusal(DiskLevel.DISK_LEVEL_OUT);
    }
  }

  private Refused refusal(DiskLevel level) {
    return Refused.unavailable(shard + " " + describe(level));
  }

  /** For a level at which it refuses something. It follows the shard's name. */
  public static String describe(DiskLevel level) {
    return level == DiskLevel.DISK_LEVEL_OUT
        ? "is out of disk, so payments and new moves wait"
        : "is short of disk, and takes no new job or instruction from the zones that use most";
  }
}
