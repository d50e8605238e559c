package custody.core.zone;

import com.google.protobuf.ByteString;
import custody.api.Head;
import custody.api.RecordType;
import custody.core.log.AssignJob;
import custody.core.log.Checkpoint;
import custody.core.log.CreateJob;
import custody.core.log.RetireJob;
import custody.core.log.SaltJob;
import custody.core.log.StoreCheckpoint;
import custody.core.rows.Episode;
import custody.core.rows.JobRow;
import custody.core.rows.JobRow.Standing;
import custody.core.rows.Stay;
import custody.core.zone.Scribe.Inscribed;
import custody.lineage.Hashes;
import java.util.List;

/** What a zone does with a job that stays: create, checkpoint, assign and retire. */
record Holder(ZoneState zone, Scribe scribe) {
  /** The leader has reserved the id at the sink (R8). Returns the leaf, unless it exists. */
  List<Long> create(CreateJob command) {
    String job = command.getJob();
    JobRow known = zone.jobs().get(job);
    if (known.hasHead()) {
      return List.of();
    }
    zone.checkDecidedBy(command.getPolicyVersion(), !zone.isClosed());
    ByteString hash = Hashes.state(command.getSalt(), command.getState());
    var row = JobRow.newBuilder().setJudgedEpoch(known.getJudgedEpoch());
    Inscribed create =
        scribe.write(
            row,
            null,
            scribe
                .draft(RecordType.CREATE, job, null)
                .setKind(command.getKind())
                .setLabels(command.getLabels())
                .setStateHash(hash)
                .setRequestedBy(command.getRequestedBy())
                .setRequestId(command.getRequestId())
                .setPolicyVersion(command.getPolicyVersion()));
    zone.archive()
        .putEnding(
            job,
            0,
            Episode.newBuilder()
                .addRecords(create.place())
                .setFirstStateHash(Hashes.sha256(command.getState())));
    var stay =
        Stay.newBuilder()
            .setArrival(create.place().getIndex())
            .setStateHash(hash)
            .setSalt(command.getSalt());
    scribe.open(
        row, create.head(), zone.states().put(stay, command.getState()), command.getWorker());
    return List.of(create.place().getIndex());
  }

  void checkpoint(StoreCheckpoint command) {
    JobRow row = zone.held(command.getJob(), command.getEpoch());
    if (command.getStep() > row.getStay().getStep()) {
      Checkpoint checkpoint =
          Checkpoint.newBuilder()
              .setState(command.getState())
              .setStateHash(command.getStateHash())
              .setStep(command.getStep())
              .setDueMs(command.getDueMs())
              .build();
      Stay stay = zone.states().put(States.stayAt(row.getStay(), checkpoint), command.getState());
      zone.jobs().put(command.getJob(), row.toBuilder().setStay(stay).build());
    }
  }

  void salt(SaltJob command) {
    JobRow row = zone.held(command.getJob(), command.getEpoch());
    if (row.getStay().getSalt().isEmpty()) {
      ByteString hash = Hashes.state(command.getSalt(), zone.jobs().state(row.getStay()));
      var stay = row.getStay().toBuilder().setSalt(command.getSalt()).setStateHash(hash);
      zone.jobs().put(command.getJob(), row.toBuilder().setStay(stay).build());
    }
  }

  /** R7: only an epoch that no worker ever had can be given to one without a Reassign. */
  void assign(AssignJob command) {
    JobRow row = zone.held(command.getJob(), command.getEpoch());
    String chosen = command.getWorker();
    if (!zone.workers().isLive(chosen)
        || (zone.workers().isLive(row.getWorker()) && !command.getFenced())) {
      return;
    }
    var next = row.toBuilder();
    if (row.getWorker().isEmpty()) {
      scribe.save(command.getJob(), next.setWorker(chosen));
    } else if (Confirmations.hasRoom(row)) {
      Head reassign = end(next, RecordType.REASSIGN, zone.name(), command.getReason());
      scribe.open(next, reassign, row.getStay(), chosen);
    }
  }

  void retire(RetireJob command) {
    JobRow row = zone.jobs().get(command.getJob());
    if (row.getStanding() == Standing.HELD) {
      var next = row.toBuilder();
      Head retire = end(next, RecordType.RETIRE, command.getRequestedBy(), command.getReason());
      zone.states().erase(row.getStay());
      scribe.save(
          command.getJob(),
          next.setStanding(Standing.RETIRED).setHead(retire).clearStay().clearWorker());
    } else if (row.getStanding() == Standing.STRANDED && row.hasStay()) {
      zone.states().erase(row.getStay());
      scribe.save(command.getJob(), row.toBuilder().clearStay());
    }
  }

  private Head end(JobRow.Builder row, RecordType type, String requestedBy, String reason) {
    Head head = row.getHead();
    Inscribed written =
        scribe.write(
            row,
            head,
            scribe.draft(type, head.getJob(), head).setRequestedBy(requestedBy).setReason(reason));
    zone.archive()
        .putEnding(
            head.getJob(), head.getEpoch(), Episode.newBuilder().addRecords(written.place()));
    return written.head();
  }
}
