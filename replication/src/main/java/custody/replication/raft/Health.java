package custody.replication.raft;

import custody.replication.proto.Condition;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/** How fit this replica is to lead: how much time it loses, and which other sites it hears. */
final class Health {
  /** A replica that loses this share of its time is slow. */
  static final double SLOW = 1.0 / 3;

  /** The share is an average over about this long. */
  private static final int MEMORY_TICKS = 30;

  /** So that it takes four stalls to be slow. One long one is a pause, which followers time out. */
  private static final double LONGEST_STALL_TICKS = 4;

  /** With no new stalls, the share falls to about half of this within its memory. */
  private static final double RECOVERED = 0.7;

  /** For this long, the reason that it gave up leading counts against it. */
  private static final int RECORD_TICKS = 6000;

  /** A replica that has just started is cold, and may not stay up. */
  private static final int WARM_TICKS = 300;

  /** Connections that are made this close together are one spell of connecting. */
  private static final int CONNECTING_TICKS = 60;

  private final Map<String, Long> heardAt = new HashMap<>();
  private final Set<String> unreported = new HashSet<>();
  private final Set<String> missed = new HashSet<>();
  private long now;
  private long connectingUntil;
  private double stallTicks;
  private double stalled;
  private double delayTicks;
  private double delayed;
  private long leftAt;
  private double stalledOnLeaving;
  private double stalledByOffice;
  private boolean wantsTurn;

  void onStall(double ticks) {
    stallTicks += ticks;
  }

  void onDelay(double ticks) {
    delayTicks += ticks;
  }

  void onHeard(String site) {
    heardAt.put(site, now);
    unreported.add(site);
    missed.remove(site);
  }

  void onConnecting() {
    connectingUntil = now + CONNECTING_TICKS;
  }

  boolean isConnecting() {
    return now < connectingUntil;
  }

  void askForTurn() {
    wantsTurn = true;
  }

  /** One turn for each start, so that a replica which cannot lead is not tried again and again. */
  void onLeading() {
    wantsTurn = false;
  }

  /** It hands over, while deaf to these sites. */
  void onLeaving(Set<String> unheard) {
    leftAt = now;
    stalledOnLeaving = isSlow() ? stalled : 0;
    missed.addAll(unheard);
  }

  void tick() {
    stalled = average(stalled, stallTicks);
    delayed = average(delayed, Math.max(delayTicks, stallTicks));
    delayTicks = 0;
    stallTicks = 0;
    now++;
    if (now - leftAt == MEMORY_TICKS && stalled < RECOVERED * stalledOnLeaving) {
      // It recovered as soon as it was relieved, so the work made it slow, and would do so again.
      stalledByOffice = stalledOnLeaving / 2;
    } else if (now - leftAt == RECORD_TICKS) {
      stalledByOffice = 0;
      missed.clear();
    }
  }

  private static double average(double share, double lostTicks) {
    double lost = Math.min(lostTicks, LONGEST_STALL_TICKS);
    return share + (lost / (1 + lost) - share) * -Math.expm1(-(1 + lost) / MEMORY_TICKS);
  }

  /** The share of its recent time in which its thread had work, and did not run. */
  double delayed() {
    return delayed;
  }

  /** The part of that which its work does not explain. */
  double stalled() {
    return stalled;
  }

  boolean isSlow() {
    return stalled >= SLOW;
  }

  /** Whether another replica would probably lead better. */
  boolean isIll() {
    return isSlow() || !missed.isEmpty();
  }

  long silentTicks(String site) {
    return now - heardAt.getOrDefault(site, 0L);
  }

  boolean hearsAnySiteWithin(long ticks) {
    return heardAt.values().stream().anyMatch(at -> now - at < ticks);
  }

  /** For the leader. Each site that was heard is reported once. */
  Condition report() {
    var report =
        Condition.newBuilder()
            .setStalledPercent((int) (100 * Math.max(stalled, stalledByOffice)))
            .addAllHeard(unreported)
            .setMissed(missed.size())
            .setWantsTurn(wantsTurn && now >= WARM_TICKS)
            .build();
    unreported.clear();
    return report;
  }
}
