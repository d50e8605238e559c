package custody.replication.raft;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import com.google.common.collect.SetMultimap;
import com.google.common.collect.Sets;
import custody.knownbug.KnownBug;
import custody.replication.raft.World.Run;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The healthiest replica leads, and a fault that all share causes no run of elections. */
class IllLeaderTest {
  private static final int SECOND = 20;
  private static final Set<String> SITES = Set.of("z01", "z02", "z03");
  private static final String ONE = "the workers of z01";
  private static final String TWO = "the workers of z02";
  private static final int TURN_SECONDS = 10;

  /** The workers that each replica cannot hear. */
  private final SetMultimap<Run, String> cuts = HashMultimap.create();

  private final Multiset<String> unheardTicks = HashMultiset.create();
  private final World world = new World(1, 3).calm();
  private final Run first = world.awaitLeader();
  private final long firstTerm = first.raft.term();

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void aSlowLeaderHandsOverToTheFollowerThatIsWell(int which) {
    Run well = world.followers().get(which);
    world.followers().get(1 - which).stallsPerTick = () -> 0.3;
    world.pass(5 * SECOND);
    first.stallsPerTick = () -> 4;
    world.pass(6);
    assertThat(world.awaitLeader()).isEqualTo(well);
    world.pass(60 * SECOND);
    assertThat(elections()).isEqualTo(1);
  }

  @Test
  void aLeaderThatAloneIsStarvedIsReplacedWithinTwoSeconds() {
    first.slowdown = 20;
    world.pass(2 * SECOND);
    assertThat(elections()).isEqualTo(1);

    world.pass(600 * SECOND);
    assertThat(elections()).isEqualTo(1);
  }

  @Test
  void aLeaderThatAloneIsStalledOnABusyMachineIsReplacedAsQuicklyAsOnAnIdleOne() {
    world.runs().forEach(run -> run.slowdown = 6);
    world.pass(5 * SECOND);

    first.stallsPerTick = () -> 4;
    // Each of its ticks now lasts five.
    world.pass(3 * SECOND / 2 / 5);

    assertThat(elections()).isEqualTo(1);
  }

  @Test
  void replicasThatAreAllStarvedKeepTheirLeaderThoughOnlyItLosesMuchTime() {
    for (int i = 0; i < 600; i++) {
      world.runs().forEach(run -> run.slowdown = world.random.nextDouble(5, 20));
      world.pass(SECOND);
    }

    assertThat(elections()).isZero();
  }

  @Test
  void replicasThatAreAllStarvedKeepALeaderThatAlsoWaitsForItsOtherThreads() {
    world.runs().forEach(run -> run.slowdown = 7);
    world.pass(5 * SECOND);
    world.runs().forEach(run -> run.stallsPerTick = () -> run.leads() ? 1 : 0);
    world.pass(600 * SECOND);

    assertThat(elections()).isZero();
  }

  @Test
  void replicasThatAreAllStarvedKeepALeaderThatStallsForSecondsButNotOneThatStallsForGood() {
    world.runs().forEach(run -> run.slowdown = 15);
    for (int i = 0; i < 20; i++) {
      world.pass(10 * SECOND);
      first.stallsPerTick = () -> 2;
      world.pass(2 * SECOND);
      first.stallsPerTick = () -> 0;
    }
    assertThat(elections()).isZero();

    first.stallsPerTick = () -> 2;
    world.pass(12 * SECOND);
    assertThat(elections()).isEqualTo(1);
  }

  @Test
  void replicasThatAreAllStarvedKeepTheirLeaderThoughIdleFollowersGetCoresSooner() {
    for (int i = 0; i < 20; i++) {
      world.runs().forEach(run -> run.slowdown = run.leads() ? 20 : 10);
      world.pass(5 * SECOND);
      world.followers().forEach(run -> run.slowdown = 4);
      first.stallsPerTick = () -> 2;
      world.pass(3 * SECOND);
      first.stallsPerTick = () -> 0;
    }

    assertThat(elections()).isZero();
  }

  @Test
  void replicasThatAreAllStarvedKeepALeaderThatHearsOtherSitesSecondsLate() {
    world.runs().forEach(run -> run.slowdown = 10);
    world.followers().forEach(run -> run.hears = SITES);
    for (int i = 0; i < 50; i++) {
      first.hears = SITES;
      world.pass(5 * SECOND);
      first.hears = i % 2 == 0 ? Set.of() : Set.of("z01");
      world.pass(6 * SECOND);
    }

    assertThat(elections()).isZero();
  }

  @Test
  void everyLeaderThatFallsIllInTurnIsReplaced() {
    for (int turn = 1; turn <= 10; turn++) {
      Run leader = world.awaitLeader();
      leader.stallsPerTick = () -> 1;
      world.pass(4 * SECOND);
      leader.stallsPerTick = () -> 0;
      world.pass(6 * SECOND);
      assertThat(elections()).isEqualTo(turn);
    }
  }

  @Test
  void aLeaderThatStallsNowAndThenStays() {
    for (int i = 0; i < 100; i++) {
      first.raft.onStall(7);
      world.pass(2 * SECOND);
    }
    assertThat(elections()).isZero();
  }

  @Test
  void aStallThatReachesAllAtOnceMovesNoLeader() {
    for (int seed = 1; seed <= 20; seed++) {
      var group = new World(seed, 3).calm();
      Run leader = group.awaitLeader();
      long term = leader.raft.term();
      group.runs().forEach(run -> run.stallsPerTick = () -> 4 * group.random.nextDouble());
      group.pass(2 * SECOND);
      assertThat(leader.raft.term()).as("seed %d", seed).isEqualTo(term);
    }
  }

  @Test
  void replicasThatAreAllSlowKeepTheirLeader() {
    world.runs().forEach(run -> run.stallsPerTick = () -> 4 * world.random.nextDouble());
    world.pass(600 * SECOND);
    assertThat(elections()).isZero();
  }

  @Test
  void slownessThatComesWithLeadingIsTriedOnEachReplicaOnce() {
    world.runs().forEach(run -> run.stallsPerTick = () -> run.leads() ? 1 : 0);
    world.pass(280 * SECOND);
    assertThat(elections()).isEqualTo(2);
  }

  @Test
  void lateHeartbeatsBuyALeaderNoTime() {
    for (int i = 0; i < 50; i++) {
      world.isolate(first.number);
      world.pass(World.ELECTION_TICKS - 4);
      world.heal();
      world.pass(4);
    }
    assertThat(elections()).isZero();
    world.isolate(first.number);
    world.pass(World.ELECTION_TICKS + 3);
    assertThat(elections()).isEqualTo(1);
  }

  @Test
  void followersThatAreStalledThemselvesAreSlowToBlameTheLeader() {
    world.runs().forEach(run -> run.stallsPerTick = () -> 0.25);
    world.pass(5 * SECOND);
    world.isolate(first.number);
    world.pass(3 * World.ELECTION_TICKS);
    world.heal();
    world.pass(SECOND);
    assertThat(elections()).isZero();
  }

  @Test
  void everyLeaderThatIsCutOffFromOtherSitesInTurnIsReplacedWithinASecond() {
    for (int turn = 1; turn <= 10; turn++) {
      Run leader = world.awaitLeader();
      world.runs().forEach(run -> run.hears = run.equals(leader) ? SITES : Set.of());
      world.pass(2 * SECOND);
      world.runs().forEach(run -> run.hears = run.equals(leader) ? Set.of() : SITES);
      world.pass(SECOND);
      assertThat(elections()).isEqualTo(turn);
    }
  }

  @Test
  void aLeaderHandsOverToTheFollowerThatHearsTheSiteWhichItDoesNot() {
    first.hears = SITES;
    world.pass(SECOND);
    Run better = world.followers().getLast();
    first.hears = Set.of("z01", "z02");
    better.hears = SITES;
    world.pass(SECOND);
    assertThat(world.awaitLeader()).isEqualTo(better);
  }

  @Test
  void aNewLeaderThatOnlyItsOwnWorkersHaveFoundGetsNoTimeToSettle() {
    first.hears = Set.of("the workers of z04");
    world.followers().forEach(run -> run.hears = SITES);
    world.pass(6 * SECOND);
    assertThat(elections()).isEqualTo(1);
  }

  @Test
  void aLeaderHandsOverForWorkersThatOnlyTryEachReplicaInTurn() {
    Set<String> workers = Set.of("the workers of z01");
    first.hears = workers;
    world.pass(30 * SECOND);
    first.hears = Set.of();
    for (int turn = 0; turn < 4; turn++) {
      world.pass(4 * SECOND);
      world.run(first.number % 3 + 1).hears = turn % 2 == 0 ? workers : Set.of();
      world.pass(2);
      world.runs().forEach(run -> run.hears = Set.of());
    }
    assertThat(elections()).isEqualTo(1);
  }

  @Test
  void onAStarvedMachineALeaderGetsLongerToHearASiteButNotForEver() {
    world.runs().forEach(run -> run.slowdown = 100);
    first.hears = SITES;
    world.pass(200 * SECOND);
    first.hears = Set.of("z01", "z02");
    world.followers().getLast().hears = SITES;
    world.pass(14 * SECOND);
    assertThat(elections()).isZero();
    world.pass(2 * SECOND);
    assertThat(elections()).isEqualTo(1);
  }

  @Test
  void aLeaderThatIsLateForReasonsOfItsOwnGetsNoLongerToHearASite() {
    first.stallsPerTick = () -> 0.1;
    first.slowdown = 3;
    first.hears = SITES;
    world.pass(5 * SECOND);

    first.hears = Set.of("z01", "z02");
    world.followers().getLast().hears = SITES;
    world.pass(SECOND);

    assertThat(elections()).isEqualTo(1);
  }

  @Test
  void replicasThatEachMissOneSiteDoNotPassTheLeadAround() {
    world.run(1).hears = Set.of("z02", "z03");
    world.run(2).hears = Set.of("z01", "z03");
    world.run(3).hears = Set.of("z01", "z02");
    world.pass(280 * SECOND);
    assertThat(elections()).isLessThanOrEqualTo(2);
  }

  /** Workers that have a leader say nothing to a follower, so it cannot tell that a cut is over. */
  @Test
  void cutsThatHaveHealedUnnoticedDoNotKeepALeaderThatLosesOtherWorkers() {
    for (int turn = 1; turn <= 3; turn++) {
      cutLeaderFromWorkersOf("z0" + turn);
      assertThat(elections()).isEqualTo(turn);
    }
  }

  @Test
  void aStalledLeaderHandsOverToAReplicaThatIsReachedAgainByThoseItMissed() {
    cutLeaderFromWorkersOf("z01");
    Run second = world.awaitLeader();
    cutLeaderFromWorkersOf("z02");
    world.awaitLeader().stallsPerTick = () -> 4;
    world.pass(5 * SECOND);
    assertThat(elections()).isEqualTo(2);

    second.raft.onReachedBy("the workers of z02");
    world.pass(SECOND);

    assertThat(second.leads()).isTrue();
  }

  @ParameterizedTest
  @ValueSource(ints = {15, 60})
  void aSecondCutLeavesTheLeadWithNoReplicaWhoseFirstOneLasts(int seconds) {
    assertTheLeadComesBackAfterShortCuts(15, seconds);
  }

  @Test
  void norOnceThatReplicaHasForgottenItsCut() {
    assertTheLeadComesBackAfterShortCuts(320, 22);
  }

  private void assertTheLeadComesBackAfterShortCuts(int afterSeconds, int seconds) {
    world.crash(world.followers().getLast().number);
    Run second = world.followers().getFirst();
    passWithWorkers(15);
    cuts.put(first, ONE);
    passWithWorkers(2);
    assertThat(second.leads()).isTrue();
    passWithWorkers(afterSeconds);
    assertThat(elections()).isEqualTo(1);

    for (int cut = 0; cut < 2; cut++) {
      long before = elections();
      cuts.put(second, TWO);
      passWithWorkers(seconds);
      cuts.remove(second, TWO);
      passWithWorkers(TURN_SECONDS + 1);

      assertThat(second.leads()).as("the lead is back after the heal").isTrue();
      assertThat(elections() - before).isLessThanOrEqualTo(2 + seconds / TURN_SECONDS);
      assertNoElectionFor(30);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void noOrderOfCutsAndHealsKeepsWorkersWaitingOrTheLeadFromASoundReplica(boolean oneIsDown) {
    if (oneIsDown) {
      world.crash(world.followers().getLast().number);
    }
    List<Run> all = List.copyOf(world.runs());
    for (int round = 0; round < 100; round++) {
      cuts.clear();
      for (String party : List.of(ONE, TWO)) {
        if (world.random.nextInt(3) > 0) {
          cuts.put(all.get(world.random.nextInt(all.size())), party);
        }
      }
      passWithWorkers(world.random.nextInt(25, 60));
      if (!cuts.keySet().containsAll(all)) {
        assertThat(cuts.get(world.awaitLeader())).isEmpty();
        assertNoElectionFor(20);
      }
      unheardTicks.clear();
    }
  }

  @Test
  void aStarvedLeaderThatHasLostWorkersHandsOverWithinHalfAMinute() {
    world.runs().forEach(run -> run.slowdown = 100);
    first.hears = Set.of("z01", ONE);
    world.pass(20 * SECOND);
    first.hears = Set.of("z01");
    // The workers are starved too, and slow to try a follower.
    world.pass(6 * SECOND);
    world.followers().forEach(run -> run.hears = Set.of(ONE));
    world.pass(14 * SECOND);
    assertThat(elections()).isZero();

    world.pass(10 * SECOND);

    assertThat(elections()).isEqualTo(1);
  }

  private void assertNoElectionFor(int seconds) {
    long before = elections();
    passWithWorkers(seconds);
    assertThat(elections()).isEqualTo(before);
  }

  /** They keep no standbys, so a follower hears them only while they lack the leader. */
  private void passWithWorkers(int seconds) {
    for (int tick = 0; tick < seconds * SECOND; tick++) {
      Set<String> lost = cuts.get(world.awaitLeader());
      for (Run run : world.runs()) {
        run.hears =
            Set.copyOf(Sets.difference(run.leads() ? Set.of(ONE, TWO) : lost, cuts.get(run)));
      }
      world.pass(1);
      unheardTicks.retainAll(lost);
      unheardTicks.addAll(lost);
      assertThat(lost)
          .as("no workers wait for more than a turn")
          .allMatch(party -> unheardTicks.count(party) <= (TURN_SECONDS + 1) * SECOND);
    }
  }

  private void cutLeaderFromWorkersOf(String zone) {
    Run leader = world.awaitLeader();
    Set<String> workers = Set.of("the workers of " + zone);
    leader.hears = workers;
    world.pass(15 * SECOND);
    world.runs().forEach(run -> run.hears = run.equals(leader) ? Set.of() : workers);
    world.pass(2 * SECOND);
    world.runs().forEach(run -> run.hears = Set.of());
  }

  @Test
  void aSiteThatIsCutOffKeepsItsLeaderThoughFollowersHearOfTheHealFirst() {
    for (int cutSeconds : new int[] {4, 10, 60}) {
      world.runs().forEach(run -> run.hears = SITES);
      world.pass(SECOND);
      world.runs().forEach(run -> run.hears = Set.of());
      world.pass(cutSeconds * SECOND);
      world.followers().forEach(run -> run.hears = SITES);
      world.pass(2 * SECOND);
    }
    assertThat(elections()).isZero();
  }

  @Test
  void aReplicaThatAsksForATurnGetsOneAndOnlyOne() {
    Run wanted = world.followers().getFirst();
    wanted.raft.askForTurn();
    world.pass(SECOND);
    assertThat(world.awaitLeader()).isEqualTo(wanted);
    world.isolate(wanted.number);
    world.pass(2 * SECOND);
    world.heal();
    world.pass(600 * SECOND);
    assertThat(elections()).isEqualTo(2);
  }

  @Test
  void aLeaderThatLacksASettingHandsOverAndGetsNoTurn() {
    Run equipped = world.followers().getLast();
    equipped.raft.setEquipment(1);
    world.pass(20 * SECOND);
    assertThat(world.awaitLeader()).isEqualTo(equipped);

    world.followers().forEach(run -> run.raft.askForTurn());
    world.pass(600 * SECOND);
    assertThat(elections()).isEqualTo(1);
  }

  /** The follower reports what a replica of 0.4.1 does, which knows of no city. */
  @Test
  void theLeadersCityCountsOnlyBetweenEqualSettings() {
    Run equipped = world.followers().getLast();
    first.raft.setInLeadersCity(true);
    first.raft.setEquipment(20);
    equipped.raft.setEquipment(21);
    world.pass(20 * SECOND);
    assertThat(world.awaitLeader()).isEqualTo(equipped);

    first.raft.setEquipment(21);
    world.pass(30 * SECOND);
    assertThat(world.awaitLeader()).isEqualTo(first);
  }

  @Test
  void butNotBackToOneThatCouldNotHearASite() {
    first.raft.setEquipment(1);
    world.runs().forEach(run -> run.hears = SITES);
    world.pass(30 * SECOND);
    first.hears = Set.of("z01");
    world.pass(280 * SECOND);
    assertThat(elections()).isEqualTo(1);

    first.hears = SITES;
    world.pass(5 * SECOND);
    assertThat(world.awaitLeader()).isEqualTo(first);
  }

  @Test
  void norAgainAndAgainToOneThatCannotWin() {
    Run equipped = world.followers().getLast();
    equipped.raft.setEquipment(1);
    world.cut = it -> it.from().equals(equipped) && !it.isReply();
    world.pass(280 * SECOND);
    assertThat(elections()).isBetween(1L, 3L);

    world.heal();
    world.pass(60 * SECOND);
    assertThat(world.awaitLeader()).isEqualTo(equipped);
  }

  @Test
  @KnownBug(value = "second-handover-waits-five-minutes", failsWith = "the second handover")
  void aReplicaThatWasOfferedTheLeadGetsItAgainOnceItAloneIsEquipped() {
    Run heir = world.followers().getLast();
    heir.raft.setEquipment(1);
    world.pass(20 * SECOND);
    assertThat(world.awaitLeader()).isEqualTo(heir);
    heir.raft.setEquipment(0);
    first.raft.setEquipment(1);
    world.pass(30 * SECOND);
    assertThat(world.awaitLeader()).isEqualTo(first);

    first.raft.setEquipment(0);
    heir.raft.setEquipment(1);
    world.pass(60 * SECOND);

    assertThat(world.awaitLeader()).as("the second handover").isEqualTo(heir);
  }

  private long elections() {
    return world.runs().stream().mapToLong(run -> run.raft.term()).max().orElseThrow() - firstTerm;
  }
}
