package custody.transport.coded;

import com.google.common.collect.Sets;
import custody.api.RecentLeast;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;

/** What the links of one process share: the backlogs that leave and enter it, losses and memory. */
public final class Crowd {
  /** For what all receivers hold. Each may have as much as is still free, so none gets it all. */
  static final long ROOM = 3L * CodedReceiver.ROOM;

  /** With four links, a huge message then has 70% of the uplink. */
  private static final double LENT_SHARE = 0.6;

  private static final double FAST_RATE = 200 * CongestionControl.MBIT;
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

  private record Measured(double rate, long at) {
    boolean isStale(long now) {
      return now - at > CongestionControl.SAMPLE_US;
    }
  }

  final LossModel.History losses = new LossModel.History();

  final Proof proof = new Proof();

  /** Messages in the background wait until then, since others have lately waited for the pace. */
  long busyUntil;

  private final Set<CodedSender> leaving = new HashSet<>();
  private final Map<CodedReceiver, Spell> entering = new HashMap<>();
  private final RecentLeast negatedSliceBytes = new RecentLeast(REMEMBERED_US, 0);
  private long sliceEndsAt;
  private long sliceBytes;
  private final Set<Path> sending = new LinkedHashSet<>();
  private final Map<CongestionControl, Measured> arrivals = new LinkedHashMap<>();
  private Measured allArrivals = new Measured(0, 0);
  private Measured nearest = new Measured(0, -CongestionControl.SAMPLE_US);
  private long nearestFeedbackUs;
  private long burstyAt = -BURSTS_REMEMBERED_US;
  private long freeWeight = ROOM;

  /**
   * Whether packets may go to the kernel in rows, which saves a third of the sender's work. A
   * filter or queue on this machine would drop a whole row, parity and all. So rows are for links
   * that lose next to nothing, and for fast backlogs until their losses come in bursts.
   */
  public boolean allowsRows(long now) {
    boolean isFast = arrivalRate(now) > FAST_RATE && now - burstyAt > BURSTS_REMEMBERED_US;
    return isFast || losses.share(1, 1) < 0.001;
  }

  long freeWeight() {
    return freeWeight;
  }

  void hold(long weight) {
    freeWeight -= weight;
  }

  void onSending(Path path) {
    sending.add(path);
  }

  /**
   * By how much this link must divide its rate. The links that are sending big messages at this
   * moment take equal turns, but each lends part of its turn to those that have a huge message.
   */
  double sharers(Path path, long now) {
    sending.removeIf(other -> !other.isSending(now));
    Set<Path> links = Sets.union(sending, Set.of(path));
    int count = links.size();
    double borrowersRate = 0;
    double lendersRate = 0;
    for (Path link : links) {
      if (link.borrows(now)) {
        borrowersRate += link.wholeRate(now);
      } else {
        lendersRate += link.wholeRate(now);
      }
    }
    if (borrowersRate == 0) {
      return count;
    }
    // No link sends faster than it would alone, so a slow one borrows little.
    double lentRate = Math.min(LENT_SHARE * lendersRate, (count - 1) * borrowersRate);
    return count / (path.borrows(now) ? 1 + lentRate / borrowersRate : 1 - lentRate / lendersRate);
  }

  void onArrivals(CongestionControl link, double rate, long now) {
    if (losses.lasting().burst(1, 3) > 2) {
      burstyAt = now;
    }
    arrivals.put(link, new Measured(rate, now));
    arrivals.values().removeIf(it -> it.isStale(now));
    allArrivals = new Measured(arrivals.values().stream().mapToDouble(Measured::rate).sum(), now);
  }

  /** Keeps the rate that rests on the newest news, which is usually the nearest link's. */
  void onRate(double rate, long feedbackUs, long now) {
    if (nearest.isStale(now) || now - feedbackUs >= nearest.at - nearestFeedbackUs) {
      nearest = new Measured(rate, now);
      nearestFeedbackUs = feedbackUs;
    }
  }

  /** Zero if no link has lately judged its rate. */
  double nearestRate(long now) {
    return nearest.isStale(now) ? 0 : nearest.rate;
  }

  /** The rate at which all of its backlogs have lately arrived. */
  private double arrivalRate(long now) {
    return allArrivals.isStale(now) ? 0 : allArrivals.rate;
  }

  double meanArrivalRate() {
    return allArrivals.rate / Math.max(1, arrivals.size());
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
