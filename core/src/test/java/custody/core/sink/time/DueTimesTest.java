package custody.core.sink.time;

import static custody.api.Written.Result.EARLY;
import static custody.api.Written.Result.INVALID;
import static custody.api.Written.Result.PAID;
import static custody.api.Written.Result.REPEATED;
import static custody.core.sink.PayingSink.DAY_MS;
import static custody.core.sink.PayingSink.START_MS;
import static custody.core.sink.PayingSink.step;
import static custody.core.sink.PayingSink.unhashed;
import static org.assertj.core.api.Assertions.assertThat;

import custody.api.GetSinkRequest;
import custody.api.RecordType;
import custody.api.Reply;
import custody.api.Request;
import custody.api.Write;
import custody.api.Written;
import custody.core.log.Command;
import custody.core.log.Entry;
import custody.core.sink.PayingSink;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

public final class DueTimesTest {
  private final PayingSink sink = new PayingSink();

  @BeforeEach
  void open() {
    sink.open("a", "b");
  }

  @Test
  void anEarlyStepIsToldTheTimeLeftInAnyEpochAndIsNotLogged() {
    assertThat(sink.write(step("a", 1, DAY_MS)).getDueMs()).isEqualTo(START_MS + DAY_MS);
    sink.setHead("a", RecordType.ADMIT, 2);
    sink.log.clear();
    sink.pass(DAY_MS - 7);
    Written early = sink.write(step("a", 2, DAY_MS).setEpoch(2));
    assertThat(early.getResult()).isEqualTo(EARLY);
    assertThat(early.getWaitMs()).isEqualTo(7);
    // A leader's first look at the clocks logs a note about them, whatever it was asked.
    assertThat(sink.log).flatMap(Entry::getCommandsList).noneMatch(Command::hasSinkCall);
    sink.log.clear();
    sink.pass(3);
    assertThat(sink.write(step("a", 2, DAY_MS).setEpoch(2)).getWaitMs()).isEqualTo(4);
    assertThat(sink.log).isEmpty();
    sink.pass(4);
    assertThat(sink.write(step("a", 2, DAY_MS).setEpoch(2)).getResult()).isEqualTo(PAID);
  }

  @Test
  void latenessDoesNotAddUp() {
    sink.write(step("a", 1, 100));
    sink.pass(130);
    Written late = sink.write(step("a", 2, 100));
    assertThat(late.getDueMs()).isEqualTo(START_MS + 200);
    assertThat(late.getWaitMs()).isEqualTo(70);
  }

  @Test
  void aStepThatFollowsAnotherIntoTheLogIsJudgedWhenItIsApplied() {
    Reply reply = sink.call(step("a", 1, DAY_MS), step("a", 2, DAY_MS), step("b", 1, 0));
    assertThat(results(reply)).containsExactly(PAID, EARLY, PAID);
    assertThat(reply.getWrite().getResults(1).getWaitMs()).isEqualTo(DAY_MS);
  }

  @Test
  void theLongestDelayDoesNotWrapAround() {
    sink.write(step("a", 1, -1));
    sink.pass(1000 * DAY_MS);
    assertThat(sink.write(step("a", 2, 0)).getResult()).isEqualTo(EARLY);
  }

  @ParameterizedTest
  @CsvSource({
    "0, 900", "0, -900", "0, 864000000", "0, -864000000",
    "1, 900", "1, -900", "1, 864000000", "1, -864000000"
  })
  void oneWrongClockMakesNoStepEarlyOrMuchLater(int replica, long skewMs) {
    sink.skewMs[replica] = skewMs;
    Written first = sink.write(step("a", 1, DAY_MS));
    assertThat(first.getDueMs() - START_MS).isBetween(DAY_MS, DAY_MS + Clocks.TOLERANCE_MS);
    assertThat(sink.payment("a", 1).getTimeMs() - START_MS).isBetween(-1000L, 1000L);
    sink.pass(DAY_MS - 1);
    assertThat(sink.write(step("a", 2, DAY_MS)).getResult()).isEqualTo(EARLY);
    sink.pass(1 + 2 * Clocks.TOLERANCE_MS);
    assertThat(sink.write(step("a", 2, DAY_MS)).getResult()).isEqualTo(PAID);
  }

  @ParameterizedTest
  @ValueSource(longs = {DAY_MS, -DAY_MS})
  void withOneReplicaDownAndOneClockWrongStepsKeepTheirTimesAndStatusSaysSo(long skewMs) {
    sink.down.add(2);
    sink.skewMs[1] = skewMs;
    sink.pass(5000);
    assertThat(sink.write(step("a", 1, DAY_MS)).getDueMs()).isEqualTo(sink.nowMs() + DAY_MS);
    assertThat(clocksDisagree()).isTrue();
    sink.pass(DAY_MS - 1);
    assertThat(sink.write(step("a", 2, DAY_MS)).getWaitMs()).isOne();
    sink.pass(1);
    assertThat(sink.write(step("a", 2, DAY_MS)).getResult()).isEqualTo(PAID);
  }

  @ParameterizedTest
  @ValueSource(longs = {DAY_MS, -DAY_MS})
  void ifBothClocksOfThatMachineAreWrongAFirstStepWaitsUntilOneIsMended(long skewMs) {
    sink.down.add(2);
    sink.skewMs[1] = skewMs;
    sink.monotonicSkewMs[1] = skewMs;
    sink.pass(5000);
    Written refused = sink.write(step("a", 1, DAY_MS));
    assertThat(refused.getResult()).isEqualTo(EARLY);
    assertThat(refused.getWaitMs()).isEqualTo(1000);
    assertThat(clocksDisagree()).isTrue();
    sink.skewMs[1] = 0;
    assertThat(sink.write(step("a", 1, DAY_MS)).getDueMs()).isEqualTo(sink.nowMs() + DAY_MS);
    assertThat(clocksDisagree()).isFalse();
  }

  @Test
  void aFirstDelayDoesNotCountFromAReadingThatWasOnItsWay() {
    sink.skewMs[0] = -DAY_MS;
    sink.send(step("b", 1, 0));
    sink.pass(40);
    assertThat(sink.write(step("a", 1, 100)).getDueMs()).isEqualTo(START_MS + 140);
  }

  @Test
  void aFastClockThatDiedIsForgotten() {
    sink.skewMs[2] = 2 * DAY_MS;
    sink.write(step("a", 1, DAY_MS));
    sink.down.add(2);
    sink.pass(5000);
    sink.skewMs[1] = 2 * DAY_MS;
    assertThat(sink.write(step("a", 2, DAY_MS)).getResult()).isEqualTo(EARLY);
  }

  @Test
  void aRepeatThatMeetsADisputeDoesNotOversleep() {
    sink.write(step("a", 1, 60_000));
    sink.down.add(2);
    sink.skewMs[1] = -DAY_MS;
    sink.monotonicSkewMs[1] = -DAY_MS;
    sink.pass(20_000);
    long waitMs = sink.write(step("a", 1, 60_000)).getWaitMs();
    assertThat(sink.nowMs() + waitMs).isEqualTo(START_MS + 60_000);
  }

  @Test
  void aWorkerThatSendsNoHashPaysNothingSinceItsDelaysAndEndsAreUnknown() {
    sink.payUnhashed("a", 1);
    sink.pass(1);
    Reply reply = sink.call(unhashed("a", 2), unhashed("b", 1));
    assertThat(results(reply)).containsExactly(INVALID, INVALID);
    assertThat(reply.getWrite().getResults(0).getProblem()).contains("upgrade its worker");
    assertThat(sink.ledger.totals().getPayments()).isEqualTo(1);
  }

  @Test
  void aStepAfterOneWithNoHashWaitsForTheDelayThatTheWorkerNames() {
    sink.payUnhashed("a", 1);
    sink.pass(1000);
    Written replayed = sink.write(step("a", 1, DAY_MS));
    assertThat(replayed.getResult()).isEqualTo(REPEATED);
    assertThat(replayed.getWaitMs()).isEqualTo(DAY_MS - 1000);
    assertThat(replayed.getReceipt()).isEmpty();
    Write.Builder next = step("a", 2, 5).setPreviousDelayMs(DAY_MS);
    assertThat(sink.write(next).getResult()).isEqualTo(EARLY);
    sink.pass(2 * DAY_MS);
    assertThat(sink.write(next).getDueMs()).as("no burst").isEqualTo(sink.nowMs() + 5);
  }

  /** Each case: the gaps between the old payments, the next write's delay, and the guess. */
  @ParameterizedTest
  @CsvSource({
    "'', 900, 900",
    "700 3, 900, 900",
    "50000 700, 700, 50000",
    "700 3, , 700",
    "9000 5 5 5 5 5 5 5 5 5 5 5, 5, 9000"
  })
  void aDelayThatNobodyRecordedIsGuessedOnTheLateSide(String gaps, Long delayMs, long guessMs) {
    long step = 1;
    sink.payUnhashed("a", step);
    for (String gap : gaps.isEmpty() ? List.<String>of() : List.of(gaps.split(" "))) {
      sink.pass(Long.parseLong(gap));
      sink.payUnhashed("a", ++step);
    }
    var next = step("a", step + 1, delayMs == null ? 0 : delayMs).setFinishes(delayMs == null);
    assertThat(sink.write(next).getDueMs()).isEqualTo(sink.nowMs() + guessMs);
    assertThat(sink.write(next).getResult()).isEqualTo(EARLY);
    sink.pass(guessMs);
    assertThat(sink.write(next).getResult()).isEqualTo(PAID);
  }

  private boolean clocksDisagree() {
    List<Reply> replies =
        sink.ask(Request.newBuilder().setGetSink(GetSinkRequest.getDefaultInstance()));
    sink.settle();
    return replies.getFirst().getGetSink().getClocksDisagree();
  }

  public static List<Written.Result> results(Reply reply) {
    return reply.getWrite().getResultsList().stream().map(Written::getResult).toList();
  }
}
