package custody.core.zone;

import com.google.protobuf.ByteString;
import custody.api.Advanced;
import custody.api.Advert;
import custody.api.Head;
import custody.api.RecordType;
import custody.core.Feature;
import custody.core.Refused;
import custody.core.log.Checkpoint;
import custody.core.log.SealJobs;
import custody.core.rows.Episode;
import custody.core.rows.JobRow.Standing;
import custody.core.rows.Place;
import custody.core.rows.Stay;
import custody.core.rows.UncountedMove;
import custody.core.zone.RecordWriter.Inscribed;
import custody.lineage.HashedRecord;
import custody.lineage.Hashes;
import custody.lineage.OpenBundle;
import custody.lineage.Succession;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;

/** The sending end of a move: seal, then settle by the receiver's verdict and nothing else (R2). */
record Sender(ZoneState zone, RecordWriter recordWriter) {
  /** Returns the leaves of the Seals, which are neighbours. */
  long[] seal(SealJobs run) {
    Advert advert = zone.peers().get(run.getTo()).getAdvert();
    zone.checkDecidedBy(
        run.getPolicyVersion(),
        advert.getPolicy().getVersion() == run.getPeerPolicyVersion() && !advert.getClosed());
    if (run.getTo().equals(zone.name())
        || !(run.getDrain().isEmpty() || zone.drains().isRunning(run.getDrain()))) {
      throw Refused.notNow("the jobs may no longer go to " + run.getTo());
    }
    long first = zone.archive().tree().size();
    for (int i = 0; i < run.getJobsCount(); i++) {
      seal(run, i, first);
    }
    return LongStream.range(first, zone.archive().tree().size()).toArray();
  }

  private void seal(SealJobs run, int number, long firstLeaf) {
    ZoneJob job = zone.jobs().findActive(run.getJobs(number));
    long epoch = run.getEpochs(number);
    if (job == null || !job.holds(epoch) || !job.hasRoom() || job.transfer(epoch) != null) {
      return;
    }
    Checkpoint checkpoint = run.getCheckpoints(number);
    boolean isLater = checkpoint.getStep() > job.step;
    Checkpoint unstored = isLater && checkpoint.getUnstoredBytes() > 0 ? checkpoint : null;
    if (isLater && unstored == null) {
      zone.states().replace(job, checkpoint);
    }
    if (checkpoint.getStopped()) {
      job.stoppedEpoch = job.epoch;
    }
    String requestId =
        run.getRequestIdsCount() > 0 ? run.getRequestIds(number) : run.getRequestId();
    ByteString record = zone.hopRecords().seal(job, run, requestId, unstored);
    if (zone.archive().tree().size() == firstLeaf) {
      recordWriter.beginHops(job, record, run.getStoppedMs());
    }
    Unconfirmed seal = recordWriter.writeHop(job, record, Hashes.leaf(record));
    job.type = RecordType.SEAL;
    job.peer = run.getTo();
    job.standing = Standing.SEALED;
    job.worker = "";
    var transfer =
        new Transfer(job, seal.hash(), seal.index(), recordWriter.timeMs(), run.getDrain());
    transfer.unstoredBytes = unstored == null ? 0 : unstored.getUnstoredBytes();
    zone.transfers().add(job, transfer);
    recordWriter.save(job);
    recordWriter.changes().onSealed(job, transfer);
  }

  void reclaim(String id) {
    ZoneJob job = zone.jobs().findActive(id);
    if (job != null) {
      job.transfers.forEach(transfer -> transfer.isReclaimed = true);
      zone.jobs().save(job);
    }
  }

  /** A verdict with no unsettled transfer is a repeat, and changes nothing. */
  void settle(OpenBundle verdicts, Map<Integer, String> workers) {
    ZoneArchive.Copy copy = zone.archive().new Copy(verdicts);
    var settled = new int[RecordType.values().length];
    for (int offset = 0; offset < verdicts.records().size(); offset++) {
      settled[settle(verdicts, copy, offset, workers).getNumber()]++;
    }
    zone.peers()
        .countSettled(
            verdicts.bundle().getCertificate(),
            settled[RecordType.ADMIT_VALUE],
            settled[RecordType.ABORT_VALUE]);
  }

  /** Returns the verdict's type, if it has settled a transfer. */
  private RecordType settle(
      OpenBundle verdicts, ZoneArchive.Copy copy, int offset, Map<Integer, String> workers) {
    HashedRecord verdict = verdicts.records().get(offset);
    ZoneJob job = zone.jobs().findActive(verdict.record().getJob());
    // T9: a zone takes no verdict while the sink has yet to judge its Takeover.
    Transfer transfer =
        job == null || zone.takeovers().isPending(job.id)
            ? null
            : Transfers.decidedBy(job.transfers, verdict);
    if (transfer != null && zone.format().has(Feature.VERDICT_DATES)) {
      zone.dates().onVerdict(transfer.leaf(), transfer.sealedMs, verdict.record().getTimeMs());
    }
    if (job != null && transfer != null && verdict.record().getType() == RecordType.ADMIT) {
      long rank = Hop.rank(transfer.epoch(), true);
      if (!zone.history().add(job, new Hop(rank, transfer.leaf(), copy.number(), offset))) {
        file(job, transfer, RecordType.ADMIT, copy.place(offset));
      }
      depart(job, transfer);
      return RecordType.ADMIT;
    }
    return job != null
            && transfer != null
            && takeAbort(job, transfer, verdicts, copy, offset, workers)
        ? RecordType.ABORT
        : RecordType.RECORD_TYPE_UNSPECIFIED;
  }

  /** Returns whether that settles the transfer. */
  private boolean takeAbort(
      ZoneJob job,
      Transfer transfer,
      OpenBundle verdicts,
      ZoneArchive.Copy copy,
      int offset,
      Map<Integer, String> workers) {
    boolean stillAway = job.isStillAwayBy(transfer);
    long takeover = Succession.lastTakeoverEpoch(job.endedEpoch);
    if (takeover > transfer.epoch() && zone.format().has(Feature.TAKEOVERS)) {
      // The job was taken over, and has come back before this zone heard so.
      new Taker(zone, recordWriter).dropBefore(takeover, job, /* isOwn= */ false);
      recordWriter.save(job);
    } else if (job.standing == (stillAway ? Standing.SEALED : Standing.DISPUTED)) {
      HashedRecord abort = verdicts.records().get(offset);
      bringBack(job, transfer, abort, copy.place(offset), workers.getOrDefault(offset, ""));
    } else if (stillAway || job.unconfirmed.isEmpty()) {
      // Somebody lied, and the sink has said which branch it took. Until then this waits.
      closeAsFalse(job, transfer, copy.place(offset));
      zone.jobs().save(job);
    } else {
      return false;
    }
    return true;
  }

  /**
   * Stands in for the verdict of a written-off zone, which the sink has and this zone never gets.
   */
  void closeAsAdmitted(Head seal) {
    ZoneJob job = zone.jobs().find(seal.getJob());
    Transfer transfer = job.transfer(seal.getEpoch());
    if (transfer != null) {
      file(job, transfer, RecordType.ADMIT);
      depart(job, transfer);
    }
  }

  /** Closes a transfer of a branch that the sink has refused. */
  void closeAsFalse(ZoneJob job, Transfer transfer, Place... abort) {
    zone.states().erase(transfer.sealed);
    file(job, transfer, RecordType.ABORT, abort);
    close(job, transfer);
  }

  /** The caller deals with the transfer's state. */
  void closeAsTakenOver(ZoneJob job, Transfer transfer) {
    file(job, transfer, RecordType.TAKEOVER);
    close(job, transfer);
  }

  /** The job never pays again, so nothing about it is awaited any more. Its state is kept. */
  void strand(Advanced answer) {
    ZoneJob job = zone.jobs().find(answer.getJob());
    long epoch = job.epoch;
    List<UncountedMove> admitted = Drains.admitted(job);
    if (zone.usesFormat4()) {
      Confirmations.onStranded(job, answer, zone.archive());
    }
    for (Transfer transfer : job.transfers) {
      if (transfer.epoch() < epoch) {
        file(job, transfer, RecordType.ADMIT);
        depart(job, transfer);
      } else {
        file(job, transfer, RecordType.SEAL);
        close(job, transfer);
      }
    }
    if (job.standing == Standing.HELD || job.standing == Standing.SEALED) {
      job.standing = Standing.STRANDED;
    } else if (hasLetGo(job) && answer.getEndedEpoch() < epoch) {
      job.standing = Standing.STRANDED;
      job.setStay(Stay.getDefaultInstance());
    }
    job.unconfirmed = List.of();
    if (zone.usesFormat4()) {
      job.endedEpoch = Math.max(job.endedEpoch, Math.min(epoch, answer.getEndedEpoch()));
      zone.drains().onStranded(job, admitted, recordWriter.timeMs());
    }
    job.uncounted = List.of();
    job.worker = "";
    job.endedEpoch = Math.max(job.endedEpoch, epoch);
    recordWriter.save(job);
  }

  /**
   * Z6: a zone gave one verdict on a backup and another on its true disks, and this copy follows
   * from the one that the sink has refused. The job goes on elsewhere, so nothing of it is kept.
   */
  void dropOverruled(ZoneJob job) {
    // The state of a stay that has ended may have become a standby copy, which T4 erases.
    boolean ownsState = job.hasState() || !zone.format().has(Feature.STANDBYS);
    for (Transfer transfer : job.transfers) {
      if (job.wasRefusedAt(transfer.leaf())) {
        closeAsFalse(job, transfer);
      }
    }
    if (job.hasStay() && ownsState) {
      recordWriter.letGo(job, /* mayKeep= */ false);
    }
    job.setStay(Stay.getDefaultInstance());
    job.standing = Standing.STRANGER;
    job.forkedBy = "";
    job.worker = "";
  }

  /** Whether the job's last record here is a Seal or a Retire, after which no state is kept. */
  private boolean hasLetGo(ZoneJob job) {
    return job.standing == Standing.DEPARTED
        || (job.standing == Standing.RETIRED && zone.usesFormat4());
  }

  private void depart(ZoneJob job, Transfer transfer) {
    letGo(transfer);
    if (job.standing == Standing.SEALED && job.isStillAwayBy(transfer)) {
      job.standing = Standing.DEPARTED;
      job.setSalt(ByteString.EMPTY);
      job.stateKey = ByteString.EMPTY;
    }
    zone.drains().onAdmitted(job, transfer);
    close(job, transfer);
    zone.jobs().save(job);
  }

  /** T13: the job may have no other state outside its receiver until that has made a copy. */
  private void letGo(Transfer transfer) {
    boolean mayKeep =
        !zone.trust().standbysOf(transfer.peer()).isEmpty()
            && !Governance.isEviction(transfer.drain());
    if (mayKeep
        && zone.trust().standbysOf(zone.name()).isEmpty()
        && zone.format().has(Feature.KEPT_FOR_RECEIVERS)) {
      zone.copies().lend(transfer.sealed, transfer.peer(), recordWriter.timeMs());
      recordWriter.changes().onLetGo(transfer.sealed, /* isKept= */ true);
    } else {
      recordWriter.letGo(transfer.sealed, mayKeep);
    }
  }

  private void bringBack(
      ZoneJob job, Transfer transfer, HashedRecord abort, Place abortPlace, String worker) {
    Head seal = transfer.seal();
    if (job.standing == Standing.DISPUTED) {
      Confirmations.expect(job, seal.getPosition(), seal.getHash(), sealPlace(transfer));
    }
    Confirmations.expect(job, abort, abortPlace);
    Head aborted = Succession.headAfter(seal, abort);
    Inscribed back =
        recordWriter.write(
            job,
            aborted,
            recordWriter.draft(RecordType.RETURN, job.id, aborted).setPeer(seal.getPeer()));
    file(job, transfer, RecordType.RETURN, abortPlace, back.place());
    close(job, transfer);
    if (transfer.sealed.hasStay) {
      recordWriter.open(job, back.head(), transfer.stay(), worker);
    } else {
      // Z4: the zone had forgotten this Seal, and has yet to find a state for the job.
      job.setHead(back.head());
      job.standing = Standing.LOST;
      recordWriter.save(job);
    }
  }

  private void file(ZoneJob job, Transfer transfer, RecordType outcome, Place... afterSeal) {
    var episode = Episode.newBuilder().setOutcome(outcome).addRecords(sealPlace(transfer));
    zone.history()
        .putEnding(job, transfer.epoch(), episode.addAllRecords(List.of(afterSeal)).build());
  }

  private void close(ZoneJob job, Transfer transfer) {
    zone.transfers().remove(job, transfer);
    recordWriter.changes().onSettled(job, transfer);
  }

  private static Place sealPlace(Transfer transfer) {
    return Place.newBuilder().setIndex(transfer.leaf()).build();
  }
}
