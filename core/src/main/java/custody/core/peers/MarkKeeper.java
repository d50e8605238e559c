package custody.core.peers;

import custody.api.Mark;
import custody.api.NewestMark;
import custody.api.Reply;
import custody.api.Request;
import custody.core.log.Command;
import custody.core.log.KeepMark;
import custody.core.term.Term;
import java.util.List;
import java.util.stream.Stream;

/** Keeps one shard's newest mark in the zone's log, and shows it with every request (R14). */
final class MarkKeeper {
  /**
   * The newest mark that the zone has from others of one kind. They may have made it up, so it
   * never stands for the zone's own, and is dropped once the shard has seen it and given a mark in
   * return.
   */
  private final class Hearsay {
    /** Its place among the zone's logged marks, after those of the 64 shards. */
    final int slot;

    Mark mark;
    Mark logged;

    Hearsay(int kind) {
      slot = 64 * kind + shard;
      mark = logged = term.state().sinkMarks().of(slot);
    }

    void hear(Mark heard) {
      if (heard.getPosition() > Math.max(mark.getPosition(), newest.get().getPosition())
          && heard.getSerializedSize() <= MAX_BYTES) {
        mark = heard;
      }
    }

    void log(boolean isUrgent) {
      if (!mark.equals(logged)) {
        logged = mark;
        keep(slot, mark, isUrgent);
      }
    }
  }

  private static final int MAX_BYTES = 128;

  private final Term term;
  private final int shard;
  private final NewestMark newest = new NewestMark();
  private final Hearsay ofWorkers;
  private final Hearsay ofRelays;
  private long loggedPosition;

  /** Of the newest mark that did not wait for another entry to ride in. */
  private long hurriedPosition;

  private boolean awaitsProbe;

  MarkKeeper(Term term, int shard) {
    this.term = term;
    this.shard = shard;
    newest.hear(term.state().sinkMarks().of(shard));
    loggedPosition = hurriedPosition = newest.get().getPosition();
    ofWorkers = new Hearsay(1);
    ofRelays = new Hearsay(2);
  }

  List<Mark> hearsay() {
    return Stream.of(ofWorkers.mark, ofRelays.mark).filter(it -> it.getPosition() > 0).toList();
  }

  /** While the shard answers, this probe will bring a mark as new as any that the zone has. */
  void onProbing() {
    if (awaitsProbe) {
      logOwnNow();
      ofWorkers.log(/* isUrgent= */ true);
    }
    awaitsProbe = true;
  }

  /** The shard has answered a probe with a mark, which stands for these from now on. */
  void onShown(List<Mark> shown) {
    awaitsProbe = false;
    logOwnNow();
    for (Hearsay hearsay : List.of(ofWorkers, ofRelays)) {
      if (shown.contains(hearsay.mark)
          || hearsay.mark.getPosition() <= newest.get().getPosition()) {
        hearsay.mark = Mark.getDefaultInstance();
      }
    }
  }

  void onWorkersMark(Mark mark) {
    ofWorkers.hear(mark);
  }

  /** Call before acting on the reply, which may confirm records that are then never sent again. */
  void onRelayed(Reply reply) {
    ofRelays.hear(reply.getMark());
    ofRelays.log(/* isUrgent= */ false);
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
    if (causesEntry && mark.getPosition() > loggedPosition) {
      loggedPosition = mark.getPosition();
      keep(shard, mark, /* isUrgent= */ false);
    }
  }

  private void logOwnNow() {
    Mark mark = newest.get();
    if (mark.getPosition() > hurriedPosition) {
      loggedPosition = hurriedPosition = mark.getPosition();
      keep(shard, mark, /* isUrgent= */ true);
    }
  }

  private void keep(int slot, Mark mark, boolean isUrgent) {
    var keep = Command.newBuilder().setKeepMark(KeepMark.newBuilder().setShard(slot).setMark(mark));
    if (isUrgent) {
      term.proposals().submit(keep);
    } else {
      term.proposals().submitUnhurried(keep, _ -> {});
    }
  }
}
