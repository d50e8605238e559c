package custody.core.workers;

import custody.api.SinkJob;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.NavigableSet;
import java.util.SequencedMap;
import java.util.TreeSet;
import java.util.function.Consumer;

/**
 * Jobs whose worker would step them at once, and so does not get them until they are due. Only the
 * sink knows when that is, since such a worker hands back no time with a state.
 */
final class HeldStarts {
  /** Each job costs the sink several reads. */
  private static final int ASKED_EACH_TICK = 250;

  private static final int MAX_ASKED = 4000;
  private static final int ASK_AGAIN_MS = 1000;

  private record Held(long dueMs, String job) {}

  private final SinkView sink;
  private final Consumer<String> review;
  private final SequencedMap<String, Placement> toAsk = new LinkedHashMap<>();
  private final Map<String, Placement> asked = new HashMap<>();
  private final NavigableSet<Held> held =
      new TreeSet<>(Comparator.comparingLong(Held::dueMs).thenComparing(Held::job));
  private long askedMs;

  HeldStarts(SinkView sink, Consumer<String> review) {
    this.sink = sink;
    this.review = review;
  }

  boolean isDue(String job, Placement placement) {
    return placement.dueMs >= 0 && sink.waitMs(job, placement.dueMs) == 0;
  }

  /** Has the job reviewed once it may be due. */
  void hold(String job, Placement placement) {
    if (placement.dueMs >= 0) {
      held.add(new Held(placement.dueMs, job));
    } else if (!placement.equals(asked.get(job))) {
      toAsk.put(job, placement);
    }
  }

  void tick(long nowMs) {
    while (!held.isEmpty() && sink.waitMs(held.first().job(), held.first().dueMs()) == 0) {
      review.accept(held.removeFirst().job());
    }
    if (!asked.isEmpty() && nowMs - askedMs >= ASK_AGAIN_MS) {
      // Those that still wait go to the back, so a dead shard's jobs hold up no others for long.
      asked.keySet().stream().sorted().forEach(review);
      asked.clear();
    }
    ask(nowMs);
  }

  private void ask(long nowMs) {
    var page = new LinkedHashMap<String, Placement>();
    while (!toAsk.isEmpty() && page.size() < ASKED_EACH_TICK && asked.size() < MAX_ASKED) {
      var next = toAsk.pollFirstEntry();
      page.put(next.getKey(), next.getValue());
    }
    if (!page.isEmpty()) {
      askedMs = asked.isEmpty() ? nowMs : askedMs;
      asked.putAll(page);
      sink.getHeads(page.keySet(), /* withLikelyDue= */ true, job -> onAnswer(page, job));
    }
  }

  private void onAnswer(Map<String, Placement> page, SinkJob job) {
    Placement placement = page.get(job.getJob());
    if (placement != null) {
      asked.remove(job.getJob(), placement);
      placement.dueMs = Math.max(job.getDueMs(), job.getLikelyDueMs());
      review.accept(job.getJob());
    }
  }
}
