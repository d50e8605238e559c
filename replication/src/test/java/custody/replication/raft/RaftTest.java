package custody.replication.raft;

import static custody.replication.raft.World.ELECTION_TICKS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import custody.replication.raft.World.Run;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Each subtle race as a script. {@link World} checks the promises throughout. */
class RaftTest {
  private final World world = new World(1, 3);

  @Test
  void followersLearnOfACommitWithoutWaitingForAHeartbeat() {
    world.awaitLeader().propose();
    world.settle();
    assertThat(world.runs()).allMatch(run -> run.appliedIndex() == 2);
  }

  @Test
  void aFrozenLeaderAnswersNoReadAndCommitsNothing() {
    Run frozen = world.awaitLeader();
    Run other = world.followers().getFirst();
    world.isolate(frozen.number);
    for (int i = 0; i < ELECTION_TICKS; i++) {
      other.raft.tick();
      world.runs().stream()
          .filter(run -> !run.equals(frozen))
          .forEach(run -> run.raft.onHungUp(frozen.self));
      world.settle();
    }
    world.heal();
    int before = world.committed.size();
    var answered = new AtomicBoolean();
    assertThat(List.of(frozen, other)).allMatch(Run::leads);
    frozen.propose();
    frozen.read(() -> answered.set(true));
    world.pass(ELECTION_TICKS);
    assertThat(answered).isFalse();
    assertThat(frozen.leads()).isFalse();
    assertThat(world.committed).hasSize(before);
  }

  @Test
  void aLeaderWithoutAMajorityStepsDown() {
    Run leader = world.awaitLeader();
    world.isolate(leader.number);
    world.pass(2 * ELECTION_TICKS + 2);
    assertThat(leader.leads()).isFalse();
  }

  @Test
  void aReplicaThatCannotHearTheLeaderDoesNotDeposeIt() {
    Run leader = world.awaitLeader();
    Run deaf = world.followers().getFirst();
    long term = leader.raft.term();
    world.cut = packet -> packet.from().equals(leader) && packet.to().equals(deaf);
    world.pass(10 * ELECTION_TICKS);
    world.heal();
    world.pass(ELECTION_TICKS);
    assertThat(world.runs()).allMatch(run -> run.raft.term() == term);
  }

  @Test
  void aLeaderThatHangsUpIsReplacedWellWithinTheTimeout() {
    Run leader = world.awaitLeader();
    world.crash(leader.number);
    world.runs().forEach(run -> run.raft.onHungUp(leader.self));
    world.pass(3);
    assertThat(world.hasLeader()).isTrue();
  }

  @Test
  void aHandoverCommitsWhatWasProposedAndNeedsNoTimeout() {
    Run leader = world.awaitLeader();
    leader.propose();
    leader.raft.retire();
    leader.propose();
    world.settle();
    assertThat(world.committed).filteredOn(record -> record.hasCommand()).hasSize(1);
    assertThat(leader.leads()).isFalse();
    assertThat(world.hasLeader()).isTrue();
  }

  @Test
  void aWipedReplicaHelpsElectNobodyWhoLacksWhatItAcknowledged() {
    Run a = world.awaitLeader();
    Run b = world.followers().getFirst();
    Run c = world.followers().getLast();
    world.isolate(c.number);
    world.write();
    world.crash(a.number);
    world.wipe(b.number);
    world.heal();
    Run wiped = world.start(b.number);
    world.pass(20 * ELECTION_TICKS);
    assertThat(world.hasLeader()).isFalse();
    assertThat(wiped.raft.waitingFor()).contains("an answer from replica " + a.number);
    world.start(a.number);
    world.write();
  }

  @Test
  void aFloorBindsAfterItsSourceHasGone() {
    Run a = world.awaitLeader();
    Run b = world.followers().getFirst();
    Run c = world.followers().getLast();
    world.isolate(c.number);
    world.write();
    world.wipe(b.number);
    world.cut = packet -> packet.message().hasAppend();
    Run wiped = world.start(b.number);
    world.await("it has a floor", () -> wiped.raft.waitingFor().contains("catch up"));
    world.crash(a.number);
    world.heal();
    world.pass(20 * ELECTION_TICKS);
    assertThat(world.hasLeader()).isFalse();
  }

  @Test
  void aFloorCoversWhatItAcknowledged() {
    Run leader = world.awaitLeader();
    Run b = world.followers().getFirst();
    world.cut = packet -> packet.message().hasAppend() && !packet.to().equals(b);
    leader.propose();
    world.settle();
    world.wipe(b.number);
    Run wiped = world.start(b.number);
    world.runs().forEach(wiped::link);
    world.settle();
    assertThat(wiped.raft.waitingFor()).contains("entry 2 of term");
  }

  @Test
  void oneOfFiveRejoinsByAFreshEntryWhileAnotherIsDown() {
    var five = new World(1, 5);
    List<Run> followers = five.followers();
    five.crash(followers.getFirst().number);
    five.wipe(followers.getLast().number);
    Run wiped = five.start(followers.getLast().number);
    five.await("it has rejoined", () -> wiped.raft.waitingFor().isEmpty());
    assertThat(five.seen).contains("fresh entry");
  }

  @Test
  void oneOfThreeWaitsWhileAnotherIsDownUntilItIsVouchedFor() {
    List<Run> followers = world.followers();
    followers.forEach(follower -> world.crash(follower.number));
    Run restarted = world.start(followers.getLast().number);
    world.pass(20 * ELECTION_TICKS);
    assertThat(world.hasLeader()).isFalse();
    assertThat(restarted.raft.waitingFor()).contains("vouch");
    restarted.raft.vouch();
    world.write();
  }

  @Test
  void aBlankMajorityWaitsAndVouchingKeepsWhatIsLeft() {
    world.write();
    world.crash(3);
    world.wipe(1);
    world.wipe(2);
    IntStream.of(1, 2, 3).forEach(world::start);
    world.pass(20 * ELECTION_TICKS);
    assertThat(world.runs()).allMatch(run -> run.raft.waitingFor().contains("most replicas"));
    world.run(1).raft.vouch();
    world.run(2).raft.vouch();
    world.pass(20 * ELECTION_TICKS);
    assertThat(world.hasLeader()).isFalse();
    world.run(3).raft.vouch();
    assertThat(world.awaitLeader().number).isEqualTo(3);
  }

  @Test
  void aChangeFailsIfARecruitNeverAnswers() {
    var done = new CompletableFuture<Void>();
    Run leader = world.awaitLeader();
    leader.raft.changeMembers(World.members(IntStream.of(1, 2, 3, 4)), done);
    world.write();
    world.pass(61 * ELECTION_TICKS);
    assertThatThrownBy(() -> done.getNow(null)).hasMessageContaining("replica 4 at r4 does not");
    assertThat(leader.raft.voters()).hasSize(3);
  }

  @Test
  void aLeaderThatIsRemovedHandsOver() {
    Run leader = world.awaitLeader();
    var done = new CompletableFuture<Void>();
    world.start(4);
    var others = World.members(IntStream.of(1, 2, 3, 4).filter(n -> n != leader.number));
    leader.raft.changeMembers(others, done);
    world.await("it has handed over", done::isCompletedExceptionally);
    var resumed = new CompletableFuture<Void>();
    world.awaitLeader().raft.changeMembers(others, resumed);
    world.write();
    assertThat(resumed).isCompleted();
    assertThat(world.awaitLeader().raft.voters()).hasSameElementsAs(others);
  }
}
