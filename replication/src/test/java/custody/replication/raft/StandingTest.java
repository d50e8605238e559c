package custody.replication.raft;

import static com.google.common.base.Preconditions.checkState;
import static custody.replication.raft.World.ELECTION_TICKS;
import static org.assertj.core.api.Assertions.assertThat;

import custody.replication.proto.Append;
import custody.replication.proto.Member;
import custody.replication.proto.Message;
import custody.replication.proto.Position;
import custody.replication.proto.Snapshot;
import custody.replication.proto.Standing;
import custody.replication.raft.World.Packet;
import custody.replication.raft.World.Run;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** What a replica keeps of its standing when it loses its data, and what its leader says of it. */
class StandingTest {
  private static final int LONG = 20 * ELECTION_TICKS;

  private final World world = new World(1, 3).calm();
  private final Run a = world.awaitLeader();
  private final Run b = world.followers().getFirst();
  private final Run c = world.followers().getLast();

  @Test
  void aReplicaThatDropsItsDataNeedsNoAnswerFromADeadOne() {
    leaveCBehind();
    world.pass(ELECTION_TICKS);
    world.crash(b.number);
    dropCsData();
    world.copiesFinish = true;
    world.write();
  }

  @Test
  void itsFloorIsNotRaisedToAnEntryThatOnlyOneReplicaHas() {
    leaveCBehind();
    dropCsData();
    world.cut = it -> it.message().hasAppend() || it.message().hasCanvass();
    a.propose();
    world.pass(LONG);
    world.crash(a.number);
    world.copiesFinish = true;
    world.heal();
    world.write();
  }

  /**
   * A, B and C stored an entry. A is dead, and C was wiped and would be a majority with D and E.
   */
  @Test
  void aRepeatedVouchStillHeedsTheReplicasThatAnswer() {
    var five = new World(1, 5).calm();
    Run leader = five.awaitLeader();
    List<Run> rest = five.followers();
    int holder = rest.get(0).number;
    int wiped = rest.get(1).number;
    Set<Integer> stale = Set.of(rest.get(2).number, rest.get(3).number);
    five.cut = it -> stale.contains(it.from().number) || stale.contains(it.to().number);
    five.write();
    five.crash(leader.number);
    five.wipe(wiped);
    five.cut = it -> it.from().number == holder && it.message().hasCanvass();
    Run back = five.start(wiped);
    for (int i = 0; i < 3; i++) {
      five.pass(ELECTION_TICKS);
      back.raft.vouch();
    }
    five.pass(LONG);
    assertThat(five.hasLeader()).isFalse();
    five.heal();
    five.write();
  }

  @Test
  void aVouchDoesNotMakeADroppedLogCountAsAWholeOne() {
    leaveCBehind();
    dropCsData();
    world.isolate(c.number);
    world.crash(c.number);
    Run back = world.start(c.number);
    world.pass(ELECTION_TICKS);
    back.raft.vouch();
    assertThat(back.raft.waitingFor()).startsWith("its log to catch up");
    back.raft.vouch();
    world.pass(LONG);
    assertThat(back.raft.waitingFor()).startsWith("its log to catch up");
  }

  @Test
  void aVouchLetsGoOfAFloorWhoseHolderHasDied() {
    world.cut = it -> it.message().hasAppend() || it.message().hasCanvass();
    a.propose();
    world.crash(c.number);
    Run back = world.start(c.number);
    world.pass(LONG);
    world.crash(a.number);
    world.heal();
    world.pass(LONG);
    assertThat(world.hasLeader()).isFalse();
    back.raft.vouch();
    world.write();
  }

  @Test
  void aNewcomerThatNeverHeardThatItsPromotionWasCommittedFindsOutItsRemoval() {
    world.write();
    Run newcomer = world.start(4);
    world.cut = it -> it.to().equals(newcomer) && newcomer.disk.membershipsAfter(0).size() == 2;
    change(World.members(IntStream.of(1, 2, 3, 4)));
    assertThat(newcomer.raft.membership().getVotersList()).contains(newcomer.self);
    assertThat(newcomer.raft.voters()).doesNotContain(newcomer.self);

    world.retired = Set.of(newcomer.self);
    change(World.members(IntStream.of(1, 2, 3)));
    world.heal();
    world.await("it finds out", () -> newcomer.knowsItIsRemoved);
  }

  @Test
  void anInquiryIsAnsweredOnlyOnceTheOthersHaveCommittedWithoutTheAsker() {
    var answers = new ArrayList<Message>();
    Set<Run> silent = new HashSet<>(Set.of(b, c));
    world.cut =
        it ->
            it.message().getStanding().getRound() == 77
                ? answers.add(it.message())
                : silent.contains(it.to());
    Message inquiry = Message.newBuilder().setInquiry(77).build();
    world.deliver(new Packet(c, b, inquiry));
    world.deliver(new Packet(c, a, inquiry));
    world.pass(2);
    assertThat(answers).isEmpty();

    silent.remove(b);
    world.await("it is answered", () -> !answers.isEmpty());
    assertThat(b.disk.synced()).isGreaterThan(c.disk.last().getIndex());
  }

  @Test
  void keptCopiesOfTwoNewDirectoriesFoundNothingWhileTheThirdHasItsData() {
    world.write();
    world.crash(a.number);
    for (Run run : List.of(b, c)) {
      world.replaceDisk(run.number, new MemoryStore(true));
      world.start(run.number);
    }
    world.pass(LONG);
    assertThat(world.hasLeader()).isFalse();
    world.start(a.number);
    world.write();
  }

  @Test
  void aNewDiskIsWholeOnlyOnceItsLogHasReachedItsFloor() {
    world.write();
    MemoryStore partial = c.disk.durablePart();
    partial.save(partial.state().toBuilder().setRebuilding(true).build());
    world.write();
    world.replaceDisk(c.number, partial);
    world.cut = it -> it.to().number == c.number && it.message().hasAppend();
    world.start(c.number);
    world.pass(LONG);
    assertThat(partial.state().getRebuilding()).isTrue();
    world.heal();
    world.await("it is whole", () -> !partial.state().getRebuilding());
    assertThat(partial.last()).isEqualTo(a.disk.last());
  }

  @Test
  void aReplicaThatDroppedItsLogIsWholeOnlyOnceItHasPassedThatLogsEnd() {
    // B is slow to apply, so a copy of its rows lacks entries that C had.
    Snapshot lagging = Snapshot.newBuilder().setPosition(b.disk.last()).build();
    world.write();
    Position end = c.disk.last();
    leaveCBehind();
    dropCsData();
    world.drops = _ -> false;
    Run renewed = world.run(c.number);
    assertThat(standingOf(renewed).getWhole()).isFalse();

    renewed.adopt(lagging);
    assertThat(renewed.disk.last().getIndex()).isPositive().isLessThan(end.getIndex());
    assertThat(standingOf(renewed).getWhole()).isFalse();

    world.copiesFinish = true;
    world.await("it is whole", () -> standingOf(renewed).getWhole());
    assertThat(renewed.disk.last()).isEqualTo(a.disk.last());
  }

  private Standing standingOf(Run run) {
    world.deliver(new Packet(a, run, Message.newBuilder().setSurvey(0).build()));
    return world.packets.removeLast().message().getStanding();
  }

  @Test
  void aCondemnedLogDoesNotReplaceOneThatWasPutBack() {
    MemoryStore ofA = a.disk.durablePart();
    MemoryStore ofB = b.disk.durablePart();
    Position last = ofA.last();
    world.write();
    world.pass(ELECTION_TICKS);
    world.runs().forEach(run -> run.raft.condemn());
    world.runs().forEach(run -> world.crash(run.number));
    List.of(a, b, c).forEach(run -> world.start(run.number));
    world.write();

    world.replaceDisk(a.number, ofA);
    world.replaceDisk(b.number, ofB);
    world.start(a.number);
    world.start(b.number);
    world.pass(LONG);
    world.run(a.number).raft.vouch();
    world.pass(LONG);

    assertThat(world.disk(a.number).last()).isEqualTo(last);
    assertThat(world.run(a.number).raft.waitingFor())
        .startsWith("replica " + c.number + " to start with an empty data directory");
  }

  @Test
  void norDoesOneThatWasAwayWhileTheOthersWereVouchedFor() {
    MemoryStore ofA = a.disk.durablePart();
    MemoryStore ofB = b.disk.durablePart();
    Position last = ofA.last();
    condemnInALaterTerm();
    world.crash(c.number);
    world.forgetAfter(last);
    world.replaceDisk(a.number, ofA);
    world.replaceDisk(b.number, ofB);
    world.start(a.number);
    world.start(b.number);
    world.pass(LONG);
    world.runs().forEach(run -> run.raft.vouch());
    Run leader = world.awaitLeader();
    long term = leader.raft.term();

    world.start(c.number);
    world.pass(LONG);

    assertThat(world.awaitLeader()).isEqualTo(leader);
    assertThat(leader.raft.term()).isEqualTo(term);
    assertThat(world.run(c.number).raft.waitingFor()).startsWith("an empty data directory");
  }

  @Test
  void aVouchWorksOnceTheCondemnedReplicaHasGone() {
    MemoryStore ofA = a.disk.durablePart();
    MemoryStore ofB = b.disk.durablePart();
    Position last = ofA.last();
    condemnInALaterTerm();
    world.replaceDisk(a.number, ofA);
    world.replaceDisk(b.number, ofB);
    world.start(a.number);
    world.start(b.number);
    world.pass(LONG);
    world.crash(c.number);
    world.forgetAfter(last);

    world.pass(LONG);
    world.runs().forEach(run -> run.raft.vouch());

    world.write();
  }

  @Test
  void norALeadersWhoseStandingIsSlowToCome() {
    MemoryStore ofA = a.disk.durablePart();
    Position last = ofA.last();
    condemnInALaterTerm();

    world.replaceDisk(a.number, ofA);
    world.cut = it -> it.message().hasStanding();
    world.start(a.number);
    world.pass(LONG);

    assertThat(world.disk(a.number).last()).isEqualTo(last);
  }

  @Test
  void aReplicaThatHasTheHaltInItsLogButNotInItsRowsJoinsThoseThatAppliedIt() {
    a.raft.propose(a.raft.term(), World.HALT);
    world.write();
    a.raft.condemn();
    b.raft.condemn();
    world.crash(c.number);

    Run back = world.start(c.number);

    world.await("it serves", () -> back.raft.waitingFor().isEmpty());
    assertThat(back.disk.state().getCondemned()).isTrue();
  }

  @Test
  void oneThatMissedTheHaltAsksToBeEmptiedItselfUnlessItsDataWasPutBack() {
    world.crash(c.number);
    a.raft.condemn();
    b.raft.condemn();

    Run back = world.start(c.number);
    world.pass(LONG);

    assertThat(back.raft.waitingFor())
        .endsWith("if that was not put back from before a restore, empty this replica instead");
  }

  private void condemnInALaterTerm() {
    for (int i = 0; i < 3; i++) {
      world.runs().forEach(run -> world.crash(run.number));
      List.of(a, b, c).forEach(run -> world.start(run.number));
      world.awaitLeader();
    }
    world.runs().forEach(run -> run.raft.condemn());
  }

  /** D and E missed an entry that A, B and C stored, and would be a majority with C. */
  @Test
  void itStillRefusesACandidateThatLacksWhatItHadStored() {
    var five = new World(1, 5).calm();
    Run leader = five.awaitLeader();
    List<Run> rest = five.followers();
    int third = rest.get(1).number;
    Set<Integer> stale = Set.of(rest.get(2).number, rest.get(3).number);
    five.cut = it -> stale.contains(it.from().number) || stale.contains(it.to().number);
    five.write();
    Position stored = five.disk(third).last();

    // Only this message is made up: with the entry that it names, D or E would not be stale.
    var compacted = Append.newBuilder().setCompacted(true).setTermStart(1);
    compacted.setPrevious(stored.toBuilder().setIndex(stored.getIndex() + 1));
    five.drops = _ -> true;
    five.deliver(
        new Packet(
            leader,
            rest.get(1),
            Message.newBuilder().setTerm(leader.raft.term()).setAppend(compacted).build()));
    assertThat(five.seen).contains("renewal");
    five.crash(leader.number);
    five.crash(rest.getFirst().number);
    five.heal();
    five.pass(LONG);
    assertThat(five.hasLeader()).isFalse();
  }

  @Test
  void aReplicaThatWasRemovedWithAnEmptyDiskFindsOut() {
    world.wipe(c.number);
    world.start(4);
    world.retired = Set.of(c.self);
    change(World.members(IntStream.of(a.number, b.number, 4)));
    Run removed = world.start(c.number);
    world.await("it finds out", () -> removed.knowsItIsRemoved);
  }

  @Test
  void aRemovedReplicaFindsOutThoughAllThatItKnewHaveGone() {
    world.crash(c.number);
    Set<Member> transferPolicy = World.members(IntStream.of(4, 5, 6));
    IntStream.of(4, 5, 6).forEach(world::start);
    for (int i = 0;
        i < LONG && !transferPolicy.equals(Set.copyOf(world.membership().getVotersList()));
        i++) {
      world.awaitLeader().raft.changeMembers(transferPolicy, new CompletableFuture<>());
      world.pass(ELECTION_TICKS);
    }
    checkState(transferPolicy.equals(Set.copyOf(world.membership().getVotersList())));
    world.crash(a.number);
    world.crash(b.number);
    world.listed = transferPolicy;
    world.retired = Set.of(a.self, b.self, c.self);

    Run removed = world.start(c.number);
    world.pass(LONG);
    assertThat(removed.knowsItIsRemoved).isTrue();
  }

  @Test
  void oneThatTheDescriptionOmitsStaysWhileItsGroupStillCountsIt() {
    world.wipe(c.number);
    world.retired = Set.of(c.self);
    Run back = world.start(c.number);
    world.pass(LONG);
    assertThat(back.knowsItIsRemoved).isFalse();
  }

  @Test
  void aNewerChangeTakesBackALearnerWhichThenFindsOut() {
    world.write();
    a.compact();
    world.copiesFinish = false;
    Run learner = world.start(4);
    var adding = new CompletableFuture<Void>();
    a.raft.changeMembers(World.members(IntStream.of(1, 2, 3, 4)), adding);
    world.await("it learns", () -> world.membership().getLearnersCount() == 1);

    world.retired = Set.of(learner.self);
    change(World.members(IntStream.of(1, 2, 3)));
    assertThat(adding).isCompletedExceptionally();
    assertThat(world.membership().getLearnersList()).isEmpty();
    world.await("it finds out", () -> learner.knowsItIsRemoved);
  }

  @Test
  void aFollowerHearsFromItsLeaderThatItIsBehind() {
    leaveCBehind();
    world.pass(LONG);
    assertThat(world.run(c.number).raft.stragglers()).containsExactly(c.self);
    assertThat(b.raft.stragglers()).isEmpty();

    world.copiesFinish = true;
    world.await("it has caught up", () -> world.run(c.number).raft.stragglers().isEmpty());
  }

  @Test
  void theLeaderNamesAVoterUntilItHasCaughtUp() {
    assertThat(a.raft.stragglers()).isEmpty();
    leaveCBehind();
    world.pass(LONG);
    assertThat(a.raft.stragglers()).containsExactly(c.self);

    world.crash(b.number);
    world.start(b.number);
    world.await("B is back", () -> world.run(b.number).raft.waitingFor().isEmpty());
    a.raft.retire();
    world.await("B leads", () -> world.run(b.number).leads());
    assertThat(world.run(b.number).raft.stragglers()).contains(c.self);

    world.copiesFinish = true;
    world.await("none is behind", () -> world.awaitLeader().raft.stragglers().isEmpty());
  }

  /** C is back in touch, and needs a copy that does not finish. */
  private void leaveCBehind() {
    world.isolate(c.number);
    world.write();
    a.compact();
    b.compact();
    world.copiesFinish = false;
    world.heal();
  }

  private void dropCsData() {
    world.drops = _ -> true;
    world.await("it drops its data", () -> world.seen.contains("renewal"));
  }

  private void change(Set<Member> target) {
    var done = new CompletableFuture<Void>();
    a.raft.changeMembers(target, done);
    world.await("the change is over", done::isDone);
    assertThat(done).isCompleted().isNotCompletedExceptionally();
  }
}
