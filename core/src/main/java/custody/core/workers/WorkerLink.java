package custody.core.workers;

import custody.api.Inventory;
import custody.api.Order;
import custody.api.WorkerOrders;
import java.util.ArrayDeque;
import java.util.LinkedHashSet;
import java.util.Queue;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** One worker process, as this leader knows it: its stream and the orders on their way. */
final class WorkerLink {
  private static final int MESSAGE_BYTES = 256 << 10;
  private static final int UNOBEYED_BYTES = 48 << 20;

  private record Sent(long sequence, int bytes) {}

  final String id;

  /** Jobs whose Start waits until the worker has taken in earlier ones. */
  final Set<String> deferred = new LinkedHashSet<>();

  int jobs;
  int failed;
  long silentMs;
  boolean changing;
  boolean knowsDueTimes;

  private final Queue<Order> orders = new ArrayDeque<>();
  private final Queue<Sent> unobeyed = new ArrayDeque<>();
  private @Nullable Consumer<WorkerOrders> stream;
  private long unobeyedBytes;
  private boolean ready;
  private boolean inventoryWanted;

  WorkerLink(String id) {
    this.id = id;
  }

  /** Whether its complete inventory is in, so that this leader knows exactly what it runs. */
  boolean isReady() {
    return ready;
  }

  boolean isAttached() {
    return stream != null;
  }

  boolean hasRoom() {
    return unobeyedBytes < UNOBEYED_BYTES;
  }

  boolean isOn(Consumer<WorkerOrders> candidate) {
    return candidate.equals(stream);
  }

  void attach(@Nullable Consumer<WorkerOrders> next) {
    stream = next;
    ready = next != null;
    inventoryWanted = false;
    orders.clear();
    unobeyed.clear();
    unobeyedBytes = 0;
  }

  void order(Order.Builder builder) {
    Order order = builder.build();
    orders.add(order);
    unobeyedBytes += order.getSerializedSize();
  }

  /**
   * Takes a count, and asks for the whole inventory if it should match this leader's and does not.
   */
  void onCount(Consumer<WorkerOrders> from, Inventory inventory, long term) {
    if (!isOn(from)) {
      // A late opening message, from a stream that the worker gave up on, displaced this one.
      attach(from);
      ready = false;
    }
    while (inventory.getTerm() == term
        && !unobeyed.isEmpty()
        && unobeyed.element().sequence() <= inventory.getSequence()) {
      unobeyedBytes -= unobeyed.remove().bytes();
    }
    if (!ready || (orders.isEmpty() && unobeyed.isEmpty() && inventory.getCount() != jobs)) {
      ready = false;
      inventoryWanted = true;
    }
  }

  void flush(long term, LongSupplier nextSequence) {
    while (stream != null && (inventoryWanted || !orders.isEmpty())) {
      var message =
          WorkerOrders.newBuilder()
              .setTerm(term)
              .setSequence(nextSequence.getAsLong())
              .setSendInventory(inventoryWanted);
      int bytes = 0;
      while (bytes < MESSAGE_BYTES && !orders.isEmpty()) {
        bytes += orders.element().getSerializedSize();
        message.addOrders(orders.remove());
      }
      inventoryWanted = false;
      unobeyed.add(new Sent(message.getSequence(), bytes));
      stream.accept(message.build());
    }
  }
}
