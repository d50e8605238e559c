package custody.simulator;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import custody.api.Caller;
import custody.api.GetSinkRequest;
import custody.api.HeadsReply;
import custody.api.ListHeadsRequest;
import custody.api.ListPaymentsRequest;
import custody.api.OrderTakeoverRequest;
import custody.api.Payment;
import custody.api.Policy;
import custody.api.PreviewTakeoverRequest;
import custody.api.RecordType;
import custody.api.Refusal;
import custody.api.ReplayCopyReply;
import custody.api.ReplayCopyRequest;
import custody.api.Reply;
import custody.api.Request;
import custody.api.SinkInfo;
import custody.api.TakeoverPreview;
import custody.api.UndoDrainRequest;
import custody.client.worker.Job;
import custody.client.worker.Step;
import java.time.Duration;
import java.util.HexFormat;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A takeover's dry run, its reason and its undoing. z3 is the standby of z1 and z2. */
class RehearsedTakeoverTest extends Script {
  private static final Caller SINKS_OPERATOR = new Caller(SINK, Caller.Role.OPERATOR, "ada");

  private final SimulatedSink sink = world.sinks.getFirst();

  RehearsedTakeoverTest() {
    sink.setUpOffsiteLog();
  }

  @BeforeEach
  void nameStandbys() {
    z1.operator.setStandbys(0, "z3").await();
    z2.operator.setStandbys(0, "z3").await();
    seconds(5);
  }

  @Test
  void aPreviewSaysWhatKeepsEachJobOut() {
    assertThat(preview(z3, JOB).getObstacle()).isEmpty();
    assertThat(preview(z2, JOB).getObstacle()).isEqualTo("z2 has no copy");

    z3.operator.setPolicy(Policy.newBuilder().setEnter("from != 'z1'")).await();

    assertThat(preview(z3, JOB).getObstacle()).contains("forbidden by the enter rule of z3");
  }

  @Test
  void aReplayReachesTheLedgersHashAndPaysNothing() {
    ReplayCopyReply replayed = replay(JOB).getReplayCopy();

    assertThat(replayed.getStep()).isGreaterThan(replayed.getFromStep());
    assertThat(replayed.getStateHash()).isEqualTo(paidHash(JOB, replayed.getStep()));
    assertThat(worker(z3).jobCount()).isZero();
    assertPaysIn(z1);
  }

  @Test
  void aLiveJobReplaysTheInstructionsThatItConsumed() {
    z1.operator.createLive("live", "eu", 3_600_000).await();
    seconds(5);
    for (String key : List.of("a", "b", "c")) {
      z1.operator.live().send("live", List.of(key)).await();
      seconds(1);
    }

    ReplayCopyReply replayed = replay("live").getReplayCopy();

    assertThat(replayed.getStep()).isEqualTo(4).isGreaterThan(replayed.getFromStep());
    assertThat(replayed.getStateHash()).isEqualTo(paidHash("live", 4));
  }

  @Test
  void otherCodeLeavesAnotherHash() {
    worker(z3).setJob(stepping(state -> state.concat(ByteString.copyFromUtf8("!"))));

    ReplayCopyReply replayed = replay(JOB).getReplayCopy();

    assertThat(replayed.getStateHash())
        .isNotEmpty()
        .isNotEqualTo(paidHash(JOB, replayed.getStep()));
  }

  @Test
  void theSinksOperatorLearnsNothingOfTheStateFromAFailure() {
    worker(z3)
        .setJob(
            stepping(_ -> {
              throw new IllegalStateException("secret");
            }));

    assertThat(replay(JOB).getRefusal().getMessage())
        .contains("IllegalStateException")
        .doesNotContain("secret");
  }

  @Test
  void anUndoBringsHomeJustTheJobsThatWereTakenFromThatZone() {
    z1.operator.create("moved-before", "eu").await();
    z1.operator.create("moved-since", "eu").await();
    z2.operator.create("of-z2", "eu").await();
    z1.operator.move("moved-before", "z3").await();
    seconds(5);
    takeOver(z1);
    takeOver(z2);
    until(() -> Stream.of(JOB, "moved-since", "of-z2").allMatch(z3.view()::holds));
    assertThat(requireNonNull(world.lineages.withHash(z3.view().head(JOB).getHash())).getReason())
        .isEqualTo("fire");
    network.heal();
    seconds(10);
    z3.operator.move("moved-since", "z2").await();
    z2.operator.move("moved-since", "z3").await();
    // A new worker ends the Takeover's epoch, and not its stay.
    worker(z3).kill();
    z3.addWorker();
    until(() -> z3.view().head(JOB).getType() == RecordType.REASSIGN);

    var undo = UndoDrainRequest.newBuilder().setId("home");
    undo.getDrainBuilder().setZone("z1").setTakeover(true);
    Request request = Request.newBuilder().setUndoDrain(undo).build();
    assertThat(
            new Call(world, z3, new Caller("z2", Caller.Role.OPERATOR, "bo"), request)
                .await()
                .getRefusal()
                .getCode())
        .isEqualTo(Refusal.Code.PERMISSION_DENIED);
    new Call(world, z3, new Caller("z1", Caller.Role.OPERATOR, "cy"), request).await();

    assertThat(awaitEnd(z3, "home").getDrain().getMoved()).isOne();
    assertPaysIn(z1);
    assertThat(List.of("moved-before", "moved-since", "of-z2")).allMatch(z3.view()::holds);
  }

  @Test
  void theSinkCountsASilentZonesUnpaidJobs() {
    createJobs(z1, "eu", 3, 86_400_000);
    seconds(5);
    isolate(z1);
    worker(z1).kill();
    seconds(20);

    var count = ListHeadsRequest.newBuilder().setWaitingFor("z1").setCountOnly(true);
    HeadsReply page = call(sink, Request.newBuilder().setListHeads(count)).getListHeads();

    assertThat(page.getCount()).isEqualTo(4);
    assertThat(page.getOverdue()).isOne();
    assertThat(page.getLongestOverdueMs()).isBetween(18_000L, 21_000L);
    assertThat(info().getZoneSilenceMsOrThrow("z1")).isBetween(19_000L, 21_000L);
    assertThat(info().getZoneSilenceMsOrThrow("z2")).isLessThan(3000);
    network.heal();
    z1.addWorker();
  }

  private static Job stepping(UnaryOperator<ByteString> change) {
    return new Job() {
      @Override
      public String kind() {
        return "other";
      }

      @Override
      public Step step(ByteString state, long number) {
        return new Step.Continue(List.of(), change.apply(state), Duration.ofSeconds(1));
      }
    };
  }

  private TakeoverPreview.Job preview(SimulatedZone standby, String job) {
    var ask =
        PreviewTakeoverRequest.newBuilder()
            .addHeads(requireNonNull(sink.ledger().job(job)).getHead());
    return call(standby, Request.newBuilder().setPreviewTakeover(ask))
        .getPreviewTakeover()
        .getJobs(0);
  }

  private Reply replay(String job) {
    List<Payment> paid = payments(job);
    var replay =
        ReplayCopyRequest.newBuilder()
            .setJob(job)
            .setLastStep(paid.size())
            .setTag(requireNonNull(sink.ledger().job(job)).getTag());
    paid.stream().filter(Payment::hasInput).forEach(it -> replay.addInputs(it.getInput()));
    return call(z3, Request.newBuilder().setReplayCopy(replay));
  }

  private String paidHash(String job, long step) {
    return HexFormat.of().formatHex(payments(job).get((int) step - 1).getStateHash().toByteArray());
  }

  private List<Payment> payments(String job) {
    return call(
            sink,
            Request.newBuilder().setListPayments(ListPaymentsRequest.newBuilder().setJob(job)))
        .getListPayments()
        .getPaymentsList();
  }

  private SinkInfo info() {
    return call(sink, Request.newBuilder().setGetSink(GetSinkRequest.getDefaultInstance()))
        .getGetSink();
  }

  private void isolate(SimulatedZone zone) {
    world.sites().stream()
        .filter(site -> !site.equals(zone))
        .forEach(site -> network.cut(zone.name, site.name));
  }

  private void takeOver(SimulatedZone zone) {
    isolate(zone);
    seconds(4);
    var order = OrderTakeoverRequest.newBuilder().setZone(zone.name).setReason("fire");
    assertThat(
            call(sink, Request.newBuilder().setOrderTakeover(order))
                .getOrderTakeover()
                .hasAbsence())
        .isTrue();
  }

  private Reply call(SimulatedSite<?> site, Request.Builder request) {
    return new Call(world, site, SINKS_OPERATOR, request.build()).await();
  }
}
