package custody.core.leader;

import static custody.core.leader.Admission.BURST;
import static custody.core.leader.Admission.CALM_AFTER_MS;
import static custody.core.leader.Admission.DOUBT_MS;
import static custody.core.leader.Admission.WAIT_MS;
import static org.assertj.core.api.Assertions.assertThat;

import custody.core.Leader;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Each destination is a queue that finishes so many moves a second. */
class AdmissionTest {
  private record Move(Admission.Ticket ticket, long takenMs) {}

  private final Destination one = new Destination("one");
  private final Destination other = new Destination("other");
  private long nowMs;
  private final Admission admission =
      new Admission(() -> nowMs, zone -> (zone.equals(one.name) ? one : other).silenceMs);

  @ParameterizedTest
  @ValueSource(ints = {2000, 5000, 35_000})
  void aFloodKeepsTheZoneBusyAndItsMovesWaitHalfASecond(int capacity) {
    one.capacity = capacity;
    one.offered = 10 * capacity;
    run(20_000);

    run(10_000);
    assertThat(one.done).isEqualTo(10 * capacity);
    assertThat(one.longestWaitMs).isLessThan(WAIT_MS + 50);

    one.offered = capacity / 2;
    run(WAIT_MS);
    run(10_000);
    assertThat(one.refused).isZero();
  }

  @Test
  void aShortBurstIsTakenWholeByASlowZoneEvenAfterAFlood() {
    flood();
    one.offered = 0;
    run(WAIT_MS + CALM_AFTER_MS);

    one.offered = BURST / 2;
    one.capacity = 100;
    run(2000);
    assertThat(one.refused).isZero();
  }

  @Test
  void aSlowZoneDoesNotWaitForAWholeBurstToGather() {
    one.capacity = 1000;
    one.offered = 2000;
    run(30_000);
    // When the oldest has waited so long, the newest has twice as much ahead of it.
    assertThat(one.longestWaitMs).isLessThan(6500);
  }

  @Test
  void moreThanABurstIsTakenWhileNoneOfItIsLate() {
    one.offered = 100_000;
    one.capacity = 0;
    run(400);
    one.capacity = 100_000;
    run(10_000);
    assertThat(one.refused).isZero();
    assertThat(one.moves).hasSizeGreaterThan(BURST);
  }

  @Test
  void aFloodTowardsOneZoneLeavesMovesToAnotherAlone() {
    other.offered = 2000;
    flood();
    assertThat(other.refused).isZero();
  }

  @Test
  void movesThatWaitOutACutAreNoFloodThenOrAfterIt() {
    one.offered = 1000;
    one.isCutOff = true;
    run(45_000);
    assertThat(one.refused).isZero();

    one.isCutOff = false;
    run(20_000);
    assertThat(one.refused).isZero();
  }

  @Test
  void norAreThoseThatGatherBeforeTheCutShows() {
    one.offered = BURST;
    one.isCutOff = true;
    run(2400);
    assertThat(one.refused).isZero();
  }

  @Test
  void inAFloodOnlyALongSilenceIsACut() {
    flood();
    one.isCutOff = true;
    run(DOUBT_MS);
    assertThat(one.moves).hasSizeLessThan(one.capacity);

    one.offered = 1000;
    run(2 * Link.IDLE_PING_MS + Leader.TICK_MS);
    run(1000);
    assertThat(one.refused).isZero();
  }

  private void flood() {
    one.offered = 10 * one.capacity;
    run(15_000);
    assertThat(one.refused).isPositive();
  }

  /** Counts afresh. */
  private void run(int ms) {
    List<Destination> both = List.of(one, other);
    both.forEach(Destination::resetCounts);
    for (int tick = 0; tick < ms / Leader.TICK_MS; tick++) {
      nowMs += Leader.TICK_MS;
      admission.tick();
      both.forEach(Destination::tick);
    }
  }

  private final class Destination {
    final String name;
    final Queue<Move> moves = new ArrayDeque<>();
    int capacity = 5000;
    int offered;
    boolean isCutOff;
    long silenceMs;
    int done;
    int refused;
    long longestWaitMs;

    Destination(String name) {
      this.name = name;
    }

    void resetCounts() {
      done = 0;
      refused = 0;
      longestWaitMs = 0;
    }

    void tick() {
      silenceMs = isCutOff ? silenceMs + Leader.TICK_MS : 0;
      for (int i = 0; i < perTick(capacity) && !isCutOff && !moves.isEmpty(); i++) {
        Move move = moves.remove();
        move.ticket().end();
        done++;
        longestWaitMs = Math.max(longestWaitMs, nowMs - move.takenMs());
      }
      for (int i = 0; i < perTick(offered); i++) {
        if (admission.refuses(name)) {
          refused++;
        } else {
          moves.add(new Move(admission.take(name), nowMs));
        }
      }
    }

    private static int perTick(int perSecond) {
      return perSecond * Leader.TICK_MS / 1000;
    }
  }
}
