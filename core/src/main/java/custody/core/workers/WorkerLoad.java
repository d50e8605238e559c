package custody.core.workers;

import static com.google.common.base.Verify.verify;

import custody.api.Inventory;
import java.util.List;

/** How full one worker is, in bytes of {@link custody.api.Footprint}. */
final class WorkerLoad {
  /** Jobs are spread as if a worker that states no room had this much. */
  private static final long USUAL_ROOM_BYTES = 700L << 20;

  private static final long MOST_BYTES = 1L << 48;
  private static final int REPORTS_FOOTPRINTS = 3;

  private long roomBytes;
  private long placedBytes;
  private long startedBytes;

  /** By how much its states have outgrown what the zone has set aside for each. */
  private long grownBytes;

  /** For jobs that it was chosen for, in commands that have yet to be applied. */
  private long promisedBytes;

  private long newlyPromisedBytes;

  boolean statesRoom() {
    return roomBytes > 0;
  }

  long roomBytes() {
    return roomBytes;
  }

  long usedBytes() {
    return Math.max(0, placedBytes + grownBytes);
  }

  /** What is left of this share of its room, once promises are kept. */
  long freeBytes(int percent) {
    return statesRoom() ? roomBytes / 100 * percent - usedBytes() - promisedBytes : MOST_BYTES;
  }

  boolean canPlace(long bytes) {
    return !statesRoom() || usedBytes() + bytes <= roomBytes;
  }

  /** How full it would be with so many bytes more. */
  double shareWith(long bytes) {
    return (double) (usedBytes() + promisedBytes + bytes)
        / (statesRoom() ? roomBytes : USUAL_ROOM_BYTES);
  }

  void setRoom(Inventory inventory) {
    roomBytes = Math.clamp(inventory.getRoomBytes(), 0, MOST_BYTES);
  }

  /** Call this only while the worker has obeyed every order, so that both count the same jobs. */
  void setUsed(Inventory inventory) {
    grownBytes =
        statesRoom() ? Math.clamp(inventory.getUsedBytes(), 0, MOST_BYTES) - startedBytes : 0;
    if (inventory.getProtocol() >= REPORTS_FOOTPRINTS) {
      // A job that has yet to be replayed will take the rest of its room.
      grownBytes = Math.max(0, grownBytes);
    }
  }

  void promise(long bytes) {
    promisedBytes += bytes;
    newlyPromisedBytes += bytes;
  }

  void withdraw(long bytes) {
    promisedBytes = Math.max(0, promisedBytes - bytes);
    newlyPromisedBytes = Math.max(0, newlyPromisedBytes - bytes);
  }

  /** Forgets what was promised before the last call, since a command may have been refused. */
  void expirePromises() {
    promisedBytes = Math.min(promisedBytes, newlyPromisedBytes);
    newlyPromisedBytes = 0;
  }

  void onPlaced(long bytes) {
    placedBytes += bytes;
    promisedBytes = Math.max(0, promisedBytes - bytes);
  }

  /** No job counts as started until it is listed. */
  void onListBegun() {
    startedBytes = 0;
  }

  void onStarted(long bytes) {
    startedBytes += bytes;
  }

  /** A job that has started takes so much more, which an inventory may have shown already. */
  void onResized(long moreBytes) {
    placedBytes += moreBytes;
    startedBytes += moreBytes;
    grownBytes = Math.max(0, grownBytes - Math.max(0, moreBytes));
  }

  void onRemoved(long bytes, boolean started) {
    placedBytes -= bytes;
    startedBytes -= started ? bytes : 0;
  }

  void checkInvariants(List<Placement> own) {
    verify(
        placedBytes == own.stream().mapToLong(it -> it.bytes).sum(),
        "a worker's used room equals the footprints of its jobs");
    verify(
        startedBytes == own.stream().filter(Placement::isStarted).mapToLong(it -> it.bytes).sum(),
        "a worker's started bytes equal the footprints of its started jobs");
  }
}
