package custody.core.drains;

import custody.api.CustodyRecord;
import custody.api.DrainInfo;
import custody.api.DrainedJob;
import custody.api.Reply;
import custody.api.WatchDrainReply;
import custody.core.Answer;
import custody.core.Refused;
import custody.core.moves.Move;
import custody.core.peers.Outbox;
import custody.core.rows.CountedMoves;
import custody.core.rows.DrainRow;
import custody.core.term.Term;
import custody.core.zone.Drains;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Tells those who watch drains of each move, once, in the order that the log counted them. */
final class DrainFeed {
  /** A watcher gets a page for each barrier, and must keep up with the fastest drain. */
  private static final int PAGE = 20_000;

  private static final int WAIT_MS = 1000;

  private static final int MAX_WATCHERS = 1000;
  private static final int RECENT_LEAVES = 1 << 16;
  private static final int FORGET_MS = 30_000;

  private record Done(long leaf, String job, String to, long epoch, long slotMs, long doneMs) {}

  private record Watcher(String drain, long cursor, long askedMs, Answer answer) {}

  private final Term term;
  private final List<Watcher> watchers = new ArrayList<>();

  /** The latest moves, each at its leaf's place in a ring, until no drain has moved for a while. */
  private @Nullable Done @Nullable [] recent;

  private long doneMs;

  DrainFeed(Term term) {
    this.term = term;
  }

  void onDone(Move move) {
    if (move.leaf() > 0 && move.doneMs() != 0) {
      recent = recent == null ? new Done[RECENT_LEAVES] : recent;
      doneMs = move.doneMs();
      recent[(int) (move.leaf() % RECENT_LEAVES)] =
          new Done(
              move.leaf(), move.job().id(), move.run().to(), move.epoch(), move.askedMs(), doneMs);
    }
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
    if (!watchers.isEmpty()) {
      long turnEndsMs = term.nowMs() + Outbox.TURN_MS;
      watchers.removeIf(watcher -> term.nowMs() < turnEndsMs && answer(watcher));
    }
  }

  void tick() {
    if (term.nowMs() - doneMs > FORGET_MS) {
      recent = null;
    }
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
    long toWallMs = term.host().wallMs() - term.nowMs();
    while (next < drain.getCounts() && reply.getDoneCount() < PAGE) {
      CountedMoves counted = drains.counted(watcher.drain(), next++);
      for (int i = 0; i < counted.getLeavesCount(); i++) {
        // A move that was admitted before leaves were noted has none.
        if (counted.getLeaves(i) > 0) {
          reply.addDone(describe(counted.getLeaves(i), toWallMs));
        }
      }
    }
    // The end is shown with the last page, so that a watcher who stops there has missed nothing.
    if (hasEnded && next < drain.getCounts()) {
      reply.getDrainBuilder().setState(DrainInfo.State.RUNNING);
    }
    watcher.answer().send(Reply.newBuilder().setWatchDrain(reply.setCursor(next)));
    return true;
  }

  private DrainedJob.Builder describe(long leaf, long toWallMs) {
    var job = DrainedJob.newBuilder();
    Done done = recent == null ? null : recent[(int) (leaf % RECENT_LEAVES)];
    if (done != null && done.leaf() == leaf) {
      job.setSlotMs(done.slotMs() + toWallMs).setDoneMs(done.doneMs() + toWallMs);
      return job.setJob(done.job()).setTo(done.to()).setEpoch(done.epoch() + 1);
    }
    CustodyRecord seal = term.state().archive().record(leaf);
    job.setSlotMs(seal.getTimeMs());
    return job.setJob(seal.getJob()).setTo(seal.getPeer()).setEpoch(seal.getEpoch() + 1);
  }
}
