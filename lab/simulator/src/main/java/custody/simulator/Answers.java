package custody.simulator;

import custody.api.CreateJobReply;
import custody.api.CreateJobRequest;
import custody.api.CustodyRecord;
import custody.api.DrainedJob;
import custody.api.JobInfo;
import custody.api.MoveReply;
import custody.api.MoveRequest;
import custody.api.RecordType;
import custody.api.Reply;
import custody.api.Request;
import custody.promises.Promise;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Checks each answer to a client against what has been committed, as it leaves a leader. */
final class Answers {
  private final Lineages lineages;
  private final Books books;

  /** The first outcome that each move heard, and which zone refused each request id. */
  private final Map<MoveRequest, MoveReply.Outcome> outcomes = new HashMap<>();

  private final Map<String, String> refusedBy = new HashMap<>();

  /** The first create that had each request id. */
  private final Map<String, CreateJobRequest> creates = new HashMap<>();

  private boolean anyZoneIsWrittenOff;
  private boolean tellsBranchesApart = true;

  Answers(Lineages lineages, Books books) {
    this.lineages = lineages;
    this.books = books;
  }

  void onRequest(Request request) {
    anyZoneIsWrittenOff |= request.hasWriteOff() || request.getSetSite().getSite().getWrittenOff();
    creates.putIfAbsent(request.getCreateJob().getRequestId(), request.getCreateJob());
  }

  /** A backup may be older than the site's refusals, and nothing else has them. */
  void onRestored(String site) {
    refusedBy.values().removeIf(site::equals);
  }

  /** A zone applies its log as 0.3.0 did while its format is below 4. */
  void excuseFalseBranches() {
    tellsBranchesApart = false;
  }

  boolean tellsBranchesApart() {
    return tellsBranchesApart;
  }

  void onSealed(CustodyRecord seal) {
    Promise.TRUTHFUL_ANSWERS.require(
        !refusedBy.containsKey(seal.getRequestId()),
        "%s sealed %s after its client heard that it would not",
        seal.getRequestId(),
        seal.getJob());
  }

  void onReply(String zone, Request request, Reply reply) {
    checkTaken(zone, request, reply);
    if (!lineages.isHonest()) {
      return;
    }
    if (reply.getMove().getOutcome() == MoveReply.Outcome.STRANDED) {
      checkStranded(request.getMove().getJob());
    } else if (reply.getMove().getOutcome() == MoveReply.Outcome.TAKEN_OVER) {
      checkTakenOver(request.getMove());
    } else if (reply.hasMove()) {
      onMove(zone, request.getMove(), reply.getMove());
    } else if (reply.hasCreateJob()) {
      onCreate(zone, request.getCreateJob(), reply.getCreateJob());
    } else if (reply.getRetireJob().getJob().getStatus() == JobInfo.Status.STRANDED) {
      checkStranded(request.getRetireJob().getJob());
    } else if (reply.getRetireJob().getRetired()) {
      checkRetired(request.getRetireJob().getJob());
    }
    for (DrainedJob done : reply.getWatchDrain().getDoneList()) {
      checkDone(done.getJob(), done.getEpoch() - 1, done.getTo());
    }
  }

  /** This much holds for a zone that has been restored, and beside one that lies. */
  private void checkTaken(String zone, Request request, Reply reply) {
    MoveRequest move = request.getMove();
    switch (reply.getMove().getOutcome()) {
      case DONE -> checkSealTaken(zone, move.getJob(), move.getEpoch(), move.getTo());
      case RETURNED ->
          checkTaken(zone, move.getJob(), RecordType.RETURN, move.getEpoch() + 1, move.getTo());
      case RETIRED ->
          checkTaken(zone, move.getJob(), RecordType.RETIRE, reply.getMove().getEpoch(), "");
      default -> {}
    }
    for (DrainedJob done : reply.getWatchDrain().getDoneList()) {
      checkSealTaken(zone, done.getJob(), done.getEpoch() - 1, done.getTo());
    }
    JobInfo job = reply.hasRetireJob() ? reply.getRetireJob().getJob() : reply.getGetJob();
    if (job.getStatus() == JobInfo.Status.RETIRED) {
      checkTaken(zone, job.getJob(), RecordType.RETIRE, job.getEpoch(), "");
    } else if (job.getStatus() == JobInfo.Status.DEPARTED && job.getEpoch() > 0) {
      checkDeparted(zone, job);
    }
  }

  /** A job has no destination if it was taken over, or if a recovery has let go of it. */
  private void checkDeparted(String zone, JobInfo job) {
    if (job.getDestination().isEmpty() && job.getProblem().isEmpty()) {
      Promise.DONE_MEANS_FENCED.require(
          books.hasTaken(job.getJob(), it -> !it.getZone().equals(zone)) || anyZoneIsWrittenOff,
          "%s says that %s has left, though the sink has it nowhere else",
          zone,
          job.getJob());
    } else if (!job.getDestination().isEmpty()
        || !books.hasTaken(
            job.getJob(),
            it -> it.getType() == RecordType.TAKEOVER && it.getEpoch() > job.getEpoch())) {
      checkSealTaken(zone, job.getJob(), job.getEpoch(), job.getDestination());
    }
  }

  void checkSealTaken(String zone, String job, long epoch, String to) {
    checkTaken(zone, job, RecordType.SEAL, epoch, to);
  }

  private void checkTaken(String zone, String job, RecordType type, long epoch, String peer) {
    Promise.DONE_MEANS_FENCED.require(
        !tellsBranchesApart
            || books.isBackupServing()
            || books.hasTaken(
                job,
                record ->
                    record.getZone().equals(zone)
                        && record.getType() == type
                        && record.getEpoch() == epoch
                        && record.getPeer().equals(peer)),
        "%s answered by its %s of %s in epoch %d, which the sink has not taken",
        zone,
        type,
        job,
        epoch);
  }

  private void onMove(String zone, MoveRequest move, MoveReply reply) {
    String job = move.getJob();
    List<CustodyRecord> hop = lineages.fromSeal(job, move.getEpoch());
    boolean sealed =
        !hop.isEmpty()
            && hop.getFirst().getRequestId().equals(move.getRequestId())
            && hop.getFirst().getReason().equals(move.getReason());
    MoveReply.Outcome outcome = reply.getOutcome();
    Promise.TRUTHFUL_ANSWERS.require(
        sealed == (outcome == MoveReply.Outcome.DONE || outcome == MoveReply.Outcome.RETURNED),
        "%s heard %s, but it %s %s",
        move.getRequestId(),
        outcome,
        sealed ? "sealed" : "did not seal",
        job);
    MoveReply.Outcome first = outcomes.computeIfAbsent(move, _ -> outcome);
    Promise.TRUTHFUL_ANSWERS.require(
        outcome == first, "%s heard %s, and then %s", move.getRequestId(), first, outcome);
    Promise.NO_FALSE_ALARM.require(
        outcome != MoveReply.Outcome.DISPUTED, "%s was called disputed", job);
    if (outcome == MoveReply.Outcome.DONE) {
      checkDone(job, move.getEpoch(), move.getTo());
    } else if (outcome == MoveReply.Outcome.RETURNED) {
      Promise.TRUTHFUL_ANSWERS.require(
          hop.size() > 2 && hop.get(2).getType() == RecordType.RETURN,
          "%s was called returned from epoch %d, with no Return",
          job,
          move.getEpoch());
      checkFenced(job, move.getEpoch());
    } else {
      refusedBy.put(move.getRequestId(), zone);
      if (outcome == MoveReply.Outcome.RETIRED) {
        checkRetired(job);
      } else if (outcome == MoveReply.Outcome.ALREADY_THERE) {
        checkArrived(job, reply.getEpoch());
      }
    }
  }

  /** No zone that the job had left by that epoch may still pay it. */
  private void checkArrived(String job, long epoch) {
    lineages.of(job).stream()
        .filter(record -> record.getType() == RecordType.ADMIT && record.getEpoch() <= epoch)
        .forEach(admit -> checkFenced(job, admit.getEpoch() - 1));
  }

  private void onCreate(String zone, CreateJobRequest create, CreateJobReply reply) {
    boolean made =
        create.equals(creates.get(create.getRequestId()))
            && lineages.of(create.getJob()).stream()
                .limit(1)
                .anyMatch(first ->
                    first.getZone().equals(zone)
                        && first.getRequestId().equals(create.getRequestId()));
    Promise.TRUTHFUL_ANSWERS.require(
        made == reply.getCreated(),
        "%s heard created=%b for %s",
        create.getRequestId(),
        reply.getCreated(),
        create.getJob());
  }

  private void checkDone(String job, long epoch, String to) {
    List<CustodyRecord> hop = lineages.fromSeal(job, epoch);
    if (anyZoneIsWrittenOff
        && hop.size() > 1
        && hop.get(1).getType() == RecordType.TAKEOVER
        && !hop.get(1).getZone().equals(hop.getFirst().getZone())) {
      // T7: a sender that is declared lost may still run, and hear an absent receiver's void Admit.
      return;
    }
    Promise.DONE_IS_DURABLE.require(
        hop.size() > 1
            && hop.get(1).getType() == RecordType.ADMIT
            && hop.get(1).getZone().equals(to),
        "the move of %s from epoch %d was called done, but %s has not admitted it",
        job,
        epoch,
        to);
    checkFenced(job, epoch);
  }

  private void checkTakenOver(MoveRequest move) {
    MoveReply.Outcome first = outcomes.computeIfAbsent(move, _ -> MoveReply.Outcome.TAKEN_OVER);
    Promise.TRUTHFUL_ANSWERS.require(
        first == MoveReply.Outcome.TAKEN_OVER
            && lineages.wasTakenOverSince(move.getJob(), move.getEpoch()),
        "%s first heard %s, and wrongly heard that %s was taken over",
        move.getRequestId(),
        first,
        move.getJob());
  }

  private void checkStranded(String job) {
    Promise.NO_FALSE_ALARM.require(anyZoneIsWrittenOff, "%s was called stranded", job);
  }

  private void checkRetired(String job) {
    List<CustodyRecord> chain = lineages.of(job);
    Promise.TRUTHFUL_ANSWERS.require(
        !chain.isEmpty() && chain.getLast().getType() == RecordType.RETIRE,
        "%s was called retired, with no Retire",
        job);
    checkFenced(job, chain.getLast().getEpoch());
  }

  private void checkFenced(String job, long epoch) {
    Promise.DONE_MEANS_FENCED.require(
        books.endedEpoch(job) >= epoch,
        "a client heard that epoch %d of %s is over while the sink would still pay it",
        epoch,
        job);
  }
}
