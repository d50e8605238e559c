package custody.core.drains;

import custody.api.Caller;
import custody.api.CustodyRecord;
import custody.api.DrainInfo;
import custody.api.DrainedJob;
import custody.api.Reply;
import custody.api.Request;
import custody.api.WatchDrainReply;
import custody.core.Answer;
import custody.core.Refused;
import custody.core.moves.Move;
import custody.core.queries.Queries;
import custody.core.queries.Work;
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

  private static final int MOVES_PER_STEP = 32;
  private static final int WAIT_MS = 1000;
  private static final int MAX_WATCHERS = 1000;
  private static final int FORGET_MS = 30_000;

  private final Term term;
  private final Queries queries;
  private final List<Page> awaitingNews = new ArrayList<>();
  private int watchers;

  /** Kept until no drain has moved for a while. */
  private @Nullable RecentMoves recent;

  private long doneMs;

  DrainFeed(Term term, Queries queries) {
    this.term = term;
    this.queries = queries;
  }

  void onDone(Move move) {
    if (move.leaf() > 0 && move.doneMs() != 0) {
      recent = recent == null ? new RecentMoves() : recent;
      recent.add(move);
      doneMs = move.doneMs();
    }
  }

  void watch(Caller caller, String drain, long cursor, Answer answer) {
    if (watchers >= MAX_WATCHERS) {
      throw Refused.overloaded("callers are watching drains");
    }
    boolean isKnown =
        Long.compareUnsigned(cursor, term.state().drains().get(drain).getCounts()) <= 0;
    awaitingNews.add(new Page(caller, drain, isKnown ? cursor : 0, answer));
    watchers++;
  }

  void flush() {
    awaitingNews.removeIf(Page::begin);
  }

  void tick() {
    if (term.nowMs() - doneMs > FORGET_MS) {
      recent = null;
    }
  }

  private DrainedJob.Builder describe(long leaf, long toWallMs) {
    DrainedJob.Builder known = recent == null ? null : recent.describe(leaf, toWallMs);
    if (known != null) {
      return known;
    }
    CustodyRecord seal = term.state().archive().record(leaf);
    var job = DrainedJob.newBuilder().setSlotMs(seal.getTimeMs());
    return job.setJob(seal.getJob()).setTo(seal.getPeer()).setEpoch(seal.getEpoch() + 1);
  }

  /** One reply. Its moves may each have to be read from history, so it takes turns with moves. */
  private final class Page implements Work {
    private final Caller caller;
    private final String id;
    private final Answer answer;
    private final long askedMs = term.nowMs();
    private final WatchDrainReply.Builder reply = WatchDrainReply.newBuilder();
    private CountedMoves counted = CountedMoves.getDefaultInstance();
    private int offset;
    private long next;
    private long counts;

    /**
     * Whether the drain had unsettled moves at the last look, which is too costly for every turn.
     */
    private boolean isSettling;

    Page(Caller caller, String id, long cursor, Answer answer) {
      this.caller = caller;
      this.id = id;
      this.next = cursor;
      this.answer = answer;
    }

    /** Returns false while there is nothing to tell. */
    boolean begin() {
      DrainRow drain = term.state().drains().get(id);
      counts = drain.getCounts();
      boolean mayWait = next == counts && term.nowMs() - askedMs < WAIT_MS;
      if (mayWait && (isSettling || !Drains.hasEnded(drain.getInfo()))) {
        return false;
      }
      reply.setDrain(term.state().transfers().describe(drain.getInfo()));
      isSettling = reply.getDrain().getUnsettled() > 0;
      if (mayWait && isSettling) {
        return false;
      }
      queries.inTurns(caller, Request.CallCase.WATCH_DRAIN, answer, this);
      return true;
    }

    @Override
    public boolean step() {
      if (offset < counted.getLeavesCount()) {
        addSome();
      } else if (next < counts && reply.getDoneCount() < PAGE) {
        counted = term.state().drains().counted(id, next++);
        offset = 0;
      } else {
        send();
        return false;
      }
      return true;
    }

    private void addSome() {
      long toWallMs = term.host().wallMs() - term.nowMs();
      int end = Math.min(counted.getLeavesCount(), offset + MOVES_PER_STEP);
      for (; offset < end; offset++) {
        // A move that was admitted before leaves were noted has none.
        if (counted.getLeaves(offset) > 0) {
          reply.addDone(describe(counted.getLeaves(offset), toWallMs));
        }
      }
    }

    private void send() {
      // The end is shown with the last page, so that a watcher who stops there has missed nothing.
      if (Drains.hasEnded(reply.getDrain()) && (next < counts || isSettling)) {
        reply.getDrainBuilder().setState(DrainInfo.State.RUNNING);
      }
      watchers--;
      answer.send(Reply.newBuilder().setWatchDrain(reply.setCursor(next)));
    }
  }
}
