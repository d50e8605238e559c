package custody.core.sink.shipping;

import custody.api.AdvanceReply;
import custody.api.Advanced;
import custody.api.Caller;
import custody.api.HeadsReply;
import custody.api.RecordType;
import custody.api.Reply;
import custody.api.Request;
import custody.api.ShardView;
import custody.api.SinkInfo;
import custody.api.SinkJob;
import custody.core.sink.Ledger;
import custody.core.sink.shipping.SiteChanges.Kind;
import custody.lineage.Succession;
import java.util.List;
import java.util.function.Predicate;

/**
 * S2: what a reply that does not wait for the off-site log may say of what that log lacks.
 *
 * <p>Jobs' rows are marked. Takeovers, absences and write-offs are hidden, since whoever hears of
 * one acts for good: it lets go of a job, takes one over, or erases a copy.
 */
record UnshippedFacts(Ledger ledger, Shipper shipper) {
  /** No true view has this version, so a zone that has it gets the view with every probe. */
  private static final int PARTIAL_VIEW = Integer.MAX_VALUE;

  Reply markOrHide(Caller caller, Request request, Reply reply) {
    if (!shipper.lacks(ledger.history().position())) {
      return reply;
    } else if (reply.hasAdvance()) {
      return inAdvance(request.getAdvance().getZone(), reply);
    } else if (reply.hasGetSink()) {
      return reply.toBuilder().setGetSink(shown(reply.getGetSink())).build();
    } else if (reply.hasGetHeads() && !reply.getGetHeads().hasConfirmation()) {
      HeadsReply.Builder heads = reply.getGetHeads().toBuilder().clearJobs();
      reply.getGetHeads().getJobsList().forEach(job -> heads.addJobs(shown(caller, job)));
      return reply.toBuilder().setGetHeads(heads).build();
    }
    return reply;
  }

  /** T9. If a recovery lost a Takeover that a zone had heard of, no zone would run the job. */
  boolean tellsZoneOfTakeover(Caller caller, Reply reply) {
    return caller.role() == Caller.Role.PEER
        && reply.getGetHeads().getJobsList().stream().anyMatch(this::endsInUnshippedTakeover);
  }

  /** The position of the last entry that can have changed what this row says. */
  long positionOf(SinkJob job) {
    return Math.max(ledger.find(job.getJob()).changedAt(), positionOfLoss(job));
  }

  private long positionOfLoss(SinkJob job) {
    SiteChanges changes = ledger.siteChanges();
    return job.getStrandedBy().isEmpty() && job.getDeclaredLost().isEmpty()
        ? 0
        : Math.max(
            changes.positionOf(Kind.WRITTEN_OFF, job.getStrandedBy()),
            changes.positionOf(Kind.DECLARED_LOST, job.getDeclaredLost()));
  }

  private SinkJob shown(Caller caller, SinkJob job) {
    if (!shipper.lacks(positionOf(job))) {
      return job;
    }
    SinkJob.Builder shown = job.toBuilder();
    if (shipper.lacks(positionOfLoss(job))) {
      shown.setDeclaredLost(job.getStrandedBy()).clearStrandedBy();
    }
    // A sender only finds jobs, and may not ask with `once_shipped`.
    return caller.role() == Caller.Role.SENDER
        ? shown.build()
        : shown.setUnshipped(true).setHeadUnshipped(hasUnshippedHead(job)).build();
  }

  /** A write-off becomes final only once its declaration is shipped, so the sites may show that. */
  private SinkInfo.Builder shown(SinkInfo info) {
    return info.toBuilder()
        .clearDeclaredLost()
        .addAllDeclaredLost(
            without(info.getDeclaredLostList(), it -> lacks(Kind.DECLARED_LOST, it.getZone())))
        .clearAbsences()
        .addAllAbsences(
            without(info.getAbsencesList(), it -> lacks(Kind.ABSENCE_BEGUN, it.getZone())));
  }

  /** A zone whose loss is hidden is in no list. The end of an absence shows at once. */
  private ShardView shown(ShardView view) {
    ShardView.Builder shown =
        view.toBuilder().clearWrittenOff().clearDeclaredLost().clearAbsences();
    shown.addAllDeclaredLost(
        without(view.getDeclaredLostList(), zone -> lacks(Kind.DECLARED_LOST, zone)));
    for (String zone : view.getWrittenOffList()) {
      if (lacks(Kind.WRITTEN_OFF, zone)) {
        shown.addDeclaredLost(zone);
      } else {
        shown.addWrittenOff(zone);
      }
    }
    shown.addAllAbsences(
        without(
            view.getAbsencesList(),
            it -> !it.getEnded() && lacks(Kind.ABSENCE_BEGUN, it.getZone())));
    return shown.build().equals(view) ? view : shown.setVersion(PARTIAL_VIEW).build();
  }

  /** Other jobs' moves must not wait for the log, so the zone is told to ask again for these. */
  private Reply inAdvance(String zone, Reply reply) {
    AdvanceReply told = reply.getAdvance();
    if (!told.hasLastSeen() && told.getJobsList().stream().noneMatch(this::mustBeHidden)) {
      return reply;
    }
    AdvanceReply.Builder shown = told.toBuilder();
    for (Advanced.Builder job : shown.getJobsBuilderList()) {
      if (mustBeHidden(job.build())) {
        job.setResult(Advanced.Result.BEHIND).clearEndedEpoch().clearAwaitsLostZone();
      }
    }
    if (told.hasView()) {
      shown.setView(shown(told.getView()));
    }
    if (told.hasLastSeen()) {
      shown.getLastSeenBuilder().setStandbyNoteUnshipped(lacks(Kind.STANDBY_NOTE, zone));
    }
    return reply.toBuilder().setAdvance(shown).build();
  }

  private boolean mustBeHidden(Advanced answer) {
    long openEpoch = answer.getEndedEpoch() + 1;
    return (openEpoch == Succession.lastTakeoverEpoch(openEpoch)
            && endsInUnshippedTakeover(ledger.find(answer.getJob()).row()))
        || (answer.getResult() == Advanced.Result.STRANDED && lacksAny(Kind.WRITTEN_OFF))
        || (answer.getAwaitsLostZone() && lacksAny(Kind.DECLARED_LOST));
  }

  /** No record follows a Takeover until its writer has heard that it was taken. */
  private boolean endsInUnshippedTakeover(SinkJob job) {
    return job.getHead().getType() == RecordType.TAKEOVER && hasUnshippedHead(job);
  }

  private boolean hasUnshippedHead(SinkJob job) {
    return job.getHeadNumber() > shipper.lastRecord();
  }

  private boolean lacks(Kind kind, String zone) {
    return shipper.lacks(ledger.siteChanges().positionOf(kind, zone));
  }

  private boolean lacksAny(Kind kind) {
    return ledger.lostZones().all().stream().anyMatch(zone -> lacks(kind, zone));
  }

  private static <T> List<T> without(List<T> all, Predicate<T> isHidden) {
    return all.stream().filter(isHidden.negate()).toList();
  }
}
