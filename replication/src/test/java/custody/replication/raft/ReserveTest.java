package custody.replication.raft;

import static java.util.Comparator.comparingLong;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import custody.replication.raft.World.Run;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;

/** One follower of two gets its entries late, and nothing else waits for that. */
class ReserveTest {
  private final World world = new World(1, 3).calm();
  private final Run leader = world.awaitLeader();
  private final Run reserve;
  private final Run prompt;

  ReserveTest() {
    commit(2);
    List<Run> byLog = world.followers().stream().sorted(comparingLong(Run::appliedIndex)).toList();
    reserve = byLog.getFirst();
    prompt = byLog.getLast();
  }

  @Test
  void theReserveGetsItsEntriesWithTheNextHeartbeat() {
    commit(5);
    assertThat(lag(prompt)).isZero();
    assertThat(lag(reserve)).isGreaterThanOrEqualTo(5);
    world.pass(4);
    assertThat(lag(reserve)).isZero();
  }

  @Test
  void underSteadyLoadTheReserveIsFedFiveTimesASecond() {
    int feeds = 0;
    for (int tick = 0; tick < 200; tick++) {
      long before = reserve.disk.last().getIndex();
      commit(1);
      world.pass(1);
      feeds += reserve.disk.last().getIndex() > before ? 1 : 0;
      assertThat(reserve.raft.leader()).isEqualTo(leader.self);
    }
    assertThat(feeds).isBetween(45, 55);
  }

  @Test
  void aCommitWaitsForNoTickWhenThePromptFollowerStalls() {
    world.stall(prompt);
    commit(3);
    assertThat(lag(reserve)).isZero();
  }

  @Test
  void norDoesARead() {
    var answered = new AtomicBoolean();
    world.stall(prompt);
    leader.read(() -> answered.set(true));
    world.settle();
    assertThat(answered).isTrue();
  }

  @Test
  void onlyTheFirstCommitWaitsForAFollowerThatHasStalled() {
    world.stall(prompt);
    commit(1);
    assertThat(world.seen.remove("late follower")).isTrue();
    commit(40);
    assertThat(world.seen).doesNotContain("late follower");
  }

  @Test
  void theReserveIsNeverFarBehind() {
    for (int entry = 0; entry < 100; entry++) {
      commit(1);
      assertThat(lag(reserve)).isLessThanOrEqualTo(16);
    }
    for (int entry = 0; entry < 10; entry++) {
      leader.raft.propose(leader.raft.term(), ByteString.copyFrom(new byte[300_000]));
      world.settle();
      assertThat(lag(reserve)).isZero();
    }
  }

  @Test
  void whatTheReserveLacksOutlivesTheLeaderAndDelaysNoElection() {
    commit(5);
    long last = leader.appliedIndex();
    world.crash(leader.number);
    reserve.raft.onHungUp(leader.self);
    prompt.raft.onHungUp(leader.self);
    world.settle();
    assertThat(prompt.leads()).isTrue();
    assertThat(reserve.appliedIndex()).isGreaterThan(last);
  }

  /** No tick passes. */
  private void commit(int entries) {
    for (int entry = 0; entry < entries; entry++) {
      long before = leader.appliedIndex();
      leader.propose();
      world.settle();
      assertThat(leader.appliedIndex()).isEqualTo(before + 1);
    }
  }

  private long lag(Run follower) {
    return leader.appliedIndex() - follower.disk.last().getIndex();
  }
}
