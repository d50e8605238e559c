package custody.transport.coded;

import custody.api.RecentLeast;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/**
 * What the links of one process share: its uplink, the backlogs that leave and enter it, losses and
 * memory.
 */
public final class Crowd {
  /** For what all receivers hold. Each may have as much as is still free, so none gets it all. */
  static final long ROOM = 3L * CodedReceiver.ROOM;

  private static final long BURSTS_REMEMBERED_US = 10_000_000;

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

  final Proof proof = new Proof();

  final Uplink uplink = new Uplink(losses);

  private final Set<CodedSender> leaving = new HashSet<>();
  private final Map<CodedReceiver, Spell> entering = new HashMap<>();
  private final RecentLeast negatedSliceBytes = new RecentLeast(REMEMBERED_US, 0);
  private long sliceEndsAt;
  private long sliceBytes;
  private long burstyAt = -BURSTS_REMEMBERED_US;
  private long freeWeight = ROOM;

  /**
   * Whether packets may go to the kernel in rows, which saves a third of the sender's work. A
   * filter or queue on this machine would drop a whole row, parity and all. So rows are for links
   * that lose next to nothing, and for fast backlogs until their losses come in bursts.
   */
  public boolean allowsRows(long now) {
    if (losses.lasting().burst(1, 3) > 2) {
      burstyAt = now;
    }
    boolean isFast =
        uplink.rate(now) > CongestionControl.FIRST_RATE && now - burstyAt > BURSTS_REMEMBERED_US;
    return isFast || losses.share(1, 1) < 0.001;
  }

  /**
   * What waits for the uplink.
   *
   * @param unsent leaves out messages in the background
   * @param isThreadFull whether the thread that sends, and not the uplink, limits the rate
   */
  public record UplinkLoad(CodedLink.Unsent unsent, boolean isThreadFull) {}

  public UplinkLoad uplinkLoad(long now) {
    long bytesPerSecond = (long) (1e6 * uplink.rate(now) * Path.usefulShare(losses.share(0, 1)));
    return new UplinkLoad(
        new CodedLink.Unsent(uplink.turns.unsentBytes(), bytesPerSecond), uplink.isThreadFull());
  }

  long freeWeight() {
    return freeWeight;
  }

  void hold(long weight) {
    freeWeight -= weight;
  }

  void setLeaving(CodedSender sender, boolean hasBacklog) {
    if (hasBacklog) {
      leaving.add(sender);
    } else {
      leaving.remove(sender);
    }
  }

  int leaving() {
    return leaving.size();
  }

  void onEntering(CodedReceiver receiver, int bytes, long now) {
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
  void onCaughtUp(CodedReceiver receiver) {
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
