package custody.simulator;

import custody.core.Host;
import custody.core.Leader;
import custody.core.log.Entry;
import custody.core.term.Lane;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * One leader of a site, from its election until its process notices that it is over. In between it
 * may have been deposed, and then it goes on sending and proposing, but commits nothing.
 */
abstract class Term implements Host {
  /** A prime, or work that reads the clock in pairs might never see it move between the two. */
  private static final int CLOCK_READS_PER_MS = 31;

  private static final int JOBS_CHECKED_PER_TURN = 32;

  final World world;
  final long number;
  private final SimulatedSite<?> site;
  private final Queue<Entry> uncommitted = new ArrayDeque<>();
  private final Timeline.Lane commits;
  private final Loop loop;
  private final LateWork lateWork;
  private long monotonicSkewMs;
  private long wallSkewMs;
  private @Nullable Queue<Runnable> spareWork;
  private boolean deposed;
  private boolean workTakesTime;
  private long clockReads;
  private int turnsAskedFor;
  private long turns;

  Term(World world, SimulatedSite<?> site, long number) {
    this.world = world;
    this.site = site;
    this.number = number;
    this.commits = world.time.new Lane();
    this.loop = new Loop(world.time, this::endTurn);
    this.lateWork = new LateWork(world, loop);
    this.monotonicSkewMs = world.dice.between(-1_000_000_000, 1_000_000_000);
  }

  abstract Leader leader();

  /** How many jobs the leader has in memory. */
  abstract int countActiveJobs();

  void start() {
    tick();
  }

  Loop loop() {
    return loop;
  }

  boolean isDeposed() {
    return deposed;
  }

  /** Returns the entries that it had proposed in vain, or so it seems. */
  List<Entry> depose() {
    deposed = true;
    return List.copyOf(uncommitted);
  }

  int countTurnsAskedFor() {
    return turnsAskedFor;
  }

  void jumpClocks(long monotonicMs, long wallMs) {
    monotonicSkewMs += monotonicMs;
    wallSkewMs += wallMs;
    world.timetable.onJumpsConfirmable(Math.max(0, wallMs));
  }

  /** Time otherwise stands still within a turn. From now on, work that watches the clock ends. */
  void letWorkTakeTime() {
    workTakesTime = true;
  }

  @Override
  public long monotonicMs() {
    if (workTakesTime && ++clockReads % CLOCK_READS_PER_MS == 0) {
      monotonicSkewMs++;
    }
    return world.time.nowMs() + monotonicSkewMs;
  }

  @Override
  public long wallMs() {
    return World.START_OF_TIME_MS + world.time.nowMs() + wallSkewMs;
  }

  @Override
  public void propose(Entry entry) {
    uncommitted.add(entry);
    site.onProposal();
    commits.after(
        site.quorumDelayMs() + world.core.spendOn(site.name, entry),
        () -> whileLeading(() -> site.commit(uncommitted.remove(), leader()::apply)));
  }

  @Override
  public void afterBarrier(Runnable action) {
    // What the majority confirmed stays confirmed, however late the leader hears of it.
    world.time.after(
        site.quorumDelayMs(),
        () -> {
          if (!deposed) {
            loop.run(action);
          }
        });
  }

  @Override
  public void aside(Supplier<Runnable> work) {
    Runnable then = work.get();
    world.time.after(1, () -> loop.run(then));
  }

  /** As if input never paused. Slices of backlogs join this queue, until it is null again. */
  void withholdSpareTime(@Nullable Queue<Runnable> waiting) {
    spareWork = waiting;
  }

  @Override
  public void inSpareTime(Runnable slice) {
    if (spareWork != null) {
      spareWork.add(slice);
    } else if (world.runsSpareWorkLate) {
      lateWork.inSpareTime(slice);
    } else {
      slice.run();
    }
  }

  @Override
  public void encryptAside(Supplier<Runnable> work) {
    if (world.runsSpareWorkLate) {
      lateWork.encryptAside(work);
    } else {
      aside(work);
    }
  }

  @Override
  public void askForTurn() {
    turnsAskedFor++;
    world.time.after(0, () -> loop.run(() -> {}));
  }

  /** A check visits every job, so a leader of thousands is checked in fewer of its turns. */
  private void endTurn() {
    leader().flush();
    if (++turns % (1 + countActiveJobs() / JOBS_CHECKED_PER_TURN) == 0) {
      leader().checkInvariants();
    }
  }

  @Override
  public void askForTurnAfter(long ms) {
    world.time.after(ms, () -> loop.run(() -> {}));
  }

  @Override
  public double lastingSlowdown() {
    return world.core.lastingSlowdown();
  }

  @Override
  public double cpuWaitShare() {
    return world.core.waitShare(site.name);
  }

  @Override
  public long freeDiskBytes() {
    return site.disk.freeBytes();
  }

  @Override
  public long diskMarginBytes() {
    return site.disk.marginBytes();
  }

  private void whileLeading(Runnable action) {
    loop.run(() -> {
      if (!deposed) {
        action.run();
      }
    });
  }

  private void tick() {
    loop.run(() -> {
      leader().tick();
      world.time.after(world.tickMs, this::tick);
    });
  }
}
