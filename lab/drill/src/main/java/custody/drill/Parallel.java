package custody.drill;

import custody.client.CustodyClient;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Consumer;

/** Runs tasks at once, waits for them all, and throws the first one's failure. */
public final class Parallel {
  private Parallel() {}

  /** For work that mostly waits: a virtual thread for each item. */
  public static <T> void forEach(List<T> items, Consumer<T> action) {
    run(
        items.stream().<Runnable>map(item -> () -> action.accept(item)).toList(),
        Executors.newVirtualThreadPerTaskExecutor());
  }

  /** For work that mostly computes. */
  public static void run(List<Runnable> tasks, int threads) {
    run(tasks, Executors.newFixedThreadPool(threads));
  }

  private static void run(List<Runnable> tasks, ExecutorService executor) {
    try (executor) {
      tasks.stream()
          .map(task -> CompletableFuture.runAsync(task, executor))
          .toList()
          .forEach(CustodyClient::await);
    }
  }
}
