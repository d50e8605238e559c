package custody.core.drains;

import custody.api.DrainInfo;
import custody.api.DrainedJob;
import custody.api.Reply;
import custody.api.WatchDrainReply;
import custody.core.Answer;
import custody.core.Refused;
import custody.core.term.Term;
import custody.core.zone.Drains;
import java.util.ArrayList;
import java.util.List;

/** The moves that one drain has finished in this term, for those who watch it. */
final class DrainFeed {
  private static final int PAGE = 10_000;
  private static final int POSITION_BITS = 36;
  private static final int WAIT_MS = 1000;

  /** A busy drain's watchers are answered no more often than this. */
  private static final int GATHER_MS = 20;

  private static final int MAX_WATCHERS = 1000;

  private record Watcher(long cursor, long askedMs, Answer answer) {}

  private final Term term;
  private final String id;
  private final DrainedJobs done;
  private final List<Watcher> watchers = new ArrayList<>();
  private long usedMs;

  DrainFeed(Term term, String id) {
    this.term = term;
    this.id = id;
    // Another term's cursor then falls outside this feed.
    this.done = new DrainedJobs(term.number() << POSITION_BITS);
    this.usedMs = term.nowMs();
  }

  long idleMs() {
    return watchers.isEmpty() ? term.nowMs() - usedMs : 0;
  }

  void add(DrainedJob job) {
    usedMs = term.nowMs();
    done.add(job);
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
    long cursor = watcher.cursor();
    long from = cursor < done.first() || cursor > done.end() ? done.first() : cursor;
    long to = Math.min(done.end(), from + PAGE);
    if (!Drains.hasEnded(drain)
        && to == done.end()
        && term.nowMs() - watcher.askedMs() < (from < to ? GATHER_MS : WAIT_MS)) {
      return false;
    }
    usedMs = term.nowMs();
    // The end is shown with the last page, so that a watcher who stops there has missed nothing.
    DrainInfo shown =
        to < done.end() && Drains.hasEnded(drain)
            ? drain.toBuilder().setState(DrainInfo.State.RUNNING).build()
            : drain;
    watcher
        .answer()
        .send(
            Reply.newBuilder()
                .setWatchDrain(
                    WatchDrainReply.newBuilder()
                        .setDrain(shown)
                        .addAllDone(done.between(from, to))
                        .setCursor(to)));
    return true;
  }
}
