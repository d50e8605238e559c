package custody.drill.job;

import static custody.drill.job.SettlementJob.initialState;
import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import com.google.protobuf.ByteString;
import custody.api.Limits;
import custody.client.worker.Jobs;
import custody.client.worker.Step;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SettlementJobTest {
  private final SettlementJob job = new SettlementJob();

  @ParameterizedTest
  @ValueSource(ints = {SettlementJob.MIN_STATE_BYTES, 256, Limits.STATE_BYTES})
  void aStaleSwappedOrDamagedStateChangesThePayment(int size) {
    ByteString first = initialState("a", size, 1000);
    ByteString second = job.step(first, 1).state();
    byte[] damaged = second.toByteArray();
    damaged[size - 1] ^= 1;
    ByteString swapped = job.step(initialState("b", size, 1000), 1).state();

    Step.Continue right = job.step(second, 2);

    assertThat(right).isEqualTo(job.step(job.step(initialState("a", size, 1000), 1).state(), 2));
    assertThat(right.state().size()).isEqualTo(size);
    assertThat(right.delay()).hasMillis(1000);
    assertThat(List.of(first, swapped, ByteString.copyFrom(damaged)))
        .noneMatch(wrong -> job.step(wrong, 2).effects().equals(right.effects()));
  }

  @Test
  void jobsCreatedTogetherSpreadOverThePeriod() {
    var perSecond =
        IntStream.range(0, 10_000)
            .mapToObj(i -> job.step(initialState("j" + i, 256, 10_000), 1).delay())
            .collect(groupingBy(delay -> (delay.toMillis() - 1) / 1000, counting()));
    assertThat(perSecond.values()).hasSize(10).allMatch(count -> count > 850 && count < 1150);
  }

  @Test
  void refusesAStateThatItDidNotMake() {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> job.step(ByteString.copyFromUtf8("some other job's state"), 1))
        .withMessageContaining("initialState");
  }

  @Test
  void noWorkerHasItUnasked() {
    assertThat(Jobs.load(List.of())).isEmpty();
  }
}
