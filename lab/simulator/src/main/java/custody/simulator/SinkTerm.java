package custody.simulator;

import com.google.protobuf.ByteString;
import custody.api.HeadsConfirmation;
import custody.core.Setting;
import custody.core.log.ClockAdjustments;
import custody.core.log.ClockReading;
import custody.core.sink.SinkLeader;
import custody.core.sink.SinkState;
import custody.core.sink.archive.ArchiveFiles;
import custody.core.sink.time.Clocks;
import java.util.List;
import java.util.Set;

/** One leader of a shard, and how it reaches the clocks of its two followers. */
class SinkTerm extends Term implements Clocks {
  private static final int NOBODY = -1;

  private final SimulatedSink site;
  private final SinkLeader leader;
  private final Machine machine;
  private final List<Machine> followers;

  /** The one whose clocks {@link #setWrongClock} changes. */
  private final Machine wrong;

  private final long process;
  private final long firstSkewMs;
  private int downReplica = NOBODY;

  SinkTerm(World world, SimulatedSink site, long number, SinkState state, Machine machine) {
    super(world, site, number);
    this.site = site;
    this.machine = machine;
    this.followers = site.machines.stream().filter(it -> !it.equals(machine)).toList();
    this.wrong = world.dice.pick(site.machines);
    this.process = machine.process();
    this.firstSkewMs = super.monotonicMs() - world.time.nowMs();
    machine.run(loop());
    this.leader =
        new SinkLeader(
            state,
            site.federation(),
            this,
            this,
            ArchiveFiles.NONE,
            ByteString.copyFromUtf8(site.name + number));
    leader.setWriteOffSilenceMs(Setting.WRITE_OFF_SILENCE_MS.in(world.settings));
    // Simulated replicas have no TLS keys. Only when a signature is given out is simulated.
    leader.signWith(_ ->
        HeadsConfirmation.newBuilder().setSignature(ByteString.copyFromUtf8(site.name)).build());
    if (site.offsite != null) {
      leader.shipTo(site.offsite.reachedFrom(loop()));
    } else if (site.waivesOffsiteLog) {
      leader.forgetOffsiteLog();
    }
  }

  @Override
  SinkLeader leader() {
    return leader;
  }

  @Override
  int countActiveJobs() {
    return 0;
  }

  /** Sets every other clock of the shard right. */
  void setWrongClock(long byMs) {
    world.trace.note("clock %d of %s is %d ms ahead", wrong.number, site.name, byMs);
    site.machines.forEach(it -> it.setWallAhead(it.equals(wrong) ? byMs : 0));
  }

  void shiftEveryClock(long byMs) {
    site.machines.forEach(it -> it.setWallAhead(it.wallAheadMs() + byMs));
  }

  void stopFollower() {
    stop(world.dice.pick(followers));
  }

  /** Leaves no majority that agrees, if the wrong clock is far enough out. */
  void stopRightFollower() {
    stop(wrong.equals(followers.getFirst()) ? followers.getLast() : followers.getFirst());
  }

  private void stop(Machine follower) {
    downReplica = follower.number;
    world.trace.note("replica %d of %s is down", downReplica, site.name);
  }

  boolean isDown(Machine machine) {
    return machine.number == downReplica;
  }

  void startFollower() {
    downReplica = NOBODY;
  }

  /** Always of the same machine, so that a majority's monotonic clocks never jump ahead. */
  @Override
  void jumpClocks(long monotonicMs, long wallMs) {
    site.machines.getFirst().jumpMonotonic(monotonicMs);
    site.machines.forEach(it -> it.setWallAhead(it.number == 0 ? wallMs : 0));
  }

  @Override
  public long monotonicMs() {
    long workedMs = super.monotonicMs() - world.time.nowMs() - firstSkewMs;
    return machine.monotonicMs() + workedMs;
  }

  @Override
  public ClockAdjustments clockAdjustments() {
    return machine.adjustments();
  }

  @Override
  public long wallMs() {
    return machine.wallMs();
  }

  @Override
  public Set<Integer> replicas() {
    return Set.of(followers.getFirst().number, followers.getLast().number);
  }

  @Override
  public int replica() {
    return machine.number;
  }

  @Override
  public long process() {
    return process;
  }

  @Override
  public long boot() {
    return machine.boot();
  }

  @Override
  public void ask(long round) {
    for (Machine follower : followers) {
      if (follower.number != downReplica && !world.dice.percent(1)) {
        world.time.after(oneWayMs(), () -> answer(follower, round));
      }
    }
  }

  private void answer(Machine follower, long round) {
    if (!follower.isSuspended()) {
      ClockReading answer = follower.read().setRound(round).build();
      world.time.after(oneWayMs(), () -> loop().run(() -> leader.onClock(follower.number, answer)));
    }
  }

  private int oneWayMs() {
    return world.dice.between(0, site.quorumDelayMs() / 2);
  }
}
