package custody.transport.coded;

import java.util.Comparator;
import java.util.TreeSet;

/**
 * Gives the uplink to one link at a time, so that a message crosses at the uplink's whole rate. The
 * link whose piece has the earliest deadline goes first. A deadline is a count of the bytes that
 * all links have sent.
 */
final class Turns {
  /** A piece is due in this many times what it would take, if the waiting links shared evenly. */
  private static final int SLACK = 2;

  private static final int BACKGROUND_SLACK = 16;

  /** What has this deadline or a later one gets only the turns that nothing else wants. */
  private static final long NEVER = Long.MAX_VALUE / 2;

  /** A link's place in the line. */
  static final class Place {
    private final Runnable onFirst;
    private long deadline;
    private long serial;
    private long unsentBytes;
    private long spareBytes;

    /** The action has its link flushed soon. */
    Place(Runnable onFirst) {
      this.onFirst = onFirst;
    }
  }

  private final TreeSet<Place> line =
      new TreeSet<>(
          Comparator.<Place>comparingLong(it -> it.deadline).thenComparingLong(it -> it.serial));
  private long serials;
  private long sentBytes;

  /** The count of the link that last had a spare turn, as that turn began. */
  private long spareBytes;

  private long unsentBytes;

  /**
   * A short piece overtakes a long one, but none waits for ever. The rest of a message for which a
   * job is stopped is due as if its link sent alone, so that it gets most of the uplink.
   */
  long deadlineOf(int pieceBytes, Priority priority, boolean isRest) {
    long links = size() + 1L;
    return sentBytes
        + pieceBytes
            * (priority == Priority.SPARE ? BACKGROUND_SLACK * links : isRest ? 1 : SLACK * links);
  }

  /** Joins the line, or moves in it. Returns whether the place is now the first. */
  boolean await(Place place, long deadline) {
    if (place.serial == 0 || place.deadline != deadline) {
      boolean wasFirst = remove(place);
      place.deadline = deadline;
      place.serial = ++serials;
      line.add(place);
      unsentBytes += place.unsentBytes;
      if (wasFirst && line.first() != place) {
        line.first().onFirst.run();
      }
    }
    return line.first() == place;
  }

  /** The same for a turn that nothing else wants. Links get equal bytes in those. */
  boolean awaitSpare(Place place) {
    place.spareBytes = Math.max(place.spareBytes, spareBytes);
    return await(place, NEVER + place.spareBytes);
  }

  void onSpareTurn(Place place, int bytes) {
    spareBytes = place.spareBytes;
    place.spareBytes += bytes;
  }

  void leave(Place place) {
    if (remove(place) && !line.isEmpty()) {
      line.first().onFirst.run();
    }
  }

  /** Returns whether it was the first. */
  private boolean remove(Place place) {
    if (place.serial == 0) {
      return false;
    }
    boolean wasFirst = line.first() == place;
    line.remove(place);
    unsentBytes -= place.unsentBytes;
    place.serial = 0;
    return wasFirst;
  }

  void setUnsent(Place place, long bytes) {
    unsentBytes += place.serial == 0 ? 0 : bytes - place.unsentBytes;
    place.unsentBytes = bytes;
  }

  /** Of the links in the line. What a cut or a narrow route holds up delays no other link. */
  long unsentBytes() {
    return unsentBytes;
  }

  void onSent(int bytes) {
    sentBytes += bytes;
  }

  int size() {
    return line.size();
  }
}
