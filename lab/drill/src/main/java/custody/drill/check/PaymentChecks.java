package custody.drill.check;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import custody.api.CustodyRecord;
import custody.api.Payment;
import custody.api.Written;
import custody.client.worker.Step;
import custody.drill.job.LiveSettlementJob;
import custody.drill.job.SettlementJob;
import custody.drill.record.Call;
import custody.drill.record.JobFacts;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.IntToLongFunction;
import java.util.stream.IntStream;

/** Promise 1: each step is paid once, when and as the job's state dictates, by its holder. */
record PaymentChecks(Timeline timeline, Findings findings) {
  private static final SettlementJob JOB = new SettlementJob();

  /** How far the clocks of a shard's replicas may differ, when they are not one machine's. */
  private static final long CLOCKS_AGREE_MS = 1000;

  void check(History history) {
    checkPayers(history);
    checkProbes(history);
    if (checkSteps(history)) {
      replay(history);
      checkTimes(history);
      history.chain().transfers().forEach(transfer -> checkSeal(history, transfer));
    }
  }

  /** A sink that was rolled back pays the lost steps again, and so ends with no gap. */
  static void checkSeen(JobFacts facts, Findings findings) {
    for (Payment seen : facts.getSeenList()) {
      if (!facts.getPaymentsList().contains(seen)) {
        findings.violation(
            Check.SEEN_PAYMENT_STAYS, facts.getJob(), "%s has left the ledger", show(seen));
      }
    }
  }

  private void checkTimes(History history) {
    List<Payment> payments = history.periodicPayments();
    long slackMs = timeline.sharedClock() ? 0 : CLOCKS_AGREE_MS;
    long firstDueMs = history.firstDueMs(timeline.sharedClock());
    IntToLongFunction earlyMs =
        i -> firstDueMs + history.pace().sinceFirstMs(i + 1L) - payments.get(i).getTimeMs();
    List<Integer> early =
        IntStream.range(0, payments.size())
            .filter(i -> earlyMs.applyAsLong(i) > slackMs)
            .boxed()
            .toList();
    findings.early.add(early.size());
    if (!early.isEmpty()) {
      findings.violation(
          Check.PAID_WHEN_DUE,
          history.job(),
          "%s is %d ms early",
          show(payments.get(early.getFirst())),
          earlyMs.applyAsLong(early.getFirst()));
    }
  }

  /** Returns whether the steps run 1, 2, 3 and so on. */
  private boolean checkSteps(History history) {
    List<Payment> payments = history.ledger().payments();
    Set<Long> paid = new HashSet<>();
    long lastStep = history.facts().getAtSink().getLastStep();
    Payment firstAstray = null;
    for (Payment payment : payments) {
      boolean inTurn = paid.add(payment.getStep()) && payment.getStep() == paid.size();
      firstAstray = inTurn || firstAstray != null ? firstAstray : payment;
      lastStep = Math.max(lastStep, payment.getStep());
    }
    long lost = lastStep - paid.size();
    int doubled = payments.size() - paid.size();
    findings.lost.add(lost);
    findings.doubled.add(doubled);
    if (lost > 0) {
      findings.violation(
          Check.NO_STEP_LOST, history.job(), "the ledger lacks %d of %d steps", lost, lastStep);
    }
    if (firstAstray != null && (doubled > 0 || lost == 0)) {
      findings.violation(
          Check.STEPS_PAID_ONCE, history.job(), "%s is a repeat or out of turn", show(firstAstray));
    }
    return firstAstray == null;
  }

  private void checkPayers(History history) {
    Payment before = Payment.getDefaultInstance();
    for (Payment payment : history.ledger().payments()) {
      if (!history.chain().opened(payment.getEpoch(), payment.getZone())) {
        findings.violation(
            Check.PAID_BY_HOLDER, history.job(), "%s: that zone never held it", show(payment));
      } else if (payment.getEpoch() < before.getEpoch()) {
        findings.violation(
            Check.EPOCHS_PAY_IN_ORDER, history.job(), "%s follows %s", show(payment), show(before));
      } else if (payment.getEpoch() == before.getEpoch()
          && !payment.getWorker().equals(before.getWorker())) {
        findings.violation(
            Check.ONE_WORKER_PER_EPOCH,
            history.job(),
            "%s follows %s",
            show(payment),
            show(before));
      }
      before = payment;
    }
  }

  private void checkProbes(History history) {
    for (Call call : history.facts().getCallsList()) {
      for (Written written : call.getReply().getWrite().getResultsList()) {
        findings.probes.increment();
        if (written.getResult() != Written.Result.STALE) {
          findings.violation(
              Check.STALE_WRITE_REJECTED,
              history.job(),
              "after \"done\", a write in epoch %d was answered %s",
              call.getRequest().getWrite().getWrites(0).getEpoch(),
              written.getResult());
        }
      }
    }
  }

  /** Runs the job from its first state, and compares each payment. */
  private void replay(History history) {
    ByteString state =
        history.isLive()
            ? LiveSettlementJob.initialState(history.firstState())
            : history.firstState();
    for (Payment payment : history.ledger().payments()) {
      Step.Ongoing step =
          history.isLive()
              ? new LiveSettlementJob().step(state, InstructionChecks.contextOf(payment))
              : JOB.step(state, payment.getStep());
      if (!step.effects().equals(payment.getEffectsList())) {
        findings.violation(
            Check.EFFECTS_FOLLOW_STATE,
            history.job(),
            "%s is not the payment that the job's state gives",
            show(payment));
        return;
      }
      state = step.state();
    }
  }

  private void checkSeal(History history, Chain.Transfer transfer) {
    CustodyRecord seal = transfer.seal();
    Payment last = history.ledger().lastUpTo(seal.getEpoch());
    if (seal.getStep() > (last == null ? 0 : last.getStep())
        || !seal.getStateHash().equals(stateHashAfter(history, seal.getStep()))) {
      findings.violation(
          Check.SEAL_CARRIES_STATE,
          history.job(),
          "%s does not carry the state after %d paid steps",
          transfer,
          seal.getStep());
    }
  }

  /** The salt is secret, so a hash is known only from the record. The next payment proves it. */
  private static ByteString stateHashAfter(History history, long step) {
    return step == 0
        ? requireNonNull(history.chain().opening(1)).getStateHash()
        : history.ledger().payments().get((int) step - 1).getStateHash();
  }

  static String show(Payment payment) {
    return "payment %d (step %d, epoch %d, by %s/%s)"
        .formatted(
            payment.getSequence(),
            payment.getStep(),
            payment.getEpoch(),
            payment.getZone(),
            payment.getWorker());
  }
}
