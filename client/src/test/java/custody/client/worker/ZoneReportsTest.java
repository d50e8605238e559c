package custody.client.worker;

import static java.time.Duration.ofDays;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import com.google.protobuf.ByteString;
import custody.api.HeldJob;
import custody.api.Inventory;
import custody.api.JobReport;
import custody.api.Limits;
import custody.api.Order;
import custody.api.WorkerReport;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** What the zone hears, and in which order. */
class ZoneReportsTest {
  private final Bench bench = new Bench(Counter.every(1000));

  @Test
  void aStreamOpensWithEveryJobAndTheFailuresThatTheZoneMissed() {
    bench.core.onZoneDisconnected();
    bench.create("good");
    bench.sink.open("bad", 4);
    bench.order(Orders.start("bad", 4, 5, 5));
    bench.runFor(100);
    bench.toZone.clear();

    bench.core.onZoneConnected();
    bench.order(Orders.stop("other", 1));

    Inventory inventory = bench.toZone.getFirst().getInventory();
    assertThat(inventory.getComplete()).isTrue();
    assertThat(inventory.getKindsList()).containsExactly(Counter.KIND);
    assertThat(inventory.getSequence()).isEqualTo(3);
    assertThat(inventory.getJobsList())
        .extracting(HeldJob::getJob, HeldJob::getEpoch, held -> !held.getProblem().isEmpty())
        .containsExactlyInAnyOrder(tuple("good", 1L, false), tuple("bad", 4L, true));
  }

  @Test
  void countsTwiceASecondAndListsOnlyWhenAsked() {
    bench.create("j");
    bench.toZone.clear();
    bench.runFor(1000);
    bench.core.onOrders(Orders.of(1, 2).toBuilder().setSendInventory(true).build(), 1000);
    bench.poll();
    assertThat(bench.toZone.removeFirst().getInventory().getKindsToProveList())
        .as("one more comes as the first step proves its kind")
        .isEmpty();
    assertThat(bench.toZone)
        .extracting(WorkerReport::getInventory)
        .extracting(Inventory::getCount, Inventory::getComplete, Inventory::getJobsCount)
        .containsExactly(tuple(1L, false, 0), tuple(1L, false, 0), tuple(1L, true, 1));
  }

  @Test
  void aCountFollowsTheReportThatExplainsIt() {
    bench.order(Orders.start("stale", 1, 0, 0));
    bench.compute();
    bench.toZone.clear();
    bench.nowMs += ZoneReports.INVENTORY_EVERY_MS;
    bench.pay();
    assertThat(bench.toZone).extracting(WorkerReport::hasInventory).containsExactly(false, true);
  }

  @Test
  void theLargestStatesAreSpreadOverMessages() {
    ByteString state = ByteString.copyFrom(new byte[Limits.STATE_BYTES]);
    List<String> jobs = List.of("a", "b", "c", "d", "e");
    bench.job =
        new ScriptedJob(Counter.KIND, (_, _) -> new Step.Continue(List.of(), state, ofDays(1)));
    jobs.forEach(bench::create);
    bench.runFor(0);
    bench.order(jobs.stream().map(job -> Orders.stop(job, 1)).toArray(Order[]::new));
    assertThat(bench.reports(JobReport.Event.STOPPED)).hasSize(5).allMatch(JobReport::hasState);
    assertThat(bench.toZone).allMatch(m -> m.getSerializedSize() < Limits.MESSAGE_BYTES);
  }

  @Test
  void aLongListGoesAPageAtATimeAndLeavesOutJobsThatStopMeanwhile() {
    List<String> jobs = IntStream.range(0, 10_000).mapToObj(i -> "x".repeat(100) + i).toList();
    bench.order(jobs.stream().map(job -> Orders.start(job, 1, 0, 0)).toArray(Order[]::new));
    bench.toZone.clear();
    bench.core.onOrders(
        Orders.of(2, 1).toBuilder().setSendInventory(true).setSendPages(true).build(), 0);
    bench.poll();
    assertThat(bench.toZone).singleElement().matches(it -> it.getPageCount() > 0);
    assertThat(bench.core.nextPollMs()).isZero();

    bench.core.onOrders(
        Orders.of(2, 2, jobs.stream().map(job -> Orders.stop(job, 1)).toArray(Order[]::new)), 0);
    bench.poll();
    assertThat(bench.toZone.getLast().getInventory().getComplete()).isTrue();
    assertThat(bench.toZone.getLast().getInventory().getJobsList()).isEmpty();
  }

  @Test
  void aFloodOfStatesIsAcknowledgedBeforeTheNextInventoryIsDue() {
    bench.toZone.clear();
    for (String job : List.of("a", "b", "c")) {
      Order.Builder order = Orders.start(job, 1, 0, 0).toBuilder();
      order.getStartBuilder().setState(ByteString.copyFrom(new byte[Limits.STATE_BYTES]));
      bench.order(order.build());
    }
    assertThat(bench.toZone).extracting(it -> it.getInventory().getSequence()).containsExactly(2L);
  }
}
