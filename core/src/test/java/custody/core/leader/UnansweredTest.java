package custody.core.leader;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class UnansweredTest {
  private final Unanswered<String> sent = new Unanswered<>();
  private final List<String> lost = new ArrayList<>();

  @Test
  void aFenceLosesOnlyWhatWasSentBeforeItAndNotAnswered() {
    sent.add("answered", 1, 0);
    sent.add("dropped", 2, 10);
    sent.add("later", 4, 20);
    sent.remove("answered");

    sent.removeBefore(20, lost::add);

    assertThat(lost).containsExactly("dropped");
    assertThat(sent.weight()).isEqualTo(4);
  }

  @Test
  void anItemSentAgainIsJudgedByItsNewestCopy() {
    sent.add("first", 1, 0);
    sent.add("second", 1, 10);
    sent.add("first", 1, 30);

    sent.removeBefore(20, lost::add);

    assertThat(lost).containsExactly("second");
    assertThat(sent.weight()).isEqualTo(1);
  }

  @Test
  void aFenceGoesOnlyWhileAnAnswerIsLateAndThenAtIntervals() {
    var fencedMs = new ArrayList<Long>();
    sent.add("slow", 1, 0);

    for (long nowMs : new long[] {100, 400, 401, 500, 601}) {
      sent.fenceIfLate(nowMs, 300, () -> fencedMs.add(nowMs));
    }
    sent.add("a fence", 0, 601);
    sent.remove("slow");
    sent.fenceIfLate(5000, 300, () -> fencedMs.add(5000L));

    assertThat(fencedMs).containsExactly(401L, 601L);
  }

  @Test
  void aNewStreamLosesEverythingInOrder() {
    sent.add("first", 1, 0);
    sent.add("second", 1, 10);

    sent.removeAll(lost::add);

    assertThat(lost).containsExactly("first", "second");
    assertThat(sent.weight()).isZero();
  }
}
