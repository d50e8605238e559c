package custody.client.worker;

import com.google.common.base.Ascii;
import custody.api.CopyToReplay;
import custody.api.Limits;
import custody.api.Query;
import custody.api.QueryAnswer;
import custody.api.Start;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** J5: holds each query until its job has caught up with the ledger, and reports the answer. */
final class JobQueries {
  private record Waiting(Query query, RunningJob run) {}

  private final ZoneReports zone;
  private final Room room;
  private final List<Waiting> waiting = new ArrayList<>();

  JobQueries(ZoneReports zone, Room room) {
    this.zone = zone;
    this.room = room;
  }

  /** The copy's job is not among the worker's, so nothing that it computes reaches the sink. */
  void addReplay(Query query, @Nullable KindVersions code) {
    CopyToReplay copy = query.getReplay();
    if (code == null || code.lackedAfter(copy.getStep(), copy.getVersions()).isPresent()) {
      refuse(query, "the worker lacks a version of " + copy.getKind() + " that the job needs");
      return;
    }
    var start =
        Start.newBuilder()
            .setJob(query.getJob())
            .setState(copy.getState())
            .setStep(copy.getStep())
            .setSalt(copy.getSalt())
            .setLastStep(Math.min(query.getStep(), copy.getStep() + Task.REPLAY_STEPS));
    var run = new RunningJob(start.build(), copy.getKind(), code, 0);
    run.versions = copy.getVersions();
    run.inputs = new LiveInputs();
    run.inputs.onAnswer(copy.getInputsList(), /* areDue= */ true);
    waiting.add(new Waiting(query, run));
  }

  void add(Query query, @Nullable RunningJob run) {
    if (run == null || run.epoch != query.getEpoch()) {
      zone.add(answerTo(query));
    } else {
      waiting.add(new Waiting(query, run));
    }
  }

  /** Passes on those that can be computed now. */
  void poll(Consumer<Task> compute) {
    waiting.removeIf(it -> isDealtWith(it.query(), it.run(), compute));
  }

  private boolean isDealtWith(Query query, RunningJob run, Consumer<Task> compute) {
    if (run.phase == RunningJob.Phase.DROPPED) {
      zone.add(answerTo(query));
    } else if (query.hasReplay() || (run.versions != null && run.step >= query.getStep())) {
      compute.accept(new Task(run, room, query));
    } else if (run.phase == RunningJob.Phase.FAILED) {
      zone.add(answerTo(query).setProblem("the job has failed: " + run.problem));
    } else {
      return false;
    }
    return true;
  }

  void onComputed(Query query, Computed computed) {
    switch (computed) {
      case Computed.Answered(_, long step, String answer) ->
          zone.add(answerTo(query).setStep(step).setAnswer(answer));
      // R16: another site asks for a replay.
      case Computed.Failed(_, String problem, String publicProblem) ->
          refuse(query, query.hasReplay() ? publicProblem : problem);
      default -> zone.add(answerTo(query));
    }
  }

  private void refuse(Query query, String problem) {
    zone.add(answerTo(query).setProblem(Ascii.truncate(problem, Limits.REASON_CHARS, "")));
  }

  private static QueryAnswer.Builder answerTo(Query query) {
    return QueryAnswer.newBuilder().setId(query.getId());
  }
}
