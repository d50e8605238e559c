package custody.simulator;

import custody.api.AcceptClocksRequest;
import custody.api.AcceptClocksRequest.OverdueSteps;
import custody.api.Caller;
import custody.api.FinalizeRequest;
import custody.api.Request;
import custody.core.Feature;
import custody.core.Key;
import custody.core.log.ShardNote;
import custody.core.log.ZoneClock;
import custody.core.sink.time.Clocks;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;

/**
 * R12: sets, suspends and reboots any number of a shard's machines. No step may then be over a
 * second early. It tells the {@link Timetable} when the manual lets steps be late.
 */
final class ClockFaults {
  private static final long HOUR_MS = 3_600_000;

  /** A second, and the longest that the simulator takes to read every clock. */
  private static final long UNNOTICED_MS = 3500;

  /** How often a shard notes the time. */
  private static final long NOTE_MS = 60_000;

  private static final int SLEW_STEP_MS = 25;

  private final World world;
  private final Dice dice;

  /** The shards whose clocks all moved in their last reboot, so that they misjudge the outage. */
  private final Set<SimulatedSink> misled = new HashSet<>();

  private final Set<SimulatedSink> disturbed = new HashSet<>();
  private boolean healed;

  ClockFaults(World world) {
    this.world = world;
    this.dice = world.dice;
    // Several clocks may now be out by as much as clocks that agree may differ.
    world.timetable.excuseEarly(Clocks.TOLERANCE_MS);
  }

  List<Runnable> kinds() {
    return List.of(
        () -> withShard(this::setClocks),
        () -> withShard(this::setClocks),
        () -> withShard(this::creep),
        () -> withShard(this::suspend),
        () -> withShard(this::reboot));
  }

  private void withShard(Consumer<SimulatedSink> fault) {
    SimulatedSink shard = dice.pick(world.sinks);
    if (!healed && !shard.isRebooting) {
      disturbed.add(shard);
      fault.accept(shard);
    }
  }

  /** One, two or all three, and not quite at once. Most are set right again. */
  private void setClocks(SimulatedSink shard) {
    long aheadMs = anyError();
    int mendMs = dice.percent(75) ? dice.spread(200, 60_000) : Integer.MAX_VALUE / 2;
    for (Machine machine : some(shard)) {
      int lagMs = dice.percent(50) ? 0 : dice.spread(1, 3000);
      later(lagMs, () -> setUnlessRebooting(shard, machine, aheadMs));
      later(lagMs + mendMs, () -> setUnlessRebooting(shard, machine, 0));
    }
  }

  /**
   * Each step is too small to be taken for a jump. Half the time NTP slews as far, ahead or back.
   */
  private void creep(SimulatedSink shard) {
    int stepMs = dice.between(300, 950);
    int everyMs = dice.spread(300, 30_000);
    if (stepMs % 2 == 0) {
      slew(shard, 8 * stepMs, stepMs % 6 == 0 ? -SLEW_STEP_MS : SLEW_STEP_MS);
      return;
    }
    for (int step = 0; step < 8; step++) {
      for (Machine machine : shard.machines) {
        later(
            step * everyMs,
            () -> setUnlessRebooting(shard, machine, machine.wallAheadMs() + stepMs));
      }
    }
  }

  private static boolean isFinalized(SimulatedSink shard) {
    return shard.ledger().totals().getFormat() >= 6;
  }

  private static boolean hasEveryOrigin(SimulatedSink shard) {
    return shard.machines.stream().allMatch(it -> countedMs(shard, it) != 0);
  }

  /** By a twelfth, which is as fast as chrony goes. */
  private void slew(SimulatedSink shard, int leftMs, int stepMs) {
    if (leftMs > 0 && !shard.isRebooting) {
      for (Machine machine : shard.machines) {
        set(shard, machine, machine.wallAheadMs() + stepMs);
        machine.slewMonotonic(stepMs);
      }
      later(12 * SLEW_STEP_MS, () -> slew(shard, leftMs - SLEW_STEP_MS, stepMs));
    }
  }

  private void setUnlessRebooting(SimulatedSink shard, Machine machine, long aheadMs) {
    if (!shard.isRebooting) {
      set(shard, machine, aheadMs);
    }
  }

  private void set(SimulatedSink shard, Machine machine, long aheadMs) {
    world.trace.note("clock %d of %s is %d ms ahead", machine.number, shard.name, aheadMs);
    long stepMs = Math.abs(aheadMs - machine.wallAheadMs());
    world.timetable.onClockSet(stepMs);
    if (!shard.ledger().has(Feature.COUNTED_INSTANTS)) {
      world.timetable.onJumpsConfirmable(stepMs);
    }
    if (stepMs <= UNNOTICED_MS) {
      world.timetable.excuseLate(stepMs);
    }
    machine.setWallAhead(aheadMs);
  }

  private void suspend(SimulatedSink shard) {
    int durationMs = dice.spread(100, 30_000);
    world.timetable.excuseLate(durationMs);
    for (Machine machine : some(shard)) {
      world.trace.note("machine %d of %s is suspended", machine.number, shard.name);
      if (durationMs % 2 == 0) {
        machine.sleep();
      } else {
        machine.suspend();
      }
      later(durationMs, machine::resume);
    }
  }

  /** Only once the shard has noted every clock, so that it is known what it can tell afterwards. */
  private void reboot(SimulatedSink shard) {
    if (shard.leader() == null || !hasNotedEveryClock(shard)) {
      return;
    }
    List<Machine> rebooted = some(shard);
    long byMs = dice.percent(30) ? 0 : anyError();
    int outageMs = dice.spread(100, 20_000);
    world.trace.note("%d machines of %s reboot", rebooted.size(), shard.name);
    shard.isRebooting = true;
    shard.depose().loop().kill();
    for (Machine machine : rebooted) {
      machine.reboot();
      set(shard, machine, machine.wallAheadMs() + byMs);
    }
    if (rebooted.size() == shard.machines.size()) {
      world.trace.reachIf(Math.abs(byMs) > HOUR_MS, Rarity.REBOOTED_WITH_WRONG_CLOCKS);
      world.timetable.excuseLate(byMs == 0 ? 0 : NOTE_MS + 70_000);
    }
    if (rebooted.size() > 1) {
      excuseUntoldTime(world, shard);
    }
    if (byMs != 0 && rebooted.size() == shard.machines.size()) {
      misled.add(shard);
    } else {
      misled.remove(shard);
    }
    later(outageMs, shard::elect);
    if (dice.percent(75)) {
      long boots = bootsOf(shard);
      later(outageMs + dice.spread(200, 30_000), () -> mend(shard, rebooted, byMs, boots));
    }
    awaitEveryClock(shard);
    if (!isFinalized(shard)) {
      excuseAnUncountedOutage(shard, shard.note().getElapsedMs());
    }
  }

  /**
   * A recovery reboots every machine. It also loses the shard's last notes of its clocks, so any
   * clock that was ever set may mislead it.
   */
  void onRecovered(SimulatedSink shard) {
    shard.isRebooting = true;
    if (disturbed.contains(shard)) {
      misled.add(shard);
      world.timetable.excuseLate(NOTE_MS + 70_000);
    }
    awaitEveryClock(shard);
  }

  /**
   * An outage may be short by as much as a clock has leapt since some zone was last told the time.
   */
  static void excuseUntoldTime(World world, SimulatedSink shard) {
    long untoldMs =
        shard.note().getZoneClocksList().stream().mapToLong(ZoneClock::getUntoldMs).max().orElse(0);
    world.timetable.excuseLate(Math.min(untoldMs, NOTE_MS + 70_000));
  }

  /** Not during a later reboot, after which the shard could not tell the two apart. */
  private void mend(SimulatedSink shard, List<Machine> rebooted, long byMs, long boots) {
    if (boots == bootsOf(shard)) {
      rebooted.forEach(machine -> set(shard, machine, machine.wallAheadMs() - byMs));
    }
  }

  private static long bootsOf(SimulatedSink shard) {
    return shard.machines.stream().mapToLong(Machine::boot).sum();
  }

  /** Before format 6, the outage is left out if no zone's leader counts from the last note. */
  private void excuseAnUncountedOutage(SimulatedSink shard, long notedMs) {
    world.time.after(
        500,
        () -> {
          if (!world.timetable.doesAnyZoneCount(shard.name, notedMs)) {
            world.timetable.excuseLate(world.time.nowMs());
          } else if (!hasEveryOrigin(shard)) {
            excuseAnUncountedOutage(shard, notedMs);
          }
        });
  }

  private void awaitEveryClock(SimulatedSink shard) {
    later(
        500,
        () -> {
          shard.isRebooting = !hasEveryOrigin(shard);
          if (shard.isRebooting) {
            awaitEveryClock(shard);
          }
        });
  }

  private static boolean hasNotedEveryClock(SimulatedSink shard) {
    return shard.machines.stream()
        .allMatch(it -> !it.isSuspended() && Math.abs(countedMs(shard, it) - it.wallMs()) < 100);
  }

  /** The date by the machine's monotonic clock and the shard's log, or 0. */
  private static long countedMs(SimulatedSink shard, Machine machine) {
    ShardNote note = shard.store().get(Key.of('w'), ShardNote.parser());
    return note == null
        ? 0
        : note.getProcessesList().stream()
            .filter(it -> it.getId() == machine.process() && it.hasOriginMs())
            .mapToLong(it -> machine.monotonicMs() + it.getOriginMs() + note.getOffsetMs())
            .findFirst()
            .orElse(0);
  }

  /**
   * The clocks end up right, or else all wrong alike. A little later the operator accepts them,
   * which changes nothing unless the shard doubts them.
   */
  void stop() {
    healed = true;
    for (SimulatedSink shard : world.sinks) {
      List<Long> errors = shard.machines.stream().map(Machine::wallAheadMs).sorted().toList();
      long agreedMs = shard.isRebooting || dice.percent(30) ? errors.get(1) : 0;
      for (Machine machine : shard.machines) {
        machine.resume();
        set(shard, machine, agreedMs);
      }
      shard.isRebooting = false;
      world.time.after(2000, () -> accept(shard, OverdueSteps.OVERDUE_STEPS_UNSPECIFIED));
    }
  }

  /** As the runbook says: the operator chooses only if the shard asks for that. */
  private void accept(SimulatedSink shard, OverdueSteps overdue) {
    var request = AcceptClocksRequest.newBuilder().setOverdue(overdue);
    var operator = new Caller(shard.name, Caller.Role.OPERATOR, "ada");
    new Call(world, shard, operator, Request.newBuilder().setAcceptClocks(request).build())
        .then(reply -> {
          if (reply.getRefusal().getMessage().contains("--overdue")) {
            accept(shard, misled.contains(shard) ? OverdueSteps.POSTPONE : OverdueSteps.PAY);
          } else if (reply.getRefusal().getMessage().contains("`custody finalize sink` first")) {
            var first = Request.newBuilder().setFinalize(FinalizeRequest.getDefaultInstance());
            new Call(world, shard, operator, first.build())
                .then(_ -> world.time.after(500, () -> accept(shard, overdue)));
          } else if (reply.hasRefusal()) {
            world.time.after(500, () -> accept(shard, overdue));
          } else {
            world.trace.reachIf(reply.getAcceptClocks().getAheadMs() != 0, Rarity.CLOCKS_ACCEPTED);
            world.time.after(2000, shard::expectRightDates);
          }
        });
  }

  private long anyError() {
    long sizeMs = dice.spread(100, 10_000_000) * (dice.percent(30) ? 3000L : 1);
    return dice.percent(50) ? sizeMs : -sizeMs;
  }

  private List<Machine> some(SimulatedSink shard) {
    var machines = new ArrayList<>(shard.machines);
    for (int spared = dice.between(0, 2); spared > 0; spared--) {
      machines.remove(dice.pick(machines));
    }
    return machines;
  }

  private void later(int delayMs, Runnable action) {
    world.time.after(
        delayMs,
        () -> {
          if (!healed) {
            action.run();
          }
        });
  }
}
