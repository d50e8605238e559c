package custody.core.sink.ledger;

import custody.api.AdvanceRequest;
import custody.api.ReserveReply;
import custody.api.ReserveRequest;
import custody.api.SinkInfo;
import custody.core.Feature;
import custody.core.sink.Ledger;
import custody.lineage.HashedRecord;
import custody.lineage.Succession;

/**
 * The rules of `reserve` (R8): the first zone to ask keeps an id, unless it gives it back unused.
 */
public record Reservations(Ledger ledger, SinkInfo.Builder totals) {
  public ReserveReply.Builder apply(String zone, ReserveRequest request, long timeMs) {
    for (String id : request.getReleasedList()) {
      LedgerJob job = ledger.find(id);
      if (supersedes(zone, request, job)) {
        job.reserve(zone, request.getSerial(), true);
        ledger.save(job);
      }
    }
    var reply = ReserveReply.newBuilder();
    for (String id : request.getJobsList()) {
      LedgerJob job = ledger.find(id);
      if (!job.isKnown()) {
        totals.setJobs(totals.getJobs() + 1);
      }
      if (!job.isKnown()
          || supersedes(zone, request, job)
          || (job.isReleased() && !job.reservedBy().equals(zone))) {
        if ((!job.isKnown() || job.isReleased()) && ledger.has(Feature.JOB_DATES)) {
          job.dateReservation(timeMs);
        }
        job.reserve(zone, request.getSerial(), false);
        ledger.save(job);
      }
      reply
          .addZones(job.isReleased() ? "" : job.reservedBy())
          .addCreated(job.hasHead())
          .addRetired(job.isRetired());
    }
    return reply;
  }

  /**
   * A recovery may have lost an id's reservation, so a Create stands for it. One that is brought
   * for the recovery also replaces another zone's reservation, whose release may have been lost.
   */
  void restore(LedgerJob job, HashedRecord create, AdvanceRequest advance) {
    boolean isFree = !job.isKnown() || job.isReleased() || advance.getRecovery() > 0;
    if (isFree && Succession.objection(null, create) == null) {
      totals.setJobs(totals.getJobs() + (job.isKnown() ? 0 : 1));
      job.reserve(create.record().getZone(), 0, false);
    }
  }

  private static boolean supersedes(String zone, ReserveRequest request, LedgerJob job) {
    return !job.hasHead()
        && job.reservedBy().equals(zone)
        && job.reserveSerial() < request.getSerial();
  }
}
