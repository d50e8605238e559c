package custody.core.leader;

import custody.api.DrainInfo;
import custody.api.DrainedJob;
import custody.api.Reply;
import custody.api.WatchDrainReply;
import custody.core.Answer;
import custody.core.Refused;
import custody.core.zone.Drains;
import java.util.ArrayList;
import java.util.List;

/** The moves that one drain has finished in this term, for those who watch it. */
final class DrainFeed {
  private static final int KEPT = 200_000;
  private static final int PAGE = 10_000;
  private static final int POSITION_BITS = 36;
  private static final int WAIT_MS = 1000;

  /** A busy drain's watchers are answered no more often than this. */
  private static final int GATHER_MS = 20;

  private static final int MAX_WATCHERS = 1000;

  private record Watcher(long cursor, long askedMs, Answer answer) {}

  private final Term term;
  private final String id;
  private final List<DrainedJob> done = new ArrayList<>();
  private final List<Watcher> watchers = new ArrayList<>();
  private long first;
  private long usedMs;

  DrainFeed(Term term, String id) {
    this.term = term;
    this.id = id;
    // Another term's cursor then falls outside this feed.
    this.first = term.number() << POSITION_BITS;
    this.usedMs = term.nowMs();
  }

  long idleMs() {
    return term.nowMs() - usedMs;
  }

  void add(DrainedJob job) {
    usedMs = term.nowMs();
    done.add(job);
    if (done.size() == KEPT + PAGE) {
      done.subList(0, PAGE).clear();
      first += PAGE;
    }
  }

  void watch(long cursor, Answer answer) {
    if (watchers.size() >= MAX_WATCHERS) {
      throw Refused.overloaded("callers are watching the drain");
    }
    usedMs = term.nowMs();
    watchers.add(new Watcher(cursor, usedMs, answer));
  }

  void flush() {
    if (!watchers.isEmpty()) {
      watchers.removeIf(this::answer);
    }
  }

  private boolean answer(Watcher watcher) {
    DrainInfo drain = term.state().drains().get(id).getInfo();
    long offset = watcher.cursor() - first;
    int from = offset < 0 || offset > done.size() ? 0 : (int) offset;
    int to = Math.min(done.size(), from + PAGE);
    if (!Drains.hasEnded(drain)
        && to == done.size()
        && term.nowMs() - watcher.askedMs() < (from < to ? GATHER_MS : WAIT_MS)) {
      return false;
    }
    // The end is shown with the last page, so that a watcher who stops there has missed nothing.
    DrainInfo shown =
        to < done.size() && Drains.hasEnded(drain)
            ? drain.toBuilder().setState(DrainInfo.State.RUNNING).build()
            : drain;
    watcher
        .answer()
        .send(
            Reply.newBuilder()
                .setWatchDrain(
                    WatchDrainReply.newBuilder()
                        .setDrain(shown)
                        .addAllDone(done.subList(from, to))
                        .setCursor(first + to)));
    return true;
  }
}
