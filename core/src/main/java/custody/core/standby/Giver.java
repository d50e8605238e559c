package custody.core.standby;

import custody.api.CopyAnswer;
import custody.api.Head;
import custody.api.JobCopy;
import custody.api.RecordType;
import custody.api.SinkJob;
import custody.core.peers.Outbox;
import custody.core.peers.SinkLink;
import custody.core.peers.SinkLinks;
import custody.core.rows.CopyRow;
import custody.core.term.Term;
import custody.core.zone.Routing;
import custody.core.zone.ZoneJob;
import custody.lineage.StandbyNote;
import custody.lineage.Succession;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Gives the states that this zone has to a zone that needs them for a takeover or a recovery. */
final class Giver {
  private static final int ANSWER_BYTES = 512 << 10;
  private static final int MAX_WAITING = 256;

  /** Whether the asker may have a job's state. */
  private enum Leave {
    GIVEN,
    REFUSED,
    UNKNOWN
  }

  private final Term term;
  private final SinkLinks sink;
  private final Questions questions;
  private final NewestNotes notes;
  private int waiting;

  Giver(Term term, SinkLinks sink, Questions questions) {
    this.term = term;
    this.sink = sink;
    this.questions = questions;
    this.notes = new NewestNotes(term);
  }

  /** The head, with the zone that holds the job, or last held it, in place of its writer. */
  static Head byHolder(Head head) {
    return head.toBuilder().setZone(Succession.holder(head)).build();
  }

  void give(String asker, List<String> jobs, Consumer<CopyAnswer.Builder> reply) {
    if (waiting >= MAX_WAITING || !Standbys.areIds(jobs)) {
      reply.accept(CopyAnswer.newBuilder());
      return;
    }
    waiting++;
    List<String> here =
        jobs.stream()
            .filter(id -> withState(id) != null || term.state().copies().find(id) != null)
            .toList();
    questions.askSink(
        here,
        // A deposed leader may not know the newest notes and rules.
        heads ->
            term.barriers()
                .after(() -> {
                  waiting--;
                  CopyAnswer.Builder answer = answer(asker, jobs, heads);
                  reply.accept(
                      heads.keySet().containsAll(here) ? answer : answer.clearHasNoOther());
                }));
  }

  private CopyAnswer.Builder answer(String asker, List<String> jobs, Map<String, SinkJob> heads) {
    // The original disks of a restored zone may have states that its backup lacks.
    var answer = CopyAnswer.newBuilder().setHasNoOther(!term.state().restoration().isRestored());
    long turnEndsMs = term.nowMs() + Outbox.TURN_MS;
    int bytes = 0;
    int next = 0;
    while (next < jobs.size() && bytes < ANSWER_BYTES && term.nowMs() < turnEndsMs) {
      SinkJob job = heads.get(jobs.get(next++));
      Leave leave = job == null ? Leave.REFUSED : leave(asker, job);
      if (leave == Leave.UNKNOWN) {
        answer.clearHasNoOther();
      }
      JobCopy state = job != null && leave == Leave.GIVEN ? stateOf(job.getJob()) : null;
      if (job != null && state != null) {
        answer.addFetched(state);
        bytes += state.getSerializedSize();
        if (state.getStep() == 0 && job.getSaltTag() == 0) {
          addNoteOf(Succession.holder(job.getHead()), answer);
        }
      }
    }
    return answer.setLeft(jobs.size() - next);
  }

  /** A holder that was restored may have forgotten that it named this zone. */
  private void addNoteOf(String holder, CopyAnswer.Builder answer) {
    StandbyNote note = term.state().trust().standbyNote(holder);
    if (note != null && !answer.getStandbyNotesList().contains(note.note())) {
      answer.addStandbyNotes(note.note());
    }
  }

  /** T13: the holder's note and rules decide, with the asker's. This zone's own do not. */
  private Leave leave(String asker, SinkJob job) {
    Head head = byLatestHolder(job.getHead());
    String holder = head.getZone();
    if (holder.equals(asker)) {
      // Z4: the holder has lost its own state in a restore.
      return head.getType() == RecordType.RETIRE ? Leave.REFUSED : Leave.GIVEN;
    }
    SinkLink shard = sink.of(job.getJob());
    if (!notes.isStandby(asker, holder, shard)) {
      // The holder's absence brings its note, and the asker may have heard of that first.
      return shard.absenceOf(holder) == null ? Leave.UNKNOWN : Leave.REFUSED;
    }
    Routing routing = term.state().routing();
    if (routing.objectionToCopy(head, holder, asker) == null) {
      return Leave.GIVEN;
    }
    // A zone asks only for what its own rules allow, so its next advert will say so.
    return routing.objectionToLeaving(head, holder, asker) == null ? Leave.UNKNOWN : Leave.REFUSED;
  }

  /**
   * A receiver may have been destroyed before the sink had its Admit, which this zone has heard.
   */
  private Head byLatestHolder(Head head) {
    CopyRow copy =
        head.getType() == RecordType.SEAL ? term.state().copies().find(head.getJob()) : null;
    return copy != null
            && copy.getLentTo().equals(head.getPeer())
            && copy.getEpoch() == head.getEpoch()
        ? head.toBuilder().setZone(head.getPeer()).build()
        : byHolder(head);
  }

  private @Nullable JobCopy stateOf(String id) {
    CopyRow copy = term.state().copies().find(id);
    if (copy == null) {
      ZoneJob job = withState(id);
      return job == null ? null : CopyStream.copyOf(term, job);
    }
    return JobCopy.newBuilder()
        .setJob(id)
        .setStep(copy.getStep())
        .setState(term.state().copies().state(copy))
        .setStateHash(copy.getStateHash())
        .setSalt(copy.getSalt())
        .setDueMs(copy.getDueMs())
        .build();
  }

  /** The job, if the zone has the state of a stay of it. */
  private @Nullable ZoneJob withState(String id) {
    ZoneJob job = term.state().jobs().findActive(id);
    return job != null && job.hasState() ? job : null;
  }
}
