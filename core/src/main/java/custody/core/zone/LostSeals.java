package custody.core.zone;

import custody.api.Head;
import custody.api.RecordType;
import custody.core.log.AbortSeals;
import custody.core.rows.Episode;
import custody.core.zone.RecordWriter.Inscribed;

/**
 * Z4: applies the two records that end a move whose Seal its sender has lost. Each follows the
 * sink's head, so neither zone needs the Seal itself.
 */
record LostSeals(ZoneState zone, RecordWriter recordWriter) {
  /**
   * At the receiver. R3: a Seal that has a verdict keeps it, and one that comes later gets this.
   */
  void abort(AbortSeals command) {
    for (Head seal : command.getSealsList()) {
      ZoneJob job = zone.jobs().find(seal.getJob());
      if (zone.history().verdictOn(job, seal.getEpoch(), seal.getHash(), zone.archive()) >= 0) {
        continue;
      }
      Inscribed abort =
          recordWriter.write(
              seal,
              recordWriter
                  .draft(RecordType.ABORT, job.id, seal)
                  .setPeer(seal.getZone())
                  .setReason(command.getReason())
                  .setPolicyVersion(command.getPolicyVersion()));
      file(seal, abort);
      job.judgedEpoch = Math.max(job.judgedEpoch, seal.getEpoch());
      zone.jobs().save(job);
    }
  }

  /** At the sender. The job stays lost until it has a state. */
  void returnAfter(Head abort, ZoneJob job) {
    Inscribed back =
        recordWriter.write(
            job,
            abort,
            recordWriter.draft(RecordType.RETURN, job.id, abort).setPeer(abort.getZone()));
    file(abort, back);
    job.setHead(back.head().toBuilder().setKind(job.kind).setLabels(job.labels).build());
    recordWriter.save(job);
  }

  private void file(Head cited, Inscribed next) {
    zone.store()
        .put(
            Keys.verdict(cited.getJob(), cited.getEpoch(), cited.getHash()),
            Episode.newBuilder().addRecords(next.place()).build());
  }
}
