package custody.core.leader;

import custody.api.Pong;
import custody.api.RecordType;
import custody.core.Setting;
import custody.core.log.Command;
import custody.core.rows.Transfer;
import custody.core.zone.Applied;
import custody.lineage.HashedRecord;
import custody.lineage.OpenBundle;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Sees this zone's transfers to one other zone through to their verdicts. */
final class Link {
  static final int IDLE_PING_MS = 1000;

  private static final int NEWS_PING_MS = 200;

  /** More unsettled transfers than this are a backlog. */
  private static final int FEW = 512;

  private final Term term;
  private final String zone;
  private final Neighbour neighbour;
  private final Courier express;
  private final Courier bulk;

  /** The unsettled transfers by leaf, oldest first: those still in time, and those overdue. */
  private final SequencedMap<Long, Outgoing> inTime = new LinkedHashMap<>();

  private final SequencedMap<Long, Outgoing> overdue = new LinkedHashMap<>();
  private long pingedMs = Long.MIN_VALUE / 2;

  Link(Term term, String zone) {
    this.term = term;
    this.zone = zone;
    this.neighbour = new Neighbour(term, zone);
    this.express = new Courier(term, zone, Lane.EXPRESS);
    this.bulk = new Courier(term, zone, Lane.BULK);
  }

  String zone() {
    return zone;
  }

  Neighbour neighbour() {
    return neighbour;
  }

  void afterRefresh(Runnable action) {
    neighbour.afterRefresh(action);
    ping(1);
  }

  boolean isIdle() {
    return inTime.isEmpty() && overdue.isEmpty() && !express.hasQueued() && !bulk.hasQueued();
  }

  @Nullable Outgoing find(Transfer transfer) {
    Outgoing outgoing = inTime.get(transfer.getLeaf());
    return outgoing != null ? outgoing : overdue.get(transfer.getLeaf());
  }

  long oldestAgeMs() {
    SequencedMap<Long, Outgoing> older = overdue.isEmpty() ? inTime : overdue;
    return older.isEmpty() ? 0 : term.nowMs() - older.firstEntry().getValue().sealedMs;
  }

  void send(Transfer transfer, Lane lane) {
    long ageMs = Math.max(0, term.host().wallMs() - transfer.getSealedMs());
    var outgoing = new Outgoing(transfer, term.nowMs() - ageMs);
    inTime.put(transfer.getLeaf(), outgoing);
    courier(lane).add(outgoing);
  }

  /** R2: this only asks. */
  void reclaim(Outgoing outgoing) {
    outgoing.reclaiming = true;
    resend(outgoing);
  }

  void onSettled(Transfer transfer) {
    Outgoing outgoing = inTime.remove(transfer.getLeaf());
    if (outgoing == null) {
      outgoing = overdue.remove(transfer.getLeaf());
    }
    if (outgoing != null) {
      outgoing.settled = true;
    }
  }

  void onConnected(Lane lane) {
    neighbour.onHeard();
    if (lane == Lane.EXPRESS) {
      ping(0);
    }
    courier(lane).onConnected();
    courier(lane).unanswered().removeAll(this::resend);
  }

  void onPong(Lane lane, Pong pong) {
    neighbour.onHeard();
    if (pong.getFence()) {
      courier(lane).unanswered().removeBefore(pong.getSentMs(), this::resend);
    } else {
      neighbour.onPong(pong);
    }
  }

  /** A certified Admit is final, so its move is done without waiting for this zone's log. */
  void onVerdicts(OpenBundle verdicts) {
    if (!term.state().trust().certifies(verdicts.bundle().getCertificate())) {
      ping(NEWS_PING_MS);
      return;
    }
    neighbour.onHeard();
    var decided = new ArrayList<Outgoing>(verdicts.records().size());
    for (HashedRecord verdict : verdicts.records()) {
      Transfer transfer = term.state().transfers().decidedBy(verdict);
      Outgoing outgoing = transfer == null ? null : find(transfer);
      if (outgoing != null && outgoing.verdict == null) {
        outgoing.verdict = verdict.record().getType();
        express.unanswered().remove(outgoing);
        bulk.unanswered().remove(outgoing);
        decided.add(outgoing);
        if (outgoing.verdict == RecordType.ABORT) {
          neighbour.onAbort(verdict.record().getPolicyVersion());
        }
      }
    }
    if (!decided.isEmpty()) {
      settle(verdicts, decided);
      decided.forEach(outgoing -> term.jobs().onChanged(outgoing.job()));
    }
  }

  private void settle(OpenBundle verdicts, List<Outgoing> decided) {
    Command.Builder command = term.decide().settle(verdicts);
    Consumer<Applied> applied = _ -> decided.forEach(this::askAgainIfUnsettled);
    if (decided.stream().allMatch(outgoing -> outgoing.verdict == RecordType.ADMIT)) {
      term.proposals().submitUnhurried(command, applied);
    } else {
      term.proposals().submit(command, applied);
    }
  }

  /** The log refuses a verdict whose roster was replaced on the way. */
  private void askAgainIfUnsettled(Outgoing outgoing) {
    if (!outgoing.settled) {
      outgoing.verdict = null;
      bulk.unanswered().add(outgoing, 1, term.nowMs());
    }
  }

  void tick() {
    long nowMs = term.nowMs();
    neighbour.tick();
    long reclaimBeforeMs = nowMs - term.setting(Setting.RECLAIM_AFTER_MS);
    while (!inTime.isEmpty() && inTime.firstEntry().getValue().sealedMs < reclaimBeforeMs) {
      onOverdue(inTime.pollFirstEntry().getValue());
    }
    for (Lane lane : Lane.values()) {
      courier(lane)
          .unanswered()
          .fenceIfLate(
              nowMs,
              neighbour.roundTripMs(),
              () -> term.host().toPeer(zone, lane, neighbour.ping(true)));
    }
    ping(neighbour.hasUnheardPolicy() ? NEWS_PING_MS : IDLE_PING_MS);
  }

  /** Behind its envelope a reclaim would be only a copy, so it waits for that to be lost. */
  private void onOverdue(Outgoing outgoing) {
    overdue.put(outgoing.transfer.getLeaf(), outgoing);
    outgoing.reclaiming = true;
    if (!courier(laneToResend(outgoing.transfer, true)).unanswered().contains(outgoing)) {
      resend(outgoing);
    }
  }

  private void ping(int unlessWithinMs) {
    if (term.nowMs() - pingedMs >= unlessWithinMs) {
      pingedMs = term.nowMs();
      term.host().toPeer(zone, Lane.EXPRESS, neighbour.ping(false));
    }
  }

  void flush() {
    if (express.hasQueued()) {
      express.flush();
    }
    if (bulk.hasQueued()) {
      bulk.flush();
    }
  }

  private void resend(Outgoing outgoing) {
    courier(laneToResend(outgoing.transfer, outgoing.reclaiming)).add(outgoing);
  }

  /**
   * A reclaim takes the express lane if that lets it pass its big envelope. The few that a change
   * of leader catches keep their lane, since the express one is the first to be ready.
   */
  Lane laneToResend(Transfer transfer, boolean reclaiming) {
    if (reclaiming && Lane.isBig(transfer.getStay())) {
      return Lane.EXPRESS;
    }
    return term.state().transfers().countTo(zone) <= FEW ? Lane.of(transfer) : Lane.BULK;
  }

  private Courier courier(Lane lane) {
    return lane == Lane.EXPRESS ? express : bulk;
  }
}
