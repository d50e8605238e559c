package custody.replication.raft;

import static custody.replication.raft.World.ELECTION_TICKS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Two old disks are a minority of five, and a majority of the three that they remember. */
class GrownGroupTest {
  private static final int SUSPEND_TICKS = 40 * ELECTION_TICKS;
  private static final int LONG = 30 * ELECTION_TICKS;

  private final World world = new World(1, 3, SUSPEND_TICKS).calm();

  @ParameterizedTest(name = "the third was suspended: {0}")
  @ValueSource(booleans = {true, false})
  void theyWaitForTheReplicasThatTheDescriptionHasGained(boolean wasSuspended) {
    world.crash(3);
    world.pass(wasSuspended ? 2 * SUSPEND_TICKS : 0);
    List<MemoryStore> old = List.of(world.disk(1).durablePart(), world.disk(2).durablePart());
    List.of(4, 5).forEach(world::start);
    changeTo(5);
    world.write();
    int entries = world.committed.size();

    List.of(4, 5).forEach(world::crash);
    List.of(1, 2).forEach(number -> world.replaceDisk(number, old.get(number - 1)));
    IntStream.rangeClosed(1, wasSuspended ? 2 : 3).forEach(world::start);
    world.pass(LONG);
    assertThat(world.run(1).raft.waitingFor()).contains("replica 4", "replica 5");

    IntStream.rangeClosed(3, 5).forEach(world::start);
    world.write();
    world.await("it has caught up", () -> world.run(1).appliedIndex() > entries);
  }

  @Test
  void soDoTheyIfTheGroupHadFiveOnlyOnItsWayToOtherThree() {
    world.crash(3);
    List<MemoryStore> old = List.of(world.disk(1).durablePart(), world.disk(2).durablePart());
    List.of(4, 5).forEach(world::start);
    changeTo(5);
    world.listed = World.members(IntStream.of(1, 4, 5));

    List.of(4, 5).forEach(world::crash);
    List.of(1, 2).forEach(number -> world.replaceDisk(number, old.get(number - 1)));
    List.of(1, 2, 3).forEach(world::start);

    assertAllWaitFor(4, 5);
  }

  /** Replica 2 missed the change, and of the two that stored it only one is still a member. */
  @Test
  void oneOldDiskAndARemovedReplicaThatWasEmptiedWaitForItsSuccessor() {
    world.crash(2);
    MemoryStore old = world.disk(1).durablePart();
    world.start(4);
    changeTo(IntStream.of(1, 2, 4));
    world.write();

    world.crash(4);
    world.replaceDisk(1, old);
    world.wipe(3);
    List.of(1, 2, 3).forEach(world::start);

    assertAllWaitFor(4);
  }

  private void assertAllWaitFor(int... newcomers) {
    int entries = world.committed.size();
    world.pass(LONG);
    assertThat(List.of(1, 2, 3))
        .allSatisfy(it -> assertThat(world.run(it).raft.waitingFor()).contains("replica 4"));

    IntStream.of(newcomers).forEach(world::start);
    world.write();
    world.await("it has caught up", () -> world.run(1).appliedIndex() > entries);
  }

  @Test
  void theSuccessorOfAReplicaThatIsStillWholeHoldsUpNoStart() {
    world.listed = World.members(IntStream.of(1, 2, 4));
    restartThree();
    world.write();
  }

  @Test
  void oneNewcomerThatWasNeverStartedHoldsUpNoStart() {
    world.listed = World.members(IntStream.rangeClosed(1, 4));
    restartThree();
    world.write();
  }

  @Test
  void twoThatNeverJoinedNeedOnlyAnswer() {
    world.listed = World.members(IntStream.rangeClosed(1, 5));
    restartThree();
    List.of(4, 5).forEach(world::start);
    world.write();
  }

  @Test
  void nobodyWaitsForRemovedReplicasThatAnOldDescriptionLists() {
    List.of(4, 5).forEach(world::start);
    changeTo(5);
    changeTo(3);
    List.of(4, 5).forEach(world::crash);
    world.listed = World.members(IntStream.rangeClosed(1, 5));
    restartThree();
    world.write();
  }

  private void restartThree() {
    List.of(1, 2, 3).forEach(world::crash);
    List.of(1, 2, 3).forEach(world::start);
  }

  private void changeTo(int size) {
    changeTo(IntStream.rangeClosed(1, size));
  }

  private void changeTo(IntStream numbers) {
    world.listed = World.members(numbers);
    world.await(
        "the members have changed",
        () -> {
          world.awaitLeader().raft.changeMembers(world.listed, new CompletableFuture<>());
          world.pass(ELECTION_TICKS);
          return Set.copyOf(world.membership().getVotersList()).equals(world.listed);
        });
  }
}
