package custody.drill.run;

import static org.assertj.core.api.Assertions.assertThat;

import custody.drill.scenario.Op;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class SpanTest {
  private final List<Long> keptUntilUs = new ArrayList<>();
  private final List<String> problems = new ArrayList<>();

  @Test
  void aPlainFaultLastsForItsTime() {
    span("").last(7, () -> false, keptUntilUs::add);

    assertThat(keptUntilUs).containsExactly(5_000_007L);
  }

  @Test
  void oneThatNamesAJobGoesOnUntilItsMoveIsAnswered() {
    Span span = span("j0");

    span.last(
        7,
        () -> true,
        endUs -> {
          keptUntilUs.add(endUs);
          if (keptUntilUs.size() == 3) {
            span.onMoved();
          }
        });

    assertThat(keptUntilUs).hasSize(3).startsWith(5_000_007L);
    assertThat(problems).isEmpty();
  }

  @Test
  void oneThatAwaitsAHandoverGoesOnUntilAnotherReplicaLeads() {
    span(Op.Fault.HANDOVER).last(7, () -> keptUntilUs.size() == 4, keptUntilUs::add);

    assertThat(keptUntilUs).hasSize(4);
  }

  @Test
  void oneThatWaitsInVainIsAProblem() {
    new Span(cut("j0"), 0, problems::add).last(7, () -> true, keptUntilUs::add);

    assertThat(problems).singleElement().asString().contains("still waited for j0");
  }

  @Test
  void aFaultThatCannotBeginHoldsUpNoLaterLine() {
    span("j0").awaitBeginning(List.of(CompletableFuture.failedFuture(new Exception("no leader"))));
  }

  private Span span(String until) {
    return new Span(cut(until), Span.PATIENCE_US, problems::add);
  }

  private static Op.Fault cut(String until) {
    return new Op.Cut(List.of("z01"), List.of("z02"), 5000, until, false);
  }
}
