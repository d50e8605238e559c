package custody.core.zone;

import com.google.common.collect.Maps;
import com.google.protobuf.ByteString;
import custody.api.Head;
import custody.api.RecordType;
import custody.core.Feature;
import custody.core.Format;
import custody.core.Key;
import custody.core.log.SettleTakeovers;
import custody.core.log.TakenOverJobs;
import custody.core.log.TakeoverBatch;
import custody.core.log.TakeoverStep;
import custody.core.log.WriteTakeovers;
import custody.core.rows.CopyRow;
import custody.core.rows.Episode;
import custody.core.rows.JobRow.Standing;
import custody.lineage.Succession;
import java.util.List;
import java.util.Map;

/** Applies the steps of takeovers: of other zones' jobs by this one, and of its own by others. */
public record Taker(ZoneState zone, RecordWriter recordWriter) {
  /** T9: whether nothing that the zone has of the job must be dealt with before a Takeover. */
  public static boolean isFreeToTakeOver(ZoneJob job, Head cited, Format format) {
    boolean isElsewhere =
        switch (job.standing) {
          case STRANGER, SEALED, DEPARTED, TAKEN_OVER, LOST -> true;
          case HELD, RETIRED, DISPUTED, STRANDED, UNRECOGNIZED -> false;
        };
    // A recovered sink may have lost the job's visit here, which the Takeover then makes void.
    boolean yields =
        job.standing == Standing.DEPARTED
            && Math.max(job.epoch, job.endedEpoch) < Succession.nextTakeoverEpoch(cited.getEpoch())
            && format.has(Feature.LOST_VISITS);
    return isElsewhere && job.unconfirmed.isEmpty() && (job.epoch <= cited.getEpoch() || yields);
  }

  /** The row from which the zone reads a job that it has finished with. */
  public static ByteString keyOfPast(String job) {
    return Key.of(Keys.PAST_JOBS, job);
  }

  void apply(TakeoverStep step) {
    switch (step.getStepCase()) {
      case WRITE -> write(step.getWrite());
      case SETTLE -> settle(step.getSettle());
      case TAKEN_OVER -> noteTakenOver(step.getTakenOver());
      case CHECKED -> zone.takeovers().put(step.getChecked());
      case STEP_NOT_SET -> throw new IllegalStateException("an unknown step; run a newer release");
    }
  }

  private void write(WriteTakeovers command) {
    zone.checkDecidedBy(command.getPolicyVersion(), true);
    var batch = TakeoverBatch.newBuilder().setNumber(zone.archive().tree().size());
    for (WriteTakeovers.Item item : command.getJobsList()) {
      Head cited = item.getCited();
      ZoneJob job = zone.jobs().find(cited.getJob());
      if (zone.takeovers().isPending(job.id)
          || !isFreeToTakeOver(job, cited, zone.format())
          || !hasState(job, cited)) {
        continue;
      }
      RecordWriter.Inscribed written =
          recordWriter.write(
              cited,
              recordWriter
                  .draft(RecordType.TAKEOVER, job.id, cited)
                  .setEpoch(Succession.nextTakeoverEpoch(cited.getEpoch()))
                  .setPeer(cited.getZone())
                  .setAbsence(item.getAbsence())
                  .setReason(item.getReason())
                  .setRequestedBy(item.getRequestedBy())
                  .setPolicyVersion(command.getPolicyVersion()));
      zone.store()
          .put(
              Keys.takeover(written.head()),
              Episode.newBuilder().addRecords(written.place()).build());
      batch
          .addJobsBuilder()
          .setHead(written.head())
          .setLeaf(written.place().getIndex())
          .setFootprintBytes(item.getFootprintBytes());
    }
    zone.takeovers().put(batch.build());
  }

  /** A sender whose transfer has settled must bring the verdict instead, whatever copy it has. */
  private boolean hasState(ZoneJob job, Head cited) {
    return job.standing == Standing.SEALED
        || (!cited.getZone().equals(zone.name()) && zone.copies().find(job.id) != null);
  }

  private void settle(SettleTakeovers command) {
    Map<Long, SettleTakeovers.Item> answers =
        Maps.uniqueIndex(command.getJobsList(), SettleTakeovers.Item::getLeaf);
    TakeoverBatch batch = zone.takeovers().remove(command.getBatch());
    TakeoverBatch.Builder rest = batch.toBuilder().clearJobs();
    for (TakeoverBatch.Item item : batch.getJobsList()) {
      SettleTakeovers.Item answer = answers.get(item.getLeaf());
      if (answer == null) {
        rest.addJobs(item);
      } else if (answer.getTaken()) {
        open(item.getHead(), answer);
      }
    }
    zone.takeovers().put(rest.build());
  }

  /** T8: the job starts from the copy, and its worker replays the steps since then. */
  private void open(Head takeover, SettleTakeovers.Item answer) {
    ZoneJob job = zone.jobs().find(takeover.getJob());
    // A sender goes on with its stay, as after a Return, so that a drain still selects the job.
    boolean isTakenBack = takeover.getPeer().equals(zone.name());
    long arrival = isTakenBack ? job.arrival : answer.getLeaf();
    List<Transfer> unsettled = List.copyOf(job.transfers);
    dropBefore(takeover.getEpoch(), job, /* isOwn= */ true);
    CopyRow copy = zone.copies().find(job.id);
    if (copy == null || answer.getEnded()) {
      // The job was taken from this zone in turn, while the answer was on its way.
      recordWriter.save(job);
      return;
    }
    job.setHead(
        takeover.toBuilder()
            .setKind(zone.jobs().shared(takeover.getKind()))
            .setLabels(zone.jobs().shared(takeover.getLabels()))
            .setZone(zone.name())
            .setPeer(zone.jobs().shared(takeover.getPeer()))
            .build());
    zone.copies().beginStay(job, copy, arrival);
    job.lastStep = Math.max(job.lastStep, answer.getLastStep());
    recordWriter.hold(job, answer.getWorker());
    if (!isTakenBack) {
      zone.drains().onBackByTakeover(job, unsettled, recordWriter.timeMs());
    }
  }

  private void noteTakenOver(TakenOverJobs command) {
    for (int i = 0; i < command.getJobsCount(); i++) {
      ZoneJob job = zone.jobs().findActive(command.getJobs(i));
      if (job != null && !zone.takeovers().isPending(job.id)) {
        dropBefore(command.getEpochs(i), job, /* isOwn= */ false);
        recordWriter.save(job);
      }
    }
  }

  /**
   * T9: ends all that the zone was doing with the job before a Takeover that the sink has taken.
   * The sink has every true record from before that, so the rest are void.
   */
  void dropBefore(long epoch, ZoneJob job, boolean isOwn) {
    Confirmations.dropBefore(epoch, job, zone.archive());
    boolean hasStay = job.hasState();
    for (Transfer transfer : job.transfers) {
      if (transfer.epoch() < epoch) {
        if (!hasStay || transfer.sealed.arrival != job.arrival) {
          recordWriter.letGo(transfer.sealed, /* mayKeep= */ false);
        }
        new Sender(zone, recordWriter).closeAsTakenOver(job, transfer);
      }
    }
    if (job.hasHead() && job.epoch < epoch && job.standing != Standing.STRANDED) {
      if (hasStay && isOwn) {
        zone.copies().keep(job);
      } else if (hasStay) {
        // T4: the new holder may have no copy of its own yet.
        recordWriter.letGo(job, /* mayKeep= */ true);
      }
      job.standing = Standing.TAKEN_OVER;
      job.worker = "";
      job.setSalt(ByteString.EMPTY);
    }
    job.endedEpoch = Math.max(job.endedEpoch, epoch - 1);
    zone.drains().countEnded(job);
    recordWriter.changes().onTakenOver(job);
  }
}
