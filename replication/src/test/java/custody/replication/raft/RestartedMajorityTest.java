package custody.replication.raft;

import static custody.replication.raft.World.ELECTION_TICKS;
import static org.assertj.core.api.Assertions.assertThat;

import custody.replication.proto.Position;
import custody.replication.raft.World.Run;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Only a new leader checks for a restore, so no term may outlast the restart of a majority. */
class RestartedMajorityTest {
  private final World world = new World(1, 3).calm();
  private final Run leader = world.awaitLeader();
  private final long term = leader.raft.term();
  private final List<Integer> others = world.followers().stream().map(run -> run.number).toList();

  /** The other two elect a leader and commit an entry. They are then restored, and forget both. */
  private void restoreBehindAFrozenLeader() {
    world.write();
    Position backedUp = leader.disk.last();
    List<MemoryStore> backups = others.stream().map(it -> world.disk(it).durablePart()).toList();
    world.stall(leader);
    world.write();
    for (int i = 0; i < others.size(); i++) {
      world.replaceDisk(others.get(i), backups.get(i));
    }
    world.forgetAfter(backedUp);
    // What was sent to it in the meantime is lost.
    world.isolate(leader.number);
    world.wake(leader);
    world.heal();
    assertThat(leader.leads()).isTrue();
    others.forEach(world::start);
  }

  @Test
  void aLeaderThatWasFrozenDuringARestoreMustBeElectedAgain() {
    restoreBehindAFrozenLeader();
    world.write();
    assertThat(world.committed.getLast().getTerm()).isGreaterThan(term);
  }

  @Test
  void soMustOneThatWakesJustAfterTheOthersWereVouchedFor() {
    restoreBehindAFrozenLeader();
    world.cut = _ -> true;
    others.forEach(number -> world.run(number).raft.vouch());
    world.pass(2);
    // The two cannot elect each other.
    world.cut = packet -> !packet.from().equals(leader) && !packet.to().equals(leader);
    world.write();
    assertThat(world.committed.getLast().getTerm()).isGreaterThan(term);
  }

  @Test
  void followersThatRestartInTurnCauseNoElection() {
    for (int number : others) {
      world.crash(number);
      world.start(number);
      world.pass(2 * ELECTION_TICKS);
      world.write();
    }
    assertThat(world.committed.getLast().getTerm()).isEqualTo(term);
  }
}
