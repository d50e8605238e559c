package custody.simulator;

import com.google.protobuf.ByteString;
import custody.core.Committed;
import custody.core.MemoryStore;
import custody.core.log.ClockReading;
import custody.core.log.Command;
import custody.core.log.Entry;
import custody.core.sink.Ledger;
import custody.core.sink.Shard;
import custody.core.sink.SinkState;
import custody.promises.Promise;

/** A replica of the real sink. It plays the part of the server's {@code SinkMachine}. */
final class SinkReplica extends Replica<SinkTerm> {
  private final ReplicatedSink site;
  private final Machine machine;
  private final Shard shard;
  private SinkState state;

  SinkReplica(ReplicatedSink site, int number) {
    super(site, number);
    this.site = site;
    this.machine = site.sink.machines.get(number - 1);
    this.shard = Shard.named(site.name);
    this.state = new SinkState(shard, new Ledger(new MemoryStore()));
    machine.restartProcess();
  }

  @Override
  void open(MemoryStore rows) {
    state = new SinkState(shard, new Ledger(rows));
  }

  @Override
  void follow(Committed entry) {
    state.apply(entry);
  }

  @Override
  void onApplied() {
    state.ledger().warmUp();
    Promise.NO_FALSE_ALARM.require(
        site.isOnBackup() || !isCondemned(), "replica %d has halted on true data", number);
  }

  @Override
  boolean isWarm() {
    return !state.ledger().lacksProcess(machine.process());
  }

  @Override
  public boolean isCondemned() {
    return !state.ledger().history().halted().isEmpty();
  }

  @Override
  public boolean condemns(ByteString command) {
    return Committed.parse(command).commands().stream().anyMatch(Command::hasJudgeMark);
  }

  @Override
  SinkTerm lead(long inTerm) {
    return site.sink.feedDatabaseFrom(new Leading());
  }

  private final class Leading extends SinkTerm {
    /** Its number seeds its secret, so it is not Raft's term, which a restore can repeat. */
    Leading() {
      super(site.world, site.sink, site.countLeader(), state, machine);
    }

    @Override
    public void propose(Entry entry) {
      SinkReplica.this.propose(entry);
    }

    @Override
    public void afterBarrier(Runnable action) {
      SinkReplica.this.afterBarrier(this, action);
    }

    @Override
    public void ask(long round) {
      for (int other : Outages.allBut(SinkReplica.this.number)) {
        site.tell(SinkReplica.this.number, other, follower -> answer(follower, round));
      }
    }

    private void answer(SinkReplica follower, long round) {
      ClockReading reading = follower.machine.read().setRound(round).build();
      site.tell(
          follower.number,
          SinkReplica.this.number,
          _ -> loop().run(() -> leader().onClock(follower.machine.number, reading)));
    }
  }
}
