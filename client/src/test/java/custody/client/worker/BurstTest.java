package custody.client.worker;

import static org.assertj.core.api.Assertions.assertThat;

import custody.api.Order;
import custody.api.Requests;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Many jobs of a big worker fall due at one instant. */
class BurstTest {
  private static final int JOBS = 80_000;

  private final Bench bench = new Bench(Counter.every(60_000), 16L << 30);

  @BeforeEach
  void startJobs() {
    IntStream.range(0, JOBS).forEach(i -> bench.sink.open("job-" + i, 1));
    bench.order(
        IntStream.range(0, JOBS)
            .mapToObj(i -> Orders.start("job-" + i, 1, 0, 0))
            .toArray(Order[]::new));
  }

  @Test
  void theirWritesFillALongLinkButNotAQueue() {
    long first = answerAfter(300);
    assertThat(first).isLessThan(WriteWindow.LEAST_BYTES + SinkWrites.BATCH_BYTES);
    long afterPromptAnswers = answerAfter(2000);
    assertThat(afterPromptAnswers).isGreaterThan(first * 18 / 10);
    long afterSlowAnswers = answerAfter(2000);
    assertThat(afterSlowAnswers).isBetween(first, afterPromptAnswers * 8 / 10);
  }

  @Test
  void aLinkThatHasGrownLongerIsFilled() {
    var window = new WriteWindow();
    window.onAnswered(200, 1, /* othersWait= */ false, 0);
    window.onAnswered(200, 175, /* othersWait= */ false, 20_000);
    window.take(WriteWindow.LEAST_BYTES * 18 / 10);
    assertThat(window.hasRoom()).isFalse();
    window.onAnswered(WriteWindow.LEAST_BYTES, 330, /* othersWait= */ true, 21_000);
    assertThat(window.hasRoom()).isTrue();
  }

  @Test
  void fewStepsAreComputedBeforeTheyCanBeSent() {
    int computed = 0;
    while (!bench.tasks.isEmpty()) {
      computed += bench.tasks.size();
      bench.compute();
    }
    assertThat(computed - bench.writes().size())
        .isLessThan(SinkWrites.BATCH_WRITES + StepWindow.MAX_COMPUTING);
  }

  /** Returns how many bytes were waiting for those answers. */
  private long answerAfter(int ms) {
    bench.computeAll();
    long bytes = bench.toSink.stream().mapToLong(Requests::getSerializedSize).sum();
    bench.nowMs += ms;
    bench.pay();
    return bytes;
  }
}
