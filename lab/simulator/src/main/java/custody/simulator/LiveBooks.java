package custody.simulator;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import custody.api.BankAnswer;
import custody.api.EncryptedInstruction;
import custody.api.Payment;
import custody.api.PaymentIds;
import custody.client.worker.Instruction;
import custody.client.worker.Step;
import custody.client.worker.StepContext;
import custody.lineage.InboxKey;
import custody.promises.Promise;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Checks what one live job's steps saw. Each instruction's body is its key. */
final class LiveBooks {
  private final Map<String, Long> numbersByKey = new HashMap<>();
  private final Map<Long, String> keysByNumber = new HashMap<>();
  private final List<StepContext> steps = new ArrayList<>();
  private @Nullable Step last;
  private Instant time = Instant.EPOCH;
  private final Set<Long> skipped = new HashSet<>();
  private long consumed;
  private long acknowledged;
  private @Nullable Step beforeLast;

  void onAcknowledged(String key, long number) {
    acknowledged = Math.max(acknowledged, number);
    onNumbered(key, number);
  }

  /** Call it before a step can have passed that instruction. */
  void onSkipped(long number) {
    skipped.add(number);
  }

  /** A recovered shard has this many of the job's instructions. */
  void onRecovery(long accepted) {
    Promise.INSTRUCTED_ONCE.require(
        accepted >= acknowledged, "a recovery lost instruction %d", acknowledged);
    numbersByKey.values().removeIf(number -> number > accepted);
    keysByNumber.keySet().removeIf(number -> number > accepted);
  }

  void forgetLastStep() {
    consumed -= steps.removeLast().instructions().size();
    time = steps.isEmpty() ? Instant.EPOCH : steps.getLast().time();
    last = beforeLast;
  }

  /** Each acknowledgement and each step must agree on which key has which number. */
  private void onNumbered(String key, long number) {
    Promise.INSTRUCTED_ONCE.require(
        numbersByKey.computeIfAbsent(key, _ -> number) == number
            && keysByNumber.computeIfAbsent(number, _ -> key).equals(key),
        "%s got the number %d, but the numbers were %s",
        key,
        number,
        numbersByKey);
  }

  /** Returns the step that the payment should be. */
  Step onPayment(Payment payment, ByteString salt, ByteString state) {
    Instant next = Instant.ofEpochMilli(payment.getInput().getTimeMs());
    var instructions = new ArrayList<Instruction>();
    while (skipped.contains(consumed + 1)) {
      consumed++;
    }
    for (EncryptedInstruction each : payment.getInput().getInstructionsList()) {
      if (each.getSkipped()) {
        consumed++;
        continue;
      }
      ByteString body = each.hasAnswer() ? ByteString.EMPTY : new InboxKey(salt).decrypt(each);
      Optional<BankAnswer> answer = Optional.of(each.getAnswer()).filter(_ -> each.hasAnswer());
      instructions.add(
          new Instruction(++consumed, Instant.ofEpochMilli(each.getTimeMs()), body, answer));
      onNumbered(answer.map(BankAnswer::getId).orElse(body.toStringUtf8()), consumed);
      advanceTo(instructions.getLast().time(), payment);
    }
    advanceTo(next, payment);
    Instant earliest =
        switch (last) {
          case Step.SleepUntil it when !mayBePartOfInbox(instructions) -> it.instant();
          case Step.Await it when instructions.isEmpty() -> it.deadline();
          case null, default -> next;
        };
    Promise.NEVER_EARLY.require(
        !next.isBefore(earliest), "%s woke before %s", payment.getJob(), earliest);
    String tag = PaymentIds.tag(payment.getJob(), payment.getJobTag());
    steps.add(new StepContext(payment.getJob(), tag, payment.getStep(), next, instructions));
    beforeLast = last;
    last = new ListeningJob().step(state, steps.getLast());
    return requireNonNull(last);
  }

  /** Whether they fill a step, or twice as many would make too many effects. */
  private static boolean mayBePartOfInbox(List<Instruction> instructions) {
    return instructions.size() >= 1000
        || instructions.stream()
                .filter(it -> it.body().toStringUtf8().startsWith(ListeningJob.PAY))
                .count()
            >= 250;
  }

  private void advanceTo(Instant next, Payment payment) {
    Promise.INSTRUCTED_ONCE.require(
        !next.isBefore(time),
        "step %d of %s saw %s after %s",
        payment.getStep(),
        payment.getJob(),
        next,
        time);
    time = next;
  }

  List<StepContext> steps() {
    return steps;
  }

  long consumed() {
    return consumed;
  }

  /** Whether an acknowledged instruction should have woken the job by now. */
  boolean owesAStep() {
    return last instanceof Step.Await && hasInbox();
  }

  boolean endedBeforeAnInstruction() {
    return last instanceof Step.Finish && hasInbox();
  }

  private boolean hasInbox() {
    return keysByNumber.size() > consumed + skipped.stream().filter(it -> it > consumed).count();
  }
}
