package custody.core.sink.absence;

import custody.api.GrownList;
import custody.api.SinkInfo;
import custody.api.WriteOffRequest;
import custody.core.Feature;
import custody.core.Format;
import custody.core.KnownSites;
import custody.core.sink.ledger.LedgerJob;
import custody.core.sink.reads.Listings;
import java.util.List;

/**
 * Counts, among a shard's totals, the jobs that a record strands after their write-off is final.
 * The shard cannot refuse such a Seal, since its writer has stopped the job for it. But the
 * operator already has a list without the job, and must be told.
 */
public final class GrownLists {
  private static final int JOBS_NAMED = 20;

  private GrownLists() {}

  /** The job has just taken a record. A stranded job takes none, so it was not stranded before. */
  public static void onExtended(LedgerJob job, KnownSites trust, SinkInfo.Builder totals) {
    if (!job.isStranded(trust)
        || job.isFinished()
        || !Format.orV4(totals.getFormat()).has(Feature.GROWN_LISTS)) {
      return;
    }
    String zone = Listings.strandedBy(job.row(), trust.writtenOff());
    GrownList.Builder list =
        totals.getGrownListsBuilderList().stream()
            .filter(it -> it.getZone().equals(zone))
            .findFirst()
            .orElseGet(() -> totals.addGrownListsBuilder().setZone(zone));
    list.setAdded(list.getAdded() + 1).addJobs(job.row().getJob());
    trim(list);
  }

  public static void onNoted(WriteOffRequest request, SinkInfo.Builder totals) {
    for (GrownList.Builder list : totals.getGrownListsBuilderList()) {
      if (list.getZone().equals(request.getZone())) {
        list.setNoted(Math.clamp(request.getNoted(), list.getNoted(), list.getAdded()));
        trim(list);
      }
    }
  }

  private static void trim(GrownList.Builder list) {
    List<String> jobs = List.copyOf(list.getJobsList());
    int kept = Math.clamp(list.getAdded() - list.getNoted(), 0, Math.min(JOBS_NAMED, jobs.size()));
    list.clearJobs().addAllJobs(jobs.subList(jobs.size() - kept, jobs.size()));
  }
}
