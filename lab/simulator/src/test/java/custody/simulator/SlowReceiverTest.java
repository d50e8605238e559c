package custody.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import custody.api.DrainInfo;
import custody.api.DrainPlan;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A drain that would fill its uplink for 12 s, to receivers whose logs cannot keep up. */
class SlowReceiverTest extends Script {
  private static final int UPLINK_BYTES_PER_SECOND = 8_000_000;
  private static final int JOBS = 3000;

  /** The states need 12 s, and the windows take one to open. */
  private static final int FULL_SPEED_MS = 14_500;

  private final List<String> jobs = IntStream.range(0, JOBS).mapToObj(i -> "j" + i).toList();
  private final Random random = new Random(Long.getLong("seed", 1));
  private boolean isOver;

  @BeforeEach
  void createJobsOfWhichHalfAreLarge() {
    for (int i = 0; i < JOBS; i++) {
      int stateBytes = i % 2 == 0 ? 63_000 : 1000;
      z1.operator.create(jobs.get(i), "eu", 600_000, PayingJob.FOR_EVER, stateBytes);
      world.time.runFor(i % 50 == 0 ? 20 : 0);
    }
    network.setRoundTrip("z1", "z2", 40);
    network.setRoundTrip("z1", "z3", 340);
    network.setUplinkRate("z1", UPLINK_BYTES_PER_SECOND);
    seconds(5);
  }

  /** As when a host withholds much of its leader's CPU. */
  private void keepStalling(SimulatedZone zone) {
    zone.setQuorumDelay(isOver || random.nextBoolean() ? 5 : random.nextInt(200));
    if (!isOver) {
      world.time.after(100, () -> keepStalling(zone));
    }
  }

  private long drainMs() {
    z1.operator.drain(DrainPlan.newBuilder().setId("night"));
    seconds(10);
    DrainInfo drain = awaitEnd(z1, "night").getDrain();
    isOver = true;
    assertThat(drain.getMoved()).isEqualTo(JOBS + 1);
    return drain.getEndedMs() - drain.getStartedMs();
  }

  private long countSentTo(SimulatedZone zone) {
    return jobs.stream().filter(zone.view()::holds).count();
  }

  @ParameterizedTest
  @ValueSource(strings = {"z2", "z3"})
  void aReceiverThatStallsIsSparedAndTheOtherGetsItsShare(String name) {
    keepStalling(world.zone(name));

    long ms = drainMs();
    assertThat(ms).isLessThan(FULL_SPEED_MS);
    assertThat(countSentTo(world.zone(name))).isLessThan(JOBS / 5);
  }

  @Test
  void aZoneIsEmptiedThoughEveryReceiverStalls() {
    keepStalling(z2);
    keepStalling(z3);

    long ms = drainMs();
    assertThat(ms).isLessThan(3 * FULL_SPEED_MS);
  }

  @Test
  void aReceiverWhoseReplicasAreFarApartIsNotSpared() {
    z2.setQuorumDelay(120);

    long ms = drainMs();
    assertThat(ms).isLessThan(FULL_SPEED_MS);
    assertThat(countSentTo(z2)).isGreaterThan(JOBS / 4);
  }

  @Test
  void aDrainKeepsNoLongQueueBeforeASlowDisk() {
    List<String> others = createJobs(z2, "eu", 200, 600_000);
    var moves = new ArrayList<Call>();
    var disk = new Disk(world.time, UPLINK_BYTES_PER_SECOND * 6 / 10);
    z2.setDisk(disk);
    z3.setDisk(disk);
    world.time.after(3000, () -> keepMoving(others, moves));

    long ms = drainMs();
    List<Integer> waitsMs =
        moves.stream()
            .map(move -> move.await().getMove().getTimes())
            .map(times -> times.getSealingMs() + times.getVerdictMs())
            .sorted()
            .toList();
    assertThat(ms).isLessThan(2 * FULL_SPEED_MS);
    assertThat(waitsMs.get(others.size() / 2)).isLessThan(150);
  }

  private void keepMoving(List<String> others, List<Call> moves) {
    if (moves.size() < others.size()) {
      moves.add(z2.operator.move(others.get(moves.size()), "z3"));
      world.time.after(70, () -> keepMoving(others, moves));
    }
  }
}
