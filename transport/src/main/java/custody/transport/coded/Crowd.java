package custody.transport.coded;

import custody.api.RecentLeast;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/** What the links of one process share: the backlogs that leave and enter it, losses and memory. */
public final class Crowd {
  /** For what all receivers hold. Each may have as much as is still free, so none gets it all. */
  static final long ROOM = 3L * Receiver.ROOM;

  private static final long REMEMBERED_US = 500_000;
  private static final long SLICE_US = 50_000;

  private static final long LEAST_REMEMBERED_US = 120_000;

  /**
   * A backlog counts after its last datagram for as long as it had lasted. If brief ones counted
   * for longer, a crowd's small shares would make a backlog of every routine message, and so keep
   * the crowd alive.
   */
  private record Spell(long beganAt, long lastAt) {
    boolean isOver(long now) {
      return now - lastAt > Math.clamp(lastAt - beganAt, LEAST_REMEMBERED_US, REMEMBERED_US);
    }
  }

  final LossModel.History losses = new LossModel.History();

  /** When the next paced datagram may go, on any link. They take turns, each at its own rate. */
  double freeAt;

  private final Set<Sender> leaving = new HashSet<>();
  private final Map<Receiver, Spell> entering = new HashMap<>();
  private final RecentLeast negatedSliceBytes = new RecentLeast(REMEMBERED_US, 0);
  private long sliceEndsAt;
  private long sliceBytes;
  private long freeWeight = ROOM;

  /** Whether they have lost next to nothing, of a thousand datagrams or more. */
  public boolean isClean() {
    return losses.share(1, 1) < 0.001;
  }

  long freeWeight() {
    return freeWeight;
  }

  void hold(long weight) {
    freeWeight -= weight;
  }

  void setLeaving(Sender sender, boolean hasBacklog) {
    if (hasBacklog) {
      leaving.add(sender);
    } else {
      leaving.remove(sender);
    }
  }

  int leaving() {
    return leaving.size();
  }

  void onEntering(Receiver receiver, int bytes, long now) {
    Spell earlier = entering.get(receiver);
    entering.put(receiver, new Spell(earlier == null ? now : earlier.beganAt, now));
    if (now >= sliceEndsAt) {
      sliceEndsAt = now + SLICE_US;
      sliceBytes = 0;
    }
    sliceBytes += bytes;
    negatedSliceBytes.add(-sliceBytes, now);
  }

  /** It has sent a shard with no backlog behind it, so the next one begins a new spell. */
  void onCaughtUp(Receiver receiver) {
    entering.remove(receiver);
  }

  /** The highest rate at which backlogs have lately entered, in bytes a millisecond. */
  int peakIntake() {
    return (int) (-negatedSliceBytes.get() * 1000 / SLICE_US);
  }

  int entering(long now) {
    entering.values().removeIf(spell -> spell.isOver(now));
    return entering.size();
  }
}
