package custody.replication.raft;

import static custody.replication.raft.World.ELECTION_TICKS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import custody.replication.proto.Append;
import custody.replication.proto.LogRecord;
import custody.replication.proto.Message;
import custody.replication.proto.Position;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A group has run on a backup. Replicas 1 and 2 then get their true disks back, and 3 does not. The
 * seeds differ in which history has the later terms.
 */
@ParameterizedClass
@ValueSource(ints = {1, 2, 3, 4, 5, 6, 7, 8})
class TwoHistoriesTest {
  private static final int LONG = 30 * ELECTION_TICKS;
  private static final List<Integer> ALL = List.of(1, 2, 3);

  private final int seed;
  private final World world;
  private Runnable afterBackup = () -> {};
  private Runnable onBackup = () -> {};
  private List<LogRecord> trueHistory = List.of();

  TwoHistoriesTest(int seed) {
    this.seed = seed;
    world = new World(seed, 3).calm();
  }

  @Test
  void theThirdReplacesNothingAndEachReplicaNamesIt() {
    assertTheThirdIsNamed();
  }

  private void assertTheThirdIsNamed() {
    putTrueDisksBack(2);
    ALL.forEach(world::start);
    world.pass(LONG);
    world.runs().forEach(run -> run.raft.vouch());
    world.pass(LONG);

    assertThat(world.runs())
        .allSatisfy(run ->
            assertThat(run.raft.waitingFor())
                .contains("replica 3 lacks entry", "replica 1 and replica 2 committed"));
    assertGoesOnOnceTheThirdIsEmptied();
  }

  @Test
  void norIfAReplicaWasSuspendedAndHasReturnedSinceTheBackup() {
    afterBackup =
        () -> {
          world.isolate(world.followers().getFirst().number);
          world.pass(World.SUSPEND_TICKS + LONG);
          world.heal();
          world.pass(LONG);
          assertThat(world.seen).contains("suspension", "return");
        };
    assertTheThirdIsNamed();
  }

  @Test
  void norIfItWasAwayWhileTheOthersWereVouchedFor() {
    putTrueDisksBack(2);
    List.of(1, 2).forEach(world::start);
    world.pass(LONG);
    world.runs().forEach(run -> run.raft.vouch());
    world.write();
    long term = world.awaitLeader().raft.term();

    world.start(3);
    assertTheThirdWaitsOrExits();

    assertThat(world.awaitLeader().raft.term()).isEqualTo(term);
    assertGoesOnOnceTheThirdIsEmptied();
  }

  /** Each history then begins with one election after the same entry. */
  @Test
  void noFalseEntryPassesForATrueOneIfTheBackupWasTakenDuringAStop() {
    afterBackup = () -> restartOn(disks());
    putTrueDisksBack(1);

    Position falseEnd = world.disk(3).last();
    assertThat(world.disk(1).holds(falseEnd)).isFalse();
    ALL.forEach(world::start);
    assertTheThirdWaitsOrExits();
    assertGoesOnOnceTheThirdIsEmptied();
  }

  private void assertTheThirdWaitsOrExits() {
    Position falseEnd = world.disk(3).last();
    try {
      world.pass(LONG);
    } catch (IllegalStateException exit) {
      assertThat(exit).hasMessageContaining("Keep this replica's data");
      assertThat(world.run(3).leads()).as("a true replica exits").isFalse();
      world.crash(3);
    }
    assertThat(world.disk(3).last()).isEqualTo(falseEnd);
  }

  /** A group that was emptied and begun again numbers its terms and entries as before. */
  @Test
  void aReplicaFollowsNoOtherHistoryThatHasTheSameTerms() {
    var other = new World(-seed, 3).calm();
    other.write();
    world.write();
    world.write();
    MemoryStore stranger = other.disk(world.followers().getFirst().number).durablePart();
    assertThat(world.awaitLeader().disk.holds(stranger.last())).isTrue();
    Position end = stranger.last();

    int number = world.followers().getFirst().number;
    world.replaceDisk(number, stranger);

    assertThatThrownBy(
            () -> {
              world.start(number);
              world.pass(LONG);
            })
        .hasMessageContaining("the leader lacks entries that this replica committed");
    assertThat(stranger.last()).isEqualTo(end);
  }

  @Test
  void norIfTheFalseLogIsCompactedPastTheEndOfTheTrueOnes() {
    onBackup = this::runOnAndCompact;
    assertTheThirdIsNamed();
  }

  @Test
  void oneTrueDiskIsNotOverwrittenByTwoFalseOnes() {
    assertOneTrueDiskIsKept();
  }

  private void assertOneTrueDiskIsKept() {
    MemoryStore trueDisk = runOnABackup(2).getFirst();
    Position end = trueDisk.last();
    world.replaceDisk(1, trueDisk);

    assertThatThrownBy(
            () -> {
              world.start(1);
              world.pass(LONG);
            })
        .hasMessageContaining("Keep this replica's data");
    assertThat(trueDisk.last()).isEqualTo(end);
  }

  @Test
  void norReplacedByACopyOfTheirRows() {
    onBackup = this::runOnAndCompact;
    assertOneTrueDiskIsKept();
  }

  /** In one seed, they are more than a replica keeps. */
  @Test
  void norAfterManyTermsOfTheirs() {
    onBackup =
        () -> {
          elect(seed == 1 ? 1100 : 70);
          runOnAndCompact();
        };
    assertOneTrueDiskIsKept();
  }

  @Test
  void norIfTheyGotThoseRowsByCopies() {
    onBackup =
        () -> {
          runOnAndCompact();
          elect(1);
          runOnAndCompact();
          List.of(2, 3).forEach(this::rebuild);
        };
    assertOneTrueDiskIsKept();
  }

  @Test
  void norIfTheirTermsPassedItsOwnOnlyLater() {
    var trueTerm = new AtomicLong();
    afterBackup =
        () -> {
          restartPast(2L * Survey.MOST_SKIPPED + 100);
          trueTerm.set(world.awaitLeader().raft.term());
        };
    onBackup =
        () -> {
          for (int i = 0; i < trueHistory.size(); i++) {
            world.write();
          }
          restartPast(trueTerm.get());
          runOnAndCompact();
        };
    assertOneTrueDiskIsKept();
  }

  /** Only a backup from before finalizing lets an earlier release lead, and those list no terms. */
  @Test
  void aFinalizedReplicaTakesNoCopyFromAnEarlierRelease() {
    world.write();
    World.Run leader = world.awaitLeader();
    long term = leader.raft.term() + 1;
    var offer =
        Append.newBuilder()
            .setCompacted(true)
            .setPrevious(Messages.position(term, 1000))
            .setTermStart(1000);
    Message message = Message.newBuilder().setTerm(term).setAppend(offer).build();

    assertThatThrownBy(
            () -> world.followers().getFirst().raft.receive(leader.self, leader.startId, message))
        .hasMessageContaining("Keep this replica's data");
  }

  @Test
  void aReplicaThatWasOnlyAwayTakesACopyFromOnesThatWereRebuiltMeanwhile() {
    world.write();
    world.crash(1);
    world.pass(World.SUSPEND_TICKS + LONG);
    elect(70);
    runOnAndCompact();
    List.of(2, 3).forEach(this::rebuild);
    int missed = world.committed.size();

    world.start(1);

    world.await("it catches up", () -> world.run(1).appliedIndex() >= missed);
  }

  @Test
  void soDoesOneThatDiedJustAsItWasFinalized() {
    ALL.forEach(number -> setFormat(number, 5));
    world.write();
    world.run(1).compact();
    elect(1);
    List.of(2, 3).forEach(number -> world.run(number).compact());
    ALL.forEach(number -> setFormat(number, 6));
    world.crash(1);
    runOnAndCompact();
    int missed = world.committed.size();

    world.start(1);

    world.await("it catches up", () -> world.run(1).appliedIndex() >= missed);
  }

  private void setFormat(int number, int format) {
    MemoryStore disk = world.disk(number);
    disk.save(disk.state().toBuilder().setVersion(format).build());
  }

  private void elect(int times) {
    for (int i = 0; i < times; i++) {
      int leader = world.awaitLeader().number;
      world.crash(leader);
      world.start(leader);
      world.write();
    }
  }

  private void rebuild(int number) {
    world.wipe(number);
    world.start(number);
    world.pass(LONG);
    assertThat(world.disk(number).base().getIndex()).as("its copy").isPositive();
  }

  private void restartPast(long term) {
    while (world.awaitLeader().raft.term() <= term) {
      restartOn(disks());
      world.write();
    }
  }

  private void runOnAndCompact() {
    for (int i = 0; i < 20; i++) {
      world.write();
    }
    world.runs().forEach(World.Run::compact);
  }

  private void putTrueDisksBack(int falseStarts) {
    List<MemoryStore> trueDisks = runOnABackup(falseStarts);
    world.crash(3);
    List.of(1, 2).forEach(number -> world.replaceDisk(number, trueDisks.get(number - 1)));
    world.forgetAfter(Position.getDefaultInstance());
    world.committed.addAll(trueHistory);
  }

  /** Returns the true disks. */
  private List<MemoryStore> runOnABackup(int falseStarts) {
    world.write();
    Position backedUp = world.disk(1).last();
    List<MemoryStore> backup = disks();
    afterBackup.run();
    for (int i = 0; i < 5; i++) {
      world.write();
    }
    List<MemoryStore> trueDisks = disks();
    trueHistory = List.copyOf(world.committed);

    world.forgetAfter(backedUp);
    for (int i = 0; i < falseStarts; i++) {
      restartOn(i == 0 ? backup : disks());
      world.write();
    }
    onBackup.run();
    return trueDisks;
  }

  private List<MemoryStore> disks() {
    return ALL.stream().map(number -> world.disk(number).durablePart()).toList();
  }

  private void restartOn(List<MemoryStore> disks) {
    ALL.forEach(number -> world.replaceDisk(number, disks.get(number - 1)));
    ALL.forEach(world::start);
  }

  /** The world checks that each replica applies only the true history. */
  private void assertGoesOnOnceTheThirdIsEmptied() {
    world.wipe(3);
    world.start(3);
    world.write();
    world.pass(LONG);
    assertThat(world.runs()).allMatch(run -> run.appliedIndex() > trueHistory.size());
  }
}
