package custody.core.sink;

import custody.api.DiskLevel;
import custody.api.Request;
import custody.core.DiskRoom;
import custody.core.Refused;
import custody.core.sink.live.Inboxes;

/**
 * Keeps a shard's disks from filling, whether with inboxes, payments, or entries that wait for the
 * off-site log. Records are always taken, so every move that has begun can end.
 */
public record SinkRoom(String shard, DiskRoom disk, Inboxes inboxes) {
  /** Zones hear it, so they refuse a create at once, and begin no move that would add records. */
  DiskLevel level() {
    // A step stores its instructions again, long before their inbox's disk comes free.
    if (disk.forNewWork() > inboxes.waitingBytes()) {
      return DiskLevel.DISK_LEVEL_ENOUGH;
    }
    return disk.forUpkeep() > 0 ? DiskLevel.DISK_LEVEL_SHORT : DiskLevel.DISK_LEVEL_OUT;
  }

  /** Throws {@link Refused} unless there is disk for what the call would store. */
  void check(Request request) {
    DiskLevel level = level();
    boolean isNewWork = request.hasAddInstructions() || request.getReserve().getJobsCount() > 0;
    if (isNewWork
        ? level != DiskLevel.DISK_LEVEL_ENOUGH
        : request.hasWrite() && level == DiskLevel.DISK_LEVEL_OUT) {
      throw Refused.unavailable(shard + " " + describe(level));
    }
  }

  /** For a level at which it refuses something. It follows the shard's name. */
  public static String describe(DiskLevel level) {
    return level == DiskLevel.DISK_LEVEL_OUT
        ? "is out of disk, so payments and new moves wait"
        : "is short of disk, and takes no new job or instruction";
  }
}
