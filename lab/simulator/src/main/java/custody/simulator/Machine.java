package custody.simulator;

import custody.core.log.ClockAdjustments;
import custody.core.log.ClockReading;
import java.util.ArrayList;
import java.util.List;

/** The machine of one of a shard's replicas: its two clocks, its boot and its replica's process. */
final class Machine {
  private static final int MACHINES = 3;

  final int number;

  private final Timeline time;
  private final List<Loop> leaders = new ArrayList<>();
  private long wallAheadMs;
  private long monotonicAheadMs;
  private long slewedMs;
  private long sleptMs;
  private boolean knowsItSleeps;
  private long boots;
  private long starts;
  private long suspendedSinceMs = -1;

  private Machine(Timeline time, int number) {
    this.time = time;
    this.number = number;
    this.monotonicAheadMs = (number - 1) * 1_000_000_000L;
  }

  static List<Machine> ofOneShard(Timeline time) {
    return List.of(new Machine(time, 0), new Machine(time, 1), new Machine(time, 2));
  }

  long wallMs() {
    return World.START_OF_TIME_MS + runningMs() + wallAheadMs;
  }

  long monotonicMs() {
    return runningMs() + monotonicAheadMs;
  }

  private long runningMs() {
    return isSuspended() ? suspendedSinceMs : time.nowMs();
  }

  long process() {
    return 1 + number + MACHINES * starts;
  }

  long boot() {
    return 1 + number + MACHINES * boots;
  }

  ClockReading.Builder read() {
    return ClockReading.newBuilder()
        .setTimeMs(wallMs())
        .setMonotonicMs(monotonicMs())
        .setAdjustments(adjustments())
        .setProcess(process())
        .setBoot(boot());
  }

  ClockAdjustments adjustments() {
    return ClockAdjustments.newBuilder()
        .setMonotonicMs(monotonicMs())
        .setSlewedMs(slewedMs)
        .setSuspendedMs(sleptMs)
        .build();
  }

  /** By how much its wall clock is ahead of the true time. */
  long wallAheadMs() {
    return wallAheadMs;
  }

  void setWallAhead(long ms) {
    wallAheadMs = ms;
  }

  void jumpMonotonic(long ms) {
    monotonicAheadMs += ms;
  }

  /** NTP moves the monotonic clock together with the wall clock, which the caller sets. */
  void slewMonotonic(long ms) {
    monotonicAheadMs += ms;
    slewedMs += ms;
  }

  /** The leader stops whenever this machine does. */
  void run(Loop leader) {
    leaders.removeIf(Loop::isKilled);
    leaders.add(leader);
    leader.setSuspended(isSuspended());
  }

  void restartProcess() {
    starts++;
  }

  void reboot() {
    leaders.forEach(Loop::kill);
    resume();
    restartProcess();
    boots++;
    monotonicAheadMs = -time.nowMs();
  }

  boolean isSuspended() {
    return suspendedSinceMs >= 0;
  }

  /** Its kernel knows of this suspension, as it does not of a hypervisor's. */
  void sleep() {
    suspend();
    knowsItSleeps = true;
  }

  void suspend() {
    suspendedSinceMs = runningMs();
    leaders.forEach(it -> it.setSuspended(true));
  }

  /** Its monotonic clock has missed the time in between, and its wall clock makes up for that. */
  void resume() {
    if (isSuspended()) {
      monotonicAheadMs -= time.nowMs() - suspendedSinceMs;
      sleptMs += knowsItSleeps ? time.nowMs() - suspendedSinceMs : 0;
      knowsItSleeps = false;
      suspendedSinceMs = -1;
      leaders.forEach(it -> it.setSuspended(false));
    }
  }
}
