package custody.core.zone;

import custody.api.Advanced;
import custody.api.Advert;
import custody.api.Head;
import custody.api.RecordType;
import custody.core.Refused;
import custody.core.log.Checkpoint;
import custody.core.log.SealJobs;
import custody.core.rows.Episode;
import custody.core.rows.JobRow;
import custody.core.rows.JobRow.Standing;
import custody.core.rows.Place;
import custody.core.rows.Stay;
import custody.core.rows.Transfer;
import custody.core.rows.UncountedMove;
import custody.core.zone.Scribe.Inscribed;
import custody.lineage.HashedRecord;
import custody.lineage.OpenBundle;
import custody.lineage.Succession;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/** The sending end of a move: seal, then settle by the receiver's verdict and nothing else (R2). */
record Sender(ZoneState zone, Scribe scribe) {
  /** Returns the leaves of the Seals, which are neighbours. */
  List<Long> seal(SealJobs run) {
    Advert advert = zone.peers().get(run.getTo()).getAdvert();
    zone.checkDecidedBy(
        run.getPolicyVersion(),
        advert.getPolicy().getVersion() == run.getPeerPolicyVersion() && !advert.getClosed());
    if (run.getTo().equals(zone.name())
        || !(run.getDrain().isEmpty() || zone.drains().isRunning(run.getDrain()))) {
      throw Refused.notNow("the jobs may no longer go to " + run.getTo());
    }
    var leaves = new ArrayList<Long>(run.getJobsCount());
    for (int i = 0; i < run.getJobsCount(); i++) {
      JobRow row = zone.jobs().get(run.getJobs(i));
      if (ZoneState.holds(row, run.getEpochs(i))
          && Confirmations.hasRoom(row)
          && zone.transfers().get(run.getJobs(i), run.getEpochs(i)) == null) {
        String requestId = run.getRequestIdsCount() > 0 ? run.getRequestIds(i) : run.getRequestId();
        leaves.add(seal(run, row, run.getCheckpoints(i), requestId));
      }
    }
    return leaves;
  }

  private long seal(SealJobs run, JobRow row, Checkpoint checkpoint, String requestId) {
    Head head = row.getHead();
    String job = head.getJob();
    Stay stay = row.getStay();
    if (checkpoint.getStep() > stay.getStep()) {
      stay = zone.states().putLeaving(States.stayAt(stay, checkpoint), checkpoint.getState());
    }
    if (checkpoint.getStopped()) {
      stay = stay.toBuilder().setStoppedEpoch(head.getEpoch()).build();
    }
    var next = row.toBuilder();
    Inscribed seal =
        scribe.write(
            next,
            head,
            scribe
                .draft(RecordType.SEAL, job, head)
                .setTimeMs(run.getStoppedMs())
                .setPeer(run.getTo())
                .setKind(head.getKind())
                .setLabels(head.getLabels())
                .setStateHash(stay.getStateHash())
                .setStep(stay.getStep())
                .setRequestedBy(run.getRequestedBy())
                .setReason(run.getReason())
                .setRequestId(requestId)
                .setPolicyVersion(run.getPolicyVersion()));
    Transfer transfer =
        Transfer.newBuilder()
            .setSeal(seal.head())
            .setLeaf(seal.place().getIndex())
            .setStay(stay)
            .setSealedMs(scribe.timeMs())
            .setDrain(run.getDrain())
            .build();
    zone.transfers().add(transfer);
    scribe.save(
        job, next.setStanding(Standing.SEALED).setHead(seal.head()).setStay(stay).clearWorker());
    scribe.changes().onSealed(transfer);
    return transfer.getLeaf();
  }

  void reclaim(String job) {
    for (Transfer transfer : zone.transfers().of(job)) {
      zone.transfers().remove(transfer);
      zone.transfers().add(transfer.toBuilder().setReclaim(true).build());
    }
  }

  /** A verdict with no unsettled transfer is a repeat, and changes nothing. */
  void settle(OpenBundle verdicts, Map<Integer, String> workers) {
    Archive.Copy copy = zone.archive().new Copy(verdicts);
    int settled = 0;
    int admitted = 0;
    for (int offset = 0; offset < verdicts.records().size(); offset++) {
      HashedRecord verdict = verdicts.records().get(offset);
      Transfer transfer = zone.transfers().decidedBy(verdict);
      if (transfer == null) {
        continue;
      }
      JobRow row = zone.jobs().get(verdict.record().getJob());
      boolean stillAway = row.getHead().getHash().equals(transfer.getSeal().getHash());
      if (verdict.record().getType() == RecordType.ADMIT) {
        depart(transfer, row, stillAway, copy.place(offset));
        admitted++;
      } else if (row.getStanding() == (stillAway ? Standing.SEALED : Standing.DISPUTED)) {
        bringBack(transfer, row, verdict, copy.place(offset), workers.getOrDefault(offset, ""));
      } else if (stillAway || row.getUnconfirmedCount() == 0) {
        // Somebody lied, and the sink has said which branch it took. Until then this waits.
        zone.states().erase(transfer.getStay());
        close(transfer, RecordType.ABORT, copy.place(offset));
      } else {
        continue;
      }
      settled++;
    }
    zone.peers()
        .countSettled(verdicts.bundle().getCertificate().getZone(), admitted, settled - admitted);
  }

  /**
   * Stands in for the verdict of a written-off zone, which the sink has and this zone never gets.
   */
  void closeAsAdmitted(Head seal) {
    Transfer transfer = zone.transfers().get(seal.getJob(), seal.getEpoch());
    if (transfer != null) {
      JobRow row = zone.jobs().get(seal.getJob());
      depart(transfer, row, row.getHead().getHash().equals(seal.getHash()));
    }
  }

  /** The job never pays again, so nothing about it is awaited any more. Its state is kept. */
  void strand(Advanced answer) {
    String job = answer.getJob();
    long epoch = zone.jobs().get(job).getHead().getEpoch();
    for (Transfer transfer : zone.transfers().of(job)) {
      if (transfer.getSeal().getEpoch() < epoch) {
        closeAsAdmitted(transfer.getSeal());
      } else {
        close(transfer, RecordType.SEAL);
      }
    }
    JobRow row = zone.jobs().get(job);
    var next = row.toBuilder().clearUnconfirmed().clearUncounted().clearWorker();
    if (row.getStanding() == Standing.HELD || row.getStanding() == Standing.SEALED) {
      next.setStanding(Standing.STRANDED);
    } else if (row.getStanding() == Standing.DEPARTED && answer.getEndedEpoch() < epoch) {
      next.setStanding(Standing.STRANDED).clearStay();
    }
    scribe.save(job, next.setEndedEpoch(Math.max(row.getEndedEpoch(), epoch)));
  }

  private void depart(Transfer transfer, JobRow row, boolean stillAway, Place... admit) {
    zone.states().erase(transfer.getStay());
    Head seal = transfer.getSeal();
    var next = row.toBuilder();
    if (stillAway && row.getStanding() == Standing.SEALED) {
      next.setStanding(Standing.DEPARTED).getStayBuilder().clearSalt();
    }
    if (!transfer.getDrain().isEmpty()) {
      next.addUncounted(
          UncountedMove.newBuilder()
              .setDrain(transfer.getDrain())
              .setEpoch(seal.getEpoch())
              .setLeaf(transfer.getLeaf()));
    }
    zone.jobs().put(seal.getJob(), zone.drains().countEnded(seal.getJob(), next));
    close(transfer, RecordType.ADMIT, admit);
  }

  private void bringBack(
      Transfer transfer, JobRow row, HashedRecord abort, Place abortPlace, String worker) {
    Head seal = transfer.getSeal();
    var next = row.toBuilder();
    if (row.getStanding() == Standing.DISPUTED) {
      Confirmations.expect(next, seal.getPosition(), seal.getHash(), sealPlace(transfer));
    }
    Confirmations.expect(next, abort, abortPlace);
    Head aborted = Succession.headAfter(seal, abort);
    Inscribed back =
        scribe.write(
            next,
            aborted,
            scribe.draft(RecordType.RETURN, seal.getJob(), aborted).setPeer(seal.getPeer()));
    scribe.open(next, back.head(), transfer.getStay(), worker);
    close(transfer, RecordType.RETURN, abortPlace, back.place());
  }

  private void close(Transfer transfer, RecordType outcome, Place... afterSeal) {
    Head seal = transfer.getSeal();
    zone.archive()
        .putEnding(
            seal.getJob(),
            seal.getEpoch(),
            Episode.newBuilder()
                .setOutcome(outcome)
                .addRecords(sealPlace(transfer))
                .addAllRecords(List.of(afterSeal)));
    zone.transfers().remove(transfer);

    scribe.changes().onSettled(transfer);
  }

  private static Place sealPlace(Transfer transfer) {
    return Place.newBuilder().setIndex(transfer.getLeaf()).build();
  }
}
