package custody.simulator;

import com.google.protobuf.ByteString;
import custody.api.Federation;
import custody.core.Leader;
import custody.core.Setting;
import custody.core.log.ClockReading;
import custody.core.sink.ArchiveFiles;
import custody.core.sink.Clocks;
import custody.core.sink.SinkLeader;
import custody.core.sink.SinkState;
import java.util.List;
import java.util.Set;

/** One leader of a shard, and the clocks of its two followers. One of the three may be wrong. */
final class SinkTerm extends Term implements Clocks {
  private static final int LEADER = 0;
  private static final int NOBODY = -1;
  private static final List<Integer> FOLLOWERS = List.of(1, 2);

  private final SimulatedSink site;
  private final SinkLeader leader;
  private final int wrongReplica;
  private long wrongByMs;
  private int downReplica = NOBODY;

  SinkTerm(World world, SimulatedSink site, long number, SinkState state, Federation federation) {
    super(world, site, number);
    this.site = site;
    this.wrongReplica = world.dice.between(LEADER, FOLLOWERS.size());
    this.leader =
        new SinkLeader(
            state,
            federation,
            this,
            this,
            ArchiveFiles.NONE,
            ByteString.copyFromUtf8(site.name + number));
    leader.setWriteOffSilenceMs(Setting.WRITE_OFF_SILENCE_MS.in(world.settings));
    if (site.offsite != null) {
      leader.shipTo(site.offsite.reachedFrom(loop()));
    }
  }

  @Override
  Leader leader() {
    return leader;
  }

  void setWrongClock(long byMs) {
    world.trace.note("clock %d of %s is %d ms ahead", wrongReplica, site.name, byMs);
    wrongByMs = byMs;
  }

  void shiftEveryClock(long byMs) {
    super.jumpClocks(0, byMs);
  }

  void stopFollower() {
    stop(world.dice.pick(FOLLOWERS));
  }

  /** Leaves no majority that agrees, if the wrong clock is far enough out. */
  void stopRightFollower() {
    stop(wrongReplica == 1 ? 2 : 1);
  }

  private void stop(int follower) {
    downReplica = follower;
    world.trace.note("replica %d of %s is down", downReplica, site.name);
  }

  void startFollower() {
    downReplica = NOBODY;
  }

  @Override
  void jumpClocks(long monotonicMs, long wallMs) {
    super.jumpClocks(monotonicMs, 0);
    setWrongClock(wallMs);
  }

  @Override
  public long wallMs() {
    return read(LEADER);
  }

  @Override
  public Set<Integer> replicas() {
    return Set.copyOf(FOLLOWERS);
  }

  @Override
  public long process() {
    return site.process(LEADER);
  }

  @Override
  public void ask(long round) {
    for (int replica : FOLLOWERS) {
      if (replica != downReplica && !world.dice.percent(1)) {
        world.time.after(oneWayMs(), () -> answer(replica, round));
      }
    }
  }

  private void answer(int replica, long round) {
    ClockReading answer =
        ClockReading.newBuilder()
            .setRound(round)
            .setTimeMs(read(replica))
            .setProcess(site.process(replica))
            .setMonotonicMs(world.time.nowMs())
            .build();
    world.time.after(oneWayMs(), () -> loop().run(() -> leader.onClock(replica, answer)));
  }

  private int oneWayMs() {
    return world.dice.between(0, site.quorumDelayMs() / 2);
  }

  private long read(int replica) {
    return super.wallMs() + (replica == wrongReplica ? wrongByMs : 0);
  }
}
