package custody.core.zone;

import com.google.protobuf.ByteString;
import custody.api.CustodyRecord;
import custody.api.Head;
import custody.api.RecordType;
import custody.api.Versions;
import custody.core.Feature;
import custody.core.Refused;
import custody.core.log.AssignJob;
import custody.core.log.AssignJobs;
import custody.core.log.ChangeJob;
import custody.core.log.Checkpoint;
import custody.core.log.CreateJob;
import custody.core.log.PlaceCopies;
import custody.core.log.RetireJob;
import custody.core.log.SaltJob;
import custody.core.log.StoreCheckpoint;
import custody.core.rows.CopyRow;
import custody.core.rows.Episode;
import custody.core.rows.JobRow.Standing;
import custody.core.rows.Stay;
import custody.core.zone.RecordWriter.Inscribed;
import custody.lineage.Hashes;
import custody.lineage.SaltTags;
import custody.lineage.Upgrades;
import java.util.stream.LongStream;

/** What a zone does with a job that stays: create, checkpoint, assign and retire. */
record Holder(ZoneState zone, RecordWriter recordWriter) {
  /** The leader has reserved the id at the sink (R8). Returns the leaf, unless it exists. */
  long[] create(CreateJob command) {
    ZoneJob job = zone.jobs().find(command.getJob());
    if (job.hasHead()) {
      return new long[0];
    }
    zone.checkDecidedBy(command.getPolicyVersion(), !zone.isClosed());
    int version = zone.workers().code().versionToCreate(command.getKind(), command.getVersion());
    ByteString hash = Hashes.state(command.getSalt(), command.getState());
    job.endedEpoch = 0;
    job.lastStep = 0;
    Inscribed create =
        recordWriter.write(
            job,
            null,
            recordWriter
                .draft(RecordType.CREATE, job.id, null)
                .setKind(zone.jobs().shared(command.getKind()))
                .setLabels(zone.jobs().shared(command.getLabels()))
                .setStateHash(hash)
                .setReason(
                    zone.format().has(Feature.SALT_TAGS)
                        ? SaltTags.reasonFor(command.getSalt())
                        : "")
                .setRequestedBy(command.getRequestedBy())
                .setRequestId(command.getRequestId())
                .setPolicyVersion(command.getPolicyVersion()));
    zone.history()
        .putEnding(
            job,
            0,
            Episode.newBuilder()
                .addRecords(create.place())
                .setFirstStateHash(Hashes.sha256(command.getState()))
                .setFirstVersion(version == Versions.FIRST ? 0 : version)
                .build());
    var stay =
        Stay.newBuilder()
            .setArrival(create.place().getIndex())
            .setStateHash(hash)
            .setSalt(command.getSalt());
    job.setHead(create.head());
    job.setStay(stay.build());
    zone.states().put(job, command.getState());
    if (version > Versions.FIRST) {
      var reassign = ending(job, RecordType.REASSIGN, command.getRequestedBy(), "");
      job.setHead(end(job, reassign.setLabels(Upgrades.createdAt(version))));
    }
    recordWriter.hold(job, command.getWorker());
    return new long[] {create.place().getIndex()};
  }

  void checkpoint(StoreCheckpoint command) {
    ZoneJob job = zone.jobs().findActive(command.getJob());
    if (job == null || !isSealedUnstored(job, command.getEpoch())) {
      job = held(command.getJob(), command.getEpoch());
    }
    if (command.getStep() > job.step) {
      Checkpoint checkpoint =
          Checkpoint.newBuilder()
              .setState(command.getState())
              .setStateHash(command.getStateHash())
              .setStep(command.getStep())
              .setDueMs(command.getDueMs())
              .build();
      zone.states().replace(job, checkpoint);
      zone.jobs().save(job);
      recordWriter.changes().onCheckpointed(job);
    }
  }

  /** R18: the leader stores such a job's state after all, once it has heard an Abort. */
  private static boolean isSealedUnstored(ZoneJob job, long epoch) {
    Transfer transfer = job.transfer(epoch);
    return job.holdsOrSeals(epoch) && job.hasStay && transfer != null && transfer.isUnstored();
  }

  /** T2: an acknowledgement counts only for the stay in which its copy was sent. */
  void placeCopies(PlaceCopies command) {
    if (zone.standbyPositions().of(command.getStandby()).getLost()) {
      return;
    }
    if (command.hasPosition()) {
      zone.standbyPositions().add(command.getStandby(), command.getPosition());
    }
    for (int i = 0; i < command.getJobsCount(); i++) {
      ZoneJob job = zone.jobs().findActive(command.getJobs(i));
      if (job != null && job.standing == Standing.HELD && job.arrival == command.getArrivals(i)) {
        job.standby = zone.jobs().shared(command.getStandby());
        job.copiedStep = command.getSteps(i);
        zone.jobs().save(job);
      }
    }
  }

  void salt(SaltJob command) {
    ZoneJob job = held(command.getJob(), command.getEpoch());
    if (!job.hasSalt()) {
      ByteString hash = Hashes.state(command.getSalt(), zone.jobs().state(job));
      job.setSalt(command.getSalt());
      hash.copyTo(job.hashes, ZoneJob.STATE_HASH);
      zone.jobs().save(job);
    }
  }

  void assign(AssignJob command) {
    assign(held(command.getJob(), command.getEpoch()), command);
  }

  /** Returns the leaves of the Reassigns. */
  long[] assign(AssignJobs group) {
    long first = zone.archive().tree().size();
    for (int i = 0; i < group.getJobsCount(); i++) {
      ZoneJob job = zone.jobs().findActive(group.getJobs(i));
      if (job != null && job.holds(group.getEpochs(i))) {
        assign(job, group.getEach());
      }
    }
    return LongStream.range(first, zone.archive().tree().size()).toArray();
  }

  /** R7: a sound zone writes a Reassign, unless no worker ever had the epoch. */
  private void assign(ZoneJob job, AssignJob command) {
    String chosen = zone.workers().ifLive(command.getWorker());
    if (chosen.isEmpty() || (zone.workers().isLive(job.worker) && !command.getFenced())) {
      return;
    }
    if (job.worker.isEmpty() || command.getKeepsEpoch()) {
      job.worker = chosen;
      recordWriter.save(job);
    } else if (job.hasRoom()) {
      Head reassign = end(job, RecordType.REASSIGN, zone.name(), command.getReason());
      recordWriter.open(job, reassign, job.stay(), chosen);
    }
  }

  /** Z2: the job has gone on by records that the zone has lost, so this is a false copy. */
  void dispute(Head atSink) {
    ZoneJob job = zone.jobs().find(atSink.getJob());
    if (Restoration.isFalseCopy(job, atSink)) {
      job.standing = Standing.DISPUTED;
      job.forkedBy = zone.name();
      recordWriter.save(job);
    }
  }

  /** J3 and J4. Returns the Reassign's leaf, unless the zone cannot end that epoch now. */
  long[] change(ChangeJob command) {
    ZoneJob job = zone.jobs().findActive(command.getJob());
    if (job == null || !job.holds(command.getEpoch()) || !job.hasRoom()) {
      return new long[0];
    }
    if (command.getVersion() > 0) {
      zone.workers().code().require(job.kind, command.getVersion());
    }
    long leaf = zone.archive().tree().size();
    var reassign = ending(job, RecordType.REASSIGN, command.getRequestedBy(), command.getReason());
    recordWriter.open(
        job, end(job, reassign.setLabels(command.getChange())), job.stay(), job.worker);
    if (command.hasThenRetire()) {
      zone.retireWishes().put(job, command.getThenRetire());
    }
    return new long[] {leaf};
  }

  /** Z4: opens a new epoch of a lost job. Its worker replays the steps since the copy. */
  void resume(ZoneJob job, CopyRow copy, String worker) {
    String requestedBy = zone.restoration().recovery().getRequestedBy();
    job.setHead(end(job, RecordType.REASSIGN, requestedBy, "recovered after a restore"));
    zone.copies().beginStay(job, copy, zone.restoration().recoveryLeaf());
    recordWriter.hold(job, worker);
  }

  void retire(RetireJob command) {
    ZoneJob job = zone.jobs().find(command.getJob());
    if (job.canBeRetired()) {
      job.setHead(end(job, RecordType.RETIRE, command.getRequestedBy(), command.getReason()));
      job.standing = Standing.RETIRED;
      job.worker = "";
      if (zone.format().has(Feature.RETIRE_WISHES)) {
        zone.retireWishes().remove(job.id);
      }
    } else if (job.standing != Standing.STRANDED || !job.hasStay()) {
      return;
    }
    // T4: until the sink has taken the Retire, a standby could still take the job over.
    recordWriter.letGo(job, job.standing == Standing.RETIRED);
    job.setStay(Stay.getDefaultInstance());
    recordWriter.save(job);
  }

  private Head end(ZoneJob job, RecordType type, String requestedBy, String reason) {
    return end(job, ending(job, type, requestedBy, reason));
  }

  private CustodyRecord.Builder ending(
      ZoneJob job, RecordType type, String requestedBy, String reason) {
    return recordWriter
        .draft(type, job.id, job.head())
        .setRequestedBy(requestedBy)
        .setReason(reason);
  }

  private Head end(ZoneJob job, CustodyRecord.Builder ending) {
    Inscribed written = recordWriter.write(job, job.head(), ending);
    Hop hop = Hop.withoutPeer(job.epoch, written.place().getIndex());
    if (!zone.format().has(Feature.BULK_ASSIGNMENT) || !zone.history().add(job, hop)) {
      zone.history().putEnding(job, job.epoch, hop.episode());
    }
    return written.head();
  }

  private ZoneJob held(String id, long epoch) {
    ZoneJob job = zone.jobs().findActive(id);
    if (job == null || !job.holds(epoch)) {
      throw Refused.notNow("the zone does not hold that epoch");
    }
    return job;
  }
}
