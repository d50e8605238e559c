package custody.core.sink.absence;

import custody.api.HeadsReply;
import custody.api.ListHeadsRequest;
import custody.api.Request;
import custody.core.Answer;
import custody.core.Host;
import java.util.HashMap;
import java.util.Map;
import java.util.function.BiConsumer;

/** Looks through the shard's jobs for one that waits for a zone. */
final class JobSearch {
  private static final int PAUSE_MS = 10_000;

  private final Host host;
  private final BiConsumer<Request, Answer> reader;
  private final Map<String, Long> nextSearchMs = new HashMap<>();

  /** The reader answers a {@code ListHeads}. */
  JobSearch(Host host, BiConsumer<Request, Answer> reader) {
    this.host = host;
    this.reader = reader;
  }

  /** Runs the action once it has found one. It does nothing during or just after another search. */
  void ifAnyWaitsFor(String zone, Runnable action) {
    if (host.monotonicMs() >= nextSearchMs.getOrDefault(zone, Long.MIN_VALUE)) {
      nextSearchMs.put(zone, Long.MAX_VALUE);
      readPage(zone, "", action);
    }
  }

  private void readPage(String zone, String after, Runnable action) {
    var list = ListHeadsRequest.newBuilder().setWaitingFor(zone).setAfter(after).setLimit(1);
    var answer = new Answer(0, reply -> onPage(zone, reply.getListHeads(), action));
    answer.attempt(() -> reader.accept(Request.newBuilder().setListHeads(list).build(), answer));
  }

  private void onPage(String zone, HeadsReply page, Runnable action) {
    if (page.getJobsCount() == 0 && !page.getNext().isEmpty()) {
      readPage(zone, page.getNext(), action);
      return;
    }
    nextSearchMs.put(zone, host.monotonicMs() + PAUSE_MS);
    if (page.getJobsCount() > 0) {
      action.run();
    }
  }
}
