package custody.simulator;

import static custody.api.MoveReply.Outcome.DONE;
import static org.assertj.core.api.Assertions.assertThat;

import custody.api.RecordType;
import custody.api.Shards;
import custody.core.Leader;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** z1 seals less only while it is starved of CPU, and its moves to several zones have stalled. */
final class StarvedZoneTest {
  private static final int MOVES = 40;
  private static final int MOVE_EVERY_MS = 250;
  private static final int RESTARTS_THREADS = 12;

  private final World world = new World(1, 4, Shards.ONE, Leader.TICK_MS, null);
  private final SimulatedZone z1 = world.zone("z1");
  private int moved;

  @BeforeEach
  void start() {
    world.start(1);
    IntStream.range(0, 3 * MOVES)
        .mapToObj(i -> z1.operator.create("job-" + i, "eu", 2000, PayingJob.FOR_EVER))
        .toList()
        .forEach(Call::await);
    world.time.runFor(5000);
  }

  @AfterEach
  void settle() {
    world.core.setBusyThreads(0);
    world.settle();
  }

  @Test
  void itGathersMovesUntilThoseHaveSettledAndStopsNone() {
    world.core.setBusyThreads(RESTARTS_THREADS);
    stallMovesTo("z2", "z3");
    assertThat(countTurnsOfMovesToZ4()).isBetween(2, MOVES / 8);

    world.network.heal();
    world.time.runFor(5000);
    assertThat(countTurnsOfMovesToZ4()).isEqualTo(MOVES);
  }

  @Test
  void oneStalledPeerSlowsNoOther() {
    world.core.setBusyThreads(RESTARTS_THREADS);
    stallMovesTo("z2");

    assertThat(countTurnsOfMovesToZ4()).isEqualTo(MOVES);
  }

  @Test
  void norDoSeveralIfItHasCpu() {
    stallMovesTo("z2", "z3");

    assertThat(countTurnsOfMovesToZ4()).isEqualTo(MOVES);
  }

  @Test
  void norDoPeersThatStayAway() {
    world.core.setBusyThreads(RESTARTS_THREADS);
    stallMovesTo("z2", "z3");
    world.time.runFor(60_000);

    assertThat(countTurnsOfMovesToZ4()).isEqualTo(MOVES);
  }

  private void stallMovesTo(String... zones) {
    for (String zone : zones) {
      world.network.cut("z1", zone);
      z1.operator.move("job-" + moved++, zone);
    }
    world.time.runFor(4000);
    assertThat(zones).allMatch(zone -> z1.view().countUnsettledTo(zone) == 1);
  }

  /** In how many of the times between two requests z1 seals a job. */
  private int countTurnsOfMovesToZ4() {
    List<Call> moves = new ArrayList<>();
    int turns = 0;
    while (moves.size() < MOVES) {
      long seals = world.lineages.count(RecordType.SEAL);
      moves.add(z1.operator.move("job-" + moved++, "z4"));
      world.time.runFor(MOVE_EVERY_MS);
      turns += world.lineages.count(RecordType.SEAL) > seals ? 1 : 0;
    }
    assertThat(moves).allMatch(move -> move.outcome() == DONE);
    return turns;
  }
}
