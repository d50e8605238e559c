package custody.drill.check;

import static java.util.Objects.requireNonNull;

import custody.api.CustodyRecord;
import custody.api.Head;
import custody.api.Payment;
import custody.api.RecordType;
import custody.drill.check.Chain.Transfer;
import custody.drill.record.Call;
import custody.drill.record.Outage;
import custody.drill.scenario.Op;
import custody.lineage.Succession;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** Promise 4: every transfer ends with its job paying again, soon after any fault. */
record SettlementChecks(Timeline timeline, Findings findings) {
  private static final long PROMISED_US = 30_000_000;

  void check(History history, List<MoveAttempts> moves) {
    checkPaysNow(history);
    Map<Long, Long> heardUsByEpoch = new HashMap<>();
    for (MoveAttempts move : moves) {
      Call ending = move.ending();
      if (MoveAttempts.claimsSeal(ending)) {
        heardUsByEpoch.put(ending.getRequest().getMove().getEpoch(), ending.getHeardUs());
      }
    }
    List<Transfer> transfers = history.chain().transfers();
    for (int i = 0; i < transfers.size(); i++) {
      Transfer transfer = transfers.get(i);
      Transfer next = i + 1 < transfers.size() ? transfers.get(i + 1) : null;
      long epoch = transfer.seal().getEpoch();
      long heardUs = heardUsByEpoch.getOrDefault(epoch, 0L);
      Payment resumed = history.ledger().firstFrom(epoch + 1);
      if (transfer.opening() == null) {
        findings.violation(
            Check.TRANSFER_SETTLES, history.job(), "%s was never admitted or returned", transfer);
      } else if (resumed != null
          && (next == null || resumed.getEpoch() <= next.seal().getEpoch())) {
        measureBlackout(transfer, resumed);
        checkStall(history, transfer, Math.max(heardUs, resumed.getTimeMs() * 1000));
      } else if (next != null) {
        // It was moved on before it could pay.
        checkStall(history, transfer, Math.max(heardUs, next.sealedUs()));
      }
    }
  }

  private void checkPaysNow(History history) {
    Head head = history.facts().getAtSink().getHead();
    if (Succession.opensEpoch(head.getType())
        && history.ledger().firstFrom(head.getEpoch()) == null) {
      findings.violation(
          Check.HELD_JOB_PAYS,
          history.job(),
          "%s holds it in epoch %d, which never paid",
          head.getZone(),
          head.getEpoch());
    }
  }

  private void measureBlackout(Transfer transfer, Payment resumed) {
    // Times in records are cut to whole milliseconds.
    if (transfer.endedIn(RecordType.ADMIT)
        && transfer.seal().getTimeMs() >= timeline.measuredFromUs() / 1000) {
      findings.blackouts.add(resumed.getTimeMs() * 1000 - transfer.sealedUs());
    }
  }

  /** Judges each stretch that follows a fault in the transfer's way and has no other. */
  private void checkStall(History history, Transfer transfer, long settledUs) {
    long healedUs = 0;
    long linkHealedUs = 0;
    long longestUs = 0;
    for (Outage outage : timeline.outages) {
      Op fault = timeline.scenario.op(outage.getLine());
      long endUs = endUs(outage, fault);
      if (outage.getBeginUs() >= settledUs || endUs <= transfer.sealedUs()) {
        continue;
      }
      if (isInTheWay(outage, fault, transfer.seal())) {
        longestUs = healedUs == 0 ? 0 : Math.max(longestUs, outage.getBeginUs() - healedUs);
        healedUs = Math.max(healedUs, endUs);
        if (fault instanceof Op.Cut && endUs <= settledUs) {
          linkHealedUs = Math.max(linkHealedUs, endUs);
        }
      }
    }
    if (linkHealedUs > 0) {
      measureCaught(transfer, linkHealedUs, settledUs);
    }
    longestUs = healedUs == 0 ? 0 : Math.max(longestUs, settledUs - healedUs);
    findings.longestStallUs.accumulate(longestUs);
    if (longestUs > PROMISED_US) {
      findings.violation(
          Check.SETTLES_WITHIN_30_S,
          history.job(),
          "%s stayed stalled for %d ms after the faults in its way had healed",
          transfer,
          longestUs / 1000);
    }
  }

  /** A killed process's outage lasts until it listens, but its start counts against the promise. */
  private static long endUs(Outage outage, Op fault) {
    return fault instanceof Op.Harm harm
        ? Math.min(outage.getEndUs(), outage.getBeginUs() + harm.forMs() * 1000)
        : outage.getEndUs();
  }

  private void measureCaught(Transfer transfer, long healedUs, long settledUs) {
    findings.settlementsAfterHeal.add(settledUs - healedUs);
    if (transfer.endedIn(RecordType.RETURN)) {
      findings.returnedAfterCut.increment();
    } else if (requireNonNull(transfer.opening()).getTimeMs() * 1000 < healedUs) {
      findings.admittedBeforeHeal.increment();
    }
  }

  private boolean isInTheWay(Outage outage, Op fault, CustodyRecord seal) {
    List<String> sites = List.of(seal.getZone(), seal.getPeer(), timeline.shardOf(seal.getJob()));
    if (fault instanceof Op.Cut cut) {
      Stream<String> cutOff = sites.stream().filter(cut.a()::contains);
      return cutOff.anyMatch(
          a -> sites.stream().anyMatch(b -> !b.equals(a) && cut.b().contains(b)));
    }
    return fault instanceof Op.Harm harm
        && Timeline.sitesOf(outage, harm).stream().anyMatch(sites::contains);
  }
}
