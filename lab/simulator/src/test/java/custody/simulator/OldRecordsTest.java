package custody.simulator;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import custody.api.AdvanceRequest;
import custody.api.Caller;
import custody.api.GetSinkRequest;
import custody.api.GetTakenRecordsRequest;
import custody.api.HistoryPlace;
import custody.api.OldRecords;
import custody.api.OrderTakeoverRequest;
import custody.api.Payment;
import custody.api.PaymentIds;
import custody.api.Reply;
import custody.api.Request;
import custody.api.SetDeliveryRequest;
import custody.core.Format;
import custody.knownbug.KnownBug;
import custody.lineage.HashedRecord;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** Z8: the sink of these stories took its first records at format 6, and kept only their hashes. */
final class OldRecordsTest extends Script {
  private final SimulatedSink sink = world.sinks.getFirst();

  OldRecordsTest() {
    sink.setUpOffsiteLog();
    world.startingFormats.put(SINK, new Format(6));
  }

  @Test
  void aShardThatHadFormat7AlreadyGetsThemToo() {
    moveAndWait(z1, z2);
    seconds(1);
    sink.finalizeFormat(new Format(7));
    moveAndWait(z2, z3);
    seconds(5);
    assertThat(keptOf(JOB)).hasSize(2);
    assertThat(debtors()).isEmpty();

    sink.finalizeFormat();

    assertThat(debtors()).containsExactly("z1", "z2", "z3");
    awaitOffers();
    assertKeepsWholeChainOf(JOB);
  }

  @Test
  void deliveryBeginsOnlyOnceTheOperatorSaysThatNoOtherFederationSharesTheBank() {
    sink.finalizeFormat();
    awaitPayment(JOB);
    var bank = new SimulatedBank(world.time, 0);
    var copy = new SimulatedDeliverer(world, sink, bank, 1);
    var set = SetDeliveryRequest.newBuilder().addEndpoints(copy.url).setAfter(0);

    until(() -> copy.rules.refusal() != null);
    assertThat(requireNonNull(copy.rules.refusal()).getMessage()).contains("--own-endpoint");
    assertThat(ask(set).getRefusal().getMessage()).contains("--own-endpoint");
    assertThat(bank.books).isEmpty();

    assertThat(ask(set.setOwnEndpoint(true)).hasSetDelivery()).isTrue();
    var _ = new SimulatedDeliverer(world, sink, bank, 2);
    until(() -> !bank.books.isEmpty());
    assertThat(ask(set.clearOwnEndpoint().clearAfter()).hasSetDelivery()).isTrue();
  }

  private Reply ask(SetDeliveryRequest.Builder set) {
    return call(Request.newBuilder().setSetDelivery(set));
  }

  /** A job of that name in any other federation could have such ids too. */
  @Test
  @KnownBug(value = "upgraded-federations-share-payment-ids", failsWith = "a later payment's id")
  void anOldJobsLaterPaymentsHaveIdsThatDependOnMoreThanItsName() {
    sink.finalizeFormat();
    awaitOffers();
    awaitPayment(JOB);

    var steps = new ArrayList<Payment>();
    sink.ledger().payments().visit(0, step -> steps.add(PaymentIds.addedTo(step)));
    String fromName = PaymentIds.tag(JOB, ByteString.EMPTY);
    assertThat(steps.getFirst().getIds(0)).startsWith(fromName);
    assertThat(steps.getLast().getIds(0)).as("a later payment's id").doesNotStartWith(fromName);
  }

  @Test
  void noRecordIsKeptTwice() {
    moveAndWait(z1, z2);
    seconds(1);

    sink.finalizeFormat();
    awaitOffers();

    assertThat(
            LongStream.rangeClosed(1, sink.ledger().bundles().last())
                .mapToInt(it -> sink.ledger().bundles().get(it).getBundle().getRecordsCount())
                .sum())
        .isEqualTo(3);
  }

  @Test
  void theOffersGoOnAfterElectionsAndAfterTheSinksRecovery() {
    List<String> jobs = createJobs(z1, "eu", 1000, 86_400_000);
    sink.finalizeFormat(new Format(7));
    seconds(10);
    sink.finalizeFormat();
    until(() -> offeredBy(z1) > 0);
    z1.replaceLeader();
    sink.replaceLeader();
    until(() -> offeredBy(z1) > 300);
    requireNonNull(sink.offsite).fail(100);
    until(() -> offeredBy(z1) > 600);

    new SinkRecovery(world, sink).run();
    requireNonNull(sink.offsite).heal();

    assertThat(debtors()).contains("z1");
    awaitOffers();
    jobs.forEach(this::assertKeepsWholeChainOf);
  }

  @Test
  void copiesFillTheGapThatALostZoneLeaves() {
    moveAndWait(z1, z2);
    moveAndWait(z2, z3);
    seconds(1);
    sink.finalizeFormat(new Format(7));
    seconds(2);
    z2.operator.setStandbys(0, "z3").await();
    seconds(5);
    world.sites().forEach(site -> network.cut("z2", site.name));
    sink.finalizeFormat();
    seconds(20);
    assertThat(debtors()).contains("z2");
    assertThat(keptOf(JOB)).as("while z2 may still bring its own").hasSize(3);

    var order = OrderTakeoverRequest.newBuilder().setZone("z2");
    assertThat(call(Request.newBuilder().setOrderTakeover(order)).hasOrderTakeover()).isTrue();

    until(() -> debtors().equals(List.of("z2")));
    assertKeepsWholeChainOf(JOB);
  }

  @Test
  void aRestoredZoneOwesItsRecordsUntilItsOriginalDisksAreBack() {
    SimulatedSite.Backup backup = z1.backUp();
    z1.operator.create("later", "eu").await();
    awaitPayment("later");
    Runnable putOriginalDisksBack = z1.restoreByMistake(backup);
    until(() -> z1.view().isRestored());
    sink.finalizeFormat();
    seconds(20);
    assertThat(debtors()).contains("z1");

    putOriginalDisksBack.run();

    awaitOffers();
    assertKeepsWholeChainOf("later");
  }

  @Test
  void aZoneCannotFinishForAnother() {
    network.cut("z1", SINK);
    sink.finalizeFormat();
    seconds(20);
    var last = OldRecords.newBuilder().setFrom(HistoryPlace.newBuilder().setZone("z1"));
    var advance =
        AdvanceRequest.newBuilder().setZone("z1").setRoster(z1.foundingRoster).setOldRecords(last);

    Reply reply =
        new Call(
                world,
                sink,
                new Caller("z2", Caller.Role.PEER, "1"),
                Request.newBuilder().setAdvance(advance).build())
            .await();

    assertThat(reply.hasAdvance()).as("%s", reply).isTrue();
    assertThat(debtors()).contains("z1");
  }

  private void awaitOffers() {
    until(() -> sink.ledger().totals().getOwedOldRecordsCount() == 0);
    assertThat(debtors()).isEmpty();
  }

  private long offeredBy(SimulatedZone zone) {
    return sink.ledger().totals().getOwedOldRecordsList().stream()
        .filter(it -> it.getZone().equals(zone.name))
        .mapToLong(HistoryPlace::getIndex)
        .sum();
  }

  private List<String> debtors() {
    return call(Request.newBuilder().setGetSink(GetSinkRequest.getDefaultInstance()))
        .getGetSink()
        .getOwedOldRecordsList()
        .stream()
        .map(HistoryPlace::getZone)
        .toList();
  }

  private void assertKeepsWholeChainOf(String job) {
    assertThat(keptOf(job))
        .map(it -> HashedRecord.parse(it).record())
        .containsExactlyInAnyOrderElementsOf(world.lineages.of(job));
  }

  private List<ByteString> keptOf(String job) {
    var wanted = GetTakenRecordsRequest.newBuilder();
    for (int position = 0; position < world.lineages.of(job).size(); position++) {
      wanted.addRecordsBuilder().setJob(job).setPosition(position);
    }
    Reply reply = call(Request.newBuilder().setGetTakenRecords(wanted));
    assertThat(reply.hasGetTakenRecords()).as("%s", reply).isTrue();
    return reply.getGetTakenRecords().getBundlesList().stream()
        .flatMap(bundle -> bundle.getRecordsList().stream())
        .toList();
  }

  private Reply call(Request.Builder request) {
    return new Call(world, sink, new Caller(SINK, Caller.Role.OPERATOR, "ada"), request.build())
        .await();
  }
}
