package custody.replication.raft;

import static org.assertj.core.api.Assertions.assertThat;

import custody.replication.proto.Capacity;
import custody.replication.raft.World.Run;
import org.junit.jupiter.api.Test;

/** A replica with less disk than the others stops storing entries before that is full. */
class SmallDiskTest {
  private static final int SECOND = 20;
  private static final long LITTLE = 100 << 20;
  private static final long AMPLE = 1L << 40;

  private final World world = new World(1, 3).calm();
  private final Run first = world.awaitLeader();
  private final Run small = world.followers().getFirst();

  @Test
  void aFollowerTakesNoEntriesSaysWhyAndCatchesUpOnceItHasRoom() {
    leave(LITTLE, small);
    long stored = small.appliedIndex();

    writeForSeconds(5);
    assertThat(small.appliedIndex()).isEqualTo(stored);
    assertThat(small.raft.waitingFor()).contains("disk");
    assertThat(first.raft.pinnedAfter()).as("the log that is kept for it").isGreaterThan(stored);

    leave(AMPLE, small);
    assertThat(small.appliedIndex()).isEqualTo(first.appliedIndex());
    assertThat(small.raft.waitingFor()).isEmpty();
  }

  @Test
  void aLeaderHandsOverAndThenTakesNoEntries() {
    leave(LITTLE, first);
    assertThat(world.awaitLeader()).isNotEqualTo(first);
    long stored = first.appliedIndex();

    writeForSeconds(5);
    assertThat(first.appliedIndex()).isEqualTo(stored);
  }

  @Test
  void oneThatHasFallenBehindIsNotFilledWhenAnotherStops() {
    leave(LITTLE, small);
    long stored = small.appliedIndex();
    writeForSeconds(1);

    world.stall(world.followers().getLast());
    world.pass(10 * SECOND);
    assertThat(small.appliedIndex()).isEqualTo(stored);

    leave(AMPLE, small);
    world.write();
  }

  /** Its site refuses all that it can, and must still end moves and erase. */
  @Test
  void aMajorityThatIsShortOfDiskGoesOn() {
    leave(LITTLE, world.runs().toArray(Run[]::new));

    writeForSeconds(5);

    assertThat(world.runs()).allMatch(run -> run.appliedIndex() == world.committed.size());
  }

  private void leave(long freeBytes, Run... runs) {
    for (Run run : runs) {
      run.raft.setCapacity(Capacity.newBuilder().setFreeDiskBytes(freeBytes).build());
    }
    world.pass(2 * SECOND);
  }

  private void writeForSeconds(int seconds) {
    for (int i = 0; i < seconds; i++) {
      world.write();
      world.pass(SECOND);
    }
  }
}
