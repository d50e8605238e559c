package custody.core.standby;

import static java.util.Objects.requireNonNull;

import custody.api.CopyCall;
import custody.api.CopyReport;
import custody.api.Head;
import custody.api.JobIds;
import custody.api.PeerCall;
import custody.core.log.Command;
import custody.core.log.EraseCopies;
import custody.core.rows.CopyRow;
import custody.core.term.Lane;
import custody.core.term.Term;
import custody.core.zone.ZoneJob;
import custody.core.zone.ZoneState;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * T13: the states that a sender which names no standby keeps, in case their receiver is destroyed
 * before it has copied them. Such a zone must erase them within five minutes whatever happens. So a
 * loan has an end, and the receiver's standbys are told to fetch any state that still has no copy.
 */
final class Loans {
  /** It outlasts a cut of 60 s. See journal/lent-states.md for the rest of the five minutes. */
  private static final int LOAN_MS = 75_000;

  private static final int ASK_EVERY_MS = 3000;

  /** A receiver that answers gets this long to make the copy, since a fetch sends it twice. */
  private static final int PATIENCE_MS = 10_000;

  /** Loans that fall due within this time share a call or an entry. */
  private static final int GATHER_MS = 500;

  private static final int JOBS_PER_TURN = 512;
  private static final int QUESTIONS_AT_ONCE = 16;

  private record Loan(String job, long epoch, long endsMs) {}

  private record Question(Loan loan, long askMs) {}

  /** The loans to one receiver, so that one which is silent holds up no other's. */
  private static final class Borrower {
    final Queue<Loan> byEnd = new PriorityQueue<>(Comparator.comparingLong(Loan::endsMs));
    final Queue<Question> toAsk = new ArrayDeque<>();
    int open;
  }

  private final Term term;
  private final ZoneState zone;
  private final Reports reports;
  private final Eraser eraser;

  private final Map<String, Borrower> byReceiver = new TreeMap<>();

  /** A new leader reads the copies once, for the loans of earlier ones. It is null after that. */
  private @Nullable String readAfter;

  Loans(Term term, Reports reports, Eraser eraser) {
    this.term = term;
    this.zone = term.state();
    this.reports = reports;
    this.eraser = eraser;
    this.readAfter = zone.copies().countByHolder().containsKey(zone.name()) ? "" : null;
  }

  void add(ZoneJob sealed) {
    add(sealed.head().getPeer(), new Loan(sealed.id(), sealed.epoch(), term.nowMs() + LOAN_MS));
  }

  private void add(String receiver, Loan loan) {
    Borrower loans = byReceiver.computeIfAbsent(receiver, _ -> new Borrower());
    loans.byEnd.add(loan);
    askLater(loans, loan);
  }

  private void askLater(Borrower loans, Loan loan) {
    loans.toAsk.add(new Question(loan, term.nowMs() + ASK_EVERY_MS - GATHER_MS));
  }

  void tick() {
    if (readAfter != null) {
      String next = zone.copies().page(readAfter, JOBS_PER_TURN, this::inherit);
      readAfter = next.isEmpty() ? null : next;
    }
    byReceiver.values().removeIf(loans -> loans.byEnd.isEmpty());
    byReceiver.forEach(this::askAboutSome);
    if (!term.proposals().isBulkBacklogged()) {
      byReceiver.values().forEach(loans -> endSome(loans.byEnd));
    }
  }

  /** An election does not renew a loan, and a clock that is set back does so only once. */
  private void inherit(CopyRow copy) {
    if (!copy.getLentTo().isEmpty()) {
      long leftMs = Math.clamp(copy.getLentMs() + LOAN_MS - term.host().wallMs(), 0, LOAN_MS);
      add(copy.getLentTo(), new Loan(copy.getJob(), copy.getEpoch(), term.nowMs() + leftMs));
    }
  }

  /** It is null once the loan has ended. The job may have come back, and been lent again. */
  private @Nullable CopyRow copyOf(Loan loan) {
    CopyRow copy = zone.copies().find(loan.job());
    return copy == null || copy.getLentTo().isEmpty() || copy.getEpoch() != loan.epoch()
        ? null
        : copy;
  }

  private void askAboutSome(String receiver, Borrower loans) {
    if (loans.open >= QUESTIONS_AT_ONCE || !isDue(loans.toAsk.peek(), GATHER_MS)) {
      return;
    }
    var asked = new LinkedHashMap<String, Loan>();
    var serials = new HashMap<String, Long>();
    for (int i = 0; i < JOBS_PER_TURN && isDue(loans.toAsk.peek(), 0); i++) {
      Loan loan = loans.toAsk.remove().loan();
      CopyRow copy = isOver(loan) ? null : copyOf(loan);
      if (copy != null) {
        asked.put(loan.job(), loan);
        serials.put(loan.job(), copy.getSerial());
      }
    }
    if (asked.isEmpty()) {
      return;
    }
    var heard = new HashMap<String, CopyReport>();
    loans.open++;
    reports.ask(
        receiver,
        List.copyOf(asked.keySet()),
        heard::put,
        () -> {
          loans.open--;
          var erasures = EraseCopies.newBuilder();
          var unprotected = new ArrayList<String>();
          asked.forEach((job, loan) -> {
            if (heard.get(job) == CopyReport.NOT_NEEDED) {
              erasures.addJobs(job).addSerials(requireNonNull(serials.get(job)));
            } else {
              askLater(loans, loan);
              if (needsHelp(loan, heard.get(job))) {
                unprotected.add(job);
              }
            }
          });
          erase(erasures);
          offer(receiver, unprotected);
        });
  }

  private boolean isDue(@Nullable Question question, int forMs) {
    return question != null && question.askMs() + forMs <= term.nowMs();
  }

  /** A receiver that no longer holds the job may still have it, in a move that is cut off. */
  private boolean needsHelp(Loan loan, @Nullable CopyReport report) {
    return report == null || loan.endsMs() - LOAN_MS + PATIENCE_MS <= term.nowMs();
  }

  private void offer(String receiver, List<String> jobs) {
    var offer = CopyCall.newBuilder().setOffer(JobIds.newBuilder().addAllJobs(jobs));
    for (String standby : zone.trust().standbysOf(receiver)) {
      if (!jobs.isEmpty() && zone.otherZones().contains(standby)) {
        term.host().toPeer(standby, Lane.BULK, PeerCall.newBuilder().setCopies(offer).build());
      }
    }
  }

  private void endSome(Queue<Loan> loans) {
    if (loans.element().endsMs() > term.nowMs() - GATHER_MS) {
      return;
    }
    var erasures = EraseCopies.newBuilder();
    for (int i = 0; i < JOBS_PER_TURN && isOver(loans.peek()) && !term.ruleTime().isUp(); i++) {
      CopyRow copy = copyOf(loans.remove());
      if (copy != null && term.ruleTime().spend(() -> mayStayAsStandbyCopy(copy))) {
        eraser.add(copy.getJob());
      } else if (copy != null) {
        erasures.addJobs(copy.getJob()).addSerials(copy.getSerial());
      }
    }
    erase(erasures);
  }

  private void erase(EraseCopies.Builder erasures) {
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
