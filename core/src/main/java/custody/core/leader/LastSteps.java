package custody.core.leader;

import custody.api.CustodyRecord;
import custody.api.GetHeadsRequest;
import custody.api.RecordType;
import custody.api.Request;
import custody.core.Answer;
import custody.core.Feature;
import custody.core.Refused;
import custody.core.log.ChangeJob;
import custody.core.log.Command;
import custody.core.log.RetireJob;
import custody.core.peers.SinkLink;
import custody.core.peers.SinkLinks;
import custody.core.rows.JobRow.Standing;
import custody.core.term.Term;
import custody.core.zone.ZoneJob;
import custody.lineage.Pauses;
import java.util.Optional;

/**
 * S10: makes a job's last steps safe before an operator's Retire erases the state from which they
 * could be replayed. It pauses the job, and waits until the sink's off-site log has that.
 */
final class LastSteps {
  private static final String REASON = "to be retired";

  private final Term term;
  private final SinkLinks sink;

  LastSteps(Term term, SinkLinks sink) {
    this.term = term;
    this.sink = sink;
  }

  /** Whether the job's Retire must wait for {@link #secure}. */
  boolean areAtRisk(ZoneJob job) {
    return job.standing() == Standing.HELD
        && sink.of(job.id()).mayKeepLog()
        && term.state().format().has(Feature.LIVE_JOBS)
        && !term.state().restoration().isRestored();
  }

  /** Whether the job's last record is such a pause. */
  boolean isPausedToRetire(ZoneJob job) {
    return pauseAtHead(job).filter(it -> it.getReason().equals(REASON)).isPresent();
  }

  private Optional<CustodyRecord> pauseAtHead(ZoneJob job) {
    if (job.standing() != Standing.HELD || job.type() != RecordType.REASSIGN) {
      return Optional.empty();
    }
    return Optional.ofNullable(term.state().ending(job.id(), job.epoch() - 1))
        .map(ending -> term.state().archive().record(ending.getRecords(0)))
        .filter(record -> Pauses.isPausedAfter(record, /* wasPaused= */ false));
  }

  /** Runs one of the actions, or answers that the call must be repeated. */
  void secure(RetireJob retire, Answer answer, Runnable onSafe, Runnable onChanged) {
    ZoneJob job = term.state().jobs().find(retire.getJob());
    var wait = new Wait(job.id(), answer, onSafe, onChanged);
    if (pauseAtHead(job).isPresent()) {
      wait.begin(job.epoch());
      return;
    }
    var pause =
        ChangeJob.newBuilder()
            .setJob(job.id())
            .setEpoch(job.epoch())
            .setRequestedBy(retire.getRequestedBy())
            .setReason(REASON)
            .setChange(Pauses.change(/* paused= */ true));
    term.proposals()
        .submit(
            Command.newBuilder().setChange(pause),
            applied -> {
              if (applied.refusal() != null) {
                answer.send(applied.refusal().reply());
              } else if (applied.leaves().length > 0) {
                wait.begin(pause.getEpoch() + 1);
              } else {
                // It has another epoch, or too many records that the sink lacks.
                wait.onceConfirmed(() -> term.logged().after(onChanged));
              }
            });
  }

  private final class Wait {
    private final String id;
    private final SinkLink shard;
    private final int recovery;
    private final Answer answer;
    private final Runnable onSafe;
    private final Runnable onChanged;

    Wait(String id, Answer answer, Runnable onSafe, Runnable onChanged) {
      this.id = id;
      this.shard = sink.of(id);
      this.recovery = shard.recoveries();
      this.answer = answer;
      this.onSafe = onSafe;
      this.onChanged = onChanged;
    }

    /** The pause has opened this epoch. */
    void begin(long epoch) {
      Runnable onShipped = () -> (job().holds(epoch) ? onSafe : onChanged).run();
      onceConfirmed(() -> onceReplayed(() -> shard.afterShipped(recovery, onShipped, onChanged)));
    }

    void onceConfirmed(Runnable action) {
      term.jobs()
          .watch(
              id,
              () -> {
                boolean isOver =
                    job().standing() != Standing.HELD || term.jobs().unconfirmed(job()).isEmpty();
                if (isOver) {
                  action.run();
                }
                return isOver;
              });
    }

    /** S8: a paused job still replays its steps in doubt, which shows the sink their amounts. */
    private void onceReplayed(Runnable action) {
      if (recovery == 0 || job().standing() != Standing.HELD) {
        action.run();
        return;
      }
      var question = GetHeadsRequest.newBuilder().addJobs(id).putUnreplayedAfter(id, job().step());
      shard.ask(
          Request.newBuilder().setGetHeads(question).build(),
          reply -> {
            if (!reply.hasGetHeads()) {
              putOff("the sink says: " + reply.getRefusal().getMessage());
            } else if (reply.getGetHeads().getUnreplayedCount() > 0) {
              putOff(
                  "the amounts of its steps in doubt are not known yet. Retire it once it has replayed them, or settle them first; see `custody ledger in-doubt`");
            } else {
              action.run();
            }
          },
          () -> putOff("the sink does not answer the zone"));
    }

    private void putOff(String why) {
      answer.send(Refused.inDoubt(id + " is paused, and not yet retired: " + why).reply());
    }

    private ZoneJob job() {
      return term.state().jobs().find(id);
    }
  }
}
