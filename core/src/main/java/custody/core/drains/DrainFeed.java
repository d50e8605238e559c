package custody.core.drains;

import static java.util.Objects.requireNonNull;

import custody.api.CustodyRecord;
import custody.api.DrainInfo;
import custody.api.DrainedJob;
import custody.api.Reply;
import custody.api.WatchDrainReply;
import custody.core.Answer;
import custody.core.Refused;
import custody.core.Store;
import custody.core.peers.Outbox;
import custody.core.rows.DrainRow;
import custody.core.term.Term;
import custody.core.zone.Drains;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Tells those who watch drains of each move, once, in the order that the log counted them. */
final class DrainFeed {
  private static final int PAGE = 5000;
  private static final int WAIT_MS = 1000;

  private static final int MAX_WATCHERS = 1000;
  private static final int TIMED_LEAVES = 1 << 17;

  private record Watcher(String drain, long cursor, long askedMs, Answer answer) {}

  private final Term term;
  private final List<Watcher> watchers = new ArrayList<>();

  /** The leaf, slot and end of the latest moves, at the leaf's place in a ring. */
  private long @Nullable [] times;

  DrainFeed(Term term) {
    this.term = term;
  }

  void onDone(long leaf, long slotMs, long doneMs) {
    if (times == null) {
      times = new long[3 * TIMED_LEAVES];
    }
    int at = placeOf(leaf);
    times[at] = leaf;
    times[at + 1] = slotMs;
    times[at + 2] = doneMs;
  }

  private static int placeOf(long leaf) {
    return 3 * (int) (leaf % TIMED_LEAVES);
  }

  void watch(String drain, long cursor, Answer answer) {
    if (watchers.size() >= MAX_WATCHERS) {
      throw Refused.overloaded("callers are watching drains");
    }
    boolean isKnown =
        Long.compareUnsigned(cursor, term.state().drains().get(drain).getCounts()) <= 0;
    watchers.add(new Watcher(drain, isKnown ? cursor : 0, term.nowMs(), answer));
  }

  void flush() {
    long turnEndsMs = term.nowMs() + Outbox.TURN_MS;
    watchers.removeIf(watcher -> term.nowMs() < turnEndsMs && answer(watcher));
  }

  private boolean answer(Watcher watcher) {
    Drains drains = term.state().drains();
    DrainRow drain = drains.get(watcher.drain());
    boolean hasEnded = Drains.hasEnded(drain.getInfo());
    long next = watcher.cursor();
    if (!hasEnded && next == drain.getCounts() && term.nowMs() - watcher.askedMs() < WAIT_MS) {
      return false;
    }
    var reply = WatchDrainReply.newBuilder().setDrain(drain.getInfo());
    while (next < drain.getCounts() && reply.getDoneCount() < PAGE) {
      drains.counted(watcher.drain(), next++).getLeavesList().stream()
          // A move that was admitted before leaves were noted has none.
          .filter(leaf -> leaf > 0)
          .forEach(leaf -> reply.addDone(describe(leaf)));
    }
    // The end is shown with the last page, so that a watcher who stops there has missed nothing.
    if (hasEnded && next < drain.getCounts()) {
      reply.getDrainBuilder().setState(DrainInfo.State.RUNNING);
    }
    watcher.answer().send(Reply.newBuilder().setWatchDrain(reply.setCursor(next)));
    return true;
  }

  private DrainedJob.Builder describe(long leaf) {
    CustodyRecord seal =
        Store.parse(requireNonNull(term.state().archive().leaf(leaf)), CustodyRecord.parser());
    var job =
        DrainedJob.newBuilder()
            .setJob(seal.getJob())
            .setTo(seal.getPeer())
            .setEpoch(seal.getEpoch() + 1);
    int at = placeOf(leaf);
    return times != null && times[at] == leaf
        ? job.setSlotMs(times[at + 1]).setDoneMs(times[at + 2])
        : job.setSlotMs(seal.getTimeMs());
  }
}
