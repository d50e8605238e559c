package custody.core.standby;

import com.google.common.collect.Lists;
import com.google.common.collect.Ordering;
import custody.api.CopyCall;
import custody.api.Head;
import custody.api.JobIds;
import custody.api.Limits;
import custody.api.PeerCall;
import custody.core.log.Command;
import custody.core.log.EraseCopies;
import custody.core.peers.Neighbours;
import custody.core.rows.CopyRow;
import custody.core.term.Lane;
import custody.core.term.Term;
import custody.core.zone.ZoneJob;
import custody.core.zone.ZoneState;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * T13: the states that a sender which names no standby keeps, in case their receiver is destroyed
 * before it has copied them. Such a zone must erase them within five minutes whatever happens. So
 * it keeps them briefly, and has the standbys of a receiver that falls silent fetch them meanwhile.
 */
final class Loans {
  /** An erased state may take another 240 s to leave the disks. */
  private static final int LOAN_MS = 40_000;

  /** Loans that end within this time share an entry. */
  private static final int GATHER_MS = 500;

  private static final int OFFER_EVERY_MS = 5000;

  /** As many as a standby fetches at a time. The newest are the least likely to have a copy. */
  private static final int MOST_OFFERED = 50_000;

  private static final int JOBS_PER_TURN = 512;

  private record Loan(String job, long epoch, long endsMs) {}

  private static final Comparator<Loan> BY_END = Comparator.comparingLong(Loan::endsMs);

  private final Term term;
  private final ZoneState zone;
  private final Neighbours neighbours;
  private final Eraser eraser;

  private final Map<String, Queue<Loan>> byReceiver = new TreeMap<>();

  /** A new leader reads the copies once, for the loans of earlier ones. It is null after that. */
  private @Nullable String readAfter;

  private long offerAtMs = Long.MIN_VALUE;

  Loans(Term term, Neighbours neighbours, Eraser eraser) {
    this.term = term;
    this.zone = term.state();
    this.neighbours = neighbours;
    this.eraser = eraser;
    this.readAfter = zone.copies().countByHolder().containsKey(zone.name()) ? "" : null;
  }

  void add(ZoneJob sealed) {
    loansTo(sealed.head().getPeer())
        .add(new Loan(sealed.id(), sealed.epoch(), term.nowMs() + LOAN_MS));
  }

  private Queue<Loan> loansTo(String receiver) {
    return byReceiver.computeIfAbsent(receiver, _ -> new PriorityQueue<>(BY_END));
  }

  void tick() {
    if (readAfter != null) {
      String next = zone.copies().page(readAfter, JOBS_PER_TURN, this::inherit);
      readAfter = next.isEmpty() ? null : next;
    }
    byReceiver.values().removeIf(Queue::isEmpty);
    if (term.nowMs() >= offerAtMs) {
      byReceiver.forEach(this::offerIfSilent);
    }
    if (!term.proposals().isBulkBacklogged()) {
      byReceiver.values().forEach(this::endSome);
    }
  }

  /** An election does not renew a loan, and a clock that is set back does so only once. */
  private void inherit(CopyRow copy) {
    if (!copy.getLentTo().isEmpty()) {
      long leftMs = Math.clamp(copy.getLentMs() + LOAN_MS - term.host().wallMs(), 0, LOAN_MS);
      loansTo(copy.getLentTo())
          .add(new Loan(copy.getJob(), copy.getEpoch(), term.nowMs() + leftMs));
    }
  }

  private void offerIfSilent(String receiver, Queue<Loan> loans) {
    if (!neighbours.get(receiver).isSilent()) {
      return;
    }
    offerAtMs = term.nowMs() + OFFER_EVERY_MS;
    List<String> newest =
        Ordering.from(BY_END).greatestOf(loans, MOST_OFFERED).stream().map(Loan::job).toList();
    for (String standby : zone.trust().standbysOf(receiver)) {
      if (zone.otherZones().contains(standby)) {
        Lists.partition(newest, Limits.PAGE_ITEMS).forEach(jobs -> offer(standby, jobs));
      }
    }
  }

  private void offer(String standby, List<String> jobs) {
    var offer = CopyCall.newBuilder().setOffer(JobIds.newBuilder().addAllJobs(jobs));
    term.host().toPeer(standby, Lane.BULK, PeerCall.newBuilder().setCopies(offer).build());
  }

  private void endSome(Queue<Loan> loans) {
    if (loans.element().endsMs() > term.nowMs() - GATHER_MS) {
      return;
    }
    var erasures = EraseCopies.newBuilder();
    for (int i = 0; i < JOBS_PER_TURN && isOver(loans.peek()); i++) {
      Loan loan = loans.remove();
      CopyRow copy = zone.copies().find(loan.job());
      // The job may have come back and left again, with a loan of its own.
      if (copy == null || copy.getLentTo().isEmpty() || copy.getEpoch() != loan.epoch()) {
        continue;
      }
      if (mayStayAsStandbyCopy(copy)) {
        eraser.add(copy.getJob());
      } else {
        erasures.addJobs(copy.getJob()).addSerials(copy.getSerial());
      }
    }
    if (erasures.getJobsCount() > 0) {
      term.proposals().submitBulk(Command.newBuilder().setEraseCopies(erasures), _ -> {});
    }
  }

  private boolean isOver(@Nullable Loan loan) {
    return loan != null && loan.endsMs() <= term.nowMs();
  }

  private boolean mayStayAsStandbyCopy(CopyRow copy) {
    Head job = Head.newBuilder().setKind(copy.getKind()).setLabels(copy.getLabels()).build();
    return zone.trust().isStandby(copy.getLentTo(), zone.name())
        && zone.routing().objectionToCopy(job, copy.getLentTo(), zone.name()) == null;
  }
}
