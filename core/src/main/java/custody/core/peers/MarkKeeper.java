package custody.core.peers;

import custody.api.Limits;
import custody.api.Mark;
import custody.api.NewestMark;
import custody.api.Reply;
import custody.api.Request;
import custody.core.Feature;
import custody.core.Store;
import custody.core.log.Command;
import custody.core.log.KeepMark;
import custody.core.term.Term;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;

/** Keeps one shard's newest mark in the zone's log, and shows it with every request (R14). */
final class MarkKeeper {
  /**
   * The newest mark that the zone has from one worker or relay. That may have made it up, so it
   * never stands for the zone's own or for another's, and is dropped once the shard has seen it and
   * given a mark in return.
   */
  private final class Hearsay {
    /** Its place among the zone's logged marks, after those of the 64 shards. */
    final int slot;

    /** Empty if an earlier leader logged it. */
    String source = "";

    Mark mark;
    Mark logged;

    Hearsay(int number) {
      slot = 64 * number + shard;
      mark = logged = term.state().sinkMarks().of(slot);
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
  private final List<Hearsay> others;
  private long loggedPosition;

  /** Of the newest mark that did not wait for another entry to ride in. */
  private long hurriedPosition;

  private boolean awaitsProbe;

  MarkKeeper(Term term, int shard) {
    this.term = term;
    this.shard = shard;
    newest.hear(term.state().sinkMarks().of(shard));
    loggedPosition = hurriedPosition = newest.get().getPosition();
    others = IntStream.range(1, Limits.HEARSAY_MARKS).mapToObj(Hearsay::new).toList();
  }

  List<Mark> hearsay() {
    return others.stream().map(it -> it.mark).filter(it -> it.getPosition() > 0).toList();
  }

  /** While the shard answers, this probe will bring a mark as new as any that the zone has. */
  void onProbing() {
    if (awaitsProbe) {
      logOwnNow();
      others.forEach(it -> it.log(/* isUrgent= */ true));
    }
    awaitsProbe = true;
  }

  /** The shard has answered a probe with a mark, which stands for these from now on. */
  void onShown(List<Mark> shown) {
    awaitsProbe = false;
    logOwnNow();
    for (Hearsay hearsay : others) {
      if (shown.contains(hearsay.mark)
          || hearsay.mark.getPosition() <= newest.get().getPosition()) {
        hearsay.mark = Mark.getDefaultInstance();
      }
    }
  }

  void onWorkersMark(String worker, Mark mark) {
    var _ = hear("worker " + worker, mark);
  }

  /**
   * Call before storing a state that the mark covers, so that the zone never has only the state.
   */
  void onMarkOfState(String worker, Mark mark) {
    hear("worker " + worker, mark).ifPresent(it -> it.log(/* isUrgent= */ false));
    logOwn();
  }

  /** Call before acting on the reply, which may confirm records that are then never sent again. */
  void onRelayed(String peer, Reply reply) {
    hear("relay " + peer, reply.getMark()).ifPresent(it -> it.log(/* isUrgent= */ false));
  }

  /** Returns the source's place, unless the zone's own mark is as new. The lowest gives way. */
  private Optional<Hearsay> hear(String source, Mark mark) {
    if (mark.getPosition() <= newest.get().getPosition() || mark.getSerializedSize() > MAX_BYTES) {
      return Optional.empty();
    }
    Hearsay place =
        Collections.min(
            term.state().format().has(Feature.MARKS_BY_SOURCE) ? others : others.subList(0, 2),
            Comparator.comparingLong(it -> it.source.equals(source) ? -1 : it.mark.getPosition()));
    if (mark.getPosition() > place.mark.getPosition()) {
      // As parsed, it shares the bytes of its report, which may have a state of 4 MiB.
      place.mark = Store.parse(mark.toByteString(), Mark.parser());
      place.source = source;
    }
    return Optional.of(place);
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
    boolean causesEntry =
        reply.hasReserve()
            || reply.getAdvance().hasHeads()
            || reply.getAdvance().getJobsCount() > 0;
    if (causesEntry) {
      logOwn();
    }
  }

  private void logOwn() {
    Mark mark = newest.get();
    if (mark.getPosition() > loggedPosition) {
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
