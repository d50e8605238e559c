package custody.client;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.collect.Iterables;
import custody.api.Limits;
import custody.api.SinkJob;
import custody.api.Texts;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/**
 * Reads single jobs from one shard. While many reads are unanswered, further ones wait and share a
 * call. A busy shard answers few calls a second. With a call for each read, the instructions that
 * wait out a fault would keep it from ever catching up.
 *
 * <p>A read never joins a call that has been sent, so its answer is current.
 */
final class HeadLookups {
  static final int OPEN_CALLS = 16;

  private record Lookup(String job, CompletableFuture<SinkJob> result) {}

  private final Function<List<String>, CompletableFuture<List<SinkJob>>> getHeads;
  private final Map<String, Lookup> waiting = new LinkedHashMap<>();
  private int openCalls;

  HeadLookups(Function<List<String>, CompletableFuture<List<SinkJob>>> getHeads) {
    this.getHeads = getHeads;
  }

  CompletableFuture<SinkJob> read(String job) {
    if (!Limits.isName(job) || Texts.hasHalfCharacter(job)) {
      // No job has such an id, and it could fail the call that it shares with others.
      return CompletableFuture.failedFuture(Locator.unknown(job));
    }
    Lookup lookup = add(job);
    sendWaiting();
    return lookup.result().copy();
  }

  private synchronized Lookup add(String job) {
    return waiting.computeIfAbsent(job, _ -> new Lookup(job, new CompletableFuture<>()));
  }

  private void sendWaiting() {
    Iterables.partition(takeWaiting(), Limits.PAGE_ITEMS).forEach(this::send);
  }

  /** Takes all or none, so that no read waits for more than one call's timeout. */
  private synchronized List<Lookup> takeWaiting() {
    if (openCalls >= OPEN_CALLS) {
      return List.of();
    }
    var taken = List.copyOf(waiting.values());
    waiting.clear();
    openCalls += Math.ceilDiv(taken.size(), Limits.PAGE_ITEMS);
    return taken;
  }

  private void send(List<Lookup> page) {
    var _ =
        completedFuture(page.stream().map(Lookup::job).toList())
            .thenCompose(getHeads)
            .thenAccept(heads -> {
              for (int i = 0; i < page.size(); i++) {
                page.get(i).result().complete(heads.get(i));
              }
            })
            .whenComplete((_, failure) -> {
              if (failure != null) {
                page.forEach(lookup -> lookup.result().completeExceptionally(failure));
              }
              onCallEnded();
              sendWaiting();
            });
  }

  private synchronized void onCallEnded() {
    openCalls--;
  }
}
