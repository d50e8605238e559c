package custody.client.worker;

import com.google.protobuf.ByteString;
import custody.api.StepInput;
import custody.lineage.InboxKey;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** J2: what a live job's next steps see, as far as the sink has told the worker. */
final class LiveInputs {
  private List<StepInput> known = List.of();

  /** From the zone. It may overtake the sink's answer to the step before. */
  private @Nullable StepInput wake;

  /**
   * Whether the sink gave the new step's input as due. Otherwise more instructions may have come.
   */
  private boolean isDue;

  /** The step that made too many effects, if one has, and the most instructions to try it with. */
  private long limitedStep;

  private int mostInstructions;

  /** The inputs of the steps after this one. If there are none, the worker must ask. */
  List<StepInput> after(long step) {
    return !known.isEmpty() && known.getFirst().getStep() == step + 1 ? known : List.of();
  }

  void onAnswer(List<StepInput> inputs, boolean areDue) {
    known = inputs;
    isDue = areDue;
  }

  boolean isDue() {
    return isDue;
  }

  /** Forgets the new step's input if the job may never have to take that one, and says so. */
  boolean dropGuess() {
    known = isDue ? known : List.of();
    return !isDue;
  }

  /** Forgets that step's input, to ask for half of it. Returns false if it cannot be halved. */
  boolean halve(long step) {
    int count = known.getFirst().getInstructionsCount();
    mostInstructions = (limitedStep == step ? Math.min(count, mostInstructions) : count) / 2;
    limitedStep = step;
    known = List.of();
    return mostInstructions > 0;
  }

  /** For the input of this step. */
  StepInput question(long step) {
    return StepInput.newBuilder()
        .setMostInstructions(step == limitedStep ? mostInstructions : 0)
        .build();
  }

  void onWake(StepInput input) {
    wake = input;
  }

  /** Whether an instruction has woken the job since that step. It says so once. */
  boolean takeWake(long step) {
    StepInput input = wake;
    wake = null;
    if (input == null || (input.getStep() > 0 && input.getStep() <= step)) {
      return false;
    }
    onAnswer(List.of(input), /* areDue= */ false);
    return true;
  }

  /**
   * A job may sleep for long, and its inbox is not counted in the worker's room. After a sleep that
   * ends early it only asks, since its code must not see a deadline that may be years away.
   */
  void onSleep(boolean endsEarly) {
    if (endsEarly || known.stream().anyMatch(input -> input.getInstructionsCount() > 0)) {
      known = List.of();
    }
  }

  static StepContext decrypt(StepInput input, RunningJob run) {
    var instructions = new ArrayList<Instruction>();
    if (input.getInstructionsCount() > 0) {
      var key = new InboxKey(run.salt());
      long number = input.getConsumed() - input.getInstructionsCount();
      for (var each : input.getInstructionsList()) {
        number++;
        Instant time = Instant.ofEpochMilli(each.getTimeMs());
        if (each.hasAnswer()) {
          instructions.add(
              new Instruction(number, time, ByteString.EMPTY, Optional.of(each.getAnswer())));
        } else if (!each.getSkipped()) {
          instructions.add(new Instruction(number, time, key.decrypt(each)));
        }
      }
    }
    return new StepContext(
        run.job,
        input.getJobTag(),
        input.getStep(),
        Instant.ofEpochMilli(input.getTimeMs()),
        instructions);
  }
}
