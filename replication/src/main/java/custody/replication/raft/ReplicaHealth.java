package custody.replication.raft;

import custody.replication.proto.Capacity;
import custody.replication.proto.Condition;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/** How fit this replica is to lead: how much time it loses, and which other sites it hears. */
final class ReplicaHealth {
  /** A replica that loses this share of its time is slow. */
  static final double SLOW = 1.0 / 3;

  /** An heir to a slow leader loses this many times less of its time. */
  static final int MARGIN = 4;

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

  /** A thread that has hardly run says little about how long it must wait to. */
  private static final double LEAST_WORKING = 0.001;

  /** Longer than a burst of moves lasts. */
  private static final int LASTING_TICKS = 80;

  /** So that every wait which contention lengthens still ends. */
  private static final double MOST_SLOWDOWN = 20;

  private static final long NEVER = Long.MAX_VALUE;

  private final Map<String, Long> heardAt = new HashMap<>();
  private final Set<String> unreported = new HashSet<>();
  private final Set<String> missed = new HashSet<>();
  private long now;
  private double stallTicks;
  private double stalled;
  private double delayTicks;
  private double delayed;
  private double workingNow;
  private double working;
  private double waitingNow;
  private double waiting;
  private double lastingSlowdown = 1;

  /** As much of that as came with the stalls. Waits from before they began excuse none. */
  private double waitingInStalls;

  private long leftAt;
  private double heirSlowdown = 1;
  private double lostOnLeaving;
  private double stalledByOffice;
  private boolean wantsTurn;
  private int equipment;
  private Capacity capacity = Capacities.UNMEASURED;
  private boolean isOutOfDisk;
  private boolean isInLeadersCity;
  private long untriedAt = WARM_TICKS;

  void onStall(double ticks) {
    stallTicks += ticks;
  }

  void onDelay(double ticks) {
    delayTicks += ticks;
  }

  void onHeard(String site) {
    heardAt.put(site, now);
    unreported.add(site);
    onReached(site);
  }

  void onReached(String site) {
    missed.remove(site);
  }

  void onCpu(double workingShare, double waitingShare) {
    workingNow = workingShare;
    waitingNow = waitingShare;
  }

  void setEquipment(int equipment) {
    this.equipment = equipment;
  }

  Capacity capacity() {
    return capacity;
  }

  void setCapacity(Capacity capacity) {
    this.capacity = capacity;
    isOutOfDisk &= isShortOfDisk();
  }

  private boolean isShortOfDisk() {
    return capacity.getFreeDiskBytes() < Raft.LEAST_FREE_BYTES;
  }

  /**
   * If no majority has disk, the site needs this replica, and refuses all the work that it can. But
   * one that has stopped and fallen behind would fill what is left by catching up.
   */
  void onDiskOfMajority(boolean hasDisk, boolean isBehind) {
    isOutOfDisk = isShortOfDisk() && (hasDisk || (isOutOfDisk && isBehind));
  }

  boolean isOutOfDisk() {
    return isOutOfDisk;
  }

  void setInLeadersCity(boolean isThere) {
    isInLeadersCity = isThere;
  }

  /** Above 0 if the other replica's settings make it the better leader, and 0 if neither is. */
  int advantageOf(Condition other) {
    return other.getEquipment() == equipment
        ? Boolean.compare(other.getInLeadersCity(), isInLeadersCity)
        : other.getEquipment() - equipment;
  }

  /** Nobody else remembers that it then failed to win, or to keep the lead. */
  void onInvited() {
    untriedAt = now + RECORD_TICKS;
  }

  void askForTurn() {
    wantsTurn = true;
  }

  /** One turn for each start, so that a replica which cannot lead is not tried again and again. */
  void onLeading() {
    wantsTurn = false;
  }

  /** It hands over to a replica with that slowdown, while deaf to these sites. */
  void onLeaving(double slowdown, Set<String> unheard) {
    heirSlowdown = slowdown;
    lostOnLeaving = lost(slowdown) >= SLOW ? lost(slowdown) : 0;
    missed.addAll(unheard);
    leftAt = NEVER;
  }

  /** On a slow machine this comes long after it began to leave. */
  void onDeposed() {
    leftAt = Math.min(leftAt, now);
  }

  void tick() {
    stalled = average(stalled, stallTicks);
    double late = Math.max(delayTicks, stallTicks);
    delayed = average(delayed, late);
    // Quicker, since work that was done before a shortage would excuse the waits in it.
    double weight = weight(late, MEMORY_TICKS / 2);
    working += (workingNow - working) * weight;
    waiting += (waitingNow - waiting) * weight;
    waitingInStalls = Math.min(stalled, waitingInStalls + (waitingNow - waitingInStalls) * weight);
    lastingSlowdown += (slowdown() - lastingSlowdown) * weight(late, LASTING_TICKS);
    delayTicks = 0;
    stallTicks = 0;
    now++;
    if (now - leftAt == MEMORY_TICKS && lost(heirSlowdown) < RECOVERED * lostOnLeaving) {
      // It recovered as soon as it was relieved, so the work made it slow, and would do so again.
      stalledByOffice = lostOnLeaving / 2;
    } else if (now - leftAt == RECORD_TICKS) {
      stalledByOffice = 0;
      missed.clear();
    }
  }

  private static double average(double share, double lostTicks) {
    double lost = Math.min(lostTicks, LONGEST_STALL_TICKS);
    return share + (lost / (1 + lost) - share) * weight(lost, MEMORY_TICKS);
  }

  private static double weight(double lostTicks, int memoryTicks) {
    return -Math.expm1(-(1 + Math.min(lostTicks, LONGEST_STALL_TICKS)) / memoryTicks);
  }

  /** The share of its recent time in which its thread had work, and did not run. */
  double delayed() {
    return delayed;
  }

  /**
   * How many seconds it takes to get one of CPU. Unlike the time that it loses, this does not fall
   * with its work, so an idle follower's can stand beside a busy leader's.
   */
  double slowdown() {
    return Math.min(MOST_SLOWDOWN, 1 + waiting / Math.max(LEAST_WORKING, working));
  }

  /** As {@link #slowdown}, but it takes seconds to rise. */
  double lastingSlowdown() {
    return Math.min(lastingSlowdown, slowdown());
  }

  /**
   * The share of its time that it loses, and would not on a machine with that slowdown. A thread
   * that waits for a core waits about as long again for others that do: for locks, and for syncs.
   */
  double lost(double otherSlowdown) {
    double shared = Math.min(waitingInStalls, (otherSlowdown - 1) * working);
    return Math.max(0, stalled - shared) + Math.max(0, waiting - MARGIN * otherSlowdown * working);
  }

  /** Whether another replica would probably lead better. */
  boolean isIll() {
    return stalled >= SLOW || !missed.isEmpty() || isOutOfDisk;
  }

  long silentTicks(String site) {
    return now - heardAt.getOrDefault(site, 0L);
  }

  /** Whether it names a site's replicas, and not its workers. */
  static boolean isSite(String party) {
    return !party.contains(" ");
  }

  boolean hearsAnySiteWithin(long ticks) {
    return heardAt.entrySet().stream()
        .anyMatch(it -> isSite(it.getKey()) && now - it.getValue() < ticks);
  }

  /** For the leader. Each site that was heard is reported once. */
  Condition report() {
    var report =
        Condition.newBuilder()
            .setStalledPercent((int) (100 * Math.max(stalled, stalledByOffice)))
            .setWaitPercent((int) (100 * (slowdown() - 1)))
            .addAllHeard(unreported)
            .setMissed(missed.size())
            .setEquipment(equipment)
            .setCapacity(capacity)
            .setOutOfDisk(isOutOfDisk)
            .setInLeadersCity(isInLeadersCity)
            .setUntried(now >= untriedAt)
            .setWantsTurn(wantsTurn && now >= WARM_TICKS)
            .build();
    unreported.clear();
    return report;
  }
}
