package custody.simulator;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import custody.api.Caller;
import custody.api.OrderTakeoverRequest;
import custody.api.PeerCall;
import custody.api.Policy;
import custody.api.RecordType;
import custody.api.Request;
import custody.knownbug.KnownBug;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** T13: z1 names no standby, and moves a job to z2, none of whose copies get through. */
class LentStateTest extends Script {
  LentStateTest() {
    world.sinks.getFirst().setUpOffsiteLog();
  }

  private Network.Tap copies;

  @BeforeEach
  void holdCopiesBack() {
    z2.operator.setStandbys(0, "z3").await();
    seconds(5);
    copies = network.hold(it -> it.body() instanceof PeerCall call && call.getCopies().hasStore());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void theJobOutlivesItsReceiverThoughTheSenderErasesInTime(boolean sinkHasAdmit) {
    var _ = network.hold(it -> !sinkHasAdmit && it.from().equals("z2") && it.isAdvance());
    moveAndWait(z1, z2);
    seconds(1);
    loseZ2();

    seconds(77);
    assertThat(z1.view().hasStateOf(JOB)).isFalse();

    takeZ2OverInto(z3);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 3, 6})
  void soItDoesIfTheStandbyIsCutOffForAMinute(int afterSeconds) {
    moveAndWait(z1, z2);
    loseZ2();
    seconds(afterSeconds);
    network.cut("z1", "z3");
    seconds(60);
    network.heal("z1", "z3");
    seconds(30);

    takeZ2OverInto(z3);
  }

  @Test
  void soItDoesIfTheReceiverAnswersUntilTheLoanHasEnded() {
    moveAndWait(z1, z2);
    within(77_000, () -> !z1.view().hasStateOf(JOB));

    loseZ2();
    seconds(5);

    takeZ2OverInto(z3);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void soItDoesIfTheRulesBarTheJobOnlyFromItsSenderToTheStandby(boolean isLeaveRule) {
    (isLeaveRule
            ? z1.operator.setPolicy(Policy.newBuilder().setLeave("to == 'z2'"))
            : z3.operator.setPolicy(Policy.newBuilder().setEnter("from == 'z2'")))
        .await();
    seconds(2);
    var _ = network.hold(it -> it.from().equals("z2") && it.isAdvance());
    moveAndWait(z1, z2);
    loseZ2();
    seconds(100);

    takeZ2OverInto(z3);
  }

  /** z3's own loan ends a moment before that of z1. */
  @Test
  void soItDoesIfTheStandbyHasOnlyALentStateItself() {
    moveAndWait(z1, z3);
    within(30_000, () -> !z1.view().hasStateOf(JOB));
    z1.operator.setStandbys(0, "z2").await();
    seconds(2);
    moveAndWait(z3, z1);
    z1.operator.setStandbys(0).await();
    moveAndWait(z1, z2);
    loseZ2();
    seconds(100);

    takeZ2OverInto(z3);
  }

  @Test
  @KnownBug(value = "loan-ends-before-its-state-is-fetched", failsWith = "a state outside z2")
  void soItDoesIfTheStandbyIsCutOffForLongerThanALoan() {
    network.cut("z1", "z3");
    moveAndWait(z1, z2);
    seconds(80);

    assertThat(z1.view().hasStateOf(JOB) || z3.view().hasStateOf(JOB))
        .as("a state outside z2")
        .isTrue();
  }

  @Test
  void aLoanEndsAsSoonAsTheJobHasItsCopyAndNoStateIsSentTwice() {
    copies.remove();
    Network.Tap offers =
        network.record(it -> it.body() instanceof PeerCall call && call.getCopies().hasOffer());
    moveAndWait(z1, z2);

    within(10_000, () -> !z1.view().hasStateOf(JOB));

    assertThat(z2.view().standbyOf(JOB)).isEqualTo("z3");
    assertThat(offers.packets()).isEmpty();
  }

  @Test
  void aSenderThatIsTheReceiversStandbyKeepsItAsSuch() {
    z2.operator.setStandbys(0, "z1").await();
    seconds(2);
    moveAndWait(z1, z2);
    loseZ2();

    seconds(100);

    takeZ2OverInto(z1);
  }

  @Test
  void electionsDoNotPutOffTheErasure() {
    moveAndWait(z1, z2);

    for (int election = 0; election < 4; election++) {
      assertThat(z1.view().hasStateOf(JOB)).isTrue();
      z1.replaceLeader();
      seconds(19);
    }

    assertThat(z1.view().hasStateOf(JOB)).isFalse();
  }

  @Test
  @StartsWithFormat(number = 7, sites = "z1")
  void aSenderThatIsNotFinalizedKeepsNothing() {
    moveAndWait(z1, z2);

    assertThat(z1.view().hasStateOf(JOB)).isFalse();
  }

  private void loseZ2() {
    world.sites().forEach(site -> network.cut("z2", site.name));
  }

  private void takeZ2OverInto(SimulatedZone standby) {
    var order = OrderTakeoverRequest.newBuilder().setZone("z2");
    new Call(
            world,
            world.sinks.getFirst(),
            new Caller(SINK, Caller.Role.OPERATOR, "ada"),
            Request.newBuilder().setOrderTakeover(order).build())
        .await();
    until(() -> requireNonNull(world.books.head(JOB)).getType() == RecordType.TAKEOVER);
    assertPaysIn(standby);
  }
}
