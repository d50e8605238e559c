package custody.core.peers;

import custody.api.Mark;
import custody.api.NewestMark;
import custody.api.Reply;
import custody.api.Request;
import custody.core.log.Command;
import custody.core.log.KeepMark;
import custody.core.term.Term;

/** Keeps one shard's newest mark in the zone's log, and shows it with every request (R14). */
final class MarkKeeper {
  /** How often a mark that only a probe brought is worth an entry of its own. */
  private static final int IDLE_MS = 1000;

  private final Term term;
  private final int shard;
  private final NewestMark newest = new NewestMark();
  private long loggedPosition;
  private long loggedMs;

  MarkKeeper(Term term, int shard) {
    this.term = term;
    this.shard = shard;
    newest.hear(term.state().sinkMarks().of(shard));
    loggedPosition = newest.get().getPosition();
    loggedMs = term.nowMs();
  }

  Mark newest() {
    return newest.get();
  }

  Request showIn(Request.Builder request) {
    return newest.showIn(request.clearMark()).build();
  }

  /**
   * Call before acting on a reply, so that its mark rides in the entry that the reply causes. Never
   * call it with a relayed one: a peer could make up a mark for which the sink refuses this zone.
   */
  void onReply(Reply reply) {
    newest.hear(reply.getMark());
    Mark mark = newest.get();
    boolean causesEntry =
        reply.hasReserve()
            || reply.getAdvance().hasHeads()
            || reply.getAdvance().getJobsCount() > 0;
    if (mark.getPosition() > loggedPosition
        && (causesEntry || term.nowMs() - loggedMs >= IDLE_MS)) {
      loggedPosition = mark.getPosition();
      loggedMs = term.nowMs();
      term.proposals()
          .submitUnhurried(
              Command.newBuilder().setKeepMark(KeepMark.newBuilder().setShard(shard).setMark(mark)),
              _ -> {});
    }
  }
}
