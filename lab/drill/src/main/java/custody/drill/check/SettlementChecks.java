package custody.drill.check;

import static java.util.Objects.requireNonNull;

import custody.api.CustodyRecord;
import custody.api.Head;
import custody.api.Payment;
import custody.api.RecordType;
import custody.drill.check.Chain.Transfer;
import custody.drill.check.Findings.Samples;
import custody.drill.record.Call;
import custody.drill.record.Outage;
import custody.drill.scenario.Op;
import custody.lineage.Succession;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Promise 4: every transfer ends with its job running, and paying when due, soon after any fault.
 */
record SettlementChecks(Timeline timeline, Findings findings) {
  private static final long PROMISED_US = 30_000_000;

  void check(History history, List<MoveAttempts> moves) {
    checkRunsNow(history);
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
      if (transfer.opening() == null) {
        findings.violation(
            Check.TRANSFER_SETTLES, history.job(), "%s was never admitted or returned", transfer);
      } else if (!transfer.endedIn(RecordType.TAKEOVER)) {
        checkResumes(history, transfer, next, heardUs);
      }
    }
  }

  private void checkRunsNow(History history) {
    Head head = history.facts().getAtSink().getHead();
    long epoch = head.getEpoch();
    if (!Succession.opensEpoch(head.getType())) {
      return;
    }
    // Only the drill's own cluster is sure to leave its logs in the record.
    if (timeline.sharedClock() && epoch > 1 && history.startedUs().ceilingKey(epoch) == null) {
      findings.violation(
          Check.HELD_JOB_STARTS,
          history.job(),
          "%s holds it in epoch %d, which no worker started",
          head.getZone(),
          epoch);
    }
    boolean owes =
        history.creator().paysSoon()
            || history.dueUs(epoch) + PROMISED_US
                < timeline.lastCountUs(timeline.shardOf(history.job()));
    if (owes && history.ledger().firstFrom(epoch) == null) {
      findings.violation(
          Check.HELD_JOB_PAYS,
          history.job(),
          "%s holds it in epoch %d, which never paid",
          head.getZone(),
          epoch);
    }
  }

  /** A job that is due has resumed once it pays. Any other has once it may step. */
  private void checkResumes(
      History history, Transfer transfer, @Nullable Transfer next, long heardUs) {
    long epoch = transfer.seal().getEpoch() + 1;
    // A wait for a takeover is no part of the move.
    long lastEpoch =
        Math.min(
            Succession.nextTakeoverEpoch(epoch) - 1,
            next == null ? Long.MAX_VALUE : next.seal().getEpoch());
    Payment paid = history.ledger().firstFrom(epoch);
    boolean pays = paid != null && paid.getEpoch() <= lastEpoch;
    // It may have been moved on before it could pay.
    long endUs =
        pays ? requireNonNull(paid).getTimeMs() * 1000 : next == null ? 0 : next.sealedUs();
    Map.Entry<Long, Long> start =
        history.startedUs().subMap(epoch, true, lastEpoch, true).firstEntry();
    long startedUs = start == null ? endUs : start.getValue();
    long dueUs = history.dueUs(epoch);
    boolean wasDue = dueUs <= startedUs;
    if (start != null && isMeasured(transfer)) {
      measureBlackout(history, transfer, startedUs - transfer.sealedUs());
      if (pays && history.dueAtSinkUs(epoch) <= startedUs) {
        measureFirstPayment(transfer, endUs - transfer.sealedUs());
      }
    }
    long settledUs = Math.max(Math.max(heardUs, startedUs), wasDue ? endUs : 0);
    long linkHealedUs = checkStall(history, transfer, transfer.sealedUs(), settledUs);
    if (linkHealedUs > 0) {
      measureCaught(transfer, linkHealedUs, settledUs);
    }
    if (!wasDue && dueUs < endUs) {
      var _ = checkStall(history, transfer, dueUs, endUs);
    }
  }

  private void measureBlackout(History history, Transfer transfer, long tookUs) {
    findings.blackouts.add(tookUs);
    findings
        .blackoutsByPrefix
        .computeIfAbsent(history.creator().prefix(), _ -> new Samples())
        .add(tookUs);
    CustodyRecord seal = transfer.seal();
    int bytes = history.firstState().size();
    long atUs = transfer.sealedUs() - timeline.begun.getTimeUs();
    long floorUs =
        timeline.links.oneWayUs(seal.getZone(), seal.getPeer(), atUs)
            + timeline.links.crossingUs(seal.getZone(), seal.getPeer(), bytes, atUs);
    history.facts().getDrainedList().stream()
        .filter(drained -> drained.getJob().getEpoch() == seal.getEpoch() + 1)
        .findAny()
        .ifPresent(drained ->
            findings
                .drainedOverFloor
                .computeIfAbsent(drained.getLine(), _ -> new ConcurrentHashMap<>())
                .computeIfAbsent(bytes, _ -> new Samples())
                .add(tookUs - floorUs));
  }

  private void measureFirstPayment(Transfer transfer, long tookUs) {
    CustodyRecord seal = transfer.seal();
    long tripsUs =
        timeline.links.oneWayTripsUs(
            seal.getZone(),
            seal.getPeer(),
            timeline.shardOf(seal.getJob()),
            transfer.sealedUs() - timeline.begun.getTimeUs());
    findings.firstPayments.add(tookUs);
    findings.firstPaymentOverheads.add(tookUs - tripsUs);
  }

  /** Times in records are cut to whole milliseconds. */
  private boolean isMeasured(Transfer transfer) {
    return transfer.endedIn(RecordType.ADMIT)
        && transfer.seal().getTimeMs() >= timeline.measuredFromUs() / 1000;
  }

  /**
   * Judges each stretch of a wait that follows a fault in the transfer's way and has no other.
   * Returns when the last cut among those faults healed, or 0.
   */
  private long checkStall(History history, Transfer transfer, long fromUs, long settledUs) {
    long healedUs = 0;
    long linkHealedUs = 0;
    long longestUs = 0;
    for (Outage outage : timeline.outages) {
      Op fault = timeline.scenario.op(outage.getLine());
      long endUs = endUs(outage, fault);
      if (outage.getBeginUs() >= settledUs || endUs <= fromUs) {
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
    return linkHealedUs;
  }

  /** A killed process's outage lasts until it listens, but its start counts against the promise. */
  private static long endUs(Outage outage, Op fault) {
    return fault instanceof Op.Harm harm && harm.until().isEmpty()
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
