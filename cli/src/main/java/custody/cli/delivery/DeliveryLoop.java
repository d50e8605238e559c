package custody.cli.delivery;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import com.google.common.base.Throwables;
import custody.api.Refusal;
import custody.api.Reply;
import custody.api.Request;
import custody.cli.Errors;
import custody.cli.Failure;
import custody.client.CustodyClient;
import custody.client.deliver.Bank;
import custody.client.deliver.Deliverer;
import custody.client.deliver.Shard;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.function.Consumer;
import java.util.function.Function;

/** The thread that runs one shard's {@link Deliverer}, and that shard's calls. */
final class DeliveryLoop implements Shard {
  private static final Duration CALL_TIMEOUT = Duration.ofSeconds(10);

  /** It has one input for each open call or request, and the deliverer bounds those. */
  private final BlockingQueue<Runnable> inputs = new LinkedBlockingQueue<>();

  private final CustodyClient client;
  private final String shard;
  private final Deliverer deliverer;
  private final CompletableFuture<Void> ended = new CompletableFuture<>();
  private boolean isStopping;

  DeliveryLoop(CustodyClient client, String shard, Function<Executor, Bank> bank) {
    this.client = client;
    this.shard = shard;
    long copy = new SecureRandom().nextLong();
    // The rest of the heap is for pages that are being read, and for requests.
    long memoryBytes = Runtime.getRuntime().maxMemory() / 4 / client.directory().shards().count();
    deliverer =
        new Deliverer(this, bank.apply(inputs::add), DeliveryLoop::nowMs, copy, memoryBytes);
  }

  private static long nowMs() {
    return NANOSECONDS.toMillis(System.nanoTime());
  }

  /** The result completes once it has stopped, and fails if it cannot go on. */
  CompletableFuture<Void> start() {
    Thread.ofPlatform()
        .name("deliver-" + shard)
        .daemon()
        .uncaughtExceptionHandler((_, error) -> ended.completeExceptionally(error))
        .start(this::run);
    return ended;
  }

  void stop() {
    inputs.add(() -> {
      isStopping = true;
      deliverer.stop();
    });
  }

  private void run() {
    try {
      while (!isStopping || deliverer.hasTurn()) {
        deliverer.tick();
        Refusal refusal = deliverer.refusal();
        if (refusal != null) {
          throw Failure.badInput("%s refuses: %s", shard, refusal.getMessage());
        }
        Runnable input = inputs.poll(Deliverer.TICK_MS, MILLISECONDS);
        if (input != null) {
          input.run();
        }
      }
      ended.complete(null);
    } catch (InterruptedException e) {
      ended.completeExceptionally(e);
    }
  }

  @Override
  public String name() {
    return shard;
  }

  @Override
  public void call(Request.Builder request, Consumer<Reply> done) {
    var _ =
        client
            .exchange(shard, request.build(), CALL_TIMEOUT)
            .exceptionally(DeliveryLoop::unanswered)
            .thenAccept(reply -> inputs.add(() -> done.accept(reply)));
  }

  private static Reply unanswered(Throwable error) {
    var refusal =
        Refusal.newBuilder()
            .setCode(Refusal.Code.DEADLINE_EXCEEDED)
            .setMessage(Errors.messageOf(Throwables.getRootCause(error)));
    return Reply.newBuilder().setRefusal(refusal).build();
  }
}
