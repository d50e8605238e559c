package custody.core.zone;

import com.google.protobuf.ByteString;
import custody.api.Head;
import custody.api.Limits;
import custody.api.RecordType;
import custody.core.log.RepairJobs;
import custody.core.log.ZoneRecoveryStep;
import custody.core.rows.CopyRow;
import custody.core.rows.Episode;
import custody.core.rows.JobRow.Standing;
import custody.core.rows.Stay;
import custody.lineage.HashedRecord;
import custody.lineage.Succession;
import java.util.List;

/** Z4: applies the steps of a recovery from a restore. */
record Repairer(ZoneState zone, RecordWriter recordWriter) {

  void apply(ZoneRecoveryStep step) {
    Restoration restoration = zone.restoration();
    switch (step.getStepCase()) {
      case BEGIN ->
          restoration.beginRecovery(
              step.getBegin(),
              step.getTrustsRevokedKeys(),
              Math.max(recordWriter.timeMs(), step.getNotBeforeMs()));
      case REPAIR -> step.getRepair().getJobsList().forEach(this::repair);
      case END_RESTORED -> restoration.endRestored(step.getEndRestored());
      case END_SEARCH -> restoration.endSearch(step.getEndSearch());
      case SIGN_CLAIM -> restoration.setChallenges(step.getSignClaim().getChallengesList());
      case ABORT_SEALS -> new LostSeals(zone, recordWriter).abort(step.getAbortSeals());
      case STEP_NOT_SET -> throw new IllegalStateException("an unknown step; run a newer release");
    }
  }

  private void repair(RepairJobs.Item item) {
    ZoneJob job = zone.jobs().find(item.getJob());
    if (!job.hash().equals(item.getIfHead())
        || (job.awaitsSink() && !item.getCatchUp().getGoesBack())
        || zone.takeovers().isPending(job.id)) {
      return;
    }
    if (item.hasCatchUp()) {
      catchUp(job, item.getCatchUp());
    } else if (item.getDropCreate()) {
      dropCreate(job);
    } else if (job.standing == Standing.LOST && item.hasReclaim()) {
      reclaim(job, HashedRecord.parse(item.getReclaim()));
    } else if (job.standing == Standing.LOST && item.hasReturnAfter()) {
      new LostSeals(zone, recordWriter).returnAfter(item.getReturnAfter(), job);
    } else if (job.standing == Standing.LOST) {
      resume(job, item.getResumeOn());
    }
  }

  private void dropCreate(ZoneJob job) {
    if (job.standing == Standing.DISPUTED) {
      ByteString after = ByteString.EMPTY;
      while (after != null) {
        after =
            zone.history().episodes(job.id, job.row(), after, Limits.PAGE_ITEMS, this::overrule);
      }
      new Sender(zone, recordWriter).dropOverruled(job);
      recordWriter.save(job);
    }
  }

  private void overrule(Episode episode) {
    episode.getRecordsList().stream()
        .filter(place -> place.getCopy() == 0)
        .forEach(own -> zone.archive().noteOverruled(own.getIndex()));
  }

  private void catchUp(ZoneJob job, RepairJobs.CatchUp command) {
    Head head = command.getHead();
    if (command.getGoesBack()) {
      giveUpBranch(job);
    }
    job.unconfirmed = List.of();
    endStay(job, command.getHasFalseState());
    for (Transfer transfer : job.transfers) {
      if (job.wasRefusedAt(transfer.leaf()) || command.getGoesBack()) {
        new Sender(zone, recordWriter).closeAsFalse(job, transfer);
      }
    }
    new Taker(zone, recordWriter)
        .dropBefore(Succession.lastTakeoverEpoch(head.getEpoch()), job, /* isOwn= */ false);
    job.endedEpoch = Math.max(job.endedEpoch, Succession.endedEpoch(head));
    if (command.getIsHere()) {
      // A Seal that is still unsettled here has its state, and gets its verdict as usual.
      boolean isUnsettled = job.transfers.stream().anyMatch(it -> it.hasHash(head.getHash()));
      setHead(job, head, isUnsettled ? Standing.SEALED : Standing.LOST);
    } else {
      zone.restoration().count(/* resumedJobs= */ 0, /* departedJobs= */ 1);
      if (head.getType() == RecordType.RETIRE && head.getZone().equals(zone.name())) {
        setHead(job, head, Standing.RETIRED);
      }
    }
    zone.drains().countEnded(job);
    recordWriter.save(job);
  }

  /** It counts as refused, and what the sink had said of it no longer holds. */
  private void giveUpBranch(ZoneJob job) {
    Confirmations.dropBefore(Long.MAX_VALUE, job, zone.archive());
    job.endedEpoch = 0;
    job.lastStep = 0;
  }

  /** The state becomes a copy. The job starts again from that, or else T4 erases it. */
  private void endStay(ZoneJob job, boolean hasFalseState) {
    if (job.hasState()) {
      boolean isSealed = job.transfers.stream().anyMatch(it -> it.sealed.arrival == job.arrival);
      if (!hasFalseState && isSealed) {
        zone.copies().keepBesideTransfer(job);
      } else if (!hasFalseState) {
        zone.copies().keep(job);
      } else if (!isSealed) {
        zone.states().erase(job);
      }
      recordWriter.changes().onLetGo(job, !hasFalseState);
    }
    job.leaveTransfers();
    job.standing = Standing.TAKEN_OVER;
    job.worker = "";
    job.forkedBy = "";
    job.setSalt(ByteString.EMPTY);
  }

  private void setHead(ZoneJob job, Head head, Standing standing) {
    ZoneJobs jobs = zone.jobs();
    job.setHead(
        head.toBuilder()
            .setKind(jobs.shared(head.getKind()))
            .setLabels(jobs.shared(head.getLabels()))
            .setZone(zone.name())
            .build());
    job.setStay(Stay.getDefaultInstance());
    job.standing = standing;
  }

  /** The same Seal goes into the new tree, so the zone can ask for a verdict as usual (R2). */
  private void reclaim(ZoneJob job, HashedRecord seal) {
    zone.onDated(seal.record().getTimeMs());
    long leaf = zone.archive().append(seal.bytes(), seal.hash());
    job.standing = Standing.SEALED;
    var transfer = new Transfer(job, seal.hash(), leaf, recordWriter.timeMs(), "");
    transfer.isReclaimed = true;
    zone.transfers().add(job, transfer);
    recordWriter.save(job);
    recordWriter.changes().onSealRecovered(transfer);
  }

  private void resume(ZoneJob job, String worker) {
    CopyRow copy = zone.copies().find(job.id);
    if (copy != null) {
      new Holder(zone, recordWriter).resume(job, copy, worker);
      zone.restoration().count(/* resumedJobs= */ 1, /* departedJobs= */ 0);
    }
  }
}
