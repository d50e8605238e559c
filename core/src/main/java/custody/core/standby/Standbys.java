package custody.core.standby;

import custody.api.CopyAnswer;
import custody.api.CopyCall;
import custody.api.Limits;
import custody.api.PeerAnswer;
import custody.api.Reply;
import custody.core.SpareWork;
import custody.core.moves.Arrivals;
import custody.core.moves.Fences;
import custody.core.peers.Neighbours;
import custody.core.peers.SinkLinks;
import custody.core.rows.JobRow;
import custody.core.term.RestoreCheck;
import custody.core.term.Term;
import custody.core.zone.ZoneJob;
import custody.core.zone.ZoneState;
import java.util.List;
import java.util.function.Consumer;

/** All of one leader's work on standby copies. This class only routes. */
public final class Standbys {
  private final Term term;
  private final RestoreCheck restores;
  private final Questions questions;
  private final Reminders reminders;
  private final Copier copier;
  private final CopyLog log;
  private final CopyReceiver intake;
  private final Reports reports;
  private final Eraser eraser;
  private final CopySweep sweep;
  private final Loans loans;
  private final ReplacedCopies replaced;
  private final LossCheck losses;
  private final Fetcher fetcher;
  private final Giver giver;
  private final ProtectionView protection;
  private final SpareWork copying;
  private final SpareWork erasing;

  public Standbys(
      Term term, Neighbours neighbours, SinkLinks sink, Arrivals arrivals, RestoreCheck restores) {
    this.term = term;
    this.restores = restores;
    questions = new Questions(term, sink);
    var choices = new Choices(term, neighbours, sink, restores, new CopyRollCall(term, questions));
    reminders = new Reminders(term);
    copier = new Copier(term, neighbours, choices, reminders);
    log = new CopyLog(term, arrivals);
    intake = new CopyReceiver(term, neighbours, questions, log);
    reports = new Reports(term, neighbours, questions, copier);
    eraser = new Eraser(term, sink, questions, reports);
    sweep = new CopySweep(term, reports, eraser);
    loans = new Loans(term, reports, eraser);
    replaced = new ReplacedCopies(term, eraser);
    losses = new LossCheck(term, choices, questions);
    fetcher = new Fetcher(term, neighbours, sink, questions, log);
    giver = new Giver(term, sink, questions);
    protection = new ProtectionView(term, sink, choices, copier);
    copying = new SpareWork(term.host(), copier::tick);
    erasing = new SpareWork(term.host(), this::reviewCopies);
  }

  public ProtectionView protection() {
    return protection;
  }

  /** Each remembers by itself what its fetches have found. */
  public MissingStates newMissingStates() {
    return new MissingStates(fetcher);
  }

  public Questions questions() {
    return questions;
  }

  public Fences fences() {
    return intake.fences();
  }

  public void onPeerCall(String zone, CopyCall call, Arrivals.Answerer answerer) {
    Consumer<CopyAnswer.Builder> reply =
        answer -> answerer.send(PeerAnswer.newBuilder().setCopies(answer));
    if (call.getSerializedSize() > Limits.REQUEST_BYTES
        || term.state().trust().isWrittenOff(zone)
        || !restores.hasCompared(zone)) {
      reply.accept(CopyAnswer.newBuilder());
      return;
    }
    switch (call.getCallCase()) {
      case STORE -> intake.receive(zone, call.getStore(), reply);
      case REPORT -> reports.answer(zone, call.getReport().getJobsList(), reply);
      case CHECK -> reports.answerOnceCurrent(() -> losses.answer(call.getCheck()), reply);
      case ROLL_CALL ->
          reports.answerOnceCurrent(
              () -> eraser.answerRollCall(zone, call.getRollCall().getJobsList()), reply);
      case FETCH -> giver.give(zone, call.getFetch().getJobsList(), reply);
      case REVIEW -> {
        if (areIds(call.getReview().getJobsList())) {
          call.getReview().getJobsList().forEach(eraser::add);
        }
      }
      case OFFER -> {
        if (areIds(call.getOffer().getJobsList())) {
          fetcher.takeOffer(zone, call.getOffer().getJobsList());
        }
      }
      case CALL_NOT_SET -> {}
    }
  }

  /** Whether a peer's list is within the limits. */
  static boolean areIds(List<String> jobs) {
    return jobs.size() <= Limits.PAGE_ITEMS && jobs.stream().allMatch(Limits::isName);
  }

  public void onPeerAnswer(String zone, PeerAnswer answer) {
    questions.onPeerAnswer(zone, answer);
  }

  public void onSinkReply(Reply reply) {
    questions.onSinkReply(reply);
  }

  /** The job has a new record, or the sink has answered about it. */
  public void onChanged(ZoneJob job) {
    if (job.standing() == JobRow.Standing.HELD) {
      replaced.onHeld(job);
      if (hasNote()) {
        copier.onChanged(job);
      }
    }
  }

  public boolean maySoonFreeDisk() {
    return replaced.maySoonFreeDisk();
  }

  public void onCheckpointed(ZoneJob job) {
    if (hasNote()) {
      copier.onCheckpointed(job);
    }
  }

  public void onLetGo(ZoneJob job, boolean isKept) {
    reminders.add(job.standby(), job.id());
    ZoneState zone = term.state();
    boolean isLent = isKept && zone.trust().standbysOf(zone.name()).isEmpty();
    if (isLent) {
      loans.add(job);
    }
    // A loan ends without the sink, which costs less than a review. Only a stay rule needs one.
    if (isKept && !(isLent && zone.policy().getStay().isEmpty())) {
      eraser.add(job.id());
    }
  }

  private boolean hasNote() {
    return !term.state().standbyNote().isEmpty();
  }

  public void tick() {
    questions.tick();
    if (hasNote()) {
      copying.request();
      reminders.tick();
      losses.tick();
    }
    fetcher.tick();
    if (term.state().copies().isEmpty()) {
      // There is next to nothing to do, which does not repay another turn.
      reviewCopies();
    } else {
      erasing.request();
    }
    protection.tick();
  }

  private void reviewCopies() {
    loans.tick();
    sweep.tick();
    eraser.tick();
  }

  public void flush() {
    log.flush();
  }
}
