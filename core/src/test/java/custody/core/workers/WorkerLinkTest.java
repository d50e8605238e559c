package custody.core.workers;

import static org.assertj.core.api.Assertions.assertThat;

import custody.api.Inventory;
import custody.api.WorkerOrders;
import java.util.ArrayList;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

class WorkerLinkTest {
  private final WorkerLink worker = new WorkerLink("w");
  private final Consumer<WorkerOrders> stream = new ArrayList<WorkerOrders>()::add;

  /** A worker that sends no pages lists only what fits, and the leader starts the rest again. */
  @Test
  void aShortListIsNotAskedForAgainWhileItsMissingJobsAreBeingStarted() {
    var count = Inventory.newBuilder().setCount(5).build();
    worker.attach(stream);
    worker.jobs = 4;
    worker.deferredOthers.jobs.add("fifth");
    worker.onCount(stream, count, 1);
    assertThat(worker.isReady()).isTrue();

    worker.deferredOthers.jobs.clear();
    worker.onCount(stream, count, 1);
    assertThat(worker.isReady()).as("nothing explains the difference now").isFalse();
  }
}
