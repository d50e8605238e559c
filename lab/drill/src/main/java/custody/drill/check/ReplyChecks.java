package custody.drill.check;

import static java.util.stream.Collectors.groupingBy;

import custody.api.DrainedJob;
import custody.api.MoveReply;
import custody.api.MoveReply.Outcome;
import custody.api.MoveRequest;
import custody.api.Payment;
import custody.api.RecordType;
import custody.drill.check.Chain.Transfer;
import custody.drill.record.Call;
import custody.drill.record.Drained;
import java.util.List;
import java.util.Map;

/** Promise 2, and the fence of promise 1: whatever a client heard is so, and was so by then. */
record ReplyChecks(Timeline timeline, Findings findings) {
  void check(History history, List<MoveAttempts> moves) {
    history.facts().getCallsList().forEach(call -> checkCreated(history, call));
    history.facts().getDrainedList().forEach(drained -> checkDrained(history, drained));
    Map<String, List<Transfer>> byRequest =
        history.chain().transfers().stream()
            .collect(groupingBy(transfer -> transfer.seal().getRequestId()));
    for (MoveAttempts move : moves) {
      checkSeals(history, move, byRequest.getOrDefault(move.requestId(), List.of()));
      move.calls().stream()
          .filter(MoveAttempts::claimsSeal)
          .forEach(call -> checkMoved(history, call));
    }
  }

  private void checkCreated(History history, Call call) {
    if (call.getReply().getCreateJob().getCreated() && !history.chain().opened(1, call.getSite())) {
      findings.violation(
          Check.CREATED_JOB_EXISTS,
          history.job(),
          "%s said that it created the job, and has no Create",
          call.getSite());
    }
  }

  private void checkSeals(History history, MoveAttempts move, List<Transfer> sealed) {
    if (sealed.size() > 1) {
      findings.violation(
          Check.REQUEST_SEALS_ONCE, history.job(), "%s made %s", move.requestId(), sealed);
    } else if (sealed.size() == 1
        && !MoveAttempts.claimsSeal(move.ending())
        && !wasTakenOver(move, sealed.getFirst())) {
      if (move.calls().stream().allMatch(Call::hasReply)) {
        findings.violation(
            Check.REPLY_MATCHES_CHAIN,
            history.job(),
            "%s made %s, yet every reply says that it sealed nothing (%s)",
            move.requestId(),
            sealed.getFirst(),
            MoveAttempts.outcome(move.ending()));
      } else if (move.ending().getHeardUs() == 0) {
        findings.violation(
            Check.TRANSFER_SETTLES,
            history.job(),
            "%s made %s, and never heard how it ended",
            move.requestId(),
            sealed.getFirst());
      }
    }
  }

  private static boolean wasTakenOver(MoveAttempts move, Transfer transfer) {
    return MoveAttempts.outcome(move.ending()) == Outcome.TAKEN_OVER
        && transfer.endedIn(RecordType.TAKEOVER);
  }

  private void checkMoved(History history, Call call) {
    MoveRequest request = call.getRequest().getMove();
    MoveReply reply = call.getReply().getMove();
    Transfer transfer = history.chain().transfer(request.getEpoch());
    RecordType end = reply.getOutcome() == Outcome.DONE ? RecordType.ADMIT : RecordType.RETURN;
    if (transfer == null
        || !isTransfer(transfer, call.getSite(), request.getTo(), end)
        || !transfer.seal().getRequestId().equals(request.getRequestId())
        || reply.getEpoch() <= request.getEpoch()
        || !history.chain().opened(reply.getEpoch(), reply.getZone())) {
      findings.violation(
          Check.REPLY_MATCHES_CHAIN,
          history.job(),
          "%s, to move epoch %d from %s to %s, heard %s at %s in epoch %d; the chain disagrees",
          request.getRequestId(),
          request.getEpoch(),
          call.getSite(),
          request.getTo(),
          reply.getOutcome(),
          reply.getZone(),
          reply.getEpoch());
    }
    checkFenced(history, request.getEpoch(), call.getHeardUs());
  }

  private void checkDrained(History history, Drained drained) {
    DrainedJob job = drained.getJob();
    Transfer transfer = history.chain().transfer(job.getEpoch() - 1);
    if (transfer == null
        || !isTransfer(transfer, drained.getFrom(), job.getTo(), RecordType.ADMIT)) {
      findings.violation(
          Check.REPLY_MATCHES_CHAIN,
          history.job(),
          "%s's drain said that %s opened epoch %d; the chain disagrees",
          drained.getFrom(),
          job.getTo(),
          job.getEpoch());
    }
    checkFenced(history, job.getEpoch() - 1, drained.getHeardUs());
  }

  private static boolean isTransfer(Transfer transfer, String from, String to, RecordType end) {
    return transfer.seal().getZone().equals(from)
        && transfer.seal().getPeer().equals(to)
        && transfer.endedIn(end);
  }

  private void checkFenced(History history, long endedEpoch, long heardUs) {
    Payment last = history.ledger().lastUpTo(endedEpoch);
    if (last != null
        && (last.getSequence() > timeline.mostPaymentsBy(timeline.shardOf(history.job()), heardUs)
            || (timeline.sharedClock() && last.getTimeMs() * 1000 > heardUs))) {
      findings.violation(
          Check.NO_PAYMENT_AFTER_DONE,
          history.job(),
          "the client heard at %d ms that epoch %d had ended, and %s was accepted later, at %d ms",
          heardUs / 1000,
          endedEpoch,
          PaymentChecks.show(last),
          last.getTimeMs());
    }
  }
}
