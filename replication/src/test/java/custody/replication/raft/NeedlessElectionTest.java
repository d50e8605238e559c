package custody.replication.raft;

import static custody.replication.raft.World.ELECTION_TICKS;
import static org.assertj.core.api.Assertions.assertThat;

import custody.replication.raft.World.Run;
import java.util.List;
import org.junit.jupiter.api.Test;

/** One follower that has timed out deposes no leader whom a majority hears. */
class NeedlessElectionTest {
  private final World world = new World(1, 3).calm();
  private final Run leader = world.awaitLeader();
  private final Run hasty = world.followers().getFirst();
  private final Run other = world.followers().getLast();
  private final long term = leader.raft.term();

  @Test
  void aStalledFollowerReadsItsLeadersHeartbeatsBeforeItActsOnAnOldGrant() {
    stallTheLeaderUntilAPreVoteBegins();
    world.stall(hasty);
    world.settle();
    world.wake(leader);
    world.pass(3);
    assertThat(other.raft.leader()).isEqualTo(leader.self);

    world.wake(hasty);

    world.write();
    assertThat(world.runs()).extracting(it -> it.raft.term()).containsOnly(term);
  }

  /** The majority had lost its leader for a whole timeout, and a term cannot be taken back. */
  @Test
  void aLeaderThatWakesOnlyOnceATermHasBegunIsSoonSucceeded() {
    stallTheLeaderUntilAPreVoteBegins();
    while (hasty.raft.term() == term) {
      world.deliver(world.packets.removeFirst());
    }
    List<World.Packet> canvass = List.copyOf(world.packets);
    world.packets.clear();
    world.stall(hasty);
    world.wake(leader);
    world.pass(3);
    assertThat(other.raft.leader()).isEqualTo(leader.self);

    world.packets.addAll(canvass);
    world.wake(hasty);
    world.pass(ELECTION_TICKS);

    assertThat(world.runs()).filteredOn(Run::leads).hasSize(1);
    assertThat(world.runs()).extracting(it -> it.raft.term()).containsOnly(term + 2);
  }

  @Test
  void aFollowerThatIsCopyingKeepsHearingItsLeaderAndSoEncouragesNoRival() {
    world.isolate(other.number);
    world.write();
    leader.compact();
    world.copiesFinish = false;
    world.heal();
    world.pass(2 * ELECTION_TICKS);

    world.cut = it -> it.to().equals(hasty) && it.message().hasAppend();
    for (int round = 0; round < 20; round++) {
      // Far less than a timeout.
      world.stall(leader);
      world.pass(3);
      world.wake(leader);
      world.pass(ELECTION_TICKS + round);
    }

    assertThat(world.runs()).extracting(it -> it.raft.term()).containsOnly(term);
  }

  private void stallTheLeaderUntilAPreVoteBegins() {
    world.stall(leader);
    while (world.packets.stream().noneMatch(it -> it.from().equals(hasty))) {
      other.raft.tick();
      hasty.raft.tick();
    }
  }
}
