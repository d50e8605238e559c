package custody.drill.job;

import static custody.drill.job.SettlementJob.initialState;
import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.assertj.core.api.Assertions.withinPercentage;

import com.google.common.collect.Iterables;
import com.google.protobuf.ByteString;
import custody.api.Limits;
import custody.client.worker.Job;
import custody.client.worker.Jobs;
import custody.client.worker.Step;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import java.util.zip.DeflaterOutputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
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
  void aGivenFirstDelayComesBeforeTheUsualOnes() {
    Step.Continue first = job.step(new Settlement(0, 1000, 123_456, 0).initialState("a"), 1);

    assertThat(first.delay()).hasMillis(123_456);
    assertThat(job.step(first.state(), 2).delay()).hasMillis(1000);
  }

  @ParameterizedTest
  @ValueSource(doubles = {0, 0.02, 0.5, 1})
  void eachStepRewritesItsShareOfAStateThatNeverCompresses(double churn) throws IOException {
    ByteString state = new Settlement(100_000, 1000, 0, churn).initialState("a");
    for (int number = 1; number <= 5; number++) {
      ByteString before = state;
      ByteString after = job.step(before, number).state();
      long changed =
          IntStream.range(0, 100_000).filter(i -> before.byteAt(i) != after.byteAt(i)).count();
      var deflated = new ByteArrayOutputStream();
      try (var deflater = new DeflaterOutputStream(deflated)) {
        after.writeTo(deflater);
      }

      // The step's hash changes too, and one new byte in 256 is the same as the old.
      assertThat((double) changed).isCloseTo(churn * 100_000 + 8, withinPercentage(1));
      assertThat(deflated.size()).isGreaterThanOrEqualTo(after.size());
      state = after;
    }
  }

  @Test
  void aJobWithoutThoseTermsPaysWhatItDidInEarlierReleases() {
    Step.Continue first = job.step(initialState("a", 256, 60_000), 1);

    assertThat(job.step(first.state(), 2).effects().getFirst().getReference())
        .isEqualTo("6adfa1c697644725");
    assertThat(first.delay()).hasMillis(49121);
  }

  @Test
  void aWorkerCanLoadItFromItsJar(@TempDir Path directory) throws Exception {
    Path jar = directory.resolve("job.jar");
    PortableJob.writeJar(jar);
    ByteString state = new Settlement(256, 1000, 5, 0.5).initialState("a");

    Job loaded = Iterables.getOnlyElement(Jobs.load(List.of(jar)));

    assertThat(loaded.kind()).isNotEqualTo(job.kind());
    assertThat(loaded.step(state, 1)).isEqualTo(job.step(state, 1));
    // Another build has only these two of the package, so they may need no nested class.
    assertThat(List.of(PortableJob.class, Settlement.class))
        .allMatch(it -> it.getNestMembers().length == 1);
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
