package custody.replication.raft;

import static custody.replication.raft.World.ELECTION_TICKS;
import static org.assertj.core.api.Assertions.assertThat;

import custody.replication.proto.Position;
import custody.replication.raft.World.Run;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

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

  /** The big number is as if that backup had been vouched for before. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1, 5, 1_000_000})
  void itMustBeElectedAgainHoweverManyTermsTheyForgot(int terms) {
    Run frozen = vouchBehindALaterLeader(terms);
    long frozenTerm = frozen.raft.term();

    world.cut = packet -> !packet.from().equals(frozen) && !packet.to().equals(frozen);
    world.write();

    assertThat(world.committed.getLast().getTerm()).isGreaterThan(frozenTerm);
  }

  private Run vouchBehindALaterLeader(int terms) {
    Run frozen = restoreBehindALaterLeader(terms);
    others.forEach(number -> world.run(number).raft.vouch());
    return frozen;
  }

  /**
   * Returns a leader that was elected so many terms after the backup, and is still cut off. The
   * other two have been restored.
   */
  private Run restoreBehindALaterLeader(int terms) {
    world.write();
    List<MemoryStore> backups = others.stream().map(it -> world.disk(it).durablePart()).toList();
    world.isolate(leader.number);
    // Its log is now the longest, so it wins the next election.
    leader.propose();
    world.settle();
    world.runs().forEach(run -> world.crash(run.number));
    world.heal();
    MemoryStore disk = world.disk(leader.number);
    disk.save(disk.state().toBuilder().setTerm(term + terms).build());
    Run frozen = world.start(leader.number);
    others.forEach(world::start);
    assertThat(world.awaitLeader()).isSameAs(frozen);

    world.isolate(frozen.number);
    for (int i = 0; i < others.size(); i++) {
      world.replaceDisk(others.get(i), backups.get(i));
      world.start(others.get(i));
    }
    return frozen;
  }

  @Test
  void aFrozenLeaderCommitsNothingWithARestoredReplicaThatWasNotVouchedFor() {
    Run frozen = restoreBehindALaterLeader(1_000_000);
    long frozenTerm = frozen.raft.term();
    Run vouched = world.run(others.getFirst());
    vouched.raft.vouch();

    world.cut = packet -> List.of(packet.from(), packet.to()).containsAll(List.of(frozen, vouched));
    world.write();

    assertThat(world.committed.getLast().getTerm()).isGreaterThan(frozenTerm);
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
