package custody.replication.raft;

import static custody.replication.raft.World.ELECTION_TICKS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import custody.replication.proto.Append;
import custody.replication.proto.Canvass;
import custody.replication.proto.LogRecord;
import custody.replication.proto.Message;
import custody.replication.proto.Position;
import custody.replication.raft.World.Packet;
import custody.replication.raft.World.Run;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Each subtle race as a script. {@link World} checks the promises throughout. */
class RaftTest {
  private final World world = new World(1, 3).calm();

  @Test
  void aCommitOnTheLeaderAndOneFollowerSurvivesAPowerCutOnBoth() {
    Run leader = world.awaitLeader();
    Run follower = world.followers().getFirst();
    world.isolate(world.followers().getLast().number);
    leader.propose();
    world.settle();
    LogRecord entry = world.committed.getLast();
    assertThat(entry.hasCommand()).isTrue();
    for (Run run : List.of(leader, follower)) {
      assertThat(run.disk.durablePart().read(entry.getIndex())).isEqualTo(entry);
    }
  }

  @Test
  void aDeposedLeaderSyncsItsOwnEntryBeforeAcknowledgingIt() {
    Run deposed = world.awaitLeader();
    Run heir = world.followers().getFirst();
    deposed.raft.propose(deposed.raft.term(), ByteString.copyFromUtf8("unsynced"));
    Position last = deposed.disk.last();
    assertThat(deposed.disk.synced()).isLessThan(last.getIndex());

    var append =
        Append.newBuilder().setPrevious(last).setSequence(1).setTermStart(last.getIndex() + 1);
    var request = Message.newBuilder().setTerm(last.getTerm() + 1).setAppend(append);
    world.deliver(new Packet(heir, deposed, request.build()));
    assertThat(world.packets.getLast().message().getAppended().getStored())
        .isEqualTo(last.getIndex());
    assertThat(deposed.disk.durablePart().last()).isEqualTo(last);
  }

  @Test
  void anEntryIsSentOnceAndDoesNotWaitForTheOneBeforeIt() {
    Run leader = world.awaitLeader();
    Run follower = world.followers().getFirst();
    world.write();
    long last = leader.disk.last().getIndex();
    var sent = new ArrayList<Long>();
    world.cut =
        packet -> {
          if (packet.to().equals(follower)) {
            packet.message().getAppend().getRecordsList().forEach(it -> sent.add(it.getIndex()));
          }
          return packet.isReply();
        };

    leader.propose();
    leader.propose();
    world.pass(ELECTION_TICKS - 1);
    assertThat(sent).containsExactly(last + 1, last + 2);
  }

  @Test
  void norIsTheFirstBatchAfterAGapSentAgainWhileItCrossesASlowLink() {
    Run follower = world.followers().getFirst();
    world.write();
    world.cut = packet -> packet.to().equals(follower);
    world.awaitLeader().propose();
    world.settle();

    var queued = new ArrayList<Packet>();
    world.cut =
        packet ->
            packet.to().equals(follower)
                && (hasRecords(packet) || !queued.isEmpty())
                && queued.add(packet);
    world.pass(20 * World.ELECTION_TICKS);

    assertThat(queued).filteredOn(RaftTest::hasRecords).hasSize(1);
    world.heal();
    world.await(
        "a lost one goes again",
        () -> follower.disk.last().equals(world.awaitLeader().disk.last()));
  }

  private static boolean hasRecords(Packet packet) {
    return packet.message().getAppend().getRecordsCount() > 0;
  }

  @Test
  void oneOfThreeAppliesAnEntryOnceItAndItsLeaderHaveSyncedIt() {
    Run leader = world.awaitLeader();
    Run follower = world.followers().getFirst();
    world.write();
    long last = leader.disk.last().getIndex();
    world.cut = Packet::isReply;

    leader.raft.propose(leader.raft.term(), ByteString.copyFromUtf8("next"));
    while (!world.packets.isEmpty()) {
      world.deliverAny();
    }
    assertThat(follower.disk.synced()).isEqualTo(last + 1);
    assertThat(follower.appliedIndex()).isEqualTo(last);

    world.settle();
    assertThat(follower.appliedIndex()).isEqualTo(last + 1);
    assertThat(leader.appliedIndex()).isEqualTo(last);
  }

  @Test
  void anEarlierTermsEntryIsNotCommittedByBeingOnTwoOfThree() {
    Run follower = world.followers().getFirst();
    world.write();
    Position last = follower.disk.last();

    offer(
        follower,
        last.getTerm() + 1,
        afterward(last, last.getTerm()).setTermStart(last.getIndex() + 2));
    follower.sync();
    assertThat(follower.disk.synced()).isEqualTo(last.getIndex() + 1);
    assertThat(follower.appliedIndex()).isEqualTo(last.getIndex());
  }

  @Test
  void anEntryThatIsReplacedBeforeItsSyncCommitsNothing() {
    Run follower = world.followers().getFirst();
    world.write();
    Position last = follower.disk.last();
    long next = last.getTerm() + 1;

    offer(follower, last.getTerm(), afterward(last, last.getTerm()).setTermStart(1));
    offer(
        follower,
        next,
        afterward(last, next).setTermStart(last.getIndex() + 1).clearCommittedIfStored());
    follower.sync();
    assertThat(follower.disk.durablePart().last().getTerm()).isEqualTo(next);
    assertThat(follower.appliedIndex()).isEqualTo(last.getIndex());
  }

  /** One more entry, of that term, which its leader has synced. */
  private static Append.Builder afterward(Position last, long term) {
    long index = last.getIndex() + 1;
    return Append.newBuilder()
        .setPrevious(last)
        .addRecords(LogRecord.newBuilder().setIndex(index).setTerm(term))
        .setSequence(1)
        .setCommittedIfStored(index);
  }

  private void offer(Run follower, long term, Append.Builder append) {
    follower.raft.receive(
        world.awaitLeader().self, 0, Message.newBuilder().setTerm(term).setAppend(append).build());
  }

  @Test
  void oneOfFiveWaitsToBeToldOfACommit() {
    var five = new World(1, 5);
    Run leader = five.awaitLeader();
    five.write();
    int before = five.committed.size();
    five.cut = Packet::isReply;

    leader.propose();
    five.settle();
    assertThat(five.committed).hasSize(before);
  }

  @Test
  void aMajorityLearnsOfACommitWithoutWaitingForAHeartbeatAndTheRestOnDemand() {
    Run leader = world.awaitLeader();
    leader.propose();
    world.settle();
    assertThat(world.runs()).filteredOn(run -> run.appliedIndex() == 2).hasSizeGreaterThan(1);
    leader.raft.feedAll();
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
  void aLeaderThatHearsOnlyALearnerStepsDown() {
    Run leader = world.awaitLeader();
    world.write();
    leader.compact();
    world.copiesFinish = false;
    Set<Run> pair = Set.of(leader, world.start(4));
    leader.raft.changeMembers(World.members(IntStream.of(1, 2, 3, 4)), new CompletableFuture<>());
    world.await("it learns", () -> world.membership().getLearnersCount() == 1);
    world.pass(ELECTION_TICKS);
    world.cut = packet -> pair.contains(packet.from()) != pair.contains(packet.to());
    world.pass(2 * ELECTION_TICKS + 2);
    assertThat(leader.leads()).isFalse();
  }

  @Test
  void aDiskThatIsWipedDuringAPromotionLosesNoCommit() {
    Run a = world.awaitLeader();
    Run b = world.followers().getFirst();
    Run c = world.followers().getLast();
    Run d = world.start(4);

    // D's promotion reaches only D, which is then elected. Only A stores D's entries.
    world.cut =
        it ->
            (it.message().hasAppend()
                    && List.of(b, c).contains(it.to())
                    && a.raft.membership().getVotersCount() == 4)
                || (it.message().hasCanvass() && !it.from().equals(d));
    a.raft.changeMembers(World.members(IntStream.of(1, 2, 3, 4)), new CompletableFuture<>());
    world.await("D is elected", () -> d.self.equals(d.raft.leader()));
    d.raft.propose(d.raft.term(), ByteString.copyFromUtf8("a payment"));
    world.pass(2);

    // A is wiped, and hears from B and C, who know D only as a learner.
    world.wipe(a.number);
    Run blank = world.start(a.number);
    List.of(b, c).forEach(blank::link);
    world.settle();

    // D commits, on itself, on C and on A's lost disk.
    world.cut = it -> List.of(c, d).contains(it.from()) != List.of(c, d).contains(it.to());
    for (int ticks = 0; ticks < ELECTION_TICKS && !d.leads(); ticks++) {
      d.raft.tick();
      world.settle();
    }
    assertThat(world.committed.getLast().getCommand().toStringUtf8()).isEqualTo("a payment");

    // A and B are a majority of the three that B knows, and must elect nobody.
    world.pass(20 * ELECTION_TICKS);
    assertThat(world.hasLeader()).isFalse();
    assertThat(blank.raft.waitingFor()).contains("replica 4");
    world.heal();
    world.write();
  }

  @Test
  void aRemovedReplicaIsNotHeeded() {
    Run removed = world.followers().getFirst();
    world.start(4);
    var members = World.members(IntStream.of(1, 2, 3, 4).filter(n -> n != removed.number));
    world.awaitLeader().raft.changeMembers(members, new CompletableFuture<>());
    world.await("it is removed", () -> removed.knowsItIsRemoved);
    Run leader = world.awaitLeader();
    long term = leader.raft.term();
    var append = Append.newBuilder().setPrevious(leader.disk.last()).setTermStart(100);
    var usurping = Message.newBuilder().setTerm(term + 1).setAppend(append).build();
    world.runs().stream()
        .filter(run -> !run.equals(removed))
        .forEach(run -> world.deliver(new Packet(removed, run, usurping)));
    assertThat(world.packets).isEmpty();
    assertThat(leader.raft.term()).isEqualTo(term);
  }

  @Test
  void aReplicaThatMissedANewcomersArrivalFollowsItOnAMembersWord() {
    Run first = world.awaitLeader();
    Run away = world.followers().getFirst();
    world.isolate(away.number);
    Run newcomer = world.start(4);
    first.raft.changeMembers(World.members(IntStream.of(1, 2, 3, 4)), new CompletableFuture<>());
    world.await("it votes", () -> world.membership().getVotersCount() == 4);
    world.runs().stream().filter(run -> !run.equals(newcomer)).forEach(run -> run.raft.retire());
    world.await("the newcomer leads", newcomer::leads);
    world.heal();
    world.await("it has caught up", () -> away.appliedIndex() == world.committed.size());
  }

  @Test
  void aFollowerFetchesThePastNoFasterThanItAppliesIt() {
    Run slow = world.followers().getFirst();
    Position last = slow.disk.last();
    world.isolate(slow.number);
    world.write();
    slow.swamped = true;
    world.heal();
    world.pass(10 * ELECTION_TICKS);
    assertThat(slow.disk.last()).isEqualTo(last);
    assertThat(slow.raft.leader()).isEqualTo(world.awaitLeader().self);
    slow.swamped = false;
    world.await("it has caught up", () -> slow.appliedIndex() == world.committed.size());
  }

  @Test
  void everyReplicaKeepsTheLogThatAnAbsentOneLacks() {
    int absent = world.followers().getFirst().number;
    int stored = world.committed.size();
    world.crash(absent);
    world.write();
    world.pass(10 * ELECTION_TICKS);
    assertThat(world.runs()).allMatch(run -> run.raft.spareThrough() == stored);
    world.start(absent);
    world.pass(2 * ELECTION_TICKS);
    assertThat(world.runs()).allMatch(run -> run.raft.spareThrough() == world.committed.size());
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
  void aCandidateThatIsCutOffDoesNotKeepRaisingItsTerm() {
    Run leader = world.awaitLeader();
    long term = leader.raft.term();
    world.crash(leader.number);
    world.cut =
        packet -> packet.message().hasCanvass() && !packet.message().getCanvass().getTrial();
    world.await("one stands", () -> world.runs().stream().anyMatch(run -> run.raft.term() > term));
    world.cut = _ -> true;
    world.pass(10 * ELECTION_TICKS);
    assertThat(world.runs()).allMatch(run -> run.raft.term() <= term + 1);
  }

  @Test
  void aStarvedGroupStopsElectingAndRegainsItsSpeedInCalm() {
    long termAfterFirstStalls = 0;
    for (int stall = 0; stall < 20; stall++) {
      starve(3 * ELECTION_TICKS);
      world.pass(5 * ELECTION_TICKS);
      termAfterFirstStalls = stall == 2 ? world.awaitLeader().raft.term() : termAfterFirstStalls;
    }
    Run leader = world.awaitLeader();
    assertThat(leader.raft.term()).isEqualTo(termAfterFirstStalls);

    IntStream.range(0, 4).forEach(_ -> world.calm());
    world.crash(leader.number);
    world.pass(ELECTION_TICKS + 4);
    assertThat(world.hasLeader()).isTrue();
  }

  @Test
  void oneSilentLeaderDoesNotSlowTheReplacementOfTheNextButTwoDo() {
    assertThat(replacesASilentLeaderPromptly()).isTrue();
    assertThat(replacesASilentLeaderPromptly()).isTrue();
    assertThat(replacesASilentLeaderPromptly()).isFalse();
  }

  @Test
  void aReplicaThatIsSlowAfterItsStartDoesNotHoldUpALaterElection() {
    Run leader = world.awaitLeader();
    int cold = world.followers().getFirst().number;
    world.crash(cold);
    world.start(cold);
    world.pass(ELECTION_TICKS);
    world.isolate(cold);
    world.pass(ELECTION_TICKS);
    world.heal();
    world.pass(20 * ELECTION_TICKS);

    world.crash(leader.number);
    world.pass(ELECTION_TICKS + 4);
    assertThat(world.hasLeader()).isTrue();
  }

  @Test
  void aVoterDoesNotStandAgainstItsOwnSlowCandidate() {
    Run leader = world.awaitLeader();
    long term = leader.raft.term();
    world.crash(leader.number);
    var late = new ArrayList<Packet>();
    world.cut =
        packet ->
            packet.message().hasVote()
                && !packet.message().getVote().getTrial()
                && late.add(packet);
    world.await("a vote is cast", () -> !late.isEmpty());
    world.pass(3);
    world.heal();
    world.packets.addAll(late);
    assertThat(world.awaitLeader().raft.term()).isEqualTo(term + 1);
  }

  @Test
  void theBestLogWinsEvenIfAnotherReplicaIsTermsAhead() {
    Run best = world.awaitLeader();
    Run ahead = world.followers().getFirst();
    Run lost = world.followers().getLast();
    world.cut = packet -> packet.to().number == ahead.number && packet.message().hasAppend();
    world.write();
    world.crash(ahead.number);
    MemoryStore disk = world.disk(ahead.number);
    disk.save(disk.state().toBuilder().setTerm(best.raft.term() + 5).build());
    world.start(ahead.number);
    world.pass(1);
    world.crash(lost.number);
    world.await("it steps down", () -> !best.leads());
    world.heal();
    assertThat(world.awaitLeader()).isEqualTo(best);
  }

  @Test
  void aLeaderThatHangsUpIsReplacedInOneTermWithoutATick() {
    for (int seed = 0; seed < 500; seed++) {
      var group = new World(seed, 3);
      Run leader = group.awaitLeader();
      group.pass(ELECTION_TICKS);
      // One follower may lack the last entry, and either may notice first, by any margin.
      group.isolate(1 + group.random.nextInt(3));
      leader.propose();
      group.settle();
      group.heal();
      group.crash(leader.number);
      var survivors = new ArrayList<>(group.runs());
      Collections.shuffle(survivors, group.random);
      for (Run run : survivors) {
        run.raft.onHungUp(leader.self);
        while (!group.packets.isEmpty() && group.random.nextBoolean()) {
          group.deliverAny();
        }
      }
      while (!group.packets.isEmpty()) {
        group.deliverAny();
      }
      assertThat(group.hasLeader()).as("seed %s", seed).isTrue();
      assertThat(group.awaitLeader().raft.term()).isEqualTo(leader.raft.term() + 1);
    }
  }

  @Test
  void aPreVoteThatWasGivenUpIsNotWonByALateGrant() {
    Run leader = world.awaitLeader();
    world.crash(leader.number);
    world.runs().forEach(run -> run.raft.onHungUp(leader.self));
    var preVotes = List.copyOf(world.packets);
    world.packets.clear();
    preVotes.forEach(world::deliver);
    // The one that gave way has no leader, so the library begins another pre-vote.
    starve(2);
    world.settle();
    assertThat(world.hasLeader()).isTrue();
    assertThat(world.awaitLeader().raft.term()).isEqualTo(leader.raft.term() + 1);
  }

  @ParameterizedTest(name = "follower {0}, handover: {1}")
  @CsvSource({"0, true", "1, true", "0, false", "1, false"})
  void aFollowerThatHasMuchToApplyLetsTheOtherLead(int which, boolean handsOver) {
    Run leader = world.awaitLeader();
    Run slow = world.followers().get(which);
    slow.behind = true;
    world.write();
    if (handsOver) {
      leader.raft.retire();
      world.settle();
    }
    world.crash(leader.number);
    world.runs().forEach(run -> run.raft.onHungUp(leader.self));
    world.settle();
    assertThat(world.runs()).filteredOn(Run::leads).singleElement().isNotEqualTo(slow);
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
  void aLeaderWhoseDiskStallsIsReplacedAndThenFollows() {
    Run stalled = world.awaitLeader();
    var answered = new AtomicBoolean();
    int before = world.committed.size();
    world.stallNextSync(
        stalled,
        () -> {
          world.pass(ELECTION_TICKS + 4);
          assertThat(world.hasLeader()).isTrue();
          world.write();
        });
    stalled.propose();
    assertThat(world.committed).hasSizeGreaterThan(before + 2);

    stalled.read(() -> answered.set(true));
    world.pass(ELECTION_TICKS);
    assertThat(answered).isFalse();
    assertThat(stalled.leads()).isFalse();
    assertThat(stalled.appliedIndex()).isEqualTo(world.committed.size());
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
  void aWipedReplicaDoesNotVoteAgainInTheTermOfItsFloor() {
    Run leader = world.awaitLeader();
    Run rival = world.followers().getLast();
    int number = world.followers().getFirst().number;
    world.wipe(number);
    Run wiped = world.start(number);
    world.cut = packet -> packet.message().hasAppend();
    world.runs().forEach(wiped::link);
    world.settle();

    var canvass = Canvass.newBuilder().setLast(leader.disk.last());
    var request = Message.newBuilder().setTerm(leader.raft.term()).setCanvass(canvass);
    world.deliver(new Packet(rival, wiped, request.build()));
    assertThat(world.packets.removeFirst().message().getVote().getGranted()).isFalse();
    world.deliver(new Packet(rival, wiped, request.setTerm(leader.raft.term() + 1).build()));
    assertThat(world.packets.removeFirst().message().getVote().getGranted()).isTrue();
  }

  @Test
  void aReplicaShortOfItsFloorDoesNotCampaign() {
    world.write();
    int number = world.followers().getFirst().number;
    world.wipe(number);
    Run wiped = world.start(number);
    world.cut =
        packet -> {
          assertThat(packet.from().equals(wiped) && packet.message().hasCanvass()).isFalse();
          return packet.to().equals(wiped) && packet.message().hasAppend();
        };
    world.pass(5 * ELECTION_TICKS);
    assertThat(wiped.raft.waitingFor()).contains("catch up");
  }

  @Test
  void aSurveyBeginsAgainIfAnotherReplicaRestartsBetweenItsRounds() {
    world.write();
    world.crash(1);
    Run asker = world.start(1);
    world.cut =
        packet ->
            packet.to().equals(asker)
                && packet.from().number == 3
                && packet.message().getStanding().getRound() > 1;
    world.runs().forEach(asker::link);
    world.settle();
    assertThat(asker.raft.waitingFor()).contains("replica 3").doesNotContain("replica 2");

    world.crash(2);
    world.crash(3);
    world.start(3);
    world.heal();
    world.pass(ELECTION_TICKS);
    assertThat(asker.raft.waitingFor()).contains("replica 2");
  }

  @Test
  void aNewLeaderFindsAFollowersLastEntryInOneStep() {
    Run leader = world.awaitLeader();
    Run behind = world.followers().getFirst();
    world.isolate(behind.number);
    IntStream.range(0, 3000)
        .forEach(_ -> {
          leader.propose();
          world.settle();
        });
    var gaps = new ArrayList<Packet>();
    leader.raft.retire();
    world.settle();
    world.cut = packet -> packet.message().getAppended().hasGap() && !gaps.add(packet);
    world.await("it has caught up", () -> behind.appliedIndex() == world.committed.size());
    assertThat(gaps).hasSize(1);
    assertThat(world.seen).doesNotContain("copy");
  }

  @Test
  void aLeaderThatRestartedJustBeforeASnapshotStillFeedsAFollowerFromBeforeIt() {
    Run behind = world.followers().getFirst();
    commitThrough(950);
    world.cut = packet -> packet.to().equals(behind) && packet.message().hasAppend();
    commitThrough(1000);
    for (Run run : world.runs()) {
      if (!run.equals(behind)) {
        run.compact();
        world.crash(run.number);
        world.start(run.number);
      }
    }
    commitThrough(1030);
    long term = world.awaitLeader().raft.term();
    world.heal();
    world.await("it has caught up", () -> behind.appliedIndex() == world.committed.size());
    world.write();
    assertThat(world.awaitLeader().raft.term()).isEqualTo(term);
  }

  private void commitThrough(int index) {
    while (world.committed.size() < index) {
      world.awaitLeader().propose();
      world.settle();
    }
  }

  @Test
  void aReplicaStopsRatherThanFollowALeaderThatLacksItsCommits() {
    world.write();
    MemoryStore old = world.disk(1).durablePart();
    world.write();
    world.write();
    world.isolate(3);
    for (int number : List.of(1, 2)) {
      world.replaceDisk(number, old.durablePart());
      world.start(number).raft.vouch();
    }
    world.committed.subList((int) old.last().getIndex(), world.committed.size()).clear();
    world.await("the two elect", () -> world.run(1).leads() || world.run(2).leads());
    world.heal();
    assertThatThrownBy(() -> world.pass(5 * ELECTION_TICKS)).hasMessageContaining("vouched for");
  }

  /** The library keeps only what it knows to be committed, which the follower knew sooner. */
  @Test
  void andRatherThanLetOneReplaceAnEntryThatItHasApplied() {
    world.write();
    Run leader = world.awaitLeader();
    Run ahead = world.followers().getFirst();
    Run behind = world.followers().getLast();
    MemoryStore old = leader.disk.durablePart();
    world.cut = it -> it.from().equals(ahead) || it.to().equals(behind);
    leader.propose();
    world.settle();
    Position applied = leader.disk.last();
    assertThat(ahead.appliedIndex()).isEqualTo(applied.getIndex());
    world.isolate(ahead.number);
    world.forgetAfter(old.last());
    for (Run run : List.of(leader, behind)) {
      world.replaceDisk(run.number, old.durablePart());
      world.start(run.number).raft.vouch();
    }
    world.pass(20 * ELECTION_TICKS);
    world.write();
    world.awaitLeader().raft.retire();
    world.pass(20 * ELECTION_TICKS);

    world.heal();

    assertThatThrownBy(() -> world.pass(5 * ELECTION_TICKS)).hasMessageContaining("vouched for");
    assertThat(ahead.disk.last()).isEqualTo(applied);
  }

  @Test
  void aFailedWriteStopsTheReplicaBeforeItAcknowledges() {
    Run leader = world.awaitLeader();
    Runnable full =
        () -> {
          throw new IllegalStateException("the disk is full");
        };
    world.followers().forEach(follower -> follower.disk.beforeSync = full);
    leader.propose();
    assertThatThrownBy(world::settle).hasMessage("the disk is full");
    assertThat(world.packets).noneMatch(packet -> packet.message().hasAppended());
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

  /** Two of four voters need not overlap the majority of the three or five that come next. */
  @Test
  void anInterruptedChangeFromFourVotersLosesNoCommit() {
    var four = new World(1, 4).calm();
    Run changer = four.awaitLeader();
    Run leaving = four.followers().get(0);
    Run staying = four.followers().get(1);
    Set<Run> pair = Set.of(leaving, staying);
    four.isolate(changer.number);
    changer.raft.changeMembers(
        World.members(IntStream.rangeClosed(1, 4).filter(number -> number != leaving.number)),
        new CompletableFuture<>());

    // The fourth voter helps to elect one of the pair, and hears no more.
    four.cut =
        packet ->
            packet.from().equals(changer)
                || packet.to().equals(changer)
                || (!pair.contains(packet.from()) && packet.message().hasCanvass())
                || (!pair.contains(packet.to()) && packet.message().hasAppend());
    four.pass(10 * ELECTION_TICKS);
    assertThat(leaving.disk.last().getTerm()).isGreaterThan(changer.disk.last().getTerm());
    assertThat(four.committed).as("two of four commit nothing").hasSize(1);

    four.cut = packet -> pair.contains(packet.from()) != pair.contains(packet.to());
    four.pass(10 * ELECTION_TICKS);
    assertThat(changer.raft.term()).isGreaterThan(leaving.disk.last().getTerm());
    four.heal();
    four.write();
    // The write may commit without this follower, which then waits for the leader's next resend.
    four.pass(ELECTION_TICKS / 2);
    assertThat(staying.appliedIndex()).isEqualTo(four.committed.size());
  }

  @Test
  void twoOfFourVotersCommitNothingAndAnswerNoRead() {
    var four = new World(1, 4).calm();
    Run leader = four.awaitLeader();
    four.followers().stream().limit(2).forEach(follower -> four.crash(follower.number));
    int before = four.committed.size();
    var answered = new AtomicBoolean();
    leader.propose();
    leader.read(() -> answered.set(true));
    four.pass(ELECTION_TICKS);
    assertThat(four.committed).hasSize(before);
    assertThat(answered).isFalse();
  }

  @Test
  void anErrorThatTheLibraryWouldOnlyLogStopsTheReplica() {
    Run leader = world.awaitLeader();
    world.followers().getFirst().disk.beforeAppend =
        () -> {
          throw new OutOfMemoryError("no direct buffer");
        };
    leader.propose();
    assertThatThrownBy(world::settle).hasRootCauseMessage("no direct buffer");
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
  void aLeaderKeepsItsLogAndItsPatienceForARecruitThatIsCopying() {
    Run leader = world.awaitLeader();
    world.write();
    leader.compact();
    world.copiesFinish = false;
    world.start(4);
    var done = new CompletableFuture<Void>();
    leader.raft.changeMembers(World.members(IntStream.of(1, 2, 3, 4)), done);
    world.pass(100 * ELECTION_TICKS);
    assertThat(done).isNotDone();
    assertThat(leader.raft.spareThrough()).isZero();
    world.copiesFinish = true;
    world.await("the change is done", done::isDone);
    assertThat(done).isCompleted();
  }

  @Test
  void aLeaderPinsNoLogForAReplicaThatIsAwayOrCopying() {
    Run leader = world.awaitLeader();
    int away = world.followers().getFirst().number;
    world.crash(away);
    world.write();
    world.pass(4 * ELECTION_TICKS);
    leader.compact();
    assertThat(leader.raft.pinnedAfter()).isEqualTo(world.committed.size());
    world.copiesFinish = false;
    world.start(away);
    world.pass(4 * ELECTION_TICKS);
    assertThat(leader.raft.pinnedAfter()).isEqualTo(world.committed.size());
    assertThat(leader.raft.spareThrough()).isZero();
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
    assertThat(world.awaitLeader()).isNotEqualTo(leader);
    assertThat(world.awaitLeader().raft.voters()).hasSameElementsAs(others);
    world.await("it finds out", () -> leader.knowsItIsRemoved);
    assertThat(world.runs()).filteredOn(run -> run.knowsItIsRemoved).containsExactly(leader);
  }

  @Test
  void aReplicaThatWasDownAtItsRemovalFindsOutWhenItStarts() {
    int number = world.followers().getFirst().number;
    world.crash(number);
    world.start(4);
    var done = new CompletableFuture<Void>();
    var others = World.members(IntStream.of(1, 2, 3, 4).filter(n -> n != number));
    world.awaitLeader().raft.changeMembers(others, done);
    world.await("the change is done", done::isDone);
    Run removed = world.start(number);
    world.pass(1);
    assertThat(removed.knowsItIsRemoved).isTrue();
  }

  @Test
  void aNewcomerDoesNotTakeAnEarlierChangeForItsRemoval() {
    world.start(4);
    var done = new CompletableFuture<Void>();
    world.awaitLeader().raft.changeMembers(World.members(IntStream.of(1, 2, 3, 4)), done);
    world.await("the change is done", done::isDone);
    Run newcomer = world.start(5);
    world.pass(10 * ELECTION_TICKS);
    assertThat(newcomer.knowsItIsRemoved).isFalse();
  }

  /** Then lets five seconds pass. */
  private boolean replacesASilentLeaderPromptly() {
    Run leader = world.awaitLeader();
    world.isolate(leader.number);
    world.pass(ELECTION_TICKS + 3);
    boolean replaced = world.runs().stream().anyMatch(run -> run.leads() && !run.equals(leader));
    world.pass(2 * ELECTION_TICKS);
    world.heal();
    world.pass(10 * ELECTION_TICKS);
    return replaced;
  }

  /** Every replica runs, but for a while nothing gets through. */
  private void starve(int ticks) {
    for (int i = 0; i < ticks; i++) {
      world.runs().forEach(run -> run.raft.tick());
    }
  }
}
