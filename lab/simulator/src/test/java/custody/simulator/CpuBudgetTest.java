package custody.simulator;

import static custody.api.MoveReply.Outcome.DONE;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;

/** All sites share one core. As it fills, each move must cost less. */
class CpuBudgetTest extends Script {
  /** About what the replicas of a real zone take. */
  private static final double ENTRY_MS = 2.5;

  private static final double COMMAND_MS = 0.05;
  private static final int SECONDS = 3;
  private static final int RESTARTS_THREADS = 12;

  private record Result(double cpuMsPerMove, double shareOfCore, long slowestMs) {}

  private int batches;

  @Test
  void atFiveTimesWhatTheCoreCouldMoveSinglyItStillHasTimeToSpare() {
    Result calm = offer(6);
    Result flood = offer((int) (5 * 1000 / calm.cpuMsPerMove()));
    Result after = offer(6);

    // Restarted replicas need that time to catch up.
    assertThat(flood.shareOfCore()).as("the share of the core that moves take").isLessThan(0.9);
    assertThat(flood.slowestMs()).isLessThan(500);
    assertThat(after.slowestMs()).isLessThanOrEqualTo(calm.slowestMs() + 10);
  }

  /** The rate is that of three zones at the peak of forty. */
  @Test
  void besideRestartsMovesLeaveMostOfTheirCpuToThoseAndAreQuickAgainAfterwards() {
    Result calm = offer(40);
    world.core.setBusyThreads(RESTARTS_THREADS);
    var _ = offer(40);
    Result starved = offer(40);
    world.core.setBusyThreads(0);
    Result after = offer(40);

    assertThat(starved.cpuMsPerMove())
        .as("the CPU of a move beside restarts")
        .isLessThan(0.2 * calm.cpuMsPerMove());
    assertThat(starved.slowestMs()).isLessThan(2000);
    assertThat(after.slowestMs()).isLessThanOrEqualTo(calm.slowestMs() + 50);
  }

  @Test
  void aCallerThatWaitsForEachAnswerIsNotMadeToWaitForOthers() {
    String job = createJobs(z1, "lone", 1, 600_000).getFirst();
    List<SimulatedZone> ends = List.of(z1, z2);
    world.core.setCosts(ENTRY_MS, COMMAND_MS);
    world.core.setBusyThreads(RESTARTS_THREADS);
    long beganMs = world.time.nowMs();

    for (int hop = 0; hop < 100; hop++) {
      String to = ends.get((hop + 1) % 2).name;
      assertThat(ends.get(hop % 2).operator.move(job, to).outcome()).isEqualTo(DONE);
    }

    assertThat((world.time.nowMs() - beganMs) / 100).as("ms for a move").isLessThan(400);
  }

  /** Each zone sends a third of the moves, to the next. */
  private Result offer(int perSecond) {
    List<SimulatedZone> zones = List.of(z1, z2, z3);
    int each = perSecond * SECONDS / zones.size();
    String batch = "batch" + ++batches;
    world.core.setCosts(0, 0);
    List<List<String>> jobs =
        zones.stream().map(zone -> createJobs(zone, batch, each, 600_000)).toList();
    seconds(2);
    world.core.setCosts(ENTRY_MS, COMMAND_MS);
    double usedBeforeMs = world.core.usedMs();
    var tookMs = new ArrayList<Long>();
    int count = each * zones.size();
    long beganMs = world.time.nowMs();
    for (int move = 0; move < count; move++) {
      int from = move % zones.size();
      long askedMs = world.time.nowMs();
      zones
          .get(from)
          .operator
          .move(jobs.get(from).get(move / zones.size()), zones.get((from + 1) % zones.size()).name)
          .then(reply -> {
            assertThat(reply.getMove().getOutcome()).isEqualTo(DONE);
            tookMs.add(world.time.nowMs() - askedMs);
          });
      world.time.runFor(beganMs + (move + 1L) * SECONDS * 1000 / count - askedMs);
    }
    double usedMs = world.core.usedMs() - usedBeforeMs;
    until(() -> tookMs.size() == count);
    return new Result(usedMs / count, usedMs / (SECONDS * 1000), Collections.max(tookMs));
  }
}
