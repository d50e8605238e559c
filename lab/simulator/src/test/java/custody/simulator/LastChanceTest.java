package custody.simulator;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import custody.api.Caller;
import custody.api.DrainPlan;
import custody.api.GetSinkRequest;
import custody.api.LostZone;
import custody.api.OrderTakeoverRequest;
import custody.api.PeerAnswer;
import custody.api.PeerCall;
import custody.api.Policy;
import custody.api.RecordType;
import custody.api.Reply;
import custody.api.Request;
import custody.api.SinkInfo;
import custody.api.WriteOffRequest;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * T10, T13: a lost zone's job is given up only on a final no from everyone who could save it. z3 is
 * the standby of z1 and z2.
 */
class LastChanceTest extends Script {
  private final SimulatedSink sink = world.sinks.getFirst();

  LastChanceTest() {
    sink.setUpOffsiteLog();
  }

  @BeforeEach
  void nameStandbys() {
    z1.operator.setStandbys(0, "z3").await();
    z2.operator.setStandbys(0, "z3").await();
    seconds(5);
  }

  /** The standby's rounds are 16 s apart by then, so the heal comes at several points of one. */
  @ParameterizedTest
  @ValueSource(ints = {33, 41})
  void aStandbyLooksAgainOnceALateZoneHasBroughtItsSeal(int cutSeconds) {
    for (String zone : List.of("z1", "z2")) {
      network.cut(zone, SINK);
      network.cut(zone, "z3");
    }
    z1.operator.move(JOB, "z2");
    until(() -> z1.view().hasHeardAdmit(JOB, 1));
    declareLost(z2);
    seconds(cutSeconds);

    network.heal("z1", SINK);
    network.heal("z1", "z3");

    assertIsSavedBy(z3);
  }

  @Test
  void aClosedStandbyHoldsItUpAndSaysWhatEndsTheWait() {
    closeZ3AndLoseZ1();

    assertThat(writeOff().getSavingMap())
        .containsEntry("z3", "z3 is closed to arrivals. Run `custody zone open z3`");
    z3.operator.reopen().await();
    assertIsSavedBy(z3);
  }

  @Test
  void theOperatorCanGiveUpTheJobsThatWereListed() {
    closeZ3AndLoseZ1();
    long stamp = writeOff().getStamp();
    world.writeOffs.savable.onGivenUp(List.of("z3"));

    assertThat(giveUp(stamp - 1).getRefusal().getMessage()).contains("changed");
    seconds(5);
    assertThat(isFinal()).isFalse();
    assertThat(giveUp(stamp).hasWriteOff()).isTrue();

    until(this::isFinal);
    assertThat(headType()).isEqualTo(RecordType.CREATE);
    world.expectForks();
  }

  @Test
  void aFullStandbyHoldsItUpAndIsReportedBeforehand() {
    z3.disk.limit(1 << 20, -(1 << 20));
    seconds(3);
    assertThat(
            z1.operator
                .getZone()
                .await()
                .getGetZone()
                .getProtection()
                .getStandbys(0)
                .getShortfall())
        .isEqualTo("has room on its replicas for 0 more jobs, and would get 1");

    declareLost(z1);
    seconds(60);

    assertThat(writeOff().getSavingOrThrow("z3")).startsWith("z3 is full");
    z3.disk.limit(1 << 20, 1L << 40);
    assertIsSavedBy(z3);
  }

  @Test
  void aZoneThatWasAbsentIsStillAskedForTheState() {
    leaveTheOnlyStateInZ1();
    isolate(z2);
    order(z1);
    declareLost(z2);
    seconds(20);

    network.heal("z1", SINK);
    seconds(40);

    assertThat(writeOff().getSavingOrThrow("z3")).contains("is still asking z1");
    network.heal("z1", "z3");
    assertIsSavedBy(z3);
  }

  @ParameterizedTest
  @ValueSource(ints = {12, 25})
  void aStateThatIsSlowToComeIsWaitedFor(int crossingSeconds) {
    leaveTheOnlyStateInZ1();
    network.delay(
        it -> it.body() instanceof PeerAnswer answer && answer.getCopies().getFetchedCount() > 0,
        crossingSeconds * 1000);

    declareLost(z2);

    assertIsSavedBy(z3);
  }

  /** A shard leaves out the hash of an archived step, until it has read the archive. */
  @Test
  void aStateWhoseStepIsArchivedIsWaitedFor() {
    within(120_000, () -> requireNonNull(z3.view().copy(JOB)).getStep() == 100);
    network.cut("z1", "z2");
    z1.operator.setStandbys(0, "z2").await();
    seconds(3);
    Network.Tap hashes =
        network.hold(it ->
            it.body() instanceof Reply reply && reply.getGetHeads().getStateHashesCount() > 0);

    declareLost(z1);
    for (int answered = 0; answered < 3; answered++) {
      int next = answered;
      until(() -> hashes.packets().size() > next);
      Reply.Builder archived = ((Reply) hashes.packets().get(next).body()).toBuilder();
      archived.getGetHeadsBuilder().clearStateHashes();
      z2.deliver(term -> term.leader().onSinkReply(0, archived.build()));
    }

    assertThat(writeOff().getSavingOrThrow("z2")).contains("is still asking sink");
    hashes.remove();
    assertIsSavedBy(z2);
  }

  @Test
  void aJobThatNoZoneHasAStateOfHoldsNothingUp() {
    network.cut("z1", "z3");
    z1.operator.create("new", "eu").await();
    awaitPayment("new");

    declareLost(z1);

    within(5000, this::isFinal);
    world.expectForks();
  }

  @Test
  void aStandbyGivesItsCopiesToASuccessorThatItNeverHeardOf() {
    network.cut("z1", "z2");
    network.cut("z1", "z3");
    z1.operator.setStandbys(0, "z2").await();
    seconds(3);

    declareLost(z1);

    assertIsSavedBy(z2);
  }

  @Test
  void aCopyThatIsLeftOverDoesNotOverrideTheHoldersLeaveRule() {
    z1.operator.setPolicy(Policy.newBuilder().setLeave("to != 'z3'")).await();
    seconds(1);

    order(z1);
    seconds(10);

    assertThat(z3.view().copy(JOB)).isNotNull();
    assertThat(headType()).isEqualTo(RecordType.CREATE);
  }

  /** Otherwise the job would count as protected, and be left after all. */
  @Test
  void aStandbyStoresNoCopyUntilItHasHeardTheRuleThatAllowsIt() {
    z1.operator.setPolicy(Policy.newBuilder().setLeave("to != 'z3'")).await();
    until(() -> z3.view().copy(JOB) == null);
    Network.Tap adverts =
        network.hold(it ->
            it.goes("z1", "z3")
                && it.body() instanceof PeerAnswer answer
                && answer.getPong().hasAdvert());

    z1.operator.setPolicy(Policy.newBuilder()).await();
    seconds(3);

    assertThat(z1.view().standbyOf(JOB)).isEmpty();
    adverts.remove();
    until(() -> z1.view().standbyOf(JOB).equals("z3"));
  }

  @Test
  void aSenderTakesItsJobBackFromALostZoneThatNamedNoStandby() {
    z2.operator.setStandbys(0).await();
    seconds(3);
    var _ = network.hold(Packet::isEnvelope);
    z1.operator.move(JOB, "z2");
    until(() -> headType() == RecordType.SEAL);

    declareLost(z2);

    assertIsSavedBy(z1);
  }

  @Test
  void aZoneThatHasConsentedIsAbsentOnlyOnceAJobWaitsForIt() {
    z2.operator.setStandbys(180_000, "z3").await();
    seconds(3);
    network.cut("z2", SINK);
    network.cut("z2", "z3");
    Network.Tap seals = network.hold(it -> it.isEnvelope() || it.isAdvance());
    z1.operator.move(JOB, "z2");
    awaitPacket(seals);
    isolate(z2);

    seconds(200);
    assertThat(info().getZoneSilenceMsOrThrow("z2")).isGreaterThan(190_000);
    assertThat(info().getAbsencesList()).isEmpty();

    seals.remove();
    until(() -> headType() == RecordType.TAKEOVER);
  }

  private void closeZ3AndLoseZ1() {
    z3.operator.drain(DrainPlan.newBuilder().setId("night")).await();
    seconds(5);
    declareLost(z1);
    seconds(60);
  }

  /** The job has just moved to z2. */
  private void leaveTheOnlyStateInZ1() {
    var _ =
        network.hold(it -> it.goes("z2", "z3") && it.body() instanceof PeerCall c && c.hasCopies());
    z1.operator.setStandbys(0, "z2").await();
    within(300_000, () -> !z3.view().hasStateOf(JOB));
    moveAndWait(z1, z2);
    assertPaysIn(z2);
  }

  private void assertIsSavedBy(SimulatedZone zone) {
    until(() -> headType() == RecordType.TAKEOVER);
    until(this::isFinal);
    assertPaysIn(zone);
  }

  private RecordType headType() {
    return requireNonNull(world.books.head(JOB)).getType();
  }

  private void isolate(SimulatedZone zone) {
    world.sites().forEach(site -> network.cut(zone.name, site.name));
  }

  private void order(SimulatedZone zone) {
    isolate(zone);
    seconds(4);
    var order = OrderTakeoverRequest.newBuilder().setZone(zone.name);
    assertThat(call(Request.newBuilder().setOrderTakeover(order)).getOrderTakeover().hasAbsence())
        .isTrue();
  }

  private void declareLost(SimulatedZone zone) {
    isolate(zone);
    var declare = WriteOffRequest.newBuilder().setZone(zone.name).setForce(true).setNoWait(true);
    assertThat(call(Request.newBuilder().setWriteOff(declare)).hasWriteOff()).isTrue();
  }

  private Reply giveUp(long stamp) {
    var giveUp = WriteOffRequest.newBuilder().setZone("z1").setGiveUp(stamp).setNoWait(true);
    return call(Request.newBuilder().setWriteOff(giveUp));
  }

  private LostZone writeOff() {
    assertThat(unfinished()).as("the write-offs that are not final").hasSize(1);
    return unfinished().getFirst();
  }

  private boolean isFinal() {
    return unfinished().isEmpty();
  }

  private List<LostZone> unfinished() {
    return info().getDeclaredLostList();
  }

  private SinkInfo info() {
    return call(Request.newBuilder().setGetSink(GetSinkRequest.getDefaultInstance())).getGetSink();
  }

  private Reply call(Request.Builder request) {
    return new Call(world, sink, new Caller(SINK, Caller.Role.OPERATOR, "ada"), request.build())
        .await();
  }
}
