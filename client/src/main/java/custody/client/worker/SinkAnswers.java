package custody.client.worker;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import custody.api.Mark;
import custody.api.Marks;
import custody.api.Versions;
import custody.api.Write;
import custody.api.Written;
import java.util.EnumSet;
import java.util.List;
import java.util.OptionalInt;
import java.util.Set;

/** Decides what a job does next, by the sink's answer to its writes. */
final class SinkAnswers {
  private static final long LONGEST_NOT_YET_WAIT_MS = 800;
  private static final Set<Written.Result> TAKEN =
      EnumSet.of(Written.Result.PAID, Written.Result.REPEATED);
  private static final String USE_THE_OLD_CODE =
      "restart the worker with the code that paid it, or make the job deterministic";

  private final RunningJobs runs;

  SinkAnswers(RunningJobs runs) {
    this.runs = runs;
  }

  /** The first write that the sink did not take decides, or else the last. */
  void onWritten(Computed.Stepped stepped, List<Written> results, Mark mark, long nowMs) {
    int deciding = 0;
    while (deciding < results.size() - 1 && TAKEN.contains(results.get(deciding).getResult())) {
      deciding++;
    }
    RunningJob run = stepped.task().run;
    Write write = stepped.writes().get(deciding);
    Written written = results.get(deciding);
    if (written.getResult() == Written.Result.REPEATED
        && write.hasInput()
        && write.getStep() > run.lastStep) {
      // S9: this run paid the step, and the sink could not say so until it was shipped.
      written = written.toBuilder().setResult(Written.Result.PAID).build();
    }
    if (written.getResult() != Written.Result.NOT_YET) {
      run.leaveWindow();
      run.notYetWaitMs = 0;
    }
    boolean skipped = stepped.writes().getFirst().getStep() > run.step + 1;
    boolean wasGuess =
        run.inputs != null && stepped.task().takesOfferedInput() && !run.inputs.isDue();
    if (run.inputs != null) {
      boolean areDue = written.getInputsCount() > 0 ? written.getWaitMs() == 0 : !wasGuess;
      run.inputs.onAnswer(written.getInputsList(), areDue);
    }
    switch (written.getResult()) {
      case OTHER_INPUT -> {
        run.lastStep = Math.max(run.lastStep, written.getLastStep());
        if (write.getAsksVersions()) {
          onVersions(run, written, nowMs);
        } else {
          runs.onOtherInput(run, stepped.task().takesOfferedInput(), written.getWaitMs(), nowMs);
        }
      }
      case PAID, REPEATED -> {
        run.lastStep = Math.max(run.lastStep, written.getLastStep());
        if (skipped && written.getReceipt().isEmpty()) {
          // No state's hash was compared, so this step says nothing of those before it.
          compareEachStep(run, nowMs);
        } else {
          confirm(run, write, stepped.state(), written, mark, nowMs);
        }
      }
      case CONFLICT -> {
        if (skipped) {
          compareEachStep(run, nowMs);
        } else {
          runs.fail(
              run,
              "step %d differs from the ledger's, which %s: %s"
                  .formatted(write.getStep(), written.getProblem(), USE_THE_OLD_CODE));
        }
      }
      case EARLY -> runs.onEarly(stepped, written.getWaitMs(), nowMs);
      case NOT_YET -> {
        run.notYetWaitMs = Math.max(run.notYetWaitMs, written.getWaitMs());
        writeAgain(run, stepped, nowMs);
      }
      case OUT_OF_ORDER -> {
        if (skipped && Marks.recovery(mark) > 0 && written.getLastStep() >= run.step) {
          // S7: the zone knows of lost steps that the sink did not hear of in time. No reader got
          // them.
          run.lastStep = written.getLastStep();
          compareEachStep(run, nowMs);
        } else {
          runs.fail(
              run,
              "step %d cannot follow the sink's last step, %d"
                  .formatted(write.getStep(), written.getLastStep()));
        }
      }
      case STALE -> runs.onFenced(run);
      case INVALID -> {
        if (wasGuess) {
          runs.compute(run, nowMs);
          return;
        }
        String refused = "step " + write.getStep() + " was refused by the sink";
        runs.fail(run, refused + ": it " + written.getProblem(), refused, false);
      }
      case RESULT_UNSPECIFIED, UNRECOGNIZED ->
          runs.fail(
              run,
              "step "
                  + write.getStep()
                  + " got an unknown answer from the sink: upgrade this worker");
    }
  }

  private void onVersions(RunningJob run, Written written, long nowMs) {
    OptionalInt lacked = run.code.lackedAfter(run.step, written.getVersions());
    OptionalInt unaccepted =
        Versions.neededAfter(written.getVersions(), run.step)
            .filter(run.unacceptedVersions::contains)
            .findFirst();
    if (lacked.isPresent()) {
      runs.fail(
          run,
          "it needs version %d of %s: restart its worker with that version"
              .formatted(lacked.getAsInt(), run.kind));
    } else if (unaccepted.isPresent()) {
      runs.fail(
          run,
          "it needs version %1$d of %2$s, which its zone does not accept: run `custody code accept %2$s %1$d`"
              .formatted(unaccepted.getAsInt(), run.kind));
    } else {
      run.versions = written.getVersions();
      runs.onVersionsKnown(run, written.getWaitMs(), nowMs);
    }
  }

  /** R5: unless it names a wait, the sink has held the write, so the first repeat goes at once. */
  private void writeAgain(RunningJob run, Computed.Stepped stepped, long nowMs) {
    if (run.notYetWaitMs == 0) {
      runs.pay(run, stepped);
    } else if (requireNonNull(run.window).hasWaiting()) {
      run.leaveWindow(); // The step is computed again, in its turn.
      runs.sleep(run, run.notYetWaitMs, nowMs);
    } else {
      run.unsent = stepped;
      runs.sleep(run, run.notYetWaitMs, nowMs);
    }
    run.notYetWaitMs = Math.clamp(2 * run.notYetWaitMs, Alarms.SLOT_MS, LONGEST_NOT_YET_WAIT_MS);
  }

  private void compareEachStep(RunningJob run, long nowMs) {
    run.comparesEachStep = true;
    runs.compute(run, nowMs);
  }

  private void confirm(
      RunningJob run, Write write, ByteString state, Written written, Mark mark, long nowMs) {
    runs.onConfirmed(run, write, state, written, mark, nowMs);
    if (!write.getFinishes()) {
      runs.goOn(run, written.getWaitMs(), nowMs);
    } else if (write.getStep() < run.lastStep) {
      runs.fail(
          run,
          "step %d ends the job, but later steps were paid: %s"
              .formatted(write.getStep(), USE_THE_OLD_CODE));
    } else {
      runs.finish(run, nowMs);
    }
  }
}
