package custody.drill.check;

import static java.util.stream.Collectors.groupingBy;

import custody.api.MoveReply.Outcome;
import custody.drill.record.Call;
import java.util.Comparator;
import java.util.List;

/** The calls made under one request id: its copies, and those pinned again to a later epoch. */
record MoveAttempts(String requestId, List<Call> calls) {
  static List<MoveAttempts> of(History history) {
    return history.facts().getCallsList().stream()
        .filter(call -> call.getRequest().hasMove())
        .collect(groupingBy(call -> call.getRequest().getMove().getRequestId()))
        .entrySet()
        .stream()
        .map(entry -> new MoveAttempts(entry.getKey(), entry.getValue()))
        .toList();
  }

  static Outcome outcome(Call call) {
    return call.getReply().getMove().getOutcome();
  }

  /** Whether the reply says that this request sealed the job. */
  static boolean claimsSeal(Call call) {
    return outcome(call) == Outcome.DONE || outcome(call) == Outcome.RETURNED;
  }

  /** The call that ended the move: the first to hear of a seal, or else the last to be sent. */
  Call ending() {
    return calls.stream()
        .filter(MoveAttempts::claimsSeal)
        .min(Comparator.comparingLong(Call::getHeardUs))
        .orElseGet(
            () -> calls.stream().max(Comparator.comparingLong(Call::getSentUs)).orElseThrow());
  }

  long firstSentUs() {
    return calls.stream().mapToLong(Call::getSentUs).min().orElseThrow();
  }
}
