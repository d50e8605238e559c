package custody.core.zone;

import static org.assertj.core.api.Assertions.assertThat;

import custody.api.Span;
import custody.core.Committed;
import custody.core.MemoryStore;
import custody.core.log.Checkpoint;
import custody.core.log.Command;
import custody.core.log.CreateJob;
import custody.core.log.SealJobs;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class LeafDatesTest {
  private static final long START_MS = 1_800_000_000_000L;

  private final MemoryStore store = new MemoryStore();
  private final List<Long> timesOfLeaves = new ArrayList<>();

  @Test
  void aSealIsFoundByItsOwnTimeHoweverLongItsEntryTook() {
    var zone = new ZoneState("z1", store);
    for (int i = 0; i < 10; i++) {
      var create = CreateJob.newBuilder().setJob("job-" + i).setKind("k");
      apply(zone, START_MS + 1000L * i, Command.newBuilder().setCreate(create));
    }
    var seal =
        SealJobs.newBuilder()
            .setTo("z2")
            .setStoppedMs(START_MS + 2500)
            .addJobs("job-0")
            .addEpochs(1)
            .addCheckpoints(Checkpoint.getDefaultInstance());
    apply(zone, START_MS + 10_000, Command.newBuilder().setSeal(seal));

    assertThat(new LeafDates(store).leavesOf(span(START_MS + 2000, START_MS + 3000), 11))
        .isEqualTo(span(2, 11));
  }

  @Test
  void aShortPeriodIsFoundToTheSecond() {
    IntStream.range(0, 10_000).forEach(i -> append(START_MS + 100L * i));

    assertThat(leavesOf(START_MS + 500_000, START_MS + 502_000)).isEqualTo(span(5000, 5020));
    assertThat(leavesOf(START_MS + 999_000, START_MS + 1_009_000)).isEqualTo(span(9990, 10_000));
    assertThat(leavesOf(START_MS - 9000, START_MS)).isEqualTo(span(0, 0));
    assertThat(leavesOf(2 * START_MS, -1)).isEqualTo(span(10_000, 10_000));
  }

  @Test
  void leavesFromBeforeTheIndexCountOnlyForPeriodsThatMayHoldThem() {
    timesOfLeaves.addAll(Collections.nCopies(50, START_MS));
    assertThat(leavesOf(START_MS + 9000, START_MS + 10_000)).isEqualTo(span(0, 50));
    append(START_MS + 1000);
    append(START_MS + 9000);

    assertThat(leavesOf(START_MS, START_MS + 1)).isEqualTo(span(0, 50));
    assertThat(leavesOf(START_MS + 9000, START_MS + 10_000)).isEqualTo(span(51, 52));
  }

  @Test
  void noLeafIsMissedHoweverTheClockJumps() {
    var dice = new SplittableRandom(1);
    long timeMs = START_MS;
    for (int i = 0; i < 1000; i++) {
      long stepMs = dice.nextLong(1L << dice.nextInt(1, 28));
      timeMs += dice.nextInt(4) == 0 ? -stepMs : stepMs;
      append(timeMs);
    }

    for (int leaf = 0; leaf < timesOfLeaves.size(); leaf++) {
      long slackMs = 1L << dice.nextInt(1, 34);
      long ownMs = timesOfLeaves.get(leaf);
      Span found = leavesOf(ownMs - dice.nextLong(slackMs), ownMs + 1 + dice.nextLong(slackMs));
      assertThat((long) leaf).isBetween(found.getFirst(), found.getEnd() - 1);
    }
  }

  private static void apply(ZoneState zone, long timeMs, Command.Builder command) {
    zone.apply(new Committed(Committed.entry(timeMs, List.of(command.build()))), Changes.IGNORED);
  }

  /** As a replica that has just started, so that all depends on the rows. */
  private void append(long timeMs) {
    timesOfLeaves.add(timeMs);
    new LeafDates(store).onAppended(timesOfLeaves.size() - 1, timeMs, Math.max(START_MS, timeMs));
  }

  private Span leavesOf(long fromMs, long untilMs) {
    return new LeafDates(store).leavesOf(span(fromMs, untilMs), timesOfLeaves.size());
  }

  private static Span span(long first, long end) {
    return Span.newBuilder().setFirst(first).setEnd(end).build();
  }
}
