package custody.drill.check;

import com.google.common.base.Ascii;
import custody.api.DrainedJob;
import custody.drill.check.Findings.Handoff;
import custody.drill.record.Call;
import custody.drill.record.Drained;
import custody.drill.scenario.Op;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** Counts how a job's moves ended, and notes how long the done ones took. */
record MoveTally(Timeline timeline, Findings findings) {
  void count(History history, List<MoveAttempts> moves) {
    for (MoveAttempts move : moves) {
      Call ending = move.ending();
      if (timeline.scenario.op(ending.getLine()) instanceof Op.Move) {
        count(history, ending);
        if (ending.getDueUs() >= timeline.measuredFromUs()) {
          findings.sendLags.add(move.firstSentUs() - ending.getDueUs());
        }
      }
    }
    Set<Long> epochs = new HashSet<>();
    for (Drained drained : history.facts().getDrainedList()) {
      if (epochs.add(drained.getJob().getEpoch())) {
        findings.handoffs.add(handoff(history, drained));
      }
    }
  }

  private void count(History history, Call ending) {
    if (ending.getHeardUs() == 0) {
      findings.unsettled.increment();
    } else if (ending.hasError()) {
      findings.failed.merge("no_answer", 1L, Long::sum);
    } else if (ending.getReply().hasRefusal()) {
      findings.failed.merge(name(ending.getReply().getRefusal().getCode()), 1L, Long::sum);
      findings.refusals.add(ending.getHeardUs() - ending.getDueUs());
    } else {
      switch (MoveAttempts.outcome(ending)) {
        case DONE -> {
          findings.done.increment();
          findings.handoffs.add(handoff(history, ending));
        }
        case RETURNED -> findings.returned.increment();
        case ALREADY_THERE, IN_ANOTHER_MOVE, FORBIDDEN, DESTINATION_CLOSED ->
            findings.refused.merge(name(MoveAttempts.outcome(ending)), 1L, Long::sum);
        case EPOCH_NOT_HELD,
            GAVE_UP,
            RETIRED,
            DISPUTED,
            STRANDED,
            TAKEN_OVER,
            OUTCOME_UNSPECIFIED,
            UNRECOGNIZED ->
            findings.failed.merge(name(MoveAttempts.outcome(ending)), 1L, Long::sum);
      }
    }
  }

  private static String name(Enum<?> reason) {
    return Ascii.toLowerCase(reason.name());
  }

  private Handoff handoff(History history, Call done) {
    return new Handoff(
        done.getLine(),
        /* drained= */ false,
        history.creator().prefix(),
        history.firstState().size(),
        done.getSite().intern(),
        done.getRequest().getMove().getTo().intern(),
        timeline.shardOf(history.job()),
        done.getDueUs(),
        done.getHeardUs());
  }

  private Handoff handoff(History history, Drained drained) {
    DrainedJob job = drained.getJob();
    // Under another clock, only the zone's own two times can be compared.
    long slotUs =
        timeline.sharedClock()
            ? job.getSlotMs() * 1000
            : drained.getHeardUs() - (job.getDoneMs() - job.getSlotMs()) * 1000;
    return new Handoff(
        drained.getLine(),
        /* drained= */ true,
        history.creator().prefix(),
        history.firstState().size(),
        drained.getFrom().intern(),
        job.getTo().intern(),
        timeline.shardOf(history.job()),
        slotUs,
        drained.getHeardUs());
  }
}
