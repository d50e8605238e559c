package custody.core.standby;

import custody.api.CreateJobReply;
import custody.api.CreateJobRequest;
import custody.api.JobInfo;
import custody.api.Protection;
import custody.api.Reply;
import custody.api.ZoneInfo;
import custody.core.Answer;
import custody.core.peers.SinkLink;
import custody.core.peers.SinkLinks;
import custody.core.rows.JobRow;
import custody.core.term.Term;
import custody.core.zone.ZoneJob;
import custody.core.zone.ZoneState;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LongSummaryStatistics;
import java.util.Queue;

/** Says how well jobs are protected, and holds back the answers of creates that wait for that. */
public final class ProtectionView {
  private static final int CHECKS_PER_TICK = 256;

  /** Well within a client's usual timeout, which would leave it unsure that the job exists. */
  private static final int PATIENCE_MS = 10_000;

  /** One that insists has asked for the wait, and sits out a standby's silence. */
  private record Waiter(
      String job, boolean insists, long sinceMs, CreateJobReply reply, Answer answer) {}

  private final Term term;
  private final SinkLinks sink;
  private final Choices choices;
  private final Copier copier;
  private final Queue<Waiter> waiters = new ArrayDeque<>();

  ProtectionView(Term term, SinkLinks sink, Choices choices, Copier copier) {
    this.term = term;
    this.sink = sink;
    this.choices = choices;
    this.copier = copier;
  }

  public void describe(ZoneInfo.Builder info) {
    ZoneState state = term.state();
    info.putAllStoredCopies(state.copies().countByHolder());
    long version = state.trust().standbyNoteVersion(state.name());
    LongSummaryStatistics atSink =
        sink.all().stream().mapToLong(SinkLink::standbyNoteVersion).summaryStatistics();
    // The sink may have a note that a restore has made the zone forget.
    if (version == 0 && atSink.getMax() <= 0) {
      return;
    }
    Protection.Builder protection =
        info.getProtectionBuilder()
            .setNote(state.standbyNote())
            .setKnownToSink(sink.all().stream().allMatch(shard -> shard.keepsStandbyNote(version)))
            .setHighestVersion(Math.max(version, atSink.getMax()));
    sink.all().stream()
        .filter(shard -> shard.standbyNoteVersion() >= 0 && !shard.keepsStandbyNote(version))
        .forEach(
            shard -> protection.addShardsWithoutNote(sink.shards().sites().get(shard.shard())));
    for (String standby : choices.named()) {
      protection
          .addStandbysBuilder()
          .setZone(standby)
          .setCopies(choices.countCopiesIn(standby))
          .setShortfall(new Shortfalls(choices).of(standby))
          .setLocksOut(state.senders().lockedOutBy(standby).orElse(""))
          .setProblem(copier.problem(standby));
    }
    protection
        .setProtectedJobs(choices.countProtected())
        .setForbiddenJobs(choices.countForbidden())
        .setWaitingJobs(choices.countWaiting())
        .setRemaking(copier.isRemaking())
        .setStalledMs(copier.stalledMs());
  }

  /** For a held job. */
  public void describe(ZoneJob job, JobInfo.Builder info) {
    if (choices.named().contains(job.standby()) && job.isCopyOutdated()) {
      info.setStoredStep(job.stay().getCopiedStep());
    }
    if (choices.isProtected(job)) {
      info.setStandby(job.standby());
    } else if (!choices.named().isEmpty()) {
      info.setUnprotected(whyUnprotected(job));
    }
  }

  private String whyUnprotected(ZoneJob job) {
    if (choices.isRestored()) {
      return term.state().restoration().objection();
    } else if (choices.named().contains(job.standby()) && !choices.answers(job.standby())) {
      return "its copy is in " + job.standby() + ", which is silent";
    }
    String zone = term.state().name();
    var reasons = new ArrayList<String>();
    for (String standby : choices.named()) {
      String objection = term.state().routing().objectionToCopy(job.head(), zone, standby);
      if (objection == null && copier.problem(standby).isEmpty()) {
        return "its copy has yet to be acknowledged";
      }
      reasons.add(
          standby + " " + (objection == null ? copier.problem(standby) : "is " + objection));
    }
    return reasons.isEmpty() ? zone + " names no standby" : String.join("; ", reasons);
  }

  /** The way to answer a create, which waits for the job's copy unless the request says not to. */
  public Answer onceProtected(CreateJobRequest request, Answer answer) {
    boolean insists = request.getWaitForCopy();
    if (!insists && (request.getNoWaitForCopy() || choices.named().isEmpty())) {
      return answer;
    }
    String job = request.getJob();
    return answer.through(reply -> {
      CreateJobReply created = reply.getCreateJob();
      if (reply.hasCreateJob() && (insists || (created.getSame() && !created.getEnded()))) {
        waiters.add(new Waiter(job, insists, term.nowMs(), created, answer));
        copier.hurry(job);
      } else {
        answer.caller().accept(reply);
      }
    });
  }

  void tick() {
    for (int left = Math.min(waiters.size(), CHECKS_PER_TICK);
        left > 0 && !term.ruleTime().isUp();
        left--) {
      Waiter waiter = waiters.remove();
      CreateJobReply.Builder reply = waiter.reply().toBuilder();
      if (term.ruleTime().spend(() -> addOutcome(waiter, reply))) {
        waiter.answer().send(Reply.newBuilder().setCreateJob(reply));
      } else {
        waiters.add(waiter);
      }
    }
  }

  /** Returns false if there is none yet. */
  private boolean addOutcome(Waiter waiter, CreateJobReply.Builder reply) {
    ZoneJob job = term.state().jobs().find(waiter.job());
    // The copy of a job that had left before this repeat is its new holder's business.
    boolean hadLeft = job.standing() != JobRow.Standing.HELD && !reply.getCreated();
    if ((job.standing() == JobRow.Standing.RETIRED || hadLeft) && !waiter.insists()) {
      return true;
    } else if (job.standing() != JobRow.Standing.HELD) {
      reply.setUnprotected(term.state().name() + " does not hold it now");
    } else if (choices.isProtected(job)) {
      reply.setStandby(job.standby());
    } else if (waiter.insists() ? copier.expectsCopy(job) : isCopyComing(job, waiter)) {
      return false;
    } else {
      reply.setUnprotected(whyUnprotected(job));
    }
    return true;
  }

  private boolean isCopyComing(ZoneJob job, Waiter waiter) {
    return term.nowMs() - waiter.sinceMs() < PATIENCE_MS
        && choices.allowedFor(job.head()).stream()
            .anyMatch(
                it -> copier.problem(it).isEmpty() || choices.neighbours().get(it).isDialling());
  }
}
