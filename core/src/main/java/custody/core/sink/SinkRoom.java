package custody.core.sink;

import custody.api.Request;
import custody.core.DiskRoom;
import custody.core.Refused;

/**
 * Keeps a shard's disks from filling, whether with inboxes, payments, or entries that wait for the
 * off-site log. Records are always taken, so every move that has begun can end.
 */
record SinkRoom(String shard, DiskRoom disk) {
  /** Throws {@link Refused} unless there is disk for what the call would store. */
  void check(Request request) {
    boolean isNewWork = request.hasAddInstructions() || request.getReserve().getJobsCount() > 0;
    if (isNewWork && disk.forNewWork() < request.getSerializedSize()) {
      throw Refused.unavailable(shard + " is short of disk, and takes no new job or instruction");
    } else if (request.hasWrite() && disk.forUpkeep() < request.getSerializedSize()) {
      throw Refused.unavailable(shard + " is out of disk, so payments wait");
    }
  }
}
