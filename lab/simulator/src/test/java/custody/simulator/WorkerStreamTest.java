package custody.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import custody.api.Inventory;
import custody.api.Order;
import custody.api.WorkerOrders;
import custody.api.WorkerReport;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

/** The test plays a worker itself, so that it decides when its stream ends and sees each order. */
final class WorkerStreamTest extends Script {
  private static final String NAME = "played";

  private final List<Order> orders = new ArrayList<>();

  @SuppressWarnings("UnnecessaryLambda") // The leader knows a stream by its identity.
  private final Consumer<WorkerOrders> stream = message -> orders.addAll(message.getOrdersList());

  @Test
  void aWorkerWhoseStreamEndsIsDroppedInHalfTheTime() {
    join();
    z1.deliver(term -> term.leader().onWorkerDetached(stream));
    world.time.runFor(1300);
    assertThat(isListed()).isTrue();
    world.time.runFor(500);
    assertThat(isListed()).isFalse();
  }

  @Test
  void oneThatDialsAgainHasTheWholeTime() {
    join();
    z1.deliver(term -> term.leader().onWorkerDetached(stream));
    world.time.runFor(1300);
    join();
    world.time.runFor(2500);
    assertThat(isListed()).isTrue();
  }

  @Test
  void bigStatesAreStartedAFewInEachTurn() {
    for (int i = 0; i < 12; i++) {
      z1.operator.create("big-" + i, "eu", 600_000, PayingJob.FOR_EVER, 1 << 20).await();
    }
    worker(z1).kill();
    seconds(5);
    var startsByTurn = new ArrayList<>(List.of(0));
    report(message -> {
      stream.accept(message);
      world.time.after(0, () -> startsByTurn.add(orders.size()));
    });
    within(400, () -> startsByTurn.getLast() == 13);

    for (int turn = 1; turn < startsByTurn.size(); turn++) {
      assertThat(startsByTurn.get(turn) - startsByTurn.get(turn - 1)).isLessThanOrEqualTo(5);
    }
    z1.addWorker();
  }

  private void join() {
    report(stream);
    until(this::isListed);
  }

  private void report(Consumer<WorkerOrders> on) {
    var inventory =
        Inventory.newBuilder()
            .setWorker(NAME)
            .setProtocol(3)
            .addKinds(PayingJob.KIND)
            .setRoomBytes(1L << 30)
            .setComplete(true);
    WorkerReport report = WorkerReport.newBuilder().setInventory(inventory).build();
    z1.deliver(term -> term.leader().onWorkerReport(on, report));
  }

  private boolean isListed() {
    return z1.operator.getZone().await().getGetZone().getWorkersList().stream()
        .anyMatch(worker -> worker.getId().equals(NAME));
  }
}
